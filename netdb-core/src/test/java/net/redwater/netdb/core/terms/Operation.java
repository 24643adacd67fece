package net.redwater.netdb.core.terms;

/** What a call asks of its host. The service has the clients A and B. */
enum Operation {
    /** Publishes for the host's current list. */
    RENEW,
    REMOVE_A,
    REMOVE_B,
    REMOVE_ALL,
    /** Publishes for both clients, with the permission to widen. */
    WIDEN,
    /** Publishes for everyone, with the permission to widen. */
    WIDEN_TO_PUBLIC,
    /** The automatic retry of a widening that was not saved. */
    RETRY,
    /** Publishes without a list and without the permission to widen. */
    OMIT_LIST,
    /** A standby's publish. */
    TAKE_OVER,
    /** A primary's publish without entry points. */
    DRAIN,
    WITHDRAW,
    /** The master key's withdrawal, which retires all delegations. */
    RETIRE,
    /** Claims the highest term number. */
    STEAL_TERM,
    /** Stores a public record with the highest term number, without a claim. */
    STEAL_RECORD;

    static final int CLIENT_A = 1;
    static final int CLIENT_B = 2;
    static final int BOTH_CLIENTS = CLIENT_A | CLIENT_B;

    /** The bit of all clients that no list names. Only a public record has it. */
    static final int UNLISTED_READERS = 4;

    static final int EVERYONE = BOTH_CLIENTS | UNLISTED_READERS;

    /** T4: returns whether a call without the permission to widen may sign for {@code readers}. */
    static boolean keepsRestriction(int readers, int newestReaders) {
        return (readers & ~newestReaders) == 0;
    }

    int computeReaders(int previousReaders) {
        return switch (this) {
            case REMOVE_A -> previousReaders & CLIENT_B;
            case REMOVE_B -> previousReaders & CLIENT_A;
            case REMOVE_ALL -> 0;
            case WIDEN -> BOTH_CLIENTS;
            case WIDEN_TO_PUBLIC, OMIT_LIST, STEAL_RECORD -> EVERYONE;
            case RENEW, RETRY, TAKE_OVER, DRAIN, WITHDRAW, RETIRE, STEAL_TERM -> previousReaders;
        };
    }

    boolean isWidening() {
        return this == WIDEN || this == WIDEN_TO_PUBLIC;
    }

    boolean isWithdrawal() {
        return this == WITHDRAW || this == RETIRE;
    }

    boolean isTheft() {
        return this == STEAL_TERM || this == STEAL_RECORD;
    }
}
