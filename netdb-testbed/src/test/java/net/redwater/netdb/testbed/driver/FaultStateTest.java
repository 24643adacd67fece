package net.redwater.netdb.testbed.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.plan.Fault;
import net.redwater.netdb.testbed.scenario.DiskState;
import net.redwater.netdb.testbed.scenario.Interval;
import org.junit.jupiter.api.Test;

class FaultStateTest {
    @Test
    void overlappingCrashesLastUntilTheLaterEndAndKeepTheReplacedDisk() {
        List<Fault> faults = List.of(
                Fault.of(0, Fault.Kind.CRASH, new Interval(10, 40)),
                new Fault(0, Fault.Kind.CRASH, new Interval(20, 30), DiskState.EMPTY, null));

        assertThat(FaultState.compute(faults, 9))
                .isEqualTo(new FaultState(false, false, false, false, 0, 0, null, null));
        assertThat(FaultState.compute(faults, 35))
                .isEqualTo(new FaultState(true, false, false, false, 0, 1, null, null));
        assertThat(FaultState.compute(faults, 40))
                .isEqualTo(new FaultState(false, false, false, false, 0, 1, null, null));
    }

    @Test
    void earlierModeReturnsWhenALaterOneIsUndone() {
        List<Fault> faults = List.of(
                new Fault(0, Fault.Kind.HOSTILE_FLOODFILL, new Interval(0, 40), DiskState.KEPT, MisbehaviorMode.DROP),
                new Fault(
                        0, Fault.Kind.HOSTILE_FLOODFILL, new Interval(10, 20), DiskState.KEPT, MisbehaviorMode.STALE));

        assertThat(FaultState.compute(faults, 15).floodfillMode()).isEqualTo(MisbehaviorMode.STALE);
        assertThat(FaultState.compute(faults, 20).floodfillMode()).isEqualTo(MisbehaviorMode.DROP);
    }
}
