package net.redwater.netdb.testbed.checker;

import java.util.function.Predicate;
import net.redwater.netdb.testbed.history.HostHistory;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.history.PublishHistory;
import net.redwater.netdb.testbed.history.RouterRecorder;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.Measurement;
import net.redwater.netdb.testbed.report.PartialReport;

/** Checks the history of one host against the publishes of all hosts. A single-host run is the same with one part. */
public final class HistoryChecker {
    private final GroundTruth truth;
    private final OfferedLoad offeredLoad;
    private final PartialReport report;
    private final PlacementIndex placements;
    private final FindingWriter findings;
    private final AvailabilityChecker availability;
    private final FreshnessChecker freshness;
    private final StatisticsCollector statistics;

    HistoryChecker(GroundTruth truth, OfferedLoad offeredLoad, Measurement measurement) {
        this.offeredLoad = offeredLoad;
        this.truth = truth;
        report = PartialReport.createEmpty(measurement);
        placements = new PlacementIndex(truth);
        findings = new FindingWriter(truth, report);
        availability = new AvailabilityChecker(truth, report);
        freshness = new FreshnessChecker(truth, availability, report);
        statistics = new StatisticsCollector(truth, offeredLoad, report);
    }

    /**
     * Ends the recording of {@code history} and checks it.
     *
     * @param measuredStartMicros the Unix time from which the plan's event times count
     * @param publishes the publishes of all hosts
     * @param clockAllowanceMicros how far two hosts' clocks may differ; 0 for a single host
     */
    public static PartialReport checkHistory(
            Plan plan,
            long measuredStartMicros,
            HostHistory history,
            PublishHistory publishes,
            long clockAllowanceMicros) {
        PlanTranslator translator = new PlanTranslator(plan, measuredStartMicros);
        GroundTruth truth = new GroundTruth(
                translator.createTimelines(history::isImpaired),
                translator.createTopology(),
                translator.createAdmissionDelay(0),
                new PlannedKeySpace(plan),
                translator.createClockBounds(),
                publishes);
        return new HistoryChecker(
                        truth, translator.createOfferedLoad(), translator.createMeasurement(clockAllowanceMicros))
                .checkHost(history);
    }

    PartialReport checkHost(HostHistory history) {
        history.finishRecording();
        SnapshotIndex snapshots = new SnapshotIndex(history);
        OverloadModel overload = new OverloadModel(truth, offeredLoad, history, report);
        DataLossModel dataLoss =
                new DataLossModel(truth, snapshots, report.measurement().clockAllowanceMicros());
        AnswerChecker answers = new AnswerChecker(truth, dataLoss, report);
        SaveChecker saves = new SaveChecker(truth, snapshots, report, history.isImported());
        for (RouterRecorder recorder : history.getRecorders()) {
            report.incrementCount(CheckCount.ROUTERS);
            int routerIndex = recorder.getRouterIndex();
            IntegrityChecker integrity = new IntegrityChecker(truth, report, routerIndex, history.isImported());
            recorder.forEachLookup(
                    lookup -> runCheck(lookup, () -> checkLookup(lookup, integrity, answers, dataLoss, overload)));
            recorder.forEachPublish(publish -> checkPublish(publish, answers, saves, overload));
            recorder.getReplicaLog().replay(new ReplicaChecker(truth, placements, snapshots, report, routerIndex));
            recorder.getLeaks().forEach(leak -> findings.addLeak(routerIndex, leak));
        }
        placements.requireMatchingPositions();
        statistics.addHost(history);
        return report;
    }

    /** Runs {@code check}, and counts a call that ended BUSY or UNAVAILABLE as excused if it finds no violation. */
    private void runCheck(Operation operation, Runnable check) {
        if (operation.isAnswer() || operation.outcome() == Outcome.ABANDONED) {
            check.run();
            return;
        }
        long initialCount = report.findings().getViolationCount();
        check.run();
        if (report.findings().getViolationCount() == initialCount) {
            report.incrementCount(CheckCount.EXCUSED_FAILURES);
        }
    }

    private void checkLookup(
            Operation lookup,
            IntegrityChecker integrity,
            AnswerChecker answers,
            DataLossModel dataLoss,
            OverloadModel overload) {
        availability.checkDeadline(lookup);
        if (lookup.outcome() == Outcome.ABANDONED) {
            report.incrementCount(CheckCount.ABANDONED_LOOKUPS);
            return;
        }
        KeyHistory key = truth.getKeyHistory(lookup.key());
        integrity.checkLookup(lookup, key);
        answers.checkLookup(lookup, key);
        boolean overloaded = overload.excusesLookup(lookup, () -> key.getReplicaSets(lookup));
        boolean requiredVersionLost =
                lookup.outcome() == Outcome.UNAVAILABLE && isRequiredVersionLost(lookup, key, integrity, dataLoss);
        statistics.addLookup(lookup, freshness.checkLookup(lookup, key, overloaded, requiredVersionLost));
    }

    /**
     * Returns whether lost versions leave {@code lookup} no answer. Promise 2 forbids any version that is older than one that the reader has
     * seen, and the newest surviving save may have expired by the reader's clock alone.
     */
    private boolean isRequiredVersionLost(
            Operation lookup, KeyHistory key, IntegrityChecker integrity, DataLossModel dataLoss) {
        Predicate<Operation> isLost = publish -> dataLoss.isSaveLost(lookup, publish, key);
        Predicate<Operation> isAmbiguous = save -> truth.getClockBounds().isExpiryAmbiguous(lookup, save);
        if (integrity.streamAcceptedPublishes(lookup, key).anyMatch(isLost)) {
            return true;
        }
        Operation survivingSave = key.streamSaves().anyMatch(isAmbiguous)
                ? key.findNewestSave(lookup.startMicros(), isAmbiguous.or(isLost.negate()))
                : null;
        return survivingSave != null
                && isAmbiguous.test(survivingSave)
                && !survivingSave.equals(key.findNewestSave(lookup.startMicros()));
    }

    private void checkPublish(Operation publish, AnswerChecker answers, SaveChecker saves, OverloadModel overload) {
        // A router publishes its own record at any time, also just before the run ends.
        if (publish.outcome() == Outcome.ABANDONED
                || (publish.outcome() == Outcome.UNFINISHED && publish.key().kind() == KeyId.Kind.ROUTER)) {
            availability.checkDeadline(publish);
            return;
        }
        statistics.addPublish(publish);
        KeyHistory key = truth.getKeyHistory(publish.key());
        answers.checkPublish(publish, key);
        saves.checkPublish(publish, key);
        runCheck(publish, () -> {
            availability.checkDeadline(publish);
            availability.checkPublish(publish, overload);
        });
    }
}
