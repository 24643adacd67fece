package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import net.redwater.netdb.testbed.plan.Group;
import net.redwater.netdb.testbed.scenario.Interval;

/**
 * Decides who is cut off while partitions, possibly overlapping, split the network into components. The routers in no
 * partition stay connected if they have half of the floodfills. Otherwise only a component with a majority does (R15).
 */
final class PartitionResolver {
    private PartitionResolver() {}

    /** Returns the routers that are cut off, for each interval in which the set of partitions is constant. */
    static List<Group> findCutOffGroups(List<Group> partitions, int routerCount, BitSet floodfillIndexes) {
        long[] bounds = partitions.stream()
                .flatMapToLong(group -> LongStream.of(
                        group.interval().fromMillis(), group.interval().untilMillis()))
                .distinct()
                .sorted()
                .toArray();
        List<Group> groups = new ArrayList<>();
        for (int index = 1; index < bounds.length; index++) {
            Interval interval = new Interval(bounds[index - 1], bounds[index]);
            List<Group> active = partitions.stream()
                    .filter(group -> group.interval().contains(interval.fromMillis()))
                    .toList();
            groups.add(new Group(interval, findCutOffRouters(active, routerCount, floodfillIndexes)));
        }
        return groups;
    }

    private static BitSet findCutOffRouters(List<Group> partitions, int routerCount, BitSet floodfillIndexes) {
        Map<BitSet, Long> floodfillCounts = floodfillIndexes.stream()
                .mapToObj(index -> getComponent(partitions, index))
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        int totalCount = floodfillIndexes.cardinality();
        BitSet cutOffIndexes = new BitSet();
        for (int index = 0; index < routerCount; index++) {
            BitSet component = getComponent(partitions, index);
            long doubledCount = 2 * floodfillCounts.getOrDefault(component, 0L);
            cutOffIndexes.set(index, component.isEmpty() ? doubledCount < totalCount : doubledCount <= totalCount);
        }
        return cutOffIndexes;
    }

    /** Identifies a component by the partitions that its routers are in. */
    private static BitSet getComponent(List<Group> partitions, int routerIndex) {
        BitSet component = new BitSet();
        for (int index = 0; index < partitions.size(); index++) {
            component.set(index, partitions.get(index).memberIndexes().get(routerIndex));
        }
        return component;
    }
}
