package net.redwater.netdb.core.membership.state;

import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordType;

/**
 * The time in which no majority can have removed this floodfill together with a third of the table (R15). It lasts for the service
 * retention from the latest contact with half of the voters, and also runs while the router is stopped.
 */
public final class MajorityLease {
    private static final int SAVES_PER_LEASE = 8;

    private final MembershipContext context;
    private final MembershipStore store;
    private long savedWallMillis;
    private long renewalMonotonicMillis;

    /** Whether only {@code savedWallMillis} dates the latest contact, which was that of an earlier process. */
    private boolean inherited;

    public MajorityLease(MembershipContext context, MembershipStore store) {
        this.context = context;
        this.store = store;
        renewalMonotonicMillis = context.getMonotonicMillis();
    }

    /** Returns the silence after which a minority answers no lookup. It stops renewing within a removal delay, and answers for a read lag after the expiry. */
    public static long getLossTimeoutMillis(NetworkParameters parameters) {
        return getDurationMillis(parameters) + SlotSchedule.REMOVAL_DELAY_MILLIS + SlotSchedule.MAX_READ_LAG_MILLIS;
    }

    /** A minority serves each service record that was saved before its separation until that expires. */
    private static long getDurationMillis(NetworkParameters parameters) {
        return parameters.getRetentionMillis(RecordType.SERVICE);
    }

    public void load() {
        for (long wallMillis : store.loadTimes(MembershipStore.RowKind.MAJORITY_CONTACT)) {
            savedWallMillis = wallMillis;
            inherited = true;
        }
    }

    public boolean isExpired() {
        long ageMillis = inherited ? getSavedAgeMillis() : context.getMonotonicMillis() - renewalMonotonicMillis;
        return ageMillis > getDurationMillis(context.getParameters());
    }

    public void renewLease() {
        renewalMonotonicMillis = context.getMonotonicMillis();
        inherited = false;
        if (getSavedAgeMillis() > getDurationMillis(context.getParameters()) / SAVES_PER_LEASE) {
            savedWallMillis = context.getWallMillis();
            store.putTime(MembershipStore.RowKind.MAJORITY_CONTACT, savedWallMillis);
        }
    }

    private long getSavedAgeMillis() {
        return Math.abs(context.getWallMillis() - savedWallMillis);
    }
}
