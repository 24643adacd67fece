package net.redwater.netdb.core.attestation;

import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import org.jspecify.annotations.Nullable;

/** What a proxy keeps about one key between batches. The record saves transfers; only attestations make it an answer (R10). */
final class ProxiedKey {
    final RoutingKey routingKey;
    final ReplicaSchedule schedule = new ReplicaSchedule();
    private @Nullable SignedRecord newestRecord;

    ProxiedKey(RoutingKey routingKey) {
        this.routingKey = routingKey;
    }

    VersionStamp getNewestStamp() {
        return newestRecord == null ? VersionStamp.NONE : newestRecord.getStamp();
    }

    /** Returns the encoding of the newest record, or no bytes if it is not newer than {@code knownStamp}. */
    byte[] getRecordBytes(VersionStamp knownStamp) {
        return newestRecord != null && getNewestStamp().isNewerThan(knownStamp) ? newestRecord.getBytes() : new byte[0];
    }

    void addRecord(SignedRecord record) {
        if (record.getStamp().isNewerThan(getNewestStamp())) {
            newestRecord = record;
        }
    }
}
