package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.redwater.netdb.testbed.history.HostHistory;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.history.ProcessorSample;
import net.redwater.netdb.testbed.history.ProcessorSample.Load;
import net.redwater.netdb.testbed.history.RouterRecorder;
import net.redwater.netdb.testbed.history.TrafficCounter;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.PartialReport;

/**
 * Decides whether overload excuses a BUSY result, from the scenario and the testbed's own measurements.
 *
 * <p>An uplink or a processor is overloaded in a second if both its usage and its demand are at least 70% of its
 * capacity. The demand is its usage at the run's lowest offered load, scaled to the offered load of that second. So
 * refusals by idle routers are not excused, and neither are those that retries or repairs cause at a tolerable load.
 * Nor are any while the goodput is below the {@link GoodputFloor}.
 */
final class OverloadModel {
    private static final double OVERLOAD_SHARE = 0.7;
    private static final int TUNNEL_RELAY_COUNT = 3;
    private static final long SECOND_MICROS = 1_000_000;

    /** An excused call begins at most this long after the last overloaded second. */
    private static final long RECOVERY_MICROS = 3_000_000;

    /** An excused call ends at most this long after the last overloaded second. */
    private static final long MAX_FAILURE_DELAY_MICROS = 10_000_000;

    /** An overload that begins less than this long before the end of a call does not explain why it was still waiting. */
    private static final long MIN_EXPOSURE_MICROS = 3_000_000;

    private final GroundTruth truth;
    private final OfferedLoad offered;
    private final HostHistory history;
    private final Map<Integer, List<Period>> overloadsByRouter = new HashMap<>();
    private final Map<Long, Boolean> tunnelOverloadsBySecond = new HashMap<>();
    private final Map<Long, Double> factorsBySecond = new HashMap<>();
    private final PartialReport report;
    private final GoodputFloor lookupFloor;
    private final GoodputFloor publishFloor;
    private boolean measured;

    OverloadModel(GroundTruth truth, OfferedLoad offered, HostHistory history, PartialReport report) {
        this.truth = truth;
        this.offered = offered;
        this.history = history;
        this.report = report;
        Set<Long> baseSeconds = findBaseSeconds();
        lookupFloor = new GoodputFloor(baseSeconds);
        publishFloor = new GoodputFloor(baseSeconds);
    }

    /** Returns whether overload excuses the result of {@code lookup}, and counts the verdict in the report. */
    boolean excusesLookup(Operation lookup, Supplier<List<ReplicaSet>> replicaSets) {
        return excusesRefusal(lookup, replicaSets, lookupFloor);
    }

    /** Returns whether overload excuses the result of a service's {@code publish}, and counts the verdict in the report. */
    boolean excusesPublish(Operation publish, List<ReplicaSet> replicaSets) {
        return excusesRefusal(publish, () -> replicaSets, publishFloor);
    }

    private boolean excusesRefusal(Operation operation, Supplier<List<ReplicaSet>> replicaSets, GoodputFloor floor) {
        if (operation.outcome() != Outcome.BUSY
                || operation.endMicros() - operation.startMicros() > Operation.DEADLINE_MICROS) {
            return false;
        }
        measureResources();
        if (!isPathOverloaded(operation, replicaSets)) {
            return false;
        }
        boolean excused = operation.startMicros() < offered.steadyPeriod().fromMicros() || floor.isMetDuring(operation);
        report.incrementCount(excused ? CheckCount.OVERLOAD_REFUSALS : CheckCount.REFUSALS_BELOW_GOODPUT_FLOOR);
        return excused;
    }

    /** Returns whether the operation's router, a third of a replica group or a third of all tunnels was overloaded. */
    private boolean isPathOverloaded(Operation operation, Supplier<List<ReplicaSet>> replicaSets) {
        long startMicros =
                Math.max(operation.startMicros(), operation.endMicros() - MAX_FAILURE_DELAY_MICROS + RECOVERY_MICROS);
        long endMicros = Math.max(startMicros, operation.endMicros() - MIN_EXPOSURE_MICROS);
        return isOverloaded(operation.routerIndex(), startMicros, endMicros)
                || LongStream.rangeClosed(startMicros / SECOND_MICROS, endMicros / SECOND_MICROS)
                        .anyMatch(this::areTunnelsOverloaded)
                || replicaSets.get().stream()
                        .flatMap(replicas -> Stream.of(replicas.closest(), replicas.seniors()))
                        .anyMatch(group -> isGroupOverloaded(group, startMicros, endMicros));
    }

    /** Faulty replicas count toward the third, since the overloaded ones are then needed for a quorum. */
    private boolean isGroupOverloaded(Neighborhood group, long startMicros, long endMicros) {
        Predicate<RouterTimeline> overloaded = replica -> isOverloaded(replica.index(), startMicros, endMicros);
        return group.getClosest(startMicros).stream().anyMatch(overloaded)
                && !group.isBelowOneThird(
                        overloaded.or(replica -> replica.isFaulty(startMicros, endMicros)), startMicros);
    }

    /**
     * Returns whether a third of all random tunnels pass an overloaded relay. Floodfills relay only when other routers are
     * scarce. The routers of this host stand for all, since only their load is known.
     */
    private boolean areTunnelsOverloaded(long second) {
        return tunnelOverloadsBySecond.computeIfAbsent(second, unused -> {
            long timeMicros = second * SECOND_MICROS;
            List<Integer> publicIndexes = overloadsByRouter.keySet().stream()
                    .filter(index -> !truth.getTopology().isFirewalled().test(index))
                    .toList();
            List<Integer> relayIndexes = publicIndexes.stream()
                    .filter(index -> !truth.getRouter(index).isFloodfill())
                    .toList();
            double overloadedShare = (relayIndexes.size() < TUNNEL_RELAY_COUNT ? publicIndexes : relayIndexes)
                    .stream()
                            .mapToInt(index -> isOverloaded(index, timeMicros, timeMicros) ? 1 : 0)
                            .average()
                            .orElse(0);
            return 1 - Math.pow(1 - overloadedShare, TUNNEL_RELAY_COUNT) >= 1.0 / 3;
        });
    }

    private boolean isOverloaded(int routerIndex, long startMicros, long endMicros) {
        return overloadsByRouter.getOrDefault(routerIndex, List.of()).stream()
                .anyMatch(period -> period.overlaps(startMicros, endMicros));
    }

    /** Runs on first use, since most histories have no BUSY result. */
    private void measureResources() {
        if (measured) {
            return;
        }
        measured = true;
        List<ProcessorSample> samples = history.getProcessorSamples();
        int processorCount = samples.isEmpty() ? 0 : samples.get(0).loads().size();
        List<List<Period>> processorOverloads = IntStream.range(0, processorCount)
                .mapToObj(index -> findOverloads(samples.stream()
                        .collect(Collectors.toMap(
                                sample -> sample.endMicros() / SECOND_MICROS - 1,
                                sample -> sample.loads().get(index)))))
                .toList();
        for (RouterRecorder recorder : history.getRecorders()) {
            List<Period> overloads = new ArrayList<>(findOverloads(readUplinkLoads(recorder)));
            if (processorCount > 0) {
                overloads.addAll(processorOverloads.get(recorder.getRouterIndex() % processorCount));
            }
            overloadsByRouter.put(recorder.getRouterIndex(), Period.merge(overloads));
            recorder.forEachLookup(lookup -> addIfConnected(lookup, lookupFloor));
            recorder.forEachPublish(publish -> {
                if (publish.key().kind() == KeyId.Kind.SERVICE) {
                    addIfConnected(publish, publishFloor);
                }
            });
        }
    }

    private void addIfConnected(Operation operation, GoodputFloor floor) {
        if (truth.isConnected(operation)) {
            floor.addOperation(operation);
        }
    }

    /** Returns the seconds of the steady period that have its lowest positive load factor. */
    private Set<Long> findBaseSeconds() {
        Period steady = offered.steadyPeriod();
        NavigableMap<Double, Set<Long>> secondsByFactor = LongStream.range(
                        steady.fromMicros() / SECOND_MICROS, steady.untilMicros() / SECOND_MICROS)
                .filter(second -> steady.contains(second * SECOND_MICROS) && getFactor(second) > 0)
                .boxed()
                .collect(Collectors.groupingBy(this::getFactor, TreeMap::new, Collectors.toSet()));
        return secondsByFactor.isEmpty()
                ? Set.of()
                : secondsByFactor.firstEntry().getValue();
    }

    private Map<Long, Load> readUplinkLoads(RouterRecorder recorder) {
        long capacity = offered.uplinkBytesPerSecond().applyAsLong(recorder.getRouterIndex());
        Map<Long, Load> loadsBySecond = new HashMap<>();
        recorder.getTrafficLog()
                .replay(
                        (second, counter, amount) -> {
                            if (counter == TrafficCounter.TOTAL_BYTES) {
                                loadsBySecond.merge(
                                        second,
                                        new Load(amount, capacity),
                                        (first, next) -> new Load(first.usage() + next.usage(), capacity));
                            }
                        },
                        (second, counter, amount) -> {});
        return loadsBySecond;
    }

    private List<Period> findOverloads(Map<Long, Load> loadsBySecond) {
        double usagePerFactor = estimateUsagePerFactor(loadsBySecond);
        List<Period> overloads = new ArrayList<>();
        loadsBySecond.forEach((second, load) -> {
            // Joins, first publishes and cold code make a demand that the load factor does not describe.
            double demand =
                    (second + 1) * SECOND_MICROS <= offered.steadyPeriod().fromMicros()
                            ? Double.POSITIVE_INFINITY
                            : usagePerFactor * getFactor(second);
            if (Math.min((double) load.usage(), demand) >= OVERLOAD_SHARE * load.capacity()) {
                overloads.add(new Period(second * SECOND_MICROS, (second + 1) * SECOND_MICROS + RECOVERY_MICROS));
            }
        });
        return overloads;
    }

    /** Takes the lower quartile of the seconds at the lowest load, which a collapse in most of them cannot raise. */
    private double estimateUsagePerFactor(Map<Long, Load> loadsBySecond) {
        NavigableMap<Double, List<Long>> secondsByFactor = loadsBySecond.keySet().stream()
                .filter(second -> offered.steadyPeriod().contains(second * SECOND_MICROS) && getFactor(second) > 0)
                .collect(Collectors.groupingBy(this::getFactor, TreeMap::new, Collectors.toList()));
        if (secondsByFactor.isEmpty()) {
            return 0;
        }
        Set<Long> baseSeconds = Set.copyOf(secondsByFactor.firstEntry().getValue());
        long[] usages = loadsBySecond.entrySet().stream()
                .filter(entry -> baseSeconds.contains(entry.getKey()))
                .mapToLong(entry -> entry.getValue().usage())
                .sorted()
                .toArray();
        return usages[usages.length / 4] / secondsByFactor.firstKey();
    }

    /** Returns the higher of the factors at the two ends of the second. */
    private double getFactor(long second) {
        return factorsBySecond.computeIfAbsent(
                second,
                unused -> Math.max(
                        offered.factorAt().applyAsDouble(second * SECOND_MICROS),
                        offered.factorAt().applyAsDouble((second + 1) * SECOND_MICROS - 1)));
    }
}
