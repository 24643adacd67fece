package net.redwater.netdb.testbed.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.plan.ServiceKeys;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.PartialReport;
import org.jspecify.annotations.Nullable;

/**
 * Checks that operations which promise 1 does not cover succeed on a connected router, while fewer than a third of each
 * group are faulty: publishes, lookups of missing keys, and lookups after the recovery from a larger loss.
 */
final class AvailabilityChecker {
    /** A save needs its quorums in the tables of this long ago, and in those scheduled this far ahead (R8). */
    private static final long TABLE_HORIZON_MICROS = 75_000_000;

    /** A host starts to renew a record a minute before its expiry, so its first call has ended this long before. */
    private static final long RENEWAL_MARGIN_MICROS = 50_000_000;

    /** For each service whose latest publishes have only overload as their excuse, when the first of them began. */
    private final Map<KeyId, Long> firstRefusalMicrosByKey = new HashMap<>();

    private final GroundTruth truth;
    private final FindingWriter findings;
    private final long allowanceMicros;

    AvailabilityChecker(GroundTruth truth, PartialReport report) {
        this.truth = truth;
        findings = new FindingWriter(truth, report);
        allowanceMicros = report.measurement().clockAllowanceMicros();
    }

    /** Checks a lookup outside promise 1's precondition. {@code save} is null if the key has no live record. */
    void checkLookup(Operation lookup, KeyHistory key, @Nullable Operation save) {
        if (lookup.outcome().isFailure()
                && (save != null || !isExpiryAmbiguous(lookup, key))
                && isRouterOperational(lookup)
                && key.getReplicaSets(lookup).stream().allMatch(replicas -> canAnswer(replicas, lookup))) {
            findings.addOperation(
                    FindingKind.LOOKUP_AVAILABILITY,
                    save == null ? "no answer for a missing key" : "no answer after the recovery",
                    lookup,
                    save);
        }
    }

    /** Checks that {@code operation} ended within 10 s of its call, unless its own router was stopped or is impaired (R6). */
    void checkDeadline(Operation operation) {
        RouterTimeline router = truth.getRouter(operation.routerIndex());
        if (operation.endMicros() - operation.startMicros() > Operation.DEADLINE_MICROS
                && !router.isImpaired()
                && !router.hasFault(fault -> fault.kind() == FaultInterval.Kind.PAUSED
                        && fault.stopsProcess(
                                operation.startMicros() - allowanceMicros, operation.endMicros() + allowanceMicros))) {
            findings.addOperation(FindingKind.LATE_CALL, "no result within 10 s", operation, null);
        }
    }

    /** The publishes of a router must arrive in the order in which they ended. */
    void checkPublish(Operation publish, OverloadModel overload) {
        long firstRefusalMicros =
                Objects.requireNonNullElse(firstRefusalMicrosByKey.remove(publish.key()), publish.startMicros());
        if (!publish.outcome().isFailure() || isRetiredKeyRejection(publish)) {
            return;
        }
        ClockBounds clocks = truth.getClockBounds();
        List<ReplicaSet> replicaSets = truth.getKeyHistory(publish.key())
                .getReplicaSets(
                        publish.getStartWallTimeMillis() - 2 * clocks.maxErrorMillis(),
                        clocks.getExpiryMillis(publish) + clocks.maxErrorMillis());
        if (publish.outcome() == Outcome.REJECTED && !maySeniorsReject(publish, replicaSets)) {
            findings.addOperation(FindingKind.WRONG_ANSWER, "false REJECTED", publish, null);
        }
        if (!truth.isConnected(publish)) {
            return;
        }
        boolean overloaded = overload.excusesPublish(publish, replicaSets);
        boolean possible = !truth.isFormerEpochEarlier(publish)
                && isRouterOperational(publish)
                && replicaSets.stream().allMatch(replicas -> canSave(replicas, publish));
        boolean isService = publish.key().kind() == KeyId.Kind.SERVICE;
        if (possible && overloaded && isService) {
            firstRefusalMicrosByKey.put(publish.key(), firstRefusalMicros);
            if (hasLapsed(publish, firstRefusalMicros)) {
                findings.addOperation(FindingKind.PUBLISH_AVAILABILITY, "lapse under overload", publish, null);
                return;
            }
        }
        boolean promised = possible && !overloaded;
        if (promised || isService) {
            findings.addOperation(
                    promised ? FindingKind.PUBLISH_AVAILABILITY : FindingKind.FAILED_PUBLISH, "no save", publish, null);
        }
    }

    /** Returns whether the service's record has expired by the end of {@code publish}, although its renewals began in time. */
    private boolean hasLapsed(Operation publish, long firstRefusalMicros) {
        Operation save = truth.getKeyHistory(publish.key()).findNewestServedVersion(publish.endMicros());
        return save != null
                && save.expiresAtMillis() <= publish.getEndWallTimeMillis()
                && firstRefusalMicros + RENEWAL_MARGIN_MICROS <= save.expiresAtMillis() * 1000;
    }

    /** Returns whether a third of the seniors may give one reason against a valid record: they lie, or their time is not its publisher's. */
    private boolean maySeniorsReject(Operation publish, List<ReplicaSet> replicaSets) {
        long startMicros = publish.startMicros() - allowanceMicros;
        long endMicros = publish.endMicros() + allowanceMicros;
        return truth.sharesMajorityClockError(publish)
                || replicaSets.stream()
                        .anyMatch(replicas -> !replicas.seniors()
                                .isBelowOneThird(
                                        senior -> senior.isHostile(startMicros, endMicros)
                                                || senior.hasWrongClock(startMicros, endMicros),
                                        startMicros,
                                        endMicros));
    }

    /** A key may be rejected once a later delegation has signed a record or a claim, even if that publish has failed (R1). */
    private boolean isRetiredKeyRejection(Operation publish) {
        // A history keeps only a router's first messages.
        boolean reportsRetirement = publish.outcome() == Outcome.REJECTED
                ? publish.message().isEmpty() || publish.message().equals(RejectionReason.DELEGATION_SUPERSEDED.name())
                : publish.message().equals(Publisher.RETIRED_AFTER_SIGNATURE.message());
        return reportsRetirement
                && truth.getKeyHistory(publish.key())
                        .streamPublishes()
                        .anyMatch(other ->
                                ServiceKeys.isLaterDelegation(other.getRank().max(other.term()), publish.getRank())
                                        && other.startMicros() <= publish.endMicros() + allowanceMicros);
    }

    private boolean isExpiryAmbiguous(Operation lookup, KeyHistory key) {
        return key.streamSaves().anyMatch(save -> truth.getClockBounds().isExpiryAmbiguous(lookup, save))
                || truth.isAbsenceUnprovenAfterSuspend(lookup, key)
                || truth.isAbsenceUnprovenAfterRewind(lookup, key);
    }

    /** Returns whether the router is connected to a majority of the floodfills (R15), and can have a table and a tunnel. */
    private boolean isRouterOperational(Operation operation) {
        return truth.isConnected(operation)
                && !truth.hasMajorityOutage(
                        operation.startMicros() - allowanceMicros, operation.endMicros() + allowanceMicros)
                && new LookupPrecondition(truth, operation, allowanceMicros).holdsForReader();
    }

    /** A replica that has lost data since the last recovery may be unable to catch up, and then must not answer (R7). */
    private boolean canAnswer(ReplicaSet replicas, Operation lookup) {
        long startMicros = lookup.startMicros() - allowanceMicros;
        long endMicros = lookup.endMicros() + allowanceMicros;
        long recoveryMicros = replicas.findLastRecovery(startMicros);
        return replicas.holdsInBothGroups(group -> group.isBelowOneThird(
                        replica -> replica.isFaulty(startMicros, endMicros)
                                || !truth.isClockVerifiable(replica, startMicros, endMicros)
                                || replicas.isCatchUpBlocked(truth, replica, recoveryMicros, startMicros),
                        startMicros,
                        endMicros)
                && group.isBelowOneThird(
                        replica -> replica.losesDisk(recoveryMicros, endMicros), recoveryMicros, endMicros)
                && !group.hasUnreachablePredecessors(recoveryMicros, startMicros, endMicros));
    }

    /** A replica that has been removed acknowledges nothing, although saves still count in the table that had it (R8). */
    private boolean canSave(ReplicaSet replicas, Operation publish) {
        long startMicros = publish.startMicros() - allowanceMicros;
        long endMicros = publish.endMicros() + allowanceMicros;
        // A replica acknowledges no service's version before its catch-up (R7). Two thirds of the seniors are a source.
        if (!publish.isAnswer()
                && !canAnswer(replicas, publish)
                && !replicas.seniors().hasTolerableFaults(replicas.findLastRecovery(startMicros), endMicros)) {
            return false;
        }
        return replicas.holdsInBothGroups(group -> group.isBelowOneThird(
                replica -> replica.isFaulty(startMicros, endMicros)
                        || !truth.isClockVerifiable(replica, startMicros, endMicros)
                        || replica.mayBeRemovedAt(startMicros),
                startMicros - TABLE_HORIZON_MICROS,
                startMicros,
                endMicros,
                endMicros + TABLE_HORIZON_MICROS));
    }
}
