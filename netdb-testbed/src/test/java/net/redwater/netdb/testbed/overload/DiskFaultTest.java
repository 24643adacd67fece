package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.OperationResult.Status;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.testbed.overload.LimitedNetwork.Load;
import org.junit.jupiter.api.Test;

class DiskFaultTest {
    private final LimitedNetwork fixture = new LimitedNetwork(8, 128_000, NodeOptions.DEFAULT_MAX_RECORD_COUNT);
    private final ServiceIdentity service = fixture.publishService();

    @Test
    void slowDisksDelayStoresButNoAnswer() {
        assertThat(measurePublishes(() -> fixture.recordFsyncMillis = 50).counts)
                .containsOnlyKeys(Status.SAVED);
    }

    @Test
    void failingDisksGiveBusyAndKeepAnswering() {
        assertThat(measurePublishes(() -> fixture.recordWritesFail = true).counts)
                .containsOnlyKeys(Status.BUSY);
        fixture.recordWritesFail = false;
        fixture.publishService();
    }

    @Test
    void fullRecordStoresGiveBusyToNewKeysAndSaveUpdates() {
        OperationResults publishes = measurePublishes(() -> {
            fixture.floodfills.forEach(router -> LimitedNetwork.restartRouter(
                    router, 128_000, router.getNode().getStoredRecords().size()));
            fixture.network.advanceTime(10_000);
        });

        assertThat(publishes.counts).containsOnlyKeys(Status.BUSY);
        assertThat(fixture.relays.get(0).publish(service, fixture.createBody()))
                .isInstanceOf(OperationResult.Saved.class);
    }

    /** Returns the results of publishing new services after {@code fault}, and checks that lookups are unaffected. */
    private OperationResults measurePublishes(Runnable fault) {
        OperationResults normalLookups = new OperationResults();
        OperationResults normalPublishes = runMixedLoad(normalLookups);
        fault.run();
        OperationResults lookups = new OperationResults();
        OperationResults publishes = runMixedLoad(lookups);
        System.out.printf(
                "publishes %s, then %s; lookups %s, then %s%n", normalPublishes, publishes, normalLookups, lookups);

        assertThat(lookups.counts).containsOnlyKeys(Status.FOUND);
        assertThat(lookups.getLatencyMillis(0.5)).isLessThan(normalLookups.getLatencyMillis(0.5) + 40);
        return publishes;
    }

    private OperationResults runMixedLoad(OperationResults lookups) {
        OperationResults publishes = new OperationResults();
        Load newServices = new Load(
                10,
                () -> fixture.drawRelay()
                        .getPublisher(fixture.network.createService())
                        .publish(fixture.createBody(), publishes.startOperation(fixture.network)));
        fixture.runLoads(10_000, newServices, fixture.createLookups(100, () -> service, lookups));
        fixture.network.advanceTime(10_000);
        return publishes;
    }
}
