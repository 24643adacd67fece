package net.redwater.netdb.core.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.membership.state.SharedSettings;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.wire.ByteWriter;
import org.junit.jupiter.api.Test;

class SettingsHistoryTest {
    @Test
    void storedLifetimeCountsOnlyIfARecordCanHaveIt() {
        InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
        Environment environment = network.addHost().getEnvironment();
        NetworkDefinition definition =
                new NetworkDefinition(TestRecords.PARAMETERS, EpochSchedule.DEFAULT, List.of(), List.of());
        byte[] row = new ByteWriter()
                .writeBytes(SharedSettings.of(definition).encode())
                .writeLong(1L << 56)
                .writeLong(TestRecords.DAY_MILLIS)
                .writeBoolean(false)
                .writeBoolean(false)
                .toByteArray();
        environment
                .storage()
                .put(
                        Storage.Table.ROUTER_STATE,
                        "network settings".getBytes(StandardCharsets.US_ASCII),
                        row,
                        Storage.WriteCallback.NONE);
        network.getScheduler().advanceTime(1000);

        SettingsHistory history = new SettingsHistory(environment, definition);

        assertThat(history.getMaxLifetimeMillis(RecordType.SERVICE))
                .isEqualTo(TestRecords.PARAMETERS.serviceLifetimeMillis());
        assertThat(history.getMaxLifetimeMillis(RecordType.ROUTER)).isEqualTo(TestRecords.DAY_MILLIS);
    }
}
