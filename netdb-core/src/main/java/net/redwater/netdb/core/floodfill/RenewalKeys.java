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
    private final Map<RoutingKey, Holders> holdersByRenewalKey = new HashMap<>();

    /** The stored records whose next versions may need one routing key, and the size of the largest that there has been. */
    private record Holders(int recordCount, int recordBytes) {
        Holders add(Holders other) {
            return new Holders(recordCount + other.recordCount, Math.max(recordBytes, other.recordBytes));
        }
    }

    RenewalKeys(CryptoSuite crypto, NetworkDefinition network) {
        this.crypto = crypto;
        this.network = network;
    }

    boolean containsKey(RoutingKey routingKey) {
        return holdersByRenewalKey.containsKey(routingKey);
    }

    /** Returns the size of the record whose next version may need {@code routingKey}, or 0 if there is none. */
    int getRecordBytes(RoutingKey routingKey) {
        Holders holders = holdersByRenewalKey.get(routingKey);
        return holders == null ? 0 : holders.recordBytes;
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
            Holders holders = new Holders(1, record.getBytes().length);
            routingKeys.forEach(routingKey -> holdersByRenewalKey.merge(routingKey, holders, Holders::add));
        }
    }

    void removeRecord(RoutingKey storedKey) {
        for (RoutingKey routingKey : renewalKeysByStoredKey.getOrDefault(storedKey, List.of())) {
            holdersByRenewalKey.computeIfPresent(
                    routingKey,
                    (unused, holders) -> holders.recordCount == 1
                            ? null
                            : new Holders(holders.recordCount - 1, holders.recordBytes));
        }
        renewalKeysByStoredKey.remove(storedKey);
    }
}
