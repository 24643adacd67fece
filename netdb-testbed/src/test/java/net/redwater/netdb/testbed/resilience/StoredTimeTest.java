package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.BiConsumer;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.testbed.driver.ForwardingStorage;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A floodfill restarts with a stored verified time that is days ahead of all clocks. */
class StoredTimeTest {
    private static final byte VERIFIED_TIME_ROW_KIND = 'v';
    private static final long OFFSET_MILLIS = Duration.ofDays(5).toMillis();

    @ParameterizedTest
    @CsvSource({"8, UNAVAILABLE", "11, FOUND"})
    void onlyAWellFormedTimeCountsAsAStepAndOnlyOnItsRouter(int valueLength, String expectedStatus) {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(6)
                .relayCount(4)
                .customizer(new TimeEditor(valueLength))
                .start();
        network.advanceTime(60_000);
        SimulatedRouter floodfill = network.getRouter(0);
        floodfill.start();
        network.runUntilHealthy();
        ServiceIdentity service = network.createService();
        assertSaved(network.getRouter(6), service, network.createRecord());

        assertThat(floodfill.lookup(service.address()).getStatus().name()).isEqualTo(expectedStatus);
        assertThat(network.getRouters())
                .filteredOn(router -> router.getIndex() != floodfill.getIndex())
                .allSatisfy(router ->
                        assertThat(router.lookup(service.address())).isInstanceOf(OperationResult.Found.class));
    }

    /** Adds {@link #OFFSET_MILLIS} to each loaded verified time, and pads it with zeros to {@code valueLength} bytes. */
    private record TimeEditor(int valueLength) implements NodeCustomizer {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment environment) {
            return environment.withStorage(new ForwardingStorage(environment.storage()) {
                @Override
                public void load(Table table, BiConsumer<byte[], byte[]> visitor) {
                    super.load(table, (key, value) -> {
                        boolean isVerifiedTime = table == Table.MEMBERSHIP && key[0] == VERIFIED_TIME_ROW_KIND;
                        visitor.accept(key, isVerifiedTime ? editTime(value) : value);
                    });
                }
            });
        }

        private byte[] editTime(byte[] value) {
            return ByteBuffer.allocate(valueLength)
                    .putLong(ByteBuffer.wrap(value).getLong() + OFFSET_MILLIS)
                    .array();
        }
    }
}
