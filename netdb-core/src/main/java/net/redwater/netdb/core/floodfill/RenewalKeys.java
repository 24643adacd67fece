package net.redwater.netdb.core.floodfill;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;

/**
 * The routing keys that the next versions of a store's records may need, for the records that are near a rotation (R3). A store
 * query names only a routing key, so they are derived in advance.
 */
final class RenewalKeys {
    private final CryptoSuite crypto;
    private final NetworkDefinition network;
    private final Map<RoutingKey, List<RoutingKey>> renewalKeysByStoredKey = new HashMap<>();
    private final Map<RoutingKey, Integer> recordCounts = new HashMap<>();

    RenewalKeys(CryptoSuite crypto, NetworkDefinition network) {
        this.crypto = crypto;
        this.network = network;
    }

    boolean containsKey(RoutingKey routingKey) {
        return recordCounts.containsKey(routingKey);
    }

    /** Covers every version that is dated within the retention of {@code record}. */
    void addRecord(RoutingKey storedKey, SignedRecord record) {
        RecordHeader header = record.getHeader();
        long retentionMillis = network.parameters().getRetentionMillis(header.type());
        long expiresAtMillis = header.publishTimeMillis()
                + retentionMillis
                + network.parameters().getLifetimeMillis(header.type());
        EpochSchedule schedule = network.epochSchedule();
        // Most records are far from a rotation, and need no hash.
        if (schedule.getEpoch(record.getKey(), header.publishTimeMillis())
                != schedule.getEpoch(
                        record.getKey(), expiresAtMillis + network.parameters().maxClockSkewMillis())) {
            List<RoutingKey> routingKeys = network.getRoutingKeys(crypto, record, expiresAtMillis);
            renewalKeysByStoredKey.put(storedKey, routingKeys);
            routingKeys.forEach(routingKey -> recordCounts.merge(routingKey, 1, Integer::sum));
        }
    }

    void removeRecord(RoutingKey storedKey) {
        for (RoutingKey routingKey : renewalKeysByStoredKey.getOrDefault(storedKey, List.of())) {
            recordCounts.computeIfPresent(routingKey, (unused, count) -> count == 1 ? null : count - 1);
        }
        renewalKeysByStoredKey.remove(storedKey);
    }
}
