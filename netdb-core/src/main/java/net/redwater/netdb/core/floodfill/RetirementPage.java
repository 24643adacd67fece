package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Some of the retirements that a migrating floodfill copies from a peer, in the order of their keys.
 *
 * @param nextKey the key with which the next page starts, or null in the last page
 */
record RetirementPage(List<byte[]> records, @Nullable RecordKey nextKey) {
    static final RecordKey FIRST_KEY = new RecordKey(0, 0, 0, 0);

    /** Bounds the work for one request. */
    private static final int MAX_SCANNED_COUNT = 1024;

    static RetirementPage list(RetirementStore store, ReplicaRange range, RecordKey firstKey) {
        List<byte[]> records = new ArrayList<>();
        int byteCount = 0;
        int scannedCount = 0;
        for (RetirementStore.Entry entry : store.getEntriesFrom(firstKey)) {
            byte[] bytes = entry.record.getBytes();
            if (++scannedCount > MAX_SCANNED_COUNT || byteCount + Short.BYTES + bytes.length > Request.MAX_BLOB_BYTES) {
                return new RetirementPage(records, entry.key);
            }
            if (entry.replicasByRoutingKey.keySet().stream().anyMatch(range::contains)) {
                records.add(bytes);
                byteCount += Short.BYTES + bytes.length;
            }
        }
        return new RetirementPage(records, null);
    }

    /** Reads the rest of a reply. Returns null if its attachment has not arrived. */
    static @Nullable RetirementPage read(ByteReader reader, byte @Nullable [] attachment) {
        int recordCount = reader.readU8();
        RecordKey nextKey = reader.readBoolean() ? RecordKey.read(reader) : null;
        reader.requireEnd();
        if (attachment == null) {
            return recordCount == 0 ? new RetirementPage(List.of(), nextKey) : null;
        }
        ByteReader recordReader = new ByteReader(attachment);
        List<byte[]> records = new ArrayList<>();
        while (records.size() < recordCount) {
            records.add(recordReader.readSizedBytes());
        }
        recordReader.requireEnd();
        return new RetirementPage(records, nextKey);
    }

    /** Writes the rest of a reply, and returns its attachment. */
    byte @Nullable [] write(ByteWriter writer) {
        writer.writeU8(records.size()).writeBoolean(nextKey != null);
        if (nextKey != null) {
            nextKey.write(writer);
        }
        ByteWriter attachment = new ByteWriter();
        records.forEach(attachment::writeSizedBytes);
        return records.isEmpty() ? null : attachment.toByteArray();
    }
}
