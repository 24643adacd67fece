package net.redwater.netdb.core.client;

import java.util.Map;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import org.jspecify.annotations.Nullable;

/**
 * The records that one identity has accepted while few replicas held them. If their publisher and those replicas then
 * crash, promise 2 forbids the version that the others hold, and only this copy can satisfy promise 1. It is no cache
 * (R10): it is read after the replicas have answered, and changes no request.
 */
final class RetainedRecords {
    private static final int MAX_RECORD_COUNT = 32;

    private final Map<RecordKey, SignedRecord> records = new BoundedMap<>(MAX_RECORD_COUNT);

    /** Retains the accepted {@code record} unless it is {@code replicated}, and discards any older one. */
    void updateRecord(SignedRecord record, boolean replicated) {
        records.remove(record.getKey());
        if (!replicated) {
            records.put(record.getKey(), record);
        }
    }

    @Nullable
    SignedRecord findRecord(RecordKey key, VersionStamp stamp) {
        SignedRecord record = records.get(key);
        return record != null && record.getStamp().equals(stamp) ? record : null;
    }
}
