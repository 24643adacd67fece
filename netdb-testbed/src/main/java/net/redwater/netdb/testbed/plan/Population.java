package net.redwater.netdb.testbed.plan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import net.redwater.netdb.testbed.plan.PlannedRouter.Origin;
import net.redwater.netdb.testbed.scenario.Interval;
import net.redwater.netdb.testbed.scenario.NetworkSettings;
import net.redwater.netdb.testbed.scenario.Range;
import net.redwater.netdb.testbed.scenario.Role;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.Selection;

/** Every router of a run with its faults. Modified only while the plan is being created. */
final class Population {
    private static final long MIN_AGE_MILLIS = Duration.ofDays(1).toMillis();
    private static final long MAX_AGE_MILLIS = Duration.ofDays(365).toMillis();
    private static final int BYTES_PER_KBYTE = 1000;

    private final Scenario scenario;
    private final long measuredStartMillis;
    private final List<PlannedRouter> routers = new ArrayList<>();
    private final Map<Integer, List<Fault>> faultsByRouter = new HashMap<>();
    private final BitSet departedIndexes = new BitSet();

    /** Creates the initial routers: floodfills first, then relays, then firewalled routers. */
    Population(Scenario scenario, long measuredStartMillis) {
        this.scenario = scenario;
        this.measuredStartMillis = measuredStartMillis;
        NetworkSettings network = scenario.network();
        int publicCount = network.routerCount()
                - Selection.applyPercent(network.firewalledPercent(), network.routerCount() - network.floodfillCount());
        for (int index = 0; index < network.routerCount(); index++) {
            PlannedRouter.Type otherType =
                    index < publicCount ? PlannedRouter.Type.RELAY : PlannedRouter.Type.FIREWALLED;
            addRouter(
                    index < network.floodfillCount() ? PlannedRouter.Type.FLOODFILL : otherType,
                    Origin.INITIAL,
                    PlannedRouter.DURING_SETUP);
        }
    }

    /** Adds a router and returns its index. */
    int addRouter(PlannedRouter.Type type, Origin origin, long joinMillis) {
        return addRouter(type, origin, joinMillis, 0);
    }

    /** Adds a router and returns its index. {@code minAgeMillis} applies to an aged Sybil only. */
    int addRouter(PlannedRouter.Type type, Origin origin, long joinMillis, long minAgeMillis) {
        int index = routers.size();
        NetworkSettings network = scenario.network();
        RandomGenerator random = RandomStream.ROUTER_PROPERTIES.createGenerator(scenario, index);
        long optInTimeMillis = switch (origin) {
            case INITIAL -> Plan.START_MILLIS - random.nextLong(MIN_AGE_MILLIS, MAX_AGE_MILLIS);
            case AGED_SYBIL -> measuredStartMillis + joinMillis - Math.max(network.probationMillis(), minAgeMillis);
            case JOINED, FRESH_SYBIL -> measuredStartMillis + joinMillis;
        };
        long clockOffsetMillis = random.nextLong(-network.clockSkewMillis(), network.clockSkewMillis() + 1);
        Range uplink = type == PlannedRouter.Type.FLOODFILL
                ? network.floodfillUplinkKbytesPerSecond()
                : network.relayUplinkKbytesPerSecond();
        long uplinkBytesPerSecond = Math.round(uplink.sampleLogUniform(random) * BYTES_PER_KBYTE);
        routers.add(new PlannedRouter(
                index, type, origin, joinMillis, optInTimeMillis, clockOffsetMillis, uplinkBytesPerSecond));
        return index;
    }

    void addFault(Fault fault) {
        faultsByRouter
                .computeIfAbsent(fault.routerIndex(), unused -> new ArrayList<>())
                .add(fault);
        if (fault.isDeparture()) {
            departedIndexes.set(fault.routerIndex());
        }
    }

    /** Makes a router quit at {@code millis}, unless that is {@link Interval#NEVER}. */
    void addDeparture(int routerIndex, long millis) {
        if (millis != Interval.NEVER) {
            addFault(Fault.of(routerIndex, Fault.Kind.CRASH, new Interval(millis, Interval.NEVER)));
        }
    }

    List<PlannedRouter> getRouters() {
        return Collections.unmodifiableList(routers);
    }

    List<Fault> getFaults(int routerIndex) {
        return faultsByRouter.getOrDefault(routerIndex, List.of());
    }

    /** Returns the times, in order, at which a router joins or one of its faults begins or ends. */
    long[] getTransitionTimes(int routerIndex) {
        return LongStream.concat(
                        LongStream.of(routers.get(routerIndex).joinMillis()),
                        getFaults(routerIndex).stream()
                                .flatMapToLong(fault -> fault.interval().streamBounds()))
                .sorted()
                .distinct()
                .toArray();
    }

    boolean hasFault(PlannedRouter router, Predicate<Fault> condition) {
        List<Fault> faults = faultsByRouter.get(router.index());
        return faults != null && faults.stream().anyMatch(condition);
    }

    /** Returns the routers of {@code role} that were added so far and have not quit. Sybils belong to no role. */
    List<PlannedRouter> findMembers(Role role) {
        return routers.stream()
                .filter(router -> router.hasRole(role) && !router.isSybil() && !departedIndexes.get(router.index()))
                .toList();
    }
}
