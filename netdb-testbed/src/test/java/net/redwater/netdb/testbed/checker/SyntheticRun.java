package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.testbed.history.HostHistory;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.ProcessorSample;
import net.redwater.netdb.testbed.history.RouterRecorder;
import net.redwater.netdb.testbed.history.SyntheticRecords;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.Findings;
import net.redwater.netdb.testbed.report.Measurement;
import net.redwater.netdb.testbed.report.PartialReport;
import net.redwater.netdb.testbed.report.Target;

/**
 * Builds a history without running routers. Routers 0 to 23 are floodfills whose position is their index, so the 8
 * closest to the key are 0 to 7 before {@link #ROTATION_SECOND} and 8 to 15 after it. Times are seconds.
 */
final class SyntheticRun {
    static final int PUBLISHER = 24;
    static final int READER = 25;
    static final int ROTATION_SECOND = 500;
    private static final int UPLINK_BYTES_PER_SECOND = 1000;
    static final double NEVER = Double.POSITIVE_INFINITY;

    private static final KeySpace KEY_SPACE = new KeySpace() {
        @Override
        public long getEpoch(KeyId key, long wallTimeMillis) {
            return wallTimeMillis * 1000 < toMicros(ROTATION_SECOND) ? 0 : 1;
        }

        @Override
        public long getPosition(KeyId key, long epoch) {
            return key.index() + 8 * epoch;
        }

        @Override
        public long countRoutingKeys(KeyId key, long wallTimeMillis) {
            return 2 - getEpoch(key, wallTimeMillis);
        }
    };

    private final List<RouterTimeline> routers = new ArrayList<>();
    private final List<Topology.Partition> partitions = new ArrayList<>();
    private final long[] joinMicros = new long[READER + 1];
    private Period surge = Period.at(0);
    private double surgeFactor;
    private long nowMicros;
    private final HostHistory history = new HostHistory(() -> nowMicros);

    SyntheticRun() {
        for (int index = 0; index <= READER; index++) {
            routers.add(new RouterTimeline(
                    index,
                    index,
                    Period.at(index),
                    Period.at(index < PUBLISHER ? 0 : FaultInterval.NEVER),
                    new ArrayList<>()));
            history.createRecorder(index, () -> nowMicros);
        }
    }

    static long toMicros(double second) {
        return second == NEVER ? FaultInterval.NEVER : SyntheticRecords.START_MICROS + Math.round(second * 1e6);
    }

    void addFault(FaultInterval.Kind kind, double fromSecond, double untilSecond, int... routerIndexes) {
        for (int index : routerIndexes) {
            routers.get(index)
                    .faults()
                    .add(new FaultInterval(kind, toMicros(fromSecond), toMicros(untilSecond), kind.name()));
        }
    }

    void addSuspend(int fromSecond, int untilSecond, int... routerIndexes) {
        FaultInterval suspend = new FaultInterval(
                FaultInterval.Kind.PAUSED,
                toMicros(fromSecond),
                toMicros(untilSecond),
                "suspended",
                (untilSecond - fromSecond) * 1000L);
        IntStream.of(routerIndexes).forEach(index -> routers.get(index).faults().add(suspend));
    }

    void addClockStep(long stepSeconds, double fromSecond, double untilSecond, int... routerIndexes) {
        for (int index : routerIndexes) {
            routers.get(index)
                    .faults()
                    .add(new FaultInterval(
                            FaultInterval.Kind.WRONG_CLOCK,
                            toMicros(fromSecond),
                            toMicros(untilSecond),
                            "step",
                            stepSeconds * 1000));
        }
    }

    void addRollback(double backupSecond, double fromSecond, double untilSecond, int routerIndex) {
        routers.get(routerIndex)
                .faults()
                .add(new FaultInterval(
                        FaultInterval.Kind.ROLLBACK,
                        toMicros(fromSecond),
                        toMicros(untilSecond),
                        "restored",
                        0,
                        toMicros(backupSecond)));
    }

    /** Separates {@code cutOffIndexes} from the other routers, which count as the main component. */
    void addPartition(double fromSecond, double untilSecond, int... cutOffIndexes) {
        BitSet memberIndexes = new BitSet();
        IntStream.of(cutOffIndexes).forEach(memberIndexes::set);
        partitions.add(new Topology.Partition(new Period(toMicros(fromSecond), toMicros(untilSecond)), memberIndexes));
        addFault(FaultInterval.Kind.CUT_OFF, fromSecond, untilSecond, cutOffIndexes);
    }

    /** Records a publish that signs the body of the first of {@code versions} with each of them, and fails at once. */
    void addFailedPublish(double second, long... versions) {
        getRecorderAt(second, PUBLISHER)
                .recordPublish(
                        SyntheticRecords.KEY,
                        toMicros(second),
                        SyntheticRecords.createBody(versions[0]),
                        (versionListener, callback) -> LongStream.of(versions)
                                .mapToObj(SyntheticRecords::createRecord)
                                .forEach(versionListener::handleSignature));
        getRecorderAt(second, PUBLISHER).recordStop();
    }

    void addPublish(double second, OperationResult result) {
        addPublish(second, toMicros(second) / 1000, result);
    }

    void addPublish(double second, long version, OperationResult result) {
        addPublish(second, version, second, result);
    }

    /** {@code dateSecond} is the publish time of the signed record, unless {@code result} has a record. */
    void addPublish(double second, long version, double dateSecond, OperationResult result) {
        getRecorderAt(second, PUBLISHER)
                .recordPublish(
                        SyntheticRecords.KEY,
                        toMicros(second),
                        SyntheticRecords.createBody(version),
                        (versionListener, callback) -> {
                            versionListener.handleSignature(
                                    SyntheticRecords.createRecord(version, toMicros(dateSecond) / 1000));
                            callback.accept(result);
                        });
    }

    /** Adds a publish that claims a term of {@code generation}, and fails before it signs a record. */
    void addFailedClaim(double second, long generation) {
        PublishObserver observer = getRecorderAt(second, PUBLISHER)
                .beginPublish(SyntheticRecords.KEY, toMicros(second), SyntheticRecords.createBody(1));
        observer.claimListener().accept(new Rank(generation, toMicros(second) / 1000, 1, 0));
        observer.callback().accept(new OperationResult.Unavailable("timeout"));
    }

    /** Makes the floodfills older than the others, whose age falls with their index. */
    void setSeniors(int... routerIndexes) {
        for (int index : routerIndexes) {
            RouterTimeline router = routers.get(index);
            routers.set(
                    index,
                    new RouterTimeline(
                            index, index, Period.at(index - PUBLISHER), router.admission(), router.faults()));
        }
    }

    /** Gives the reader a clock that shows true time plus {@code offsetSeconds}. */
    void setReaderClockOffset(long offsetSeconds) {
        setClockOffset(READER, offsetSeconds);
    }

    void setClockOffset(int routerIndex, long offsetSeconds) {
        history.getRecorders().get(routerIndex).observeClock(() -> nowMicros / 1000 + offsetSeconds * 1000);
    }

    void setSurge(int fromSecond, int untilSecond, double factor) {
        surge = new Period(toMicros(fromSecond), toMicros(untilSecond));
        surgeFactor = factor;
    }

    /** Records the load of one processor that all routers share. */
    void addProcessorLoad(int fromSecond, int untilSecond, int percent) {
        for (int second = fromSecond; second < untilSecond; second++) {
            history.addProcessorSample(
                    new ProcessorSample(toMicros(second + 1), List.of(new ProcessorSample.Load(percent, 100))));
        }
    }

    void addUplinkLoad(int fromSecond, int untilSecond, int percent, int... routerIndexes) {
        for (int second = fromSecond; second < untilSecond; second++) {
            for (int index : routerIndexes) {
                SyntheticRecords.recordSentBytes(getRecorderAt(second, index), UPLINK_BYTES_PER_SECOND * percent / 100);
            }
        }
    }

    void setEstablishedSecond(double second, int... routerIndexes) {
        for (int index : routerIndexes) {
            routers.set(index, routers.get(index).withAdmission(Period.at(toMicros(second))));
        }
    }

    void setReaderJoinSecond(double second) {
        joinMicros[READER] = toMicros(second);
    }

    void setJoinSecond(double second, int... routerIndexes) {
        for (int index : routerIndexes) {
            routers.set(
                    index,
                    routers.get(index)
                            .withAdmission(new AdmissionDelay(0, 0).boundAdmission(toMicros(second), List.of())));
        }
    }

    RouterRecorder getRecorderAt(double second, int routerIndex) {
        nowMicros = toMicros(second);
        return history.getRecorders().get(routerIndex);
    }

    /** Records a save, and returns its version. */
    long addSave(double second, boolean confirmed) {
        long version = toMicros(second) / 1000;
        SyntheticRecords.recordSave(getRecorderAt(second, PUBLISHER), SyntheticRecords.KEY, version, confirmed);
        return version;
    }

    void addLookup(double startSecond, OperationResult result) {
        addLookup(SyntheticRecords.KEY, startSecond, startSecond + 1, result);
    }

    void addLookup(KeyId key, double startSecond, double endSecond, OperationResult result) {
        Consumer<OperationResult> callback = getRecorderAt(startSecond, READER).beginLookup(key, toMicros(startSecond));
        nowMicros = toMicros(endSecond);
        callback.accept(result);
    }

    void addAcknowledgment(double second, int floodfillIndex, long version) {
        getRecorderAt(second, floodfillIndex).recordAcknowledgment(getRoutingKey(floodfillIndex), version);
    }

    /** A {@code version} of 0 means that the floodfill holds nothing. */
    void addSnapshot(double second, int floodfillIndex, long version) {
        getRecorderAt(second, floodfillIndex)
                .recordSnapshot(
                        version == 0
                                ? Map.of()
                                : Map.of(getRoutingKey(floodfillIndex), SyntheticRecords.createRecord(version)));
    }

    PartialReport checkHistory(long clockAllowanceMicros, Target... targets) {
        return checkHistory(history, clockAllowanceMicros, List.of(targets));
    }

    PartialReport checkImportedHistory() {
        HostHistory imported = new HostHistory(() -> nowMicros);
        history.getRecorders().forEach(recorder -> imported.importIncrement(recorder.exportIncrement()));
        return checkHistory(imported, 0, List.of());
    }

    long countFindings(FindingKind kind) {
        return checkHistory(0).findings().getCount(kind);
    }

    /**
     * Returns one element per finding. Anonymity and quorums are left out, since these operations send nothing, and so are the kinds
     * that repeat a finding under a wider precondition; {@link #countFindings} reports those.
     */
    List<FindingKind> listFindings() {
        Findings findings = checkHistory(0).findings();
        return Stream.of(FindingKind.values())
                .filter(kind -> !Set.of(
                                FindingKind.ANONYMITY,
                                FindingKind.SAVE_QUORUM,
                                FindingKind.LATE_CALL,
                                FindingKind.WRONG_ANSWER,
                                FindingKind.LOOKUP_AVAILABILITY)
                        .contains(kind))
                .flatMap(kind -> Collections.nCopies((int) findings.getCount(kind), kind).stream())
                .toList();
    }

    private PartialReport checkHistory(HostHistory host, long clockAllowanceMicros, List<Target> targets) {
        return new HistoryChecker(
                        new GroundTruth(
                                routers,
                                new Topology(partitions, routerIndex -> joinMicros[routerIndex], routerIndex -> false),
                                new AdmissionDelay(0, 0),
                                KEY_SPACE,
                                new ClockBounds(0, 60_000, 660_000, 200_000),
                                host.getPublishes()),
                        new OfferedLoad(
                                new Period(toMicros(0), toMicros(1000)),
                                timeMicros -> surge.contains(timeMicros) ? surgeFactor : 1,
                                routerIndex -> UPLINK_BYTES_PER_SECOND,
                                lookup -> false),
                        new Measurement(toMicros(0), 1000, clockAllowanceMicros, targets))
                .checkHost(host);
    }

    private static RoutingKey getRoutingKey(int floodfillIndex) {
        return new RoutingKey(floodfillIndex < 8 ? 0 : 8, 0);
    }
}
