package net.redwater.netdb.testbed.history;

import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.OperationResult.Status;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** How an operation ended. Unlike {@link Status}, it covers operations that never got a result. */
public enum Outcome {
    SAVED(Status.SAVED),
    SAVED_UNCONFIRMED(Status.SAVED),
    FOUND(Status.FOUND),
    FOUND_UNCONFIRMED(Status.FOUND),
    NOT_FOUND(Status.NOT_FOUND),
    NOT_FOUND_UNCONFIRMED(Status.NOT_FOUND),
    BUSY(Status.BUSY),
    UNAVAILABLE(Status.UNAVAILABLE),
    REJECTED(Status.REJECTED),
    /** The run ended while the operation was pending on a running router. */
    UNFINISHED(Status.UNAVAILABLE),
    /** The router stopped, and the caller with it, while the operation was pending. */
    ABANDONED(Status.UNAVAILABLE),
    /** A publish that was not saved, but that 6 of the senior group have confirmed. */
    HELD_BY_SENIORS(Status.UNAVAILABLE),
    /** A lookup without a quorum, whose result carries a record that may be outdated. */
    LAST_KNOWN(Status.UNAVAILABLE);

    private static final List<Outcome> VALUES = List.of(values());

    private final Status status;

    Outcome(Status status) {
        this.status = status;
    }

    public static Outcome of(OperationResult result) {
        return switch (result.getStatus()) {
            case SAVED -> ((OperationResult.Saved) result).confirmed() ? SAVED : SAVED_UNCONFIRMED;
            case FOUND -> ((OperationResult.Found) result).confirmed() ? FOUND : FOUND_UNCONFIRMED;
            case NOT_FOUND -> ((OperationResult.NotFound) result).confirmed() ? NOT_FOUND : NOT_FOUND_UNCONFIRMED;
            case BUSY -> BUSY;
            case UNAVAILABLE -> ofUnavailable((OperationResult.Unavailable) result);
            case REJECTED -> REJECTED;
        };
    }

    private static Outcome ofUnavailable(OperationResult.Unavailable result) {
        if (result.heldBySeniors() != null) {
            return HELD_BY_SENIORS;
        }
        return result.lastKnown() != null ? LAST_KNOWN : UNAVAILABLE;
    }

    static Outcome decode(long code) {
        if (code < 0 || code >= VALUES.size()) {
            throw new MalformedMessageException("outcome code is " + code + ", expected 0 to " + (VALUES.size() - 1));
        }
        return VALUES.get((int) code);
    }

    int encode() {
        return VALUES.indexOf(this);
    }

    public Status getStatus() {
        return status;
    }

    public boolean isSave() {
        return status == Status.SAVED;
    }

    public boolean isConfirmed() {
        return this == SAVED || this == FOUND || this == NOT_FOUND;
    }

    /** Returns whether the operation gave neither an answer nor a save. */
    public boolean isFailure() {
        return status == Status.BUSY || status == Status.UNAVAILABLE || status == Status.REJECTED;
    }
}
