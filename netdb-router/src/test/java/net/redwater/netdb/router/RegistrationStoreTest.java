package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordOptions;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.router.storage.ErasableStorage;
import net.redwater.netdb.router.storage.SqliteDatabase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RegistrationStoreTest {
    private static final ServiceRecord RECORD = new ServiceRecord(
            List.of(new EntryPoint(new RecordKey(1, 2, 3, 4), 5, EntryPoint.RECORD_EXPIRY)), Map.of("a", "b"));

    private final CryptoSuite crypto = new StandardCryptoSuite();
    private final ServiceIdentity master = ServiceIdentity.derive(crypto, new byte[32]);
    private int reportedLossCount;

    @Test
    void readsARowOfRelease010AndErasesItsKeyOnceADelegationIsStored(@TempDir Path directory) throws Exception {
        ServiceIdentity delegated = master.delegate(crypto, Instant.ofEpochSecond(1), Instant.ofEpochSecond(2));
        runOnDatabase(
                directory,
                storage -> storage.put(
                        Storage.Table.ROUTER_STATE, master.seed(), RECORD.encode(), Storage.WriteCallback.NONE));
        runOnDatabase(directory, storage -> {
            RegistrationStore store = createStore(storage);
            assertThat(store.loadRows()).singleElement().satisfies(row -> {
                assertThat(row.service().seed()).isEqualTo(master.seed());
                assertThat(row.record()).isEqualTo(RECORD);
                assertThat(row.role()).isEqualTo(HostRole.PRIMARY);
            });
            store.put(new RegistrationStore.Row(delegated, RECORD, HostRole.STANDBY), Storage.WriteCallback.NONE);
        });
        runOnDatabase(
                directory,
                storage -> assertThat(createStore(storage).loadRows())
                        .singleElement()
                        .satisfies(row -> assertThat(row.service().encode()).isEqualTo(delegated.encode())));
        runOnDatabase(directory, storage -> {
            List<byte[]> keys = new ArrayList<>();
            storage.load(Storage.Table.ROUTER_STATE, (key, value) -> keys.add(key));
            assertThat(keys).containsExactly(delegated.encode());
        });
    }

    @Test
    void loadsRowWithRepeatedOptionNameAndReportsDamagedRowOnce(@TempDir Path directory) throws Exception {
        ByteWriter repeatedName = new ByteWriter().writeBytes(RECORD.encode());
        RecordOptions.write(RECORD.options(), repeatedName);
        runOnDatabase(directory, storage -> {
            storage.put(RegistrationStore.TABLE, master.seed(), repeatedName.toByteArray(), Storage.WriteCallback.NONE);
            storage.put(RegistrationStore.TABLE, new byte[33], RECORD.encode(), Storage.WriteCallback.NONE);
        });

        for (int startCount = 0; startCount < 2; startCount++) {
            runOnDatabase(
                    directory,
                    storage -> assertThat(createStore(storage).loadRows())
                            .extracting(RegistrationStore.Row::record)
                            .containsExactly(RECORD));
            assertThat(reportedLossCount).isEqualTo(1);
        }
    }

    private RegistrationStore createStore(ErasableStorage storage) {
        return new RegistrationStore(storage, crypto, () -> reportedLossCount++);
    }

    private static void runOnDatabase(Path directory, Consumer<ErasableStorage> action) throws Exception {
        try (SqliteDatabase database = SqliteDatabase.open(directory.resolve("state.db"), 1 << 20)) {
            action.accept(database.createStorage(1, Runnable::run));
        }
    }
}
