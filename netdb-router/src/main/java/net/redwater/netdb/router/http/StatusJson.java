package net.redwater.netdb.router.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.Locale;
import java.util.function.UnaryOperator;
import net.redwater.netdb.core.crypto.CryptoEngines;
import net.redwater.netdb.core.document.DocumentStatus;
import net.redwater.netdb.core.node.NodeStatus;
import net.redwater.netdb.core.wire.VersionRange;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.monitoring.Load;
import net.redwater.netdb.router.monitoring.ProblemTexts;
import net.redwater.netdb.router.monitoring.QuotaJson;

/** The JSON form of a router's status. */
final class StatusJson {
    private StatusJson() {}

    /** {@code clientReady} is whether the API's default client identity has a tunnel, without which lookups wait. */
    static ObjectNode encodeHealth(NodeStatus status, boolean clientReady) {
        return encodeHealth(status, clientReady, ProblemTexts::redactEndpoints);
    }

    private static ObjectNode encodeHealth(
            NodeStatus status, boolean clientReady, UnaryOperator<String> problemFilter) {
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("healthy", status.isHealthy() && clientReady);
        ArrayNode problems = json.putArray("problems");
        status.problems().stream().map(problemFilter).forEach(problems::add);
        if (status.isHealthy() && !clientReady) {
            problems.add("The default client identity has no tunnel yet.");
        }
        return json;
    }

    static ObjectNode encodeVersions(ObjectNode json, VersionRange versions) {
        return json.put("min_version", versions.min()).put("max_version", versions.max());
    }

    static ObjectNode encodeStatus(Router router, NodeStatus status, boolean clientReady, Load load) {
        ObjectNode json = encodeHealth(status, clientReady, UnaryOperator.identity())
                .put("key", status.routerKey().toString())
                .put("udp", router.getEndpoint().toString())
                .put("reachability", status.reachability().name().toLowerCase(Locale.ROOT))
                .put("role", status.role().name().toLowerCase(Locale.ROOT))
                .put("role_reason", status.roleReason())
                .put("probation_remaining_ms", status.probationRemainingMillis())
                .put("clock_offset_ms", status.clockOffsetMillis());
        encodeVersions(json.putObject("protocol"), status.protocol().supportedVersions())
                .put("active_version", status.protocol().activeVersion())
                .put("required_version", status.protocol().requiredVersion())
                .put("upgrade_required", status.protocol().isUpgradeRequired());
        DocumentStatus document = status.document();
        json.putObject("document")
                .put("has_operators", document.hasOperators())
                .put("version", document.version())
                .put(
                        "next_change_at",
                        document.nextChangeMillis() == 0
                                ? null
                                : Instant.ofEpochMilli(document.nextChangeMillis())
                                        .toString())
                .put("settled", document.settled());
        json.putObject("peers")
                .put("floodfill_count", status.table().size())
                .put("candidate_count", status.candidatePositions().size())
                .put("relay_count", status.knownRelayCount())
                .put("bridge_count", status.connection().bridgeCount());
        json.set("quota", QuotaJson.encodeQuota(status.connection().quota()));
        json.putObject("tunnels")
                .put("own_count", status.tunnelCount())
                .put("transit_count", status.transitTunnelCount());
        json.putObject("load")
                .put("sent_bytes_per_second", load.sentBytesPerSecond())
                .put("received_bytes_per_second", load.receivedBytesPerSecond())
                .put("bandwidth_kbytes_per_second", router.getConfig().bandwidthKbytesPerSecond())
                .put("lookups_per_second", load.lookupsPerSecond())
                .put("answers_per_second", load.answersPerSecond())
                .put("busy_replies_per_second", load.busyRepliesPerSecond())
                .put("stored_record_count", status.storedRecordCount());
        CryptoEngines engines = CryptoEngines.getCurrent();
        json.putObject("crypto_engines")
                .put("curve25519", engines.curve25519())
                .put("chacha20", engines.chaCha20())
                .put("sha256", engines.sha256());
        return json;
    }
}
