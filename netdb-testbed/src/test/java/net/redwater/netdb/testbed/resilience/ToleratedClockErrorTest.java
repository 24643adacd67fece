package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A reader's tolerated clock error gives no wrong answer when it adds to another offset. */
class ToleratedClockErrorTest {
    private final SimulatedNetwork network =
            SimulatedNetwork.builder().floodfillCount(12).start();
    private final SimulatedRouter publisher = network.getRouter(20);
    private final SimulatedRouter reader = network.getRouter(21);

    /** The last version inherits a publish time 57 s ahead, so it is not stored in the epoch that ended 13 s ago. */
    @Test
    void saveAfterAFutureDatedVersionLeavesNoStaleAnswerInTheFormerEpoch() {
        ServiceIdentity service = Stream.generate(network::createService)
                .filter(candidate -> !rotatesWithin(candidate, 200_000) && rotatesWithin(candidate, 400_000))
                .findFirst()
                .orElseThrow();
        reader.stepClock(-25_000);
        assertThat(publisher.publish(service, network.createRecord())).isInstanceOf(OperationResult.Saved.class);
        while (!rotatesWithin(service, 35_000)) {
            network.advanceTime(500);
        }
        long rotationMillis = network.getTimeMillis() + 35_000;
        stepOtherClocks(100_000);
        advanceTo(rotationMillis - 30_000);
        assertThat(publisher.publish(service, network.createRecord()).getServedRecord())
                .isNotNull();
        stepOtherClocks(-100_000);
        advanceTo(rotationMillis + 13_000);

        OperationResult result = publisher.publish(service, network.createRecord());

        assertThat(result).isInstanceOf(OperationResult.Saved.class);
        OperationResult answer = reader.lookup(service.address());
        assertThat(answer.getStatus()).isIn(OperationResult.Status.FOUND, OperationResult.Status.UNAVAILABLE);
        if (answer instanceof OperationResult.Found found) {
            assertThat(found.record().getStamp())
                    .isEqualTo(result.getServedRecord().getStamp());
        }
    }

    /** The wall time stays 25 s ahead, and the system clock is within the skew of it, but 80 s ahead of the network. */
    @Test
    void readerWhoseClockStepsTwiceDoesNotDenyARecordThatIsLiveForLongerThanTheSkew() {
        ServiceIdentity service = network.createService();
        SignedRecord record = publisher.publish(service, network.createRecord()).getServedRecord();
        reader.stepClock(25_000);
        network.advanceTime(60_000);
        reader.stepClock(55_000);
        advanceTo(record.getHeader().expiresAtMillis() - 75_000);

        assertThat(reader.lookup(service.address())).isNotInstanceOf(OperationResult.NotFound.class);
    }

    private boolean rotatesWithin(ServiceIdentity service, long durationMillis) {
        return getEpoch(service, network.getTimeMillis())
                != getEpoch(service, network.getTimeMillis() + durationMillis);
    }

    private long getEpoch(ServiceIdentity service, long wallTimeMillis) {
        return network.getDefinition()
                .epochSchedule()
                .getEpoch(service.address().getKey(), wallTimeMillis);
    }

    private void advanceTo(long timeMillis) {
        network.advanceTime(timeMillis - network.getTimeMillis());
    }

    private void stepOtherClocks(long stepMillis) {
        network.getRouters().stream()
                .filter(router -> !router.equals(reader))
                .forEach(router -> router.stepClock(stepMillis));
    }
}
