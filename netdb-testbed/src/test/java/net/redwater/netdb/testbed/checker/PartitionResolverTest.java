package net.redwater.netdb.testbed.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import net.redwater.netdb.testbed.plan.Group;
import net.redwater.netdb.testbed.scenario.Interval;
import org.junit.jupiter.api.Test;

class PartitionResolverTest {
    @Test
    void cutsOffTheChosenHalfOfAnEvenSplit() {
        assertThat(resolvePartitions(createGroup(0, 10, 0, 5))).containsExactly(createGroup(0, 10, 0, 5));
    }

    @Test
    void cutsOffTheRestIfTheChosenRoutersAreTheMajority() {
        assertThat(resolvePartitions(createGroup(0, 10, 0, 6))).containsExactly(createGroup(0, 10, 6, 10));
    }

    @Test
    void cutsOffEveryoneOnlyWhileOverlappingPartitionsLeaveNoMajority() {
        assertThat(resolvePartitions(createGroup(0, 20, 0, 3), createGroup(10, 30, 3, 6)))
                .containsExactly(createGroup(0, 10, 0, 3), createGroup(10, 20, 0, 10), createGroup(20, 30, 3, 6));
    }

    /** The network has 10 routers, all floodfills. */
    private static List<Group> resolvePartitions(Group... partitions) {
        return PartitionResolver.findCutOffGroups(
                List.of(partitions), 10, createGroup(0, 0, 0, 10).memberIndexes());
    }

    private static Group createGroup(long fromMillis, long untilMillis, int fromIndex, int untilIndex) {
        BitSet memberIndexes = new BitSet();
        memberIndexes.set(fromIndex, untilIndex);
        return new Group(new Interval(fromMillis, untilMillis), memberIndexes);
    }
}
