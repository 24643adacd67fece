package net.redwater.netdb.testbed.history;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.testbed.trace.LatencyParts;

/**
 * One lookup or publish.
 *
 * @param scheduledMicros when the open-loop load was due to start it; latency counts from here
 * @param version the version that was published or found, or 0
 * @param expiresAtMillis the expiry of the record that was signed or found, or 0
 * @param bodyChecksum the CRC-32C of the body that was published or found, or 0
 * @param clockOffsetMillis the router's clock minus the host's at {@code endMicros}
 * @param message the reason of a failure, or empty
 * @param term that of the record, or of the last claim of a publish that signed no record, or {@link Rank#NONE}
 * @param latencyParts the causes of the time from {@code scheduledMicros} to {@code endMicros}, as far as they are known
 */
public record Operation(
        int routerIndex,
        KeyId key,
        long scheduledMicros,
        long startMicros,
        long endMicros,
        Outcome outcome,
        long version,
        long expiresAtMillis,
        int bodyChecksum,
        long clockOffsetMillis,
        String message,
        Rank term,
        LatencyParts latencyParts) {

    /** Every call has to end within this time (R6). */
    public static final long DEADLINE_MICROS = 10_000_000;

    /** Creates an operation that has no term and was not traced. */
    public Operation(
            int routerIndex,
            KeyId key,
            long scheduledMicros,
            long startMicros,
            long endMicros,
            Outcome outcome,
            long version,
            long expiresAtMillis,
            int bodyChecksum,
            long clockOffsetMillis,
            String message) {
        this(
                routerIndex,
                key,
                scheduledMicros,
                startMicros,
                endMicros,
                outcome,
                version,
                expiresAtMillis,
                bodyChecksum,
                clockOffsetMillis,
                message,
                Rank.NONE,
                LatencyParts.NONE);
    }

    public Operation withoutLatencyParts() {
        return new Operation(
                routerIndex,
                key,
                scheduledMicros,
                startMicros,
                endMicros,
                outcome,
                version,
                expiresAtMillis,
                bodyChecksum,
                clockOffsetMillis,
                message,
                term,
                LatencyParts.NONE);
    }

    /** Returns the rank of the record that was published or found. */
    public Rank getRank() {
        return version != 0 && term.hasTerm() ? term.withSequence(version) : TermRules.convertVersion(version);
    }

    public boolean isFound() {
        return outcome.getStatus() == OperationResult.Status.FOUND;
    }

    /** Returns whether the result is a statement about the key, which BUSY and UNAVAILABLE are not. */
    public boolean isAnswer() {
        return !outcome.isFailure() || outcome == Outcome.REJECTED;
    }

    /** Returns what the router's clock showed when the operation started. */
    public long getStartWallTimeMillis() {
        return startMicros / 1000 + clockOffsetMillis;
    }

    /** Returns what the router's clock showed when the operation ended. */
    public long getEndWallTimeMillis() {
        return endMicros / 1000 + clockOffsetMillis;
    }
}
