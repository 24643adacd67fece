package net.redwater.netdb.testbed.plan;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.testbed.scenario.LoadSettings;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioEvent;

/** The rates of the open-loop load, and the popularity of services. Immutable. */
public final class Workload {
    /** The share of the warmup over which the lookups rise to their full rate. */
    public static final double WARMUP_RAMP_SHARE = 0.75;

    private final List<ScenarioEvent.Load> loadEvents;
    private final List<ScenarioEvent.FlashCrowd> flashCrowds;
    private final RateSchedule lookupRate;
    private final RateSchedule publishRate;
    private final double[] cumulativeWeights;
    private final LoadSettings load;

    Workload(Scenario scenario, Population population) {
        load = scenario.load();
        loadEvents = scenario.getEvents(ScenarioEvent.Load.class);
        flashCrowds = scenario.getEvents(ScenarioEvent.FlashCrowd.class);
        NavigableMap<Long, Integer> sourceCounts = countLookupSources(population);
        lookupRate = new RateSchedule(
                LongStream.concat(
                        streamLoadChanges(), sourceCounts.keySet().stream().mapToLong(Long::longValue)),
                millis -> load.lookupsPerSecond()
                        / 1000
                        * getFactor(millis, ScenarioEvent.Load::lookupFactor)
                        / Math.max(1, sourceCounts.floorEntry(millis).getValue()));
        publishRate = new RateSchedule(
                streamLoadChanges(),
                millis -> getFactor(millis, ScenarioEvent.Load::publishFactor) / load.republishIntervalMillis());
        cumulativeWeights = new double[scenario.network().serviceCount()];
        double totalWeight = 0;
        for (int index = 0; index < cumulativeWeights.length; index++) {
            totalWeight += StrictMath.pow(index + 1, -load.zipfExponent());
            cumulativeWeights[index] = totalWeight;
        }
    }

    /** Returns the lookups per millisecond of each router that issues any, so that their sum survives faults. */
    public RateSchedule getLookupRate() {
        return lookupRate;
    }

    /** Returns the regular publishes per millisecond of each service. */
    public RateSchedule getPublishRate() {
        return publishRate;
    }

    /**
     * Returns by how much the events at {@code millis} can multiply the work of one router. A flash crowd directs its share
     * of all lookups at 8 of {@code floodfillCount} floodfills.
     */
    public double getPeakFactor(long millis, int floodfillCount) {
        double crowdShare = flashCrowds.stream()
                .filter(crowd -> crowd.interval().contains(millis))
                .mapToDouble(crowd -> crowd.percent() / 100)
                .sum();
        double concentration = 1 + crowdShare * Math.max(0, (double) floodfillCount / ReplicaGroups.GROUP_SIZE - 1);
        return Math.max(
                concentration * getFactor(millis, ScenarioEvent.Load::lookupFactor),
                getFactor(millis, ScenarioEvent.Load::publishFactor));
    }

    /** Returns the lookups per second that the service {@code serviceIndex} gets at {@code millis}, from all routers. */
    public double computeServiceLookupRate(int serviceIndex, long millis) {
        double ownCrowdShare = 0;
        double ordinaryShare = 1;
        for (ScenarioEvent.FlashCrowd crowd : flashCrowds) {
            if (crowd.interval().contains(millis)) {
                ordinaryShare -= crowd.percent() / 100;
                ownCrowdShare += crowd.targetRank() - 1 == serviceIndex ? crowd.percent() / 100 : 0;
            }
        }
        double weight = cumulativeWeights[serviceIndex] - (serviceIndex == 0 ? 0 : cumulativeWeights[serviceIndex - 1]);
        double serviceShare = (1 - (load.routerLookupPercent() + load.missingKeyPercent()) / 100)
                * weight
                / cumulativeWeights[cumulativeWeights.length - 1];
        return load.lookupsPerSecond()
                * getFactor(millis, ScenarioEvent.Load::lookupFactor)
                * (ownCrowdShare + Math.max(0, ordinaryShare) * serviceShare);
    }

    /** Returns the index of a service, by popularity. */
    public int drawService(RandomGenerator random) {
        double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
        return Math.abs(Arrays.binarySearch(cumulativeWeights, weight) + 1);
    }

    /** Returns the index of the service to which a flash crowd diverts a lookup at {@code millis}, or -1. */
    public int drawFlashCrowdService(long millis, RandomGenerator random) {
        double remainingPercent = random.nextDouble(100);
        for (ScenarioEvent.FlashCrowd crowd : flashCrowds) {
            if (crowd.interval().contains(millis)) {
                remainingPercent -= crowd.percent();
                if (remainingPercent < 0) {
                    return crowd.targetRank() - 1;
                }
            }
        }
        return -1;
    }

    /** Returns whether {@code router}, whose faults are {@code faults}, issues lookups at {@code millis}. */
    public static boolean isLookupSource(PlannedRouter router, List<Fault> faults, long millis) {
        for (Fault fault : faults) {
            if (fault.suspendsLookups() && fault.interval().contains(millis)) {
                return false;
            }
        }
        return millis >= router.joinMillis();
    }

    private LongStream streamLoadChanges() {
        return loadEvents.stream().flatMapToLong(event -> event.interval().streamBounds());
    }

    private double getFactor(long millis, ToDoubleFunction<ScenarioEvent.Load> factor) {
        return loadEvents.stream()
                .filter(event -> event.interval().contains(millis))
                .mapToDouble(factor)
                .reduce(1, (first, second) -> first * second);
    }

    /** Returns the number of routers that issue lookups, from each time at which it changes. */
    private static NavigableMap<Long, Integer> countLookupSources(Population population) {
        NavigableMap<Long, Integer> counts = new TreeMap<>();
        for (PlannedRouter router : population.getRouters()) {
            List<Fault> faults = population.getFaults(router.index());
            boolean wasSource = false;
            for (long millis : population.getTransitionTimes(router.index())) {
                if (isLookupSource(router, faults, millis) != wasSource) {
                    wasSource = !wasSource;
                    counts.merge(millis, wasSource ? 1 : -1, Integer::sum);
                }
            }
        }
        int count = 0;
        for (Map.Entry<Long, Integer> change : counts.entrySet()) {
            count += change.getValue();
            change.setValue(count);
        }
        return counts;
    }
}
