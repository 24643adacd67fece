package net.redwater.netdb.router;

import static net.redwater.netdb.router.HostingHistory.ALL_READERS;
import static net.redwater.netdb.router.HostingHistory.CLIENT_COUNT;
import static net.redwater.netdb.router.HostingHistory.NEVER;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.router.HostingHistory.Arguments;
import net.redwater.netdb.router.HostingHistory.Call;
import net.redwater.netdb.router.HostingHistory.Kind;
import net.redwater.netdb.router.SimulatedServiceHost.RequestFault;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;

/** Draws one run's calls and faults from a seed. Each run uses its own subset of them, so that rare combinations become frequent. */
final class HostingWorkload {
    private static final int STEP_COUNT = 60;

    /** Under a third of a key's 8 closest floodfills. */
    private static final int MAX_STOPPED_FLOODFILL_COUNT = 2;

    private final SplittableRandom random;
    private final HostingCluster cluster;
    private final long lifetimeMillis;
    private final List<Runnable> steps = new ArrayList<>();
    private final int maxRttMillis;
    private final int hostCount;
    private final boolean usesLists;
    private final boolean usesEntryLifetimes;
    private final double standbyProbability;

    /** The readers that the operator currently intends, which most calls name. */
    private int intendedReaders = ALL_READERS;

    private int hostIndex;

    /** The ends of the faults in progress, by time. */
    private final PriorityQueue<Recovery> recoveries = new PriorityQueue<>(Comparator.comparingLong(Recovery::millis));

    private record Recovery(long millis, Runnable action) {}

    private HostingWorkload(long seed) {
        random = new SplittableRandom(seed).split();
        boolean usesDefaultTimes = drawBoolean(0.04);
        NetworkParameters defaults = NetworkParameters.createDefault(1);
        lifetimeMillis = usesDefaultTimes ? defaults.serviceLifetimeMillis() : 110_000;
        NetworkParameters parameters = new NetworkParameters(
                1,
                defaults.probationMillis(),
                lifetimeMillis,
                defaults.routerLifetimeMillis(),
                lifetimeMillis / 11,
                false);
        EpochSchedule epochSchedule = drawBoolean(0.3)
                ? new EpochSchedule.Periodic(3 * lifetimeMillis, 3 * lifetimeMillis)
                : EpochSchedule.DEFAULT;
        maxRttMillis = drawElement(List.of(20, 100, 300));
        int lossPercent = drawElement(List.of(0, 0, 0, 2));
        long clockErrorLimitMillis = drawBoolean(0.25) ? parameters.maxClockSkewMillis() / 4 : 0;
        long[] clockErrorMillis = random.longs(
                        HostingCluster.HOST_COUNT, -clockErrorLimitMillis, clockErrorLimitMillis + 1)
                .toArray();
        cluster = new HostingCluster(seed, parameters, epochSchedule, maxRttMillis, lossPercent, clockErrorMillis);
        cluster.history.addLine(
                0,
                parameters + ", " + epochSchedule + ", round trips of up to " + maxRttMillis + " ms, " + lossPercent
                        + "% loss, clock errors " + Arrays.toString(clockErrorMillis));
        hostCount = drawElement(List.of(1, 2, 2, 3, 3));
        usesLists = drawBoolean(0.5);
        usesEntryLifetimes = drawBoolean(0.2);
        standbyProbability = drawElement(List.of(0.0, 0.3, 0.6));
        if (usesLists) {
            intendedReaders = drawClients();
        }
        if (drawBoolean(0.7)) {
            delegateKey();
            addSteps(0.5, 1, this::delegateKey);
        }
        addCallSteps();
        addFaultSteps();
        addSteps(0.6, 2, limitCount(4, () -> advanceTime(random.nextLong(lifetimeMillis / 4, lifetimeMillis))));
        addSteps(0.4, 1, limitCount(2, this::lapseService));
    }

    /** Creates the cluster of {@code seed}, whose routers are healthy. */
    static HostingWorkload create(long seed) {
        return new HostingWorkload(seed);
    }

    HostingCluster getCluster() {
        return cluster;
    }

    /** Runs the steps, ends every fault, and then reads for a lifetime, in which each host republishes. */
    void runSteps() {
        for (int step = 0; step < STEP_COUNT; step++) {
            hostIndex = drawBoolean(0.5) ? hostIndex : random.nextInt(hostCount);
            drawElement(steps).run();
            advanceTime(random.nextLong(drawElement(List.of(1, 1, 100, 500, 2000, 5000, 15_000))));
        }
        while (!recoveries.isEmpty()) {
            recoveries.remove().action.run();
        }
        advanceTime(lifetimeMillis + 60_000);
        cluster.history.settledMillis = cluster.getMillis();
        cluster.history.addLine(cluster.getMillis(), "the network has settled");
        advanceTime(lifetimeMillis);
    }

    private void addCallSteps() {
        int style = random.nextInt(5);
        if (style <= 1 || style == 4) {
            addSteps(1, 6, () -> submitCall(Kind.REGISTER));
            addSteps(0.7, 1, () -> submitCall(Kind.UNREGISTER));
            addSteps(0.7, 1, () -> submitCall(Kind.WITHDRAW_REGISTRATION));
        }
        if (style == 2 || style == 4) {
            addSteps(1, 6, () -> submitCall(Kind.UPDATE_PUBLICATION));
            addSteps(0.7, 2, () -> submitCall(Kind.CLOSE_PUBLICATION));
            addSteps(0.7, 1, () -> submitCall(Kind.WITHDRAW_PUBLICATION));
        }
        addSteps(style == 3 ? 1 : 0.4, style == 3 ? 8 : 2, () -> submitCall(Kind.PUBLISH_ONCE));
        addSteps(0.5, 1, () -> submitCall(Kind.WITHDRAW_ONCE));
        Kind endKind = style == 2 ? Kind.CLOSE_PUBLICATION : style == 3 ? Kind.WITHDRAW_ONCE : Kind.UNREGISTER;
        Kind publishKind = style == 2 ? Kind.UPDATE_PUBLICATION : style == 3 ? Kind.PUBLISH_ONCE : Kind.REGISTER;
        addSteps(0.5, 2, () -> submitRace(publishKind, endKind));
        addSteps(0.3, 2, () -> {
            submitCall(publishKind);
            cluster.network.advanceTime(random.nextInt(3 * maxRttMillis));
            pauseHost();
            hostIndex = random.nextInt(hostCount);
            submitCall(publishKind);
        });
        addSteps(0.5, 1, () -> {
            int maxIntervalMillis = drawElement(List.of(1, 50, 400));
            for (int count = random.nextInt(2, 12); count > 0; count--) {
                submitCall(publishKind);
                cluster.network.advanceTime(random.nextInt(maxIntervalMillis));
            }
        });
    }

    private void addFaultSteps() {
        addSteps(0.6, 2, () -> disturbRequests(List.of(RequestType.LOOKUP)));
        addSteps(0.6, 2, () -> disturbRequests(List.of(RequestType.STORE)));
        addSteps(0.4, 1, () -> disturbRequests(List.of(RequestType.LOOKUP, RequestType.STORE)));
        addSteps(0.5, 1, () -> getHost().startRouter());
        addSteps(0.3, 1, () -> {
            SimulatedServiceHost host = getHost();
            host.crashRouter();
            scheduleRecovery(hostIndex, host::startRouter);
        });
        addSteps(0.4, 1, () -> {
            SimulatedServiceHost host = getHost();
            boolean fails = drawBoolean(0.7);
            host.addLine(fails ? "has a failing disk" : "has a slow disk");
            host.database.setFailing(fails);
            host.database.setCommitMillis(fails ? SimulatedStateDatabase.DEFAULT_COMMIT_MILLIS : 2000);
            scheduleRecovery(hostIndex, () -> {
                host.addLine("has a working disk");
                host.database.setFailing(false);
                host.database.setCommitMillis(SimulatedStateDatabase.DEFAULT_COMMIT_MILLIS);
            });
        });
        addSteps(0.2, 1, () -> {
            getHost().addLine("is cut off");
            cluster.network.partitionRouters(List.of(cluster.getHostRouter(hostIndex)));
            scheduleRecovery(hostIndex, () -> {
                addLine("no host is cut off");
                cluster.network.removePartitions();
            });
        });
        addSteps(0.3, 1, this::pauseHost);
        addSteps(0.3, 1, this::stopFloodfill);
        addSteps(0.3, 1, () -> {
            random.ints(random.nextInt(1, 12), 0, HostingCluster.FLOODFILL_COUNT)
                    .forEach(cluster.failingDisks::set);
            addLine("the floodfills " + cluster.failingDisks + " have failing disks");
            scheduleRecovery(-1, () -> {
                addLine("all floodfills have working disks");
                cluster.failingDisks.clear();
            });
        });
    }

    /** With {@code probability}, the run has {@code step}, at the relative frequency {@code weight}. */
    private void addSteps(double probability, int weight, Runnable step) {
        if (drawBoolean(probability)) {
            steps.addAll(Collections.nCopies(weight, step));
        }
    }

    /** A run's cost is mostly the routers' upkeep during long steps. */
    private static Runnable limitCount(int maxCount, Runnable step) {
        AtomicInteger count = new AtomicInteger();
        return () -> {
            if (count.getAndIncrement() < maxCount) {
                step.run();
            }
        };
    }

    private void delegateKey() {
        cluster.delegateKey(drawElement(List.of(
                Duration.ofDays(365),
                Duration.ofDays(365),
                Duration.ofDays(1),
                Duration.ofMillis(4 * lifetimeMillis))));
    }

    private void submitCall(Kind kind) {
        SimulatedServiceHost host = getHost();
        if (!host.isActive()) {
            return;
        }
        int key = drawBoolean(0.8) ? cluster.keys.size() - 1 : random.nextInt(cluster.keys.size());
        boolean standby = kind.isHosted() && drawBoolean(standbyProbability);
        Call fixedCall = kind == Kind.WITHDRAW_REGISTRATION
                ? host.findRegisteredCall()
                : kind == Kind.UPDATE_PUBLICATION || kind.endsCallsOf(Kind.UPDATE_PUBLICATION)
                        ? host.findPublicationCall()
                        : null;
        if (fixedCall != null) {
            key = fixedCall.arguments.key();
            standby = fixedCall.arguments.standby();
        } else if (kind.endsCallsOf(Kind.UPDATE_PUBLICATION)) {
            return;
        }
        int readers = intendedReaders;
        boolean widens = false;
        if (usesLists && drawBoolean(0.3)) {
            readers = drawBoolean(0.2) ? ALL_READERS : drawBoolean(0.5) ? drawClients() : readers & drawClients();
            widens = drawBoolean(0.5);
            intendedReaders = widens || (readers & ~intendedReaders) == 0 ? readers : intendedReaders;
        }
        boolean hasExpiry = drawBoolean(usesEntryLifetimes ? 0.15 : 0.02);
        long entryExpiryMillis =
                hasExpiry ? cluster.getMillis() + drawElement(List.of(-5000L, 50L, 1000L, lifetimeMillis / 2)) : NEVER;
        long entryLifetimeMillis = !hasExpiry && usesEntryLifetimes && drawBoolean(0.5) ? lifetimeMillis / 3 : 0;
        host.submitCall(kind, new Arguments(key, readers, widens, standby, entryLifetimeMillis, entryExpiryMillis));
    }

    /** While one host's call is slow, it may be ended, and another call follows on any host. */
    private void submitRace(Kind kind, Kind endKind) {
        disturbRequests(List.of(drawElement(List.of(RequestType.LOOKUP, RequestType.STORE, RequestType.STORE))));
        submitCall(kind);
        advanceTime(random.nextLong(drawElement(List.of(1, 500, 4000))));
        if (drawBoolean(0.5)) {
            submitCall(endKind);
        }
        hostIndex = random.nextInt(hostCount);
        submitCall(kind);
    }

    private void disturbRequests(List<RequestType> types) {
        SimulatedServiceHost host = getHost();
        RequestFault fault = drawBoolean(0.5) ? RequestFault.DROP_REQUEST : drawElement(List.of(RequestFault.values()));
        host.addLine("has " + fault + " for " + types);
        types.forEach(type -> host.requestFaults.put(type, fault));
        scheduleRecovery(hostIndex, () -> {
            host.addLine("has no fault for " + types);
            types.forEach(host.requestFaults::remove);
        });
    }

    private void pauseHost() {
        SimulatedServiceHost host = getHost();
        if (host.isActive()) {
            host.pauseRouter(drawBoolean(0.5));
            scheduleRecovery(hostIndex, host::resumeRouter);
        }
    }

    private void stopFloodfill() {
        List<SimulatedRouter> floodfills = cluster.network.getRouters().subList(0, HostingCluster.FLOODFILL_COUNT);
        SimulatedRouter floodfill = drawElement(floodfills);
        if (floodfill.isActive()
                && floodfills.stream().filter(router -> !router.isActive()).count() < MAX_STOPPED_FLOODFILL_COUNT) {
            addLine("floodfill " + floodfill.getIndex() + " crashes");
            floodfill.crash();
            scheduleRecovery(-1, () -> {
                addLine("floodfill " + floodfill.getIndex() + " starts");
                floodfill.start();
            });
        }
    }

    /** Stops all publishing until about the time at which the network deletes the record. A floodfill that is away keeps it. */
    private void lapseService() {
        for (hostIndex = 0; hostIndex < hostCount; hostIndex++) {
            if (drawBoolean(0.4)) {
                getHost().crashRouter();
            } else {
                submitCall(Kind.UNREGISTER);
                submitCall(Kind.CLOSE_PUBLICATION);
            }
        }
        hostIndex = random.nextInt(hostCount);
        advanceTime(lifetimeMillis);
        if (drawBoolean(0.5)) {
            stopFloodfill();
        }
        advanceTime(random.nextLong(lifetimeMillis));
        for (SimulatedServiceHost host : cluster.hosts) {
            if (!host.isRunning()) {
                host.startRouter();
            }
        }
    }

    private void scheduleRecovery(int faultyHost, Runnable action) {
        long maxMillis = drawElement(List.of(2000L, 8000L, 8000L, 30_000L, 2 * lifetimeMillis));
        long startMillis = cluster.getMillis();
        recoveries.add(new Recovery(startMillis + random.nextLong(maxMillis), () -> {
            cluster.history.faults.add(new HostingHistory.Fault(faultyHost, startMillis, cluster.getMillis()));
            action.run();
        }));
    }

    /** Meanwhile, faults end, and the service is looked up and listed. */
    private void advanceTime(long durationMillis) {
        long endMillis = cluster.getMillis() + durationMillis;
        while (cluster.getMillis() < endMillis) {
            long nextMillis = Math.min(endMillis, cluster.getMillis() + random.nextLong(1, lifetimeMillis / 4));
            Recovery recovery = recoveries.peek();
            boolean recovers = recovery != null && recovery.millis <= nextMillis;
            cluster.network.advanceTime(Math.max(0, (recovers ? recovery.millis : nextMillis) - cluster.getMillis()));
            if (recovers) {
                recoveries.remove().action.run();
            }
            cluster.startLookup(random.nextInt(CLIENT_COUNT + 1), drawBoolean(0.3));
            cluster.hosts.forEach(SimulatedServiceHost::recordListing);
        }
    }

    private void addLine(String text) {
        cluster.history.addLine(cluster.getMillis(), text);
    }

    private SimulatedServiceHost getHost() {
        return cluster.hosts.get(hostIndex);
    }

    /** Each client is listed with a probability of 3/4. */
    private int drawClients() {
        return random.ints(2, 0, 1 << CLIENT_COUNT).reduce(0, (first, second) -> first | second);
    }

    private boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
