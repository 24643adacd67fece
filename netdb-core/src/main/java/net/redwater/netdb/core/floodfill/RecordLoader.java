package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** Reads the stored records, and gives each the routing keys that it has under the current network file. It changes no row. */
final class RecordLoader {
    /**
     * A row that no routing key of the store stands for.
     *
     * @param retentionMillis for how long it must stay on the disk; 0 if it is damaged
     */
    record UnindexedRow(byte[] key, long retentionMillis, boolean isDamaged) {}

    /** Starts a row with two records. A record's own first byte has its format, and is lower. */
    private static final int TIE_MARKER = 0xff;

    private record Row(RoutingKey storedKey, SignedRecord record, List<RoutingKey> currentKeys) {}

    private final Environment environment;
    private final NetworkDefinition network;
    private final SettingsHistory history;
    private final List<Row> rows = new ArrayList<>();
    private final List<UnindexedRow> unindexedRows = new ArrayList<>();

    RecordLoader(Environment environment, NetworkDefinition network, SettingsHistory history) {
        this.environment = environment;
        this.network = network;
        this.history = history;
    }

    /** {@code tiedRecord} is the one of the same version that {@code record} replaces. It is loaded first. */
    static byte[] encodeRow(SignedRecord record, @Nullable SignedRecord tiedRecord) {
        return tiedRecord == null
                ? record.getBytes()
                : new ByteWriter()
                        .writeU8(TIE_MARKER)
                        .writeSizedBytes(tiedRecord.getBytes())
                        .writeBytes(record.getBytes())
                        .toByteArray();
    }

    /** Returns the row's records, the newest last. It verifies no signature. */
    static List<SignedRecord> decodeRow(CryptoSuite crypto, byte[] value) {
        ByteReader reader = new ByteReader(value);
        List<byte[]> encodedRecords = reader.readU8() == TIE_MARKER
                ? List.of(reader.readSizedBytes(), reader.readRemainingBytes())
                : List.of(value);
        return encodedRecords.stream()
                .map(bytes -> SignedRecord.decode(crypto, bytes))
                .toList();
    }

    /** Passes each record to {@code visitor}, once per routing key. After a change of the settings, several may have the same key. */
    List<UnindexedRow> loadRecords(BiConsumer<RoutingKey, SignedRecord> visitor) {
        environment.storage().load(Storage.Table.RECORDS, this::readRow);
        for (Row row : rows) {
            boolean isCurrent = row.currentKeys.contains(row.storedKey);
            List<RoutingKey> routingKeys =
                    isCurrent && !history.hasRoutingChanged() ? List.of(row.storedKey) : row.currentKeys;
            routingKeys.forEach(routingKey -> visitor.accept(routingKey, row.record));
            if (!isCurrent) {
                unindexedRows.add(new UnindexedRow(
                        row.storedKey.toByteArray(), history.getRetentionMillis(row.record.getHeader()), false));
            }
        }
        return unindexedRows;
    }

    private void readRow(byte[] key, byte[] value) {
        try {
            List<SignedRecord> records = decodeRow(environment.crypto(), value);
            if (records.stream().allMatch(record -> record.isIntact(environment.crypto()))) {
                records.forEach(record -> addRow(RoutingKey.read(new ByteReader(key)), record));
            } else {
                unindexedRows.add(new UnindexedRow(key, 0, true));
            }
        } catch (MalformedMessageException exception) {
            unindexedRows.add(new UnindexedRow(key, 0, true));
        }
    }

    private void addRow(RoutingKey storedKey, SignedRecord record) {
        RecordHeader header = record.getHeader();
        List<RoutingKey> currentKeys = List.of();
        if (header.networkId() == network.parameters().networkId()) {
            history.inspectRecord(storedKey, record);
            currentKeys = history.getRoutingKeys(record);
        }
        rows.add(new Row(storedKey, record, currentKeys));
    }
}
