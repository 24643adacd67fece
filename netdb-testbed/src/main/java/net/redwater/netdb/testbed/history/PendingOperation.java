package net.redwater.netdb.testbed.history;

import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.wire.Checksums;
import net.redwater.netdb.testbed.trace.PathTracer;

/** An operation that has started and has no result yet. */
final class PendingOperation {
    private final int routerIndex;
    private final KeyId key;
    private final long scheduledMicros;
    private final long startMicros;
    private long version;
    private Rank term = Rank.NONE;
    private long expiresAtMillis;
    private int bodyChecksum;
    private String message = "";

    PendingOperation(int routerIndex, KeyId key, long scheduledMicros, long startMicros) {
        this.routerIndex = routerIndex;
        this.key = key;
        this.scheduledMicros = Math.min(scheduledMicros, startMicros);
        this.startMicros = startMicros;
    }

    void setMessage(String message) {
        this.message = message;
    }

    void setVersion(Rank rank, long expiresAtMillis) {
        version = rank.sequence();
        term = rank.hasTerm() ? rank.getTerm() : Rank.NONE;
        this.expiresAtMillis = expiresAtMillis;
    }

    boolean hasVersion() {
        return version != 0;
    }

    void setRecord(SignedRecord record) {
        setVersion(record.getHeader().rank(), record.getHeader().expiresAtMillis());
    }

    void setBody(byte[] plaintext) {
        bodyChecksum = Checksums.computeCrc32c(plaintext);
    }

    boolean isOverdue(long nowMicros) {
        return nowMicros - startMicros > Operation.DEADLINE_MICROS;
    }

    void startTrace(PathTracer tracer) {
        tracer.startCall(scheduledMicros, startMicros);
    }

    /** Takes the latency's parts from the task that {@code tracer} is running, if this operation has caused it. */
    Operation toOperation(Outcome outcome, long endMicros, long clockOffsetMillis, PathTracer tracer) {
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
                tracer.findParts(scheduledMicros, endMicros));
    }
}
