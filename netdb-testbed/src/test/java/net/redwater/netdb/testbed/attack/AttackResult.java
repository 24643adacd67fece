package net.redwater.netdb.testbed.attack;

import com.fasterxml.jackson.databind.JsonNode;
import net.redwater.netdb.testbed.report.Report;

/**
 * What the clients and the publisher of an {@link AttackScenario}'s service got.
 *
 * @param failedCount lookups with any result but {@code FOUND}
 * @param notFoundCount the failed lookups that wrongly reported the service as absent
 */
record AttackResult(
        long violationCount,
        long lookupCount,
        long failedCount,
        long notFoundCount,
        long staleCount,
        long unconfirmedCount,
        double p50Millis,
        double p99Millis,
        long publishCount,
        long failedPublishCount,
        double maxPublishMillis) {

    static AttackResult of(Report report) {
        JsonNode json = report.toJson();
        JsonNode lookups = json.required("lookups");
        JsonNode publishes = json.required("publishes");
        long lookupCount = lookups.required("count").asLong();
        return new AttackResult(
                report.getViolationCount(),
                lookupCount,
                lookupCount - lookups.requiredAt("/by_status/FOUND").asLong(),
                lookups.requiredAt("/by_status/NOT_FOUND").asLong(),
                // A stale lookup within the precondition of promise 1 is a violation instead.
                json.requiredAt("/outside_precondition/stale_count").asLong(),
                lookups.required("unconfirmed_count").asLong(),
                lookups.requiredAt("/latency_ms/p50").asDouble(),
                lookups.requiredAt("/latency_ms/p99").asDouble(),
                publishes.required("count").asLong(),
                publishes.required("failed_count").asLong(),
                publishes.requiredAt("/latency_ms/max").asDouble());
    }
}
