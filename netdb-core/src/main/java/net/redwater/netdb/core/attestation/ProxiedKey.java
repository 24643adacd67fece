package net.redwater.netdb.core.attestation;

import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import org.jspecify.annotations.Nullable;

/** What a proxy keeps about one key between batches. The record saves transfers; only attestations make it an answer (R10). */
final class ProxiedKey {
    final RoutingKey routingKey;
    final ReplicaSchedule schedule = new ReplicaSchedule();
    private final ProxyContext context;
    private @Nullable SignedRecord newestRecord;

    ProxiedKey(ProxyContext context, RoutingKey routingKey) {
        this.context = context;
        this.routingKey = routingKey;
    }

    /** Returns the stamp above which replicas should attach their record. A service may resume below an obsolete one (R2). */
    VersionStamp getKnownStamp() {
        return newestRecord == null || isObsolete(newestRecord) ? VersionStamp.NONE : newestRecord.getStamp();
    }

    /** Returns whether a client counts an attestation of {@code stamp} with the newest record (R1). */
    boolean isBacked(VersionStamp stamp) {
        return !stamp.isNewerThan(getKnownStamp()) || (newestRecord != null && stamp.equals(newestRecord.getStamp()));
    }

    /** Returns the encoding of the newest record, or no bytes if it is not newer than {@code knownStamp}. */
    byte[] getRecordBytes(VersionStamp knownStamp) {
        return newestRecord != null && newestRecord.getStamp().isNewerThan(knownStamp)
                ? newestRecord.getBytes()
                : new byte[0];
    }

    void addRecord(SignedRecord record) {
        if (newestRecord == null
                || isRetainedLonger(record, newestRecord)
                || (context.network().parameters().isNewer(record, newestRecord, getWallMillis())
                        && !isRetainedLonger(newestRecord, record))) {
            newestRecord = record;
        }
    }

    /** Returns whether the replicas keep {@code record} while they may have deleted {@code other}, whichever is higher. */
    private boolean isRetainedLonger(SignedRecord record, SignedRecord other) {
        NetworkParameters parameters = context.network().parameters();
        return isObsolete(other)
                && !record.getHeader().isRetiredBy(other.getHeader().rank())
                && !parameters.isRetained(other.getHeader(), getWallMillis())
                && parameters.isRetained(record.getHeader(), getWallMillis());
    }

    private boolean isObsolete(SignedRecord record) {
        return context.network().parameters().isObsolete(record.getHeader(), getWallMillis());
    }

    private long getWallMillis() {
        return context.environment().clock().getWallTimeMillis();
    }
}
