package net.redwater.netdb.core.record;

/** A record was refused. Has no stack trace, because peers can cause it at will. */
public final class InvalidRecordException extends Exception {
    private static final long serialVersionUID = 1;

    private final RejectionReason reason;

    public InvalidRecordException(RejectionReason reason) {
        super(reason.getDescription(), null, false, false);
        this.reason = reason;
    }

    public RejectionReason getReason() {
        return reason;
    }
}
