package net.redwater.netdb.testbed.checker;

import java.util.Collections;
import java.util.List;
import net.redwater.netdb.testbed.history.HostHistory;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.RouterRecorder;
import net.redwater.netdb.testbed.history.TrafficCounter;
import net.redwater.netdb.testbed.history.WorkCounter;
import net.redwater.netdb.testbed.report.HostUsage;
import net.redwater.netdb.testbed.report.IntervalStatistics;
import net.redwater.netdb.testbed.report.Measurement;
import net.redwater.netdb.testbed.report.PartialReport;
import net.redwater.netdb.testbed.report.SegmentStatistics;
import net.redwater.netdb.testbed.report.Target;
import net.redwater.netdb.testbed.report.TargetStatistics;
import net.redwater.netdb.testbed.trace.LatencyBreakdown;
import org.jspecify.annotations.Nullable;

/** Adds the operations and traffic of the measured part to a report's statistics. */
final class StatisticsCollector {
    private final GroundTruth truth;
    private final OfferedLoad offeredLoad;
    private final PartialReport report;
    private final Measurement measurement;
    private long sentBytes;

    StatisticsCollector(GroundTruth truth, OfferedLoad offeredLoad, PartialReport report) {
        this.offeredLoad = offeredLoad;
        this.truth = truth;
        this.report = report;
        measurement = report.measurement();
    }

    /** {@code liveSave} is the save that {@code lookup} had to return or exceed, if any. */
    void addLookup(Operation lookup, @Nullable Operation liveSave) {
        if (!lookup.outcome().isFailure() && measurement.contains(lookup.endMicros())) {
            getSegment(lookup.endMicros()).addCompletedLookup();
            report.timeline()
                    .getInterval((int) measurement.toSeconds(lookup.endMicros()))
                    .addCompletedLookup();
        }
        if (!measurement.contains(lookup.scheduledMicros())) {
            return;
        }
        boolean isLive = liveSave != null || lookup.isFound();
        (isLive ? report.liveKeyLookups() : report.missingKeyLookups()).addOperation(lookup);
        LatencyBreakdown.Kind liveKind =
                offeredLoad.isKeyHot().test(lookup) ? LatencyBreakdown.Kind.HOT_KEYS : LatencyBreakdown.Kind.OTHER_KEYS;
        getSegment(lookup.scheduledMicros())
                .addLatencyParts(isLive ? liveKind : LatencyBreakdown.Kind.MISSING_KEYS, lookup);
        getInterval(lookup).getLookups().addOperation(lookup);
        if (lookup.outcome().isFailure()
                && truth.getRouter(lookup.routerIndex()).isImpaired()) {
            getInterval(lookup).addImpairedFailure();
        }
        getSegment(lookup.scheduledMicros()).addLookup(lookup);
        for (TargetStatistics statistics : report.targets()) {
            addToTarget(statistics, lookup, liveSave);
        }
    }

    void addPublish(Operation publish) {
        if (!measurement.contains(publish.scheduledMicros())) {
            return;
        }
        getInterval(publish)
                .addStoresOfPublish(
                        truth.getKeySpace().countRoutingKeys(publish.key(), publish.getStartWallTimeMillis()));
        if (publish.key().kind() == KeyId.Kind.SERVICE) {
            report.publishes().addOperation(publish);
            getInterval(publish).getPublishes().addOperation(publish);
            getSegment(publish.scheduledMicros()).addPublish(publish);
            getSegment(publish.scheduledMicros()).addLatencyParts(LatencyBreakdown.Kind.PUBLISHES, publish);
        }
    }

    void addHost(HostHistory history) {

        List<RouterRecorder> recorders = history.getRecorders();
        long busiestFloodfillBytes = 0;
        for (RouterRecorder recorder : recorders) {
            long initialBytes = sentBytes;
            recorder.getTrafficLog().replay(this::addTraffic, this::addWork);
            addLapses(recorder);
            if (truth.getRouter(recorder.getRouterIndex()).isFloodfill()) {
                busiestFloodfillBytes = Math.max(busiestFloodfillBytes, sentBytes - initialBytes);
            }
        }
        int firstRouterIndex = recorders.isEmpty() ? -1 : recorders.get(0).getRouterIndex();
        report.hosts().add(new HostUsage(firstRouterIndex, history.getCpuMicros(), busiestFloodfillBytes));
    }

    private void addTraffic(long unixSecond, TrafficCounter counter, long amount) {
        int second = findMeasuredSecond(unixSecond);
        if (second >= 0) {
            report.timeline().getInterval(second).addTraffic(counter, amount);
            report.getSegment(second).addDatagrams(counter == TrafficCounter.DATAGRAMS ? amount : 0);
            sentBytes += counter == TrafficCounter.TOTAL_BYTES ? amount : 0;
        }
    }

    private void addWork(long unixSecond, WorkCounter counter, long count) {
        int second = findMeasuredSecond(unixSecond);
        if (second >= 0) {
            report.getSegment(second).addWork(counter, count);
        }
    }

    /** Returns the seconds since the start of the measured part, or a negative number outside of it. */
    private int findMeasuredSecond(long unixSecond) {
        long second = unixSecond - measurement.startMicros() / 1_000_000;
        return second >= 0 && second < measurement.durationSeconds() ? (int) second : -1;
    }

    private void addLapses(RouterRecorder recorder) {
        LapseFinder finder = new LapseFinder();
        recorder.forEachPublish(publish -> {
            if (publish.key().kind() == KeyId.Kind.SERVICE
                    && (!publish.outcome().isFailure() || truth.isConnected(publish))) {
                finder.addPublish(publish);
            }
        });
        finder.getLapseTimesMicros().stream()
                .filter(measurement::contains)
                .forEach(timeMicros -> getSegment(timeMicros).addLapse());
    }

    private SegmentStatistics getSegment(long timeMicros) {
        return report.getSegment((int) measurement.toSeconds(timeMicros));
    }

    private void addToTarget(TargetStatistics statistics, Operation lookup, @Nullable Operation liveSave) {
        Target target = statistics.target();
        KeyId targetKey = KeyId.ofService(target.rank() - 1);
        double seconds = measurement.toSeconds(lookup.scheduledMicros());
        if (seconds >= target.untilSeconds()) {
            return;
        }
        boolean started = seconds >= target.fromSeconds();
        if (!lookup.key().equals(targetKey)) {
            if (target.flashCrowd()
                    && !Collections.disjoint(getClosest(targetKey, lookup), getClosest(lookup.key(), lookup))) {
                (started ? statistics.neighborsDuring() : statistics.neighborsBefore()).addOperation(lookup);
            }
        } else if (started) {
            statistics.lookups().addOperation(lookup);
            if (liveSave != null && FreshnessChecker.isStale(lookup, liveSave, truth.getKeyHistory(lookup.key()))) {
                statistics.staleLookups().addOperation(lookup);
            }
        }
    }

    private List<RouterTimeline> getClosest(KeyId key, Operation lookup) {
        return truth.getKeyHistory(key)
                .getNeighborhoodAt(lookup.getStartWallTimeMillis())
                .getClosest(lookup.startMicros());
    }

    private IntervalStatistics getInterval(Operation operation) {
        return report.timeline().getInterval((int) measurement.toSeconds(operation.scheduledMicros()));
    }
}
