package net.redwater.netdb.testbed.checker;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.PartialReport;
import org.jspecify.annotations.Nullable;

/** Checks promise 2 for the one client identity of a router. Lookups must arrive in the order in which they ended. */
final class IntegrityChecker {
    /** How much of its history a killed process can lose. */
    static final long MAX_UNRECORDED_MICROS = 3_000_000;

    private final GroundTruth truth;
    private final boolean publishesMayBeLost;
    private final RouterTimeline reader;
    private final PartialReport report;
    private final FindingWriter findings;

    /** For each key, the first lookup that accepted each version, newest last. A backup of the reader's disk keeps the earlier ones. */
    private final Map<KeyId, Deque<Operation>> acceptedAnswers = new HashMap<>();

    /** The latest lookups that a wrong system clock may have failed after the reader had accepted their record. */
    private final Map<KeyId, Operation> withheldLookups = new HashMap<>();

    /** {@code publishesMayBeLost} is true if a crash can take the end of a publisher's history with it. */
    IntegrityChecker(GroundTruth truth, PartialReport report, int routerIndex, boolean publishesMayBeLost) {
        this.truth = truth;
        this.publishesMayBeLost = publishesMayBeLost;
        this.report = report;
        reader = truth.getRouter(routerIndex);
        findings = new FindingWriter(truth, report);
    }

    void checkLookup(Operation lookup, KeyHistory key) {
        if (!lookup.isFound() && lookup.outcome() != Outcome.LAST_KNOWN) {
            if (lookup.outcome() == Outcome.UNAVAILABLE
                    && reader.hasWrongClock(lookup.startMicros(), lookup.endMicros())) {
                withheldLookups.put(lookup.key(), lookup);
            }
            return;
        }
        report.incrementCount(CheckCount.PROMISE_2_RECORDS);
        Operation publish = key.getPublishes(lookup.version()).stream()
                .filter(candidate -> hasSameContent(lookup, candidate))
                .findFirst()
                .orElseGet(() -> key.findPublish(lookup.version()));
        String problem = findProblem(lookup, key, publish);
        Operation previous = findNewestAnswer(lookup);
        if (problem != null) {
            findings.addOperation(FindingKind.PROMISE_2, problem, lookup, publish);
        } else if (previous == null || previous.version() != lookup.version()) {
            acceptedAnswers
                    .computeIfAbsent(lookup.key(), unused -> new ArrayDeque<>(1))
                    .addLast(lookup);
        }
    }

    /** Returns the newest answer for the key of {@code lookup} that the reader's disk still has, and forgets the later ones. */
    private @Nullable Operation findNewestAnswer(Operation lookup) {
        Deque<Operation> answers = acceptedAnswers.get(lookup.key());
        if (answers == null) {
            return null;
        }
        while (!answers.isEmpty() && isForgotten(answers.getLast(), lookup)) {
            answers.removeLast();
        }
        return answers.peekLast();
    }

    private boolean isForgotten(Operation answer, Operation lookup) {
        return reader.hasFault(fault ->
                fault.losesDisk(answer.endMicros(), lookup.endMicros()) && fault.backupMicros() <= answer.endMicros());
    }

    /** Returns the publishes that may be the newest that the reader has accepted for the key of {@code lookup}. */
    Stream<Operation> streamAcceptedPublishes(Operation lookup, KeyHistory key) {
        return Stream.of(findNewestAnswer(lookup), withheldLookups.get(lookup.key()))
                .filter(previous -> previous != null && !previous.equals(lookup) && !isForgotten(previous, lookup))
                .map(previous -> previous.outcome() == Outcome.UNAVAILABLE
                        ? key.findNewestSave(previous.endMicros())
                        : key.findPublish(previous.version()))
                .filter(Objects::nonNull);
    }

    private @Nullable String findProblem(Operation lookup, KeyHistory key, @Nullable Operation publish) {
        if (publish == null
                ? !mayBeUnrecorded(lookup, key)
                : publish.startMicros()
                        > lookup.endMicros() + report.measurement().clockAllowanceMicros()) {
            return "version that the owner had not published";
        }
        if (publish != null && !hasSameContent(lookup, publish)) {
            return "content that the owner had not published";
        }
        if (truth.getClockBounds().isExpired(lookup, publish)) {
            return "expired record";
        }
        Operation previous = findNewestAnswer(lookup);
        if (previous != null && key.isOlder(lookup.version(), previous.version())) {
            return "rollback from version " + previous.version() + ", accepted at "
                    + findings.formatTime(previous.endMicros()) + ",";
        }
        return null;
    }

    private static boolean hasSameContent(Operation lookup, Operation publish) {
        return publish.bodyChecksum() == lookup.bodyChecksum() && publish.expiresAtMillis() == lookup.expiresAtMillis();
    }

    /** Returns whether the owner may have signed the version of {@code lookup}, although it is in no history. */
    private boolean mayBeUnrecorded(Operation lookup, KeyHistory key) {
        Operation previous = key.findPreviousPublish(lookup.version());
        return publishesMayBeLost && previous != null && mayBeLostInCrash(lookup, previous);
    }

    /** Versions follow the clock (R1), so the distance from {@code previous} tells when the version was signed. */
    private boolean mayBeLostInCrash(Operation lookup, Operation previous) {
        long signedMicros = previous.startMicros()
                + (long) (1e6
                        * (double) (lookup.version() - previous.version())
                        / (double) (previous.term().hasTerm() ? TermRules.computeClockSequence(1000) : 1000));
        RouterTimeline publisher = truth.getRouter(previous.routerIndex());
        return signedMicros <= lookup.endMicros() + report.measurement().clockAllowanceMicros()
                && publisher.isStopped(signedMicros, signedMicros + MAX_UNRECORDED_MICROS)
                && publisher.hasFault(
                        fault -> fault.kind().isCrash() && fault.fromMicros() >= signedMicros - MAX_UNRECORDED_MICROS);
    }
}
