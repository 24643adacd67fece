package net.redwater.netdb.core.terms;

import net.redwater.netdb.core.record.Rank;

/**
 * A signed claim or record.
 *
 * @param readers of a withdrawal, the restriction that it carries
 */
record Header(Rank rank, boolean isMasterKey, int date, int readers, Origin origin, long fingerprint) {
    /**
     * The history of a header, which only the properties read. A set of calls has one bit for each.
     *
     * @param earlierCalls the calls that had ended when {@code call} began
     * @param callsBeforePlaintext the calls that had ended when the application gave this record's plaintext
     * @param wideningCall the call whose permission to widen the signer has used, or 0
     * @param entryPoints the calls whose entry points the record has, if the scenario has active hosts
     */
    record Origin(
            Operation operation,
            long call,
            long earlierCalls,
            long callsBeforePlaintext,
            long wideningCall,
            long entryPoints) {
        Origin(Operation operation, long call, long earlierCalls, long callsBeforePlaintext, long wideningCall) {
            this(operation, call, earlierCalls, callsBeforePlaintext, wideningCall, 0);
        }
    }

    /** Stands for no record. It restricts no one, and every record is newer. */
    static final Header NONE =
            create(Rank.NONE, true, -100, Operation.EVERYONE, new Origin(Operation.RENEW, 0, 0, 0, 0));

    static Header create(Rank rank, boolean isMasterKey, int date, int readers, Origin origin) {
        // Operations that differ only in their readers have the same effect once they are signed.
        int kind = switch (origin.operation) {
            case WITHDRAW, RETIRE -> 1;
            case TAKE_OVER -> 2;
            case DRAIN -> 3;
            default -> 0;
        };
        long fingerprint = Fingerprints.combine(
                Fingerprints.computeFingerprint(rank),
                date,
                readers << 3 | kind << 1 | (isMasterKey ? 1 : 0),
                origin.call,
                origin.earlierCalls,
                origin.callsBeforePlaintext,
                origin.wideningCall,
                origin.entryPoints);
        return new Header(rank, isMasterKey, date, readers, origin, fingerprint);
    }

    boolean isClaim() {
        return rank.sequence() == 0;
    }

    boolean isSame(Header other) {
        return fingerprint == other.fingerprint;
    }

    boolean isLive(int now) {
        return now < date + Scenario.LIFETIME;
    }

    @Override
    public String toString() {
        return isClaim() ? "claim " + rank : "record " + rank + " of tick " + date + " for readers " + readers;
    }
}
