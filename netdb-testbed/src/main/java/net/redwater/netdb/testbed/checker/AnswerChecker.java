package net.redwater.netdb.testbed.checker;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.plan.ServiceKeys;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.PartialReport;
import org.jspecify.annotations.Nullable;

/** Checks that no operation gives a wrong answer, whatever has crashed, paused or been cut off, the reader included. */
final class AnswerChecker {
    private final GroundTruth truth;
    private final DataLossModel dataLoss;
    private final PartialReport report;
    private final FindingWriter findings;
    private final long allowanceMicros;

    AnswerChecker(GroundTruth truth, DataLossModel dataLoss, PartialReport report) {
        this.truth = truth;
        this.dataLoss = dataLoss;
        this.report = report;
        findings = new FindingWriter(truth, report);
        allowanceMicros = report.measurement().clockAllowanceMicros();
    }

    void checkLookup(Operation lookup, KeyHistory key) {
        if (lookup.isAnswer()) {
            checkAnswer(lookup, key);
        }
    }

    /** SAVED is a wrong answer for a version that an earlier save supersedes, because no lookup would return it (R1). */
    void checkPublish(Operation publish, KeyHistory key) {
        if (!publish.outcome().isFailure()) {
            checkAnswer(publish, key);
        }
    }

    private void checkAnswer(Operation operation, KeyHistory key) {
        Operation save = findBindingSave(operation, key);
        if (save == null) {
            return;
        }
        report.incrementCount(CheckCount.ANSWERS);
        if (!key.isOlder(
                operation.outcome().isSave() ? getSavedVersion(operation, key) : operation.version(), save.version())) {
            return;
        }
        if (key.getReplicaSets(operation).stream().anyMatch(replicas -> couldLiarsHide(save, replicas, operation))) {
            report.incrementCount(CheckCount.ANSWERS_AMONG_LIARS);
        } else if (operation.outcome() != Outcome.REJECTED && dataLoss.isRollbackUndetectable(operation, save, key)) {
            countAnswerAfterDataLoss(operation);
        } else {
            String problem = operation.isFound()
                    ? "stale record"
                    : "false " + operation.outcome().getStatus();
            findings.addOperation(FindingKind.WRONG_ANSWER, problem, operation, save);
        }
    }

    /** A later call of the same key and router completes {@code publish} with its own version, which the history omits (R6). */
    private static long getSavedVersion(Operation publish, KeyHistory key) {
        return key.streamPublishes()
                .filter(later -> later.routerIndex() == publish.routerIndex()
                        && later.startMicros() >= publish.startMicros()
                        && later.startMicros() <= publish.endMicros()
                        && !ServiceKeys.isLaterDelegation(later.getRank(), publish.getRank()))
                .max(Comparator.comparing(Operation::getRank))
                .orElseThrow()
                .version();
    }

    /** Returns the save that {@code operation} has to reflect. That of a later delegation retires a key even after its expiry (R2). */
    private @Nullable Operation findBindingSave(Operation operation, KeyHistory key) {
        // A version that had expired when it was saved is no reason to deny its predecessor.
        Operation save = key.findNewestSave(
                operation.startMicros() - allowanceMicros,
                candidate -> operation.isFound() || !truth.getClockBounds().isExpiredAtStart(candidate));
        boolean outlastsExpiry = save != null
                && (ServiceKeys.isLaterDelegation(save.getRank(), key.getRank(operation.version()))
                        || (operation.outcome().isSave() && save.getRank().generation() > 0));
        return outlastsExpiry ? save : key.retainIfLive(save, operation, truth);
    }

    private void countAnswerAfterDataLoss(Operation operation) {
        report.incrementCount(CheckCount.ANSWERS_AFTER_DATA_LOSS);
        if (operation.outcome().isConfirmed()) {
            report.incrementCount(CheckCount.CONFIRMED_ANSWERS_AFTER_DATA_LOSS);
        }
        if (operation.outcome().isSave()) {
            report.incrementCount(CheckCount.SAVES_AFTER_DATA_LOSS);
        } else if (!operation.isFound()) {
            report.incrementCount(CheckCount.DENIALS_AFTER_DATA_LOSS);
        }
    }

    /**
     * Returns whether a replica was hostile, from {@code save} to {@code operation}, at a time when promise 1 does not apply: a third of
     * the closest were faulty, or the router of one of the two calls was cut off during it.
     */
    private boolean couldLiarsHide(Operation save, ReplicaSet replicas, Operation operation) {
        long startMicros = save.startMicros() - allowanceMicros;
        long endMicros = operation.endMicros() + allowanceMicros;
        List<RouterTimeline> members = replicas.streamMembers(endMicros).toList();
        Predicate<Period> hasLiar = period ->
                members.stream().anyMatch(replica -> replica.isHostile(period.fromMicros(), period.untilMicros()));
        Predicate<Period> exceedsTolerance = period -> hasLiar.test(period)
                && !replicas.closest().hasTolerableFaults(period.fromMicros(), period.untilMicros());
        for (Operation call : List.of(save, operation)) {
            Period period = new Period(call.startMicros() - allowanceMicros, call.endMicros() + allowanceMicros);
            if (exceedsTolerance.test(period) || (hasLiar.test(period) && !truth.isConnected(call))) {
                return true;
            }
        }
        LongStream faultTimesMicros =
                members.stream().flatMap(replica -> replica.faults().stream()).mapToLong(FaultInterval::fromMicros);
        return faultTimesMicros.anyMatch(timeMicros ->
                timeMicros >= startMicros && timeMicros <= endMicros && exceedsTolerance.test(Period.at(timeMicros)));
    }
}
