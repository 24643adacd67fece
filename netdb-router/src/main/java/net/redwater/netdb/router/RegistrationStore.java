package net.redwater.netdb.router;

import java.util.function.BiConsumer;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Storage;

/** Persists each registered service's seed and record. Used only on the loop. */
final class RegistrationStore {
    private static final Storage.Table TABLE = Storage.Table.ROUTER_STATE;

    private final Storage storage;
    private final CryptoSuite crypto;

    /** {@code storage} must be a namespace that the core does not use. */
    RegistrationStore(Storage storage, CryptoSuite crypto) {
        this.storage = storage;
        this.crypto = crypto;
    }

    void load(BiConsumer<ServiceIdentity, ServiceRecord> visitor) {
        storage.load(TABLE, (seed, record) -> {
            if (record.length > 0) {
                visitor.accept(
                        ServiceIdentity.derive(crypto, seed), ServiceRecord.decode(record, EntryPoint.RECORD_EXPIRY));
            }
        });
    }

    void put(ServiceIdentity service, ServiceRecord record, Storage.WriteCallback callback) {
        storage.put(TABLE, service.seed(), record.encode(), callback);
    }

    /** A delete reports no outcome, so a durable tombstone comes first: the service must not return after a crash. */
    void delete(ServiceIdentity service, Storage.WriteCallback callback) {
        storage.put(TABLE, service.seed(), new byte[0], callback);
        storage.delete(TABLE, service.seed());
    }
}
