package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Changes of the time, or of the epochs that it maps to, deny no live record and fail no unrelated call. */
class ChangedTimeTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final SimulatedNetwork network = SimulatedNetwork.builder().start();
    private final ServiceIdentity service = network.createService();
    private final SimulatedRouter host = network.getRouter(20);
    private final SimulatedRouter reader = network.getRouter(21);

    @Test
    @KnownIssue(bug = "23", failure = "lookup of the live record")
    void stepOfAllClocksWhileStoppedDeniesNoRecord() {
        saveRecord();
        network.getRouters().forEach(router -> router.setClockOffsetMillis(-DAY_MILLIS));
        network.getRouters().forEach(SimulatedRouter::start);

        assertRecordIsNotDenied();
    }

    @Test
    @KnownIssue(bug = "23", failure = "lookup of the live record")
    void publishWhileAllClocksAreSlowSupersedesNoLiveRecord() {
        long stepMillis = Duration.ofMinutes(20).toMillis();
        saveRecord();
        network.getRouters().forEach(router -> router.stepClock(-stepMillis));
        network.advanceTime(30_000);
        host.publish(service, network.createRecord());
        network.getRouters().forEach(router -> router.stepClock(stepMillis));

        assertRecordIsNotDenied();
    }

    @Test
    void changedRotationPeriodDeniesNoRecord() {
        saveRecord();
        NetworkDefinition former = network.getDefinition();
        NetworkDefinition changed = new NetworkDefinition(
                former.parameters(),
                new EpochSchedule.Periodic(DAY_MILLIS / 2, DAY_MILLIS / 2),
                former.founders(),
                former.seeds());
        network.getRouters().forEach(router -> router.start(changed));

        assertRecordIsNotDenied();
    }

    @Test
    @KnownIssue(bug = "32", failure = "publishes after the suspend")
    void suspendAfterASmallBackwardStepFailsNoPublish() {
        SimulatedNetwork rotating = SimulatedNetwork.builder()
                .epochSchedule(new EpochSchedule.Periodic(1_200_000, 1_200_000))
                .start();
        SimulatedRouter router = rotating.getRouter(20);
        rotating.advanceTime(30_000);
        router.stepClock(-3000);
        rotating.advanceTime(30_000);
        router.setSystemSuspended(true);
        rotating.advanceTime(900_000);
        router.setSystemSuspended(false);
        rotating.advanceTime(15_000);

        List<OperationResult> results = new ArrayList<>();
        for (int count = 0; count < 10; count++) {
            results.add(router.publish(rotating.createService(), rotating.createRecord()));
        }
        assertThat(results).as("publishes after the suspend").hasOnlyElementsOfType(OperationResult.Saved.class);
    }

    private void saveRecord() {
        assertSaved(host, service, network.createRecord());
        network.advanceTime(10_000);
    }

    private void assertRecordIsNotDenied() {
        network.advanceTime(60_000);
        assertThat(reader.lookup(service.address()))
                .as("lookup of the live record")
                .isInstanceOfAny(OperationResult.Found.class, OperationResult.Unavailable.class);
    }
}
