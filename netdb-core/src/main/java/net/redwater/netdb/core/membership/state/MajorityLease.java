package net.redwater.netdb.core.membership.state;

/**
 * The time in which no majority can have removed this floodfill together with a third of the table (R15). It lasts for the longest
 * retention from the latest contact with half of the table, and also runs while the router is stopped.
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

    public void load() {
        for (long wallMillis : store.loadTimes(MembershipStore.RowKind.MAJORITY_CONTACT)) {
            savedWallMillis = wallMillis;
            inherited = true;
        }
    }

    public boolean isExpired() {
        long ageMillis = inherited ? getSavedAgeMillis() : context.getMonotonicMillis() - renewalMonotonicMillis;
        return ageMillis > context.getParameters().getMaxRetentionMillis();
    }

    public void renewLease() {
        renewalMonotonicMillis = context.getMonotonicMillis();
        inherited = false;
        if (getSavedAgeMillis() > context.getParameters().getMaxRetentionMillis() / SAVES_PER_LEASE) {
            savedWallMillis = context.getWallMillis();
            store.putTime(MembershipStore.RowKind.MAJORITY_CONTACT, savedWallMillis);
        }
    }

    private long getSavedAgeMillis() {
        return Math.abs(context.getWallMillis() - savedWallMillis);
    }
}
