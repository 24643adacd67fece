package net.redwater.netdb.core.client;

import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;

/** The outcome of a lookup or a publish. A result is {@code confirmed} if it rests on full quorums (R4 to R6). */
public sealed interface OperationResult {
    /** The names of the outcomes in reports and JSON. */
    enum Status {
        SAVED,
        FOUND,
        NOT_FOUND,
        BUSY,
        UNAVAILABLE,
        REJECTED
    }

    Status getStatus();

    /** The record is on the disks of its replicas. */
    record Saved(SignedRecord record, boolean confirmed) implements OperationResult {
        @Override
        public Status getStatus() {
            return Status.SAVED;
        }
    }

    /** The newest version of the record, which is valid and has not expired. */
    record Found(SignedRecord record, RecordBody body, boolean confirmed) implements OperationResult {
        @Override
        public Status getStatus() {
            return Status.FOUND;
        }
    }

    /** No record exists, or the newest version has expired or is a withdrawal. */
    record NotFound(boolean confirmed) implements OperationResult {
        @Override
        public Status getStatus() {
            return Status.NOT_FOUND;
        }
    }

    /** This router, its relays or too many replicas are overloaded. A publish may still have reached some replicas. */
    record Busy(long retryAfterMillis) implements OperationResult {
        @Override
        public Status getStatus() {
            return Status.BUSY;
        }
    }

    /** No trustworthy result was reached in time. A publish may still have reached some replicas. */
    record Unavailable(String message) implements OperationResult {
        @Override
        public Status getStatus() {
            return Status.UNAVAILABLE;
        }
    }

    /** The replicas refused the published record, or the client refused the record that they hold. */
    record Rejected(RejectionReason reason) implements OperationResult {
        @Override
        public Status getStatus() {
            return Status.REJECTED;
        }
    }
}
