package net.redwater.netdb.core.client;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.EpochSchedule;
import org.jspecify.annotations.Nullable;

/**
 * Records that one identity has accepted and that a read quorum may yet lack. Promise 2 then forbids the quorum's version,
 * and only this copy can satisfy promise 1. It is no cache (R10): it is read after the replicas have answered, and changes
 * no request.
 */
final class RetainedRecords {
    private static final int MAX_UNREPLICATED_COUNT = 32;
    private static final int MAX_PASSED_COUNT = 128;

    private final EpochSchedule epochSchedule;

    /** Records that few replicas held, which may crash, or that the next epoch's replicas may lack after a failed publish. */
    private final Map<RecordKey, SignedRecord> unreplicatedRecords = new BoundedMap<>(MAX_UNREPLICATED_COUNT);

    /** Records from peers, which the replicas may lack too. They are apart, so that no peer can evict the others. */
    private final Map<RecordKey, SignedRecord> passedRecords = new BoundedMap<>(MAX_PASSED_COUNT);

    /** Has an entry per key with lookups in progress, which bounds it. */
    private final Map<RecordKey, PendingLookups> pendingLookups = new HashMap<>();

    /** A slow lookup's answers predate what a faster one has accepted, and so may those of each of its retries. */
    private static final class PendingLookups {
        int count;

        @Nullable
        SignedRecord acceptedRecord;
    }

    RetainedRecords(EpochSchedule epochSchedule) {
        this.epochSchedule = epochSchedule;
    }

    void beginLookup(RecordKey key) {
        pendingLookups.computeIfAbsent(key, unused -> new PendingLookups()).count++;
    }

    void endLookup(RecordKey key) {
        pendingLookups.computeIfPresent(key, (unused, pending) -> --pending.count == 0 ? null : pending);
    }

    /** Retains the accepted {@code record} instead of any older one; if it is {@code replicated}, only for pending lookups. */
    void updateRecord(SignedRecord record, boolean replicated) {
        Objects.requireNonNull(pendingLookups.get(record.getKey())).acceptedRecord = record;
        unreplicatedRecords.remove(record.getKey());
        RecordHeader header = record.getHeader();
        if (!replicated
                || epochSchedule.getEpoch(record.getKey(), header.publishTimeMillis())
                        != epochSchedule.getEpoch(record.getKey(), header.expiresAtMillis())) {
            unreplicatedRecords.put(record.getKey(), record);
        }
    }

    void addPassedRecord(SignedRecord record) {
        passedRecords.remove(record.getKey());
        passedRecords.put(record.getKey(), record);
    }

    @Nullable
    SignedRecord findRecord(RecordKey key, VersionStamp stamp) {
        SignedRecord accepted = Objects.requireNonNull(pendingLookups.get(key)).acceptedRecord;
        SignedRecord record = accepted != null ? accepted : unreplicatedRecords.get(key);
        return Stream.of(record, passedRecords.get(key))
                .filter(candidate -> candidate != null && candidate.getStamp().equals(stamp))
                .findFirst()
                .orElse(null);
    }
}
