package net.redwater.netdb.router;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.router.storage.ErasableStorage;

/** Persists each registered service under its private key. Used only on the loop. */
final class RegistrationStore {
    static final Storage.Table TABLE = Storage.Table.ROUTER_STATE;

    /** Precedes the role and the clients. A row of release 0.1.0 is only a record, whose first byte is at most 16. */
    private static final int FORMAT_MARKER = 0x80;

    /** Like {@link #FORMAT_MARKER}, with the pending widening and the entry points' lifetimes after the clients. */
    private static final int EXTENDED_FORMAT_MARKER = 0x81;

    private final ErasableStorage storage;
    private final CryptoSuite crypto;
    private final LossReporter lossReporter;

    /** Durably tells the operator that a registration is lost. */
    interface LossReporter {
        void reportLoss() throws IOException;
    }

    /** {@code pendingWidening} is the wall time of a call whose permission to widen the readers no save has used yet. */
    record Row(ServiceIdentity service, ServiceRecord record, HostRole role, OptionalLong pendingWidening) {
        Row(ServiceIdentity service, ServiceRecord record, HostRole role) {
            this(service, record, role, OptionalLong.empty());
        }
    }

    /** {@code storage} must be a namespace that the core does not use. */
    RegistrationStore(ErasableStorage storage, CryptoSuite crypto, LossReporter lossReporter) {
        this.storage = storage;
        this.crypto = crypto;
        this.lossReporter = lossReporter;
    }

    /** Returns one row per service. */
    Collection<Row> loadRows() {
        Map<ServiceAddress, Row> rows = new LinkedHashMap<>();
        storage.load(TABLE, (key, value) -> {
            // Release 0.1.0 marked a withdrawal with an empty record, which a crash could leave in place.
            if (value.length == 0) {
                storage.erase(TABLE, key, Storage.WriteCallback.NONE);
                return;
            }
            try {
                Row row = decodeRow(ServiceIdentity.decode(crypto, key), value);
                rows.merge(row.service().address(), row, this::keepNewerKey);
            } catch (MalformedMessageException | IllegalArgumentException exception) {
                eraseDamagedRow(key);
            }
        });
        return rows.values();
    }

    void put(Row row, Storage.WriteCallback callback) {
        List<ClientPublicKey> clients = row.record().authorizedClients();
        List<EntryPoint> entryPoints = row.record().entryPoints();
        boolean isExtended =
                row.pendingWidening().isPresent() || entryPoints.stream().anyMatch(EntryPoint::hasLifetime);
        ByteWriter writer = new ByteWriter()
                .writeU8(isExtended ? EXTENDED_FORMAT_MARKER : FORMAT_MARKER)
                .writeBoolean(row.role() == HostRole.STANDBY)
                .writeBoolean(clients != null);
        if (clients != null) {
            writer.writeList(clients, client -> writer.writeBytes(client.toByteArray()));
        }
        if (isExtended) {
            writer.writeBoolean(row.pendingWidening().isPresent());
            row.pendingWidening().ifPresent(writer::writeLong);
            writer.writeList(entryPoints, entryPoint -> writer.writeLong(entryPoint.lifetimeMillis()));
        }
        storage.put(
                TABLE,
                row.service().encode(),
                writer.writeBytes(row.record().encode()).toByteArray(),
                callback);
    }

    void delete(ServiceIdentity service, Storage.WriteCallback callback) {
        storage.erase(TABLE, service.encode(), callback);
    }

    /** Returns 0 for a master key, which every delegation succeeds. */
    static long getIssuedAtMillis(ServiceIdentity service) {
        Delegation delegation = service.delegation();
        return delegation == null ? 0 : delegation.getIssuedAtMillis();
    }

    /** One damaged row must not stop the other services, and no call could erase its key later. */
    private void eraseDamagedRow(byte[] key) {
        try {
            lossReporter.reportLoss();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        storage.erase(TABLE, key, Storage.WriteCallback.NONE);
    }

    /** A crash during the replacement of a key leaves both rows. */
    private Row keepNewerKey(Row first, Row second) {
        boolean firstIsNewer = getIssuedAtMillis(first.service()) > getIssuedAtMillis(second.service());
        delete((firstIsNewer ? second : first).service(), Storage.WriteCallback.NONE);
        return firstIsNewer ? first : second;
    }

    private static Row decodeRow(ServiceIdentity service, byte[] value) {
        ByteReader reader = new ByteReader(value);
        int marker = reader.readU8();
        if (marker != FORMAT_MARKER && marker != EXTENDED_FORMAT_MARKER) {
            return new Row(service, ServiceRecord.decodeStored(value), HostRole.PRIMARY);
        }
        HostRole role = reader.readBoolean() ? HostRole.STANDBY : HostRole.PRIMARY;
        List<ClientPublicKey> clients = reader.readBoolean()
                ? reader.readList(() -> ClientPublicKey.of(reader.readBytes(CryptoSuite.KEY_BYTES)))
                : null;
        boolean isExtended = marker == EXTENDED_FORMAT_MARKER;
        OptionalLong pendingWidening =
                isExtended && reader.readBoolean() ? OptionalLong.of(reader.readLong()) : OptionalLong.empty();
        Iterator<Long> lifetimes = (isExtended ? reader.readList(reader::readLong) : List.<Long>of()).iterator();
        ServiceRecord record = ServiceRecord.decodeStored(reader.readRemainingBytes());
        List<EntryPoint> entryPoints = new ArrayList<>();
        for (EntryPoint entryPoint : record.entryPoints()) {
            entryPoints.add(new EntryPoint(
                    entryPoint.gateway(),
                    entryPoint.tunnelId(),
                    entryPoint.expiresAtMillis(),
                    lifetimes.hasNext() ? lifetimes.next() : 0));
        }
        return new Row(service, new ServiceRecord(entryPoints, record.options(), clients), role, pendingWidening);
    }
}
