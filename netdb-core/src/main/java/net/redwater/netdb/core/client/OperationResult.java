package net.redwater.netdb.core.client;

import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import org.jspecify.annotations.Nullable;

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

    /** Returns the record of a publish if lookups will find it: it is saved, or the seniors hold it. */
    default @Nullable SignedRecord getServedRecord() {
        return null;
    }

    /** The record is on the disks of its replicas. */
    record Saved(SignedRecord record, boolean confirmed) implements OperationResult {
        @Override
        public Status getStatus() {
            return Status.SAVED;
        }

        @Override
        public SignedRecord getServedRecord() {
            return record;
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
    record Busy(long retryAfterMillis, String message) implements OperationResult {
        /** The result where no replica has stated a delay. */
        public static final Busy DEFAULT = new Busy(1000);

        static final Busy VERSION_MEMORY_FULL = new Busy(
                60_000,
                "the router's memory of versions has no capacity for another key of this client identity until older ones expire");

        public Busy(long retryAfterMillis) {
            this(retryAfterMillis, "this router, its relays or the replicas are overloaded");
        }

        @Override
        public Status getStatus() {
            return Status.BUSY;
        }
    }

    /**
     * No quorum was reached in time. A publish may still have reached some replicas.
     *
     * @param lastKnown the newest live version that a lookup has seen, which may be outdated
     * @param heldBySeniors the record of a publish that the seniors serve, although it does not count as saved
     */
    record Unavailable(
            String message,
            @Nullable Found lastKnown,
            @Nullable SignedRecord heldBySeniors) implements OperationResult {
        static final Unavailable DISK_FAILURE =
                new Unavailable("this router could not save the record's version to its disk");

        public Unavailable(String message) {
            this(message, null, null);
        }

        public static Unavailable ofHeldBySeniors(SignedRecord record) {
            return new Unavailable(
                    "too few of the closest replicas confirmed the record, but the senior replicas hold and serve it",
                    null,
                    record);
        }

        static Unavailable ofNarrowSave(SignedRecord record) {
            return new Unavailable(
                    "the record is served, but too few replicas confirmed it for its key and readers to outlast their loss",
                    null,
                    record);
        }

        static Unavailable ofNarrowClaim() {
            return new Unavailable(
                    "nothing was published, because a new delegation or a withdrawal needs all senior replicas but one, or all"
                            + " seats of both groups but 4, and fewer answered; earlier delegations may be retired");
        }

        Unavailable withLastKnown(Found found) {
            return new Unavailable(message, found, null);
        }

        @Override
        public @Nullable SignedRecord getServedRecord() {
            return heldBySeniors;
        }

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
