package net.redwater.netdb.core.terms;

/** One host's state. A step changes only its own copy. */
final class Host {
    enum Phase {
        IDLE,
        /** The holder's lookup before it signs new plaintext. */
        RENEWAL_LOOKUP,
        /** The lookup before the claim of a new generation. */
        GENERATION_LOOKUP,
        CLAIM,
        STORE
    }

    static final int NO_LEASE = -100;

    /** The list of its registration. */
    int readers;

    /** The newest record that it has signed or was shown. While it has a lease, that is its own. */
    Header newest = Header.NONE;

    /** The newest live record that this call knows. It matters only while {@link #newest} has expired. */
    Header newestLive = Header.NONE;

    int leaseStart = NO_LEASE;

    /** Whether its term was read from a disk, which may be a backup or a copy. */
    boolean isResumed;

    /** The replicas of the epochs in which the term of its last record has had a save. */
    int settledMask;

    /** The widening call that has not been saved, and the newest record at its end. */
    long wideningCall;

    Header pinned = Header.NONE;
    int wideningTick;
    int callCount;

    Phase phase = Phase.IDLE;
    Operation operation = Operation.RENEW;
    long earlierCalls;

    /** The claim or the record that is being stored. */
    Header pending = Header.NONE;

    int replyMask;

    /** The replies that say that they depend on a repair. */
    int repairedReplyMask;

    ModelState.TablePhase firstTablePhase = ModelState.TablePhase.PREVIOUS;

    Host copy() {
        Host copy = new Host();
        copy.readers = readers;
        copy.newest = newest;
        copy.newestLive = newestLive;
        copy.leaseStart = leaseStart;
        copy.isResumed = isResumed;
        copy.wideningTick = wideningTick;
        copy.settledMask = settledMask;
        copy.wideningCall = wideningCall;
        copy.pinned = pinned;
        copy.callCount = callCount;
        copy.phase = phase;
        copy.operation = operation;
        copy.earlierCalls = earlierCalls;
        copy.pending = pending;
        copy.replyMask = replyMask;
        copy.repairedReplyMask = repairedReplyMask;
        copy.firstTablePhase = firstTablePhase;
        return copy;
    }

    void startPhase(Phase newPhase, Header header, ModelState.TablePhase tablePhase) {
        phase = newPhase;
        pending = header;
        replyMask = 0;
        repairedReplyMask = 0;
        firstTablePhase = tablePhase;
    }

    void endTerm() {
        isResumed = false;
        leaseStart = NO_LEASE;
        settledMask = 0;
    }

    /** Omits the masks of replies, which count with the replicas, and what a host without further calls cannot use. */
    @SuppressWarnings("EnumOrdinal") // Fingerprints are not stored.
    long computeFingerprint(boolean canCallAgain) {
        if (phase == Phase.IDLE && !canCallAgain) {
            return callCount;
        }
        return Fingerprints.combine(
                newest.fingerprint(),
                newestLive.fingerprint(),
                pinned.fingerprint(),
                pending.fingerprint(),
                wideningCall,
                earlierCalls,
                (leaseStart * (1L << 32) + settledMask) * 256 + wideningTick * 2L + (isResumed ? 1 : 0),
                readers << 24
                        | callCount << 16
                        | phase.ordinal() << 12
                        | operation.ordinal() << 4
                        | firstTablePhase.ordinal());
    }
}
