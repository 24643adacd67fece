package net.redwater.netdb.core.membership.state;

import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordType;

/**
 * The time in which no majority can have removed this floodfill together with a third of the voters (R15). It lasts for the service
 * retention from the latest contact with half of the voters, and also runs while the router is stopped.
 */
public final class MajorityLease {
    public enum State {
        HELD,
        /** The floodfill acknowledges no store, so that its successors need not wait a whole retention from its removal (R7). */
        READ_ONLY,
        EXPIRED;

        public static State fromAge(NetworkParameters parameters, long ageMillis) {
            long durationMillis =
                    Math.max(MIN_DURATION_MILLIS, parameters.getShortestRetentionMillis(RecordType.SERVICE, ageMillis));
            return ageMillis > durationMillis ? EXPIRED : 2 * ageMillis > durationMillis ? READ_ONLY : HELD;
        }
    }

    private static final int SAVES_PER_LEASE = 8;

    /** A floodfill first renews the lease a write lag after its start, and must not be read-only by then. */
    private static final long MIN_DURATION_MILLIS = 2 * (SlotSchedule.MAX_WRITE_LAG_MILLIS + SlotSchedule.SLOT_MILLIS);

    /** A poll interval with its retries, and the duration of a count. */
    private static final long RENEWAL_LEAD_MILLIS = SlotSchedule.MAX_WRITE_LAG_MILLIS + SlotSchedule.SLOT_MILLIS / 2;

    /** The value of {@code renewalMonotonicMillis} while only {@code savedWallMillis} dates the contact, which an earlier process had. */
    private static final long INHERITED = Long.MIN_VALUE;

    private final MembershipContext context;
    private final MembershipStore store;
    private long savedWallMillis;
    private long renewalMonotonicMillis;

    public MajorityLease(MembershipContext context, MembershipStore store) {
        this.context = context;
        this.store = store;
        renewalMonotonicMillis = context.getMonotonicMillis();
    }

    /** Returns the silence after which a minority answers no lookup. It stops renewing within a removal delay, and answers for a read lag after the expiry. */
    public static long getLossTimeoutMillis(NetworkParameters parameters) {
        long marginMillis = SlotSchedule.REMOVAL_DELAY_MILLIS + SlotSchedule.MAX_READ_LAG_MILLIS;
        // A shortened lifetime can end a minority's lease at once, and the whole timeout must follow that.
        return marginMillis
                + Math.max(
                        MIN_DURATION_MILLIS,
                        parameters.getLongestRetentionMillis(
                                RecordType.SERVICE, marginMillis + getDurationMillis(parameters)));
    }

    /** Returns for how long no save has counted a minority at the end of the loss timeout. A slot allows for the last save's duration. */
    public static long getSaveFreeMillis(NetworkParameters parameters) {
        return getDurationMillis(parameters) / 2 + SlotSchedule.MAX_READ_LAG_MILLIS - SlotSchedule.SLOT_MILLIS;
    }

    /** A minority serves each service record that was saved before its separation until that expires. */
    private static long getDurationMillis(NetworkParameters parameters) {
        return Math.max(MIN_DURATION_MILLIS, parameters.getRetentionMillis(RecordType.SERVICE));
    }

    public void load() {
        for (long wallMillis : store.loadTimes(MembershipStore.RowKind.MAJORITY_CONTACT)) {
            savedWallMillis = wallMillis;
            renewalMonotonicMillis = INHERITED;
        }
    }

    public State getState() {
        return State.fromAge(context.getParameters(), getAgeMillis());
    }

    /** Returns whether the lease is read-only, or may become so before the next poll. */
    public boolean isRenewalDue() {
        return !isExpired()
                && State.fromAge(context.getParameters(), getAgeMillis() + RENEWAL_LEAD_MILLIS) != State.HELD;
    }

    public boolean isExpired() {
        return getState() == State.EXPIRED;
    }

    public void renewLease() {
        renewalMonotonicMillis = context.getMonotonicMillis();
        if (getSavedAgeMillis() > getDurationMillis(context.getParameters()) / SAVES_PER_LEASE) {
            savedWallMillis = context.getWallMillis();
            store.putTime(MembershipStore.RowKind.MAJORITY_CONTACT, savedWallMillis);
        }
    }

    private long getAgeMillis() {
        return renewalMonotonicMillis == INHERITED
                ? getSavedAgeMillis()
                : context.getMonotonicMillis() - renewalMonotonicMillis;
    }

    private long getSavedAgeMillis() {
        return Math.abs(context.getWallMillis() - savedWallMillis);
    }
}
