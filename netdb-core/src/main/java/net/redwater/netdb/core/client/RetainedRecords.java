package net.redwater.netdb.core.client;

import java.util.Map;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import org.jspecify.annotations.Nullable;

/**
 * Records that one identity has accepted and that a read quorum may yet lack. Promise 2 then forbids the quorum's version,
 * and only this copy can satisfy promise 1. It is no cache (R10): it is read after the replicas have answered, and changes
 * no request.
 */
final class RetainedRecords {
    private static final int MAX_UNREPLICATED_COUNT = 32;

    /** Records that few replicas held. Those and the publisher may crash. */
    private final Map<RecordKey, SignedRecord> unreplicatedRecords = new BoundedMap<>(MAX_UNREPLICATED_COUNT);

    /** Retains the accepted {@code record} instead of any older one, unless it is {@code replicated}. */
    void updateRecord(SignedRecord record, boolean replicated) {

        unreplicatedRecords.remove(record.getKey());
        if (!replicated) {
            unreplicatedRecords.put(record.getKey(), record);
        }
    }

    @Nullable
    SignedRecord findRecord(RecordKey key, VersionStamp stamp) {
        SignedRecord record = unreplicatedRecords.get(key);
        return record != null && record.getStamp().equals(stamp) ? record : null;
    }
}
