package net.redwater.netdb.core.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
    private static final Endpoint FLOODFILL = Endpoint.ofLoopback(1);
    private static final Endpoint RELAY = Endpoint.ofLoopback(2);

    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final Environment environment = network.addHost().getEnvironment();
    private final LoadControl loadControl = createLoadControl(environment);

    @Test
    void shortStallsAreNoOverload() {
        for (int index = 0; index < 10; index++) {
            runWithLag(500, 25);
            runWithLag(100, 50);
            assertThat(loadControl.getPressure()).isZero();
            assertThat(loadControl.mayStart(Priority.OPTIONAL)).isTrue();
            runWithLag(0, 2000);
        }
    }

    @Test
    void frequentStallsKeepTheSlackButPreventItsReturnAfterAStandingQueue() {
        runWithFrequentStalls(10_000);
        assertThat(loadControl.mayStart(Priority.OPTIONAL)).isTrue();

        runWithLag(20, 1000);
        runWithFrequentStalls(10_000);
        assertThat(loadControl.mayStart(Priority.OPTIONAL)).isFalse();

        runWithLag(0, 6000);
        assertThat(loadControl.mayStart(Priority.OPTIONAL)).isTrue();
    }

    @Test
    void shortQueueSuspendsOptionalWorkUntilItIsEmpty() {
        runWithLag(20, 150);
        assertThat(loadControl.mayStart(Priority.OPTIONAL)).isFalse();

        runWithLag(4, 1000);
        assertThat(loadControl.mayStart(Priority.OPTIONAL)).isFalse();

        runWithLag(0, 150);
        assertThat(loadControl.mayStart(Priority.OPTIONAL)).isTrue();
    }

    @Test
    void smallStandingQueueEndsOptionalWorkForFiveSecondsAndRefusesNothingElse() {
        runWithLag(20, 1000);

        assertThat(loadControl.getPressure()).isBetween(0.4, 0.5);
        assertThat(measureAdmittedFraction(() -> loadControl.admitRelayWork(Priority.RETRY)))
                .isEqualTo(1);
        runWithLag(0, 4000);
        assertThat(loadControl.getPressure()).isZero();
        assertThat(loadControl.mayStart(Priority.OPTIONAL)).isFalse();
        runWithLag(0, 3000);
        assertThat(loadControl.mayStart(Priority.OPTIONAL)).isTrue();
    }

    @Test
    void relayedWorkIsRefusedByPriorityAndBeforeOwnWork() {
        runWithLag(100, 2000);

        assertThat(measureAdmittedFraction(() -> loadControl.admitRelayWork(Priority.OPTIONAL)))
                .isBetween(0.05, 0.15);
        assertThat(measureAdmittedFraction(() -> loadControl.admitRelayWork(Priority.RETRY)))
                .isBetween(0.37, 0.43);
        assertThat(measureAdmittedFraction(() -> loadControl.admitRelayWork(Priority.FIRST_ATTEMPT)))
                .isBetween(0.47, 0.53);
        assertThat(measureAdmittedFraction(() -> loadControl.admitRelayWork(Priority.UPKEEP)))
                .isEqualTo(1);
        assertThat(measureAdmittedFraction(loadControl::admitForwarding)).isEqualTo(1);
        assertThat(measureAdmittedFraction(() -> loadControl.mayStart(Priority.FIRST_ATTEMPT)))
                .isEqualTo(1);
        assertThat(measureAdmittedFraction(() -> loadControl.mayStart(Priority.RETRY)))
                .isBetween(0.08, 0.12);
    }

    @Test
    void lightLoadAndFloodfillsUpkeepAreNeverRefused() {
        runWithLag(1000, 2000);

        assertThat(loadControl.mayStart(Priority.FIRST_ATTEMPT)).isTrue();
        assertThat(measureAdmittedFraction(() -> loadControl.submitQuery(RELAY, Priority.UPKEEP, false, () -> {})))
                .isBetween(0.001, 0.01);
        assertThat(loadControl.submitQuery(FLOODFILL, Priority.FIRST_ATTEMPT, false, () -> {}))
                .isFalse();
        assertThat(loadControl.submitQuery(FLOODFILL, Priority.UPKEEP, false, () -> {}))
                .isTrue();
    }

    @Test
    void fullUplinkStopsOwnWorkOtherThanUpkeep() {
        for (int millis = 0; millis < 2000; millis++) {
            loadControl.getTransport().send(RELAY, new byte[1000]);
            runWithLag(0, 1);
        }

        assertThat(loadControl.getPressure()).isEqualTo(1);
        assertThat(loadControl.mayStart(Priority.OPTIONAL)).isFalse();
        assertThat(loadControl.mayStart(Priority.FIRST_ATTEMPT)).isFalse();
        assertThat(loadControl.mayStart(Priority.UPKEEP)).isTrue();
    }

    @Test
    void stalledDiskEndsOptionalWorkButRefusesNoQuery() {
        LoadControl stalled = createLoadControl(environment.withStorage(new StalledStorage()));
        stalled.getStorage().put(Storage.Table.RECORDS, new byte[1], new byte[1], Storage.WriteCallback.NONE);
        for (int index = 0; index < 30; index++) {
            assertThat(stalled.submitQuery(RELAY, Priority.RETRY, false, () -> {}))
                    .isTrue();
            network.getScheduler().advanceTime(50);
        }

        assertThat(stalled.mayStart(Priority.OPTIONAL)).isFalse();
    }

    @Test
    void routerThatRarelyDecidesKeepsMeasuringAStandingQueue() {
        network.getScheduler().setLagMillis(100);
        loadControl.getPressure();
        network.getScheduler().advanceTime(10_000);

        assertThat(loadControl.getPressure()).isEqualTo(1);
        assertThat(loadControl.isOverloaded()).isTrue();
    }

    @Test
    void stallingThreadIsOverloadedWithoutAStandingQueueAndRefusesNothing() {
        network.getScheduler().setCallDelayMillis(100);
        assertThat(loadControl.isOverloaded()).isFalse();

        network.getScheduler().setCallDelayMillis(600);

        assertThat(loadControl.isOverloaded()).isTrue();
        assertThat(loadControl.getPressure()).isZero();
        assertThat(loadControl.mayStart(Priority.OPTIONAL)).isTrue();
    }

    @Test
    void standingQueueLeavesOneUnitOfSerialWork() {
        SerialLimit limit = new SerialLimit(loadControl);
        limit.recordStart();
        assertThat(limit.mayStart()).isTrue();

        runWithLag(20, 1000);
        assertThat(limit.mayStart()).isFalse();

        limit.recordEnd(1);
        assertThat(limit.mayStart()).isTrue();
    }

    private static LoadControl createLoadControl(Environment environment) {
        return new LoadControl(environment, NetworkParameters.createDefault(1), 128_000, FLOODFILL::equals);
    }

    /** Timers are late for 60% of the time, but the queue empties four times a second. */
    private void runWithFrequentStalls(long durationMillis) {
        for (long millis = 0; millis < durationMillis; millis += 250) {
            runWithLag(60, 150);
            runWithLag(0, 100);
        }
    }

    private void runWithLag(long lagMillis, long durationMillis) {
        network.getScheduler().setLagMillis(lagMillis);
        for (long millis = 0; millis < durationMillis; millis++) {
            loadControl.getPressure();
            network.getScheduler().advanceTime(1);
        }
    }

    private static double measureAdmittedFraction(BooleanSupplier decision) {
        return (double) IntStream.range(0, 5000)
                        .filter(index -> decision.getAsBoolean())
                        .count()
                / 5000;
    }

    private static final class StalledStorage implements Storage {
        @Override
        public void load(Table table, BiConsumer<byte[], byte[]> visitor) {}

        @Override
        public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {}

        @Override
        public void delete(Table table, byte[] key) {}
    }
}
