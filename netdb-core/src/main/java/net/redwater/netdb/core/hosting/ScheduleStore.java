package net.redwater.netdb.core.hosting;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import net.redwater.netdb.core.client.VersionMemory;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What each republished record needs in order to continue its schedule after a restart (R12). Rows are indexed and encrypted under the
 * owner's key. A missing or outdated row only makes the next publish earlier, so no call waits for these writes.
 */
final class ScheduleStore {
    /** Twice the services that a router may host. The row that was written longest ago is evicted. */
    static final int MAX_ROW_COUNT = 2 * HostedServices.MAX_SERVICE_COUNT;

    private static final Storage.Table TABLE = Storage.Table.SCHEDULES;
    private static final int INDEX_BYTES = 2 * Long.BYTES;

    /** A row is a nonce, the encrypted checksum and payload, and the minute in which the next publish is due. */
    private static final int OVERHEAD_BYTES = 2 * Long.BYTES + CryptoSuite.HASH_BYTES;

    /** An exact time would identify the record. */
    private static final long DUE_TIME_UNIT_MILLIS = 60_000;

    /** In the row of a router record or of an unregistered service, which never counts as overdue. */
    private static final long NO_DUE_TIME = Long.MAX_VALUE;

    /** The kind of a payload. A host reads only the kind that it has written last. */
    enum Kind {
        OWN_SAVE,
        OTHER_HOSTS_RECORD
    }

    private final Environment environment;
    private final NetworkParameters parameters;
    private final Map<VersionMemory.Index, byte[]> rows = new LinkedHashMap<>();

    /** The rows of earlier processes that this one has not replaced. */
    private final Set<VersionMemory.Index> loadedIndexes = new LinkedHashSet<>();

    /** For the rows of services whose hosting has ended in this process. */
    private final Map<VersionMemory.Index, Cancellable> deletionTimers = new HashMap<>();

    ScheduleStore(Environment environment, NetworkParameters parameters) {
        this.environment = environment;
        this.parameters = parameters;
        List<Map.Entry<VersionMemory.Index, byte[]>> loadedRows = new ArrayList<>();
        environment.storage().load(TABLE, (key, value) -> {
            if (key.length == INDEX_BYTES && value.length >= OVERHEAD_BYTES) {
                loadedRows.add(Map.entry(VersionMemory.Index.decode(key), value));
            } else {
                environment.storage().delete(TABLE, key);
            }
        });
        loadedRows.sort(Comparator.comparingLong(row -> readDueTimeMillis(row.getValue())));
        loadedRows.forEach(row -> addRow(row.getKey(), row.getValue()));
        loadedIndexes.addAll(rows.keySet());
        if (!loadedIndexes.isEmpty()) {
            environment
                    .scheduler()
                    .schedule(
                            parameters.getMaxRetentionMillis(),
                            () -> List.copyOf(loadedIndexes).forEach(this::deleteRow));
        }
    }

    int getRowCount() {
        return rows.size();
    }

    Slot getSlot(Identity owner) {
        return new Slot(environment.crypto().deriveKey(owner.seed(), "netdb schedule"));
    }

    /** Returns whether a service of an earlier process may have missed its renewal or its takeover. */
    boolean hasOverdueLoadedRow() {
        long nowMillis = environment.clock().getWallTimeMillis();
        return loadedIndexes.stream()
                .anyMatch(index -> readDueTimeMillis(Objects.requireNonNull(rows.get(index))) <= nowMillis);
    }

    boolean hasLoadedServiceRow() {
        return loadedIndexes.stream().anyMatch(this::hasDueTime);
    }

    /** Removes the payloads of earlier processes. Each service's row stays as an overdue one, also after a crash. */
    void discardLoadedPayloads() {
        for (VersionMemory.Index index : loadedIndexes) {
            byte[] row = new ByteWriter(OVERHEAD_BYTES)
                    .writeBytes(new byte[OVERHEAD_BYTES - Long.BYTES])
                    .writeLong(hasDueTime(index) ? 0 : NO_DUE_TIME)
                    .toByteArray();
            environment.storage().put(TABLE, index.encode(), row, Storage.WriteCallback.NONE);
            rows.put(index, row);
        }
    }

    private boolean hasDueTime(VersionMemory.Index index) {
        return readDueTimeMillis(Objects.requireNonNull(rows.get(index))) != NO_DUE_TIME;
    }

    private static long readDueTimeMillis(byte[] row) {
        return new ByteReader(row).skip(row.length - Long.BYTES).readLong();
    }

    private static long roundDueTime(long dueTimeMillis) {
        return dueTimeMillis - dueTimeMillis % DUE_TIME_UNIT_MILLIS;
    }

    private void addRow(VersionMemory.Index index, byte[] row) {
        cancelDeletion(index);
        loadedIndexes.remove(index);
        rows.remove(index);
        rows.put(index, row);
        if (rows.size() > MAX_ROW_COUNT) {
            deleteRow(rows.keySet().iterator().next());
        }
    }

    private void cancelDeletion(VersionMemory.Index index) {
        Objects.requireNonNullElse(deletionTimers.remove(index), Cancellable.NONE)
                .cancel();
    }

    private void deleteRow(VersionMemory.Index index) {
        cancelDeletion(index);
        loadedIndexes.remove(index);
        if (rows.remove(index) != null) {
            environment.storage().delete(TABLE, index.encode());
        }
    }

    /** The row of one signing key. */
    final class Slot {
        private final byte[] slotKey;
        private final VersionMemory.Index index;

        private Slot(byte[] slotKey) {
            this.slotKey = slotKey;
            index = VersionMemory.Index.decode(environment.crypto().hash(slotKey));
        }

        /** {@code dueTimeMillis} is the wall time after which a publish of {@code record} is off its schedule. */
        void savePayload(Kind kind, RecordBody record, long dueTimeMillis, byte[] payload) {
            byte[] plaintext = new ByteWriter()
                    .writeLong(environment.random().nextLong())
                    .writeBytes(computeChecksum(kind, record, payload))
                    .writeBytes(payload)
                    .toByteArray();
            byte[] row = new ByteWriter(plaintext.length + Long.BYTES)
                    .writeBytes(VersionMemory.applyMask(environment.crypto(), slotKey, plaintext))
                    .writeLong(record instanceof ServiceRecord ? roundDueTime(dueTimeMillis) : NO_DUE_TIME)
                    .toByteArray();
            environment.storage().put(TABLE, index.encode(), row, Storage.WriteCallback.NONE);
            addRow(index, row);
        }

        /** Returns the payload if it is intact, and was saved for {@code kind}, {@code record} and the network's current parameters. */
        @Nullable
        ByteReader findPayload(Kind kind, RecordBody record) {
            byte[] row = rows.get(index);
            if (row == null) {
                return null;
            }
            ByteReader reader = new ByteReader(VersionMemory.applyMask(
                            environment.crypto(), slotKey, Arrays.copyOf(row, row.length - Long.BYTES)))
                    .skip(Long.BYTES);
            byte[] checksum = reader.readBytes(CryptoSuite.HASH_BYTES);
            byte[] payload = reader.readRemainingBytes();
            return Arrays.equals(checksum, computeChecksum(kind, record, payload)) ? new ByteReader(payload) : null;
        }

        /** Returns whether {@link #discardLoadedPayloads} has removed the payload, and no save has followed. */
        boolean isPayloadDiscarded() {
            byte[] row = rows.get(index);
            return row != null && row.length == OVERHEAD_BYTES;
        }

        /** Keeps the payload, but the row no longer counts as overdue after a restart. */
        void clearDueTime() {
            replaceDueTime(NO_DUE_TIME);
        }

        /** Undoes {@link #clearDueTime} and {@link #scheduleDeletion} for a service whose hosting continues the payload's schedule. */
        void restoreDueTime(long dueTimeMillis) {
            cancelDeletion(index);
            replaceDueTime(roundDueTime(dueTimeMillis));
        }

        private void replaceDueTime(long dueTimeMillis) {
            byte[] row = rows.get(index);
            if (row != null && readDueTimeMillis(row) != dueTimeMillis) {
                byte[] newRow = new ByteWriter(row.length)
                        .writeBytes(Arrays.copyOf(row, row.length - Long.BYTES))
                        .writeLong(dueTimeMillis)
                        .toByteArray();
                environment.storage().put(TABLE, index.encode(), newRow, Storage.WriteCallback.NONE);
                rows.put(index, newRow);
            }
        }

        /** Deletes the row once its service's record has expired, unless a save replaces it. It would defer the router's record after a restart. */
        void scheduleDeletion() {
            if (rows.containsKey(index) && !deletionTimers.containsKey(index)) {
                deletionTimers.put(
                        index,
                        environment.scheduler().schedule(parameters.serviceLifetimeMillis(), this::deletePayload));
            }
        }

        void deletePayload() {
            deleteRow(index);
        }

        private byte[] computeChecksum(Kind kind, RecordBody record, byte[] payload) {
            ByteWriter writer = new ByteWriter()
                    .writeSizedBytes(kind.name().getBytes(StandardCharsets.US_ASCII))
                    .writeLong(parameters.networkId())
                    .writeLong(parameters.serviceLifetimeMillis())
                    .writeLong(parameters.routerLifetimeMillis())
                    .writeLong(parameters.maxClockSkewMillis())
                    .writeSizedBytes(record.encode());
            if (record instanceof ServiceRecord service) {
                writer.writeList(service.entryPoints(), entryPoint -> writer.writeLong(entryPoint.lifetimeMillis()));
                List<ClientPublicKey> clients = service.authorizedClients();
                writer.writeBoolean(clients != null);
                if (clients != null) {
                    writer.writeList(clients, client -> writer.writeBytes(client.toByteArray()));
                }
            }
            return environment.crypto().hash(writer.toByteArray(), payload);
        }
    }
}
