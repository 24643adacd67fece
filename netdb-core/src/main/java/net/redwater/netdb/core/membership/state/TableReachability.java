package net.redwater.netdb.core.membership.state;

import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;

/** How many of a table's {@link Electorate voters} fail this floodfill's probes. Each threshold of R15 is a method. */
public record TableReachability(int memberCount, int silentCount) {
    /** Returns whether the silent members, if they run behind a partition, find themselves {@link #isCutOff cut off}. */
    public boolean hasOverTwoThirds() {
        return 3 * silentCount < memberCount;
    }

    public boolean isCutOff() {
        return 3 * silentCount > 2 * memberCount;
    }

    /**
     * Returns whether the silent members could have removed {@code optedOutCount} of the reachable ones before they fell silent, and then
     * be a table that saves records, and from which the rest are {@link #isCutOff cut off}.
     */
    public boolean isCutOffWithout(int optedOutCount) {
        return optedOutCount > 0
                && silentCount >= QuorumPolicy.MIN_REPLICA_COUNT
                && new TableReachability(memberCount - optedOutCount, silentCount).isCutOff();
    }

    /** Returns whether the silent members could keep their table current, and make a read in it, which takes half of a group. */
    public boolean isSplit() {
        return !hasOverTwoThirds() && maySilentMembersRead();
    }

    public boolean maySilentMembersRead() {
        return 2 * silentCount >= Math.min(memberCount, ReplicaGroups.GROUP_SIZE);
    }

    /**
     * Returns whether the silent members could go on serving behind a partition. That takes a third of the table, and successful polls:
     * a single member has too few votes for one, and 2 matter only where they make a read.
     */
    public boolean maySilentMembersServe() {
        return !hasOverTwoThirds() && silentCount >= (maySilentMembersRead() ? 2 : 3);
    }

    /** Returns whether the silent members, if this is their table, serve no longer once the loss timeout has passed. */
    public boolean stopsSilentMembersAfterLoss() {
        return reachesMajority() || !maySilentMembersServe();
    }

    /** Returns whether some keys cannot be saved, if {@code optedOutCount} of the reachable members refuse stores. */
    public boolean isDegraded(int optedOutCount) {
        TableReachability serving = new TableReachability(memberCount, silentCount + optedOutCount);
        return serving.isSplit() || !serving.reachesMajority();
    }

    public boolean reachesHalf() {
        return 2 * silentCount <= memberCount;
    }

    /** Returns whether the reachable members could form a table, while the silent ones do not {@link #reachesHalf reach half}. */
    public boolean reachesMajority() {
        return 2 * silentCount < memberCount && memberCount - silentCount >= QuorumPolicy.MIN_REPLICA_COUNT;
    }
}
