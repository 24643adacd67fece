package net.redwater.netdb.core.attestation;

import java.util.Optional;
import java.util.stream.LongStream;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordValidator;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;

/** What all batches of one proxy share. */
record ProxyContext(
        Environment environment,
        NetworkDefinition network,
        MembershipView membership,
        RecordKey routerKey,
        Channel directChannel,
        ProxyBudget budget,
        AnswerQueue answerQueue,
        ProxyCounters counters) {
    long getMonotonicMillis() {
        return environment.clock().getMonotonicMillis();
    }

    /** Returns this floodfill's index in the {@link ProxyRanking} of {@code routingKey}, or -1 if it is not ranked. */
    int findOwnRank(RoutingKey routingKey) {
        FloodfillTable table = membership.getTable();
        return ProxyRanking.findProxies(
                        table, routingKey, table.getReplicas(routingKey).getMembers(), Referral.MAX_PROXY_COUNT)
                .stream()
                .map(Contact::routerKey)
                .toList()
                .indexOf(routerKey);
    }

    /** Returns the record in {@code bytes}, expired or not, if it is authentic and belongs under {@code routingKey}. */
    Optional<SignedRecord> parseRecord(RoutingKey routingKey, byte[] bytes) {
        RecordValidator validator =
                new RecordValidator(environment.crypto(), environment.clock(), network.parameters());
        try {
            return Optional.of(validator.validateAuthentic(bytes))
                    .filter(record ->
                            network.getRoutingKeys(environment.crypto(), record).contains(routingKey)
                                    || isCurrentRetirement(routingKey, record));
        } catch (InvalidRecordException exception) {
            return Optional.empty();
        }
    }

    /** Replicas keep a record that retires delegations in every later epoch (R2). */
    private boolean isCurrentRetirement(RoutingKey routingKey, SignedRecord record) {
        long nowMillis = environment.clock().getWallTimeMillis();
        long skewMillis = network.parameters().maxClockSkewMillis();
        return network.parameters().isObsolete(record.getHeader(), nowMillis)
                && LongStream.of(nowMillis - 2 * skewMillis, nowMillis, nowMillis + 2 * skewMillis)
                        .anyMatch(
                                timeMillis -> network.getRoutingKeyAt(environment.crypto(), record.getKey(), timeMillis)
                                        .equals(routingKey));
    }
}
