package net.redwater.netdb.core.membership.state;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * The opt-in times up to which members vote (R15). Each selects one set of voters, and a threshold must hold in all of them. Two
 * floodfills therefore share a set, although their clocks differ or one of them has been down since before a promotion.
 *
 * @param timesMillis in the order in which they were scheduled
 */
public record VoterCutoffs(List<Long> timesMillis) {
    private static final int MAX_COUNT = 4;

    /** How many probations after its opt-in a member votes, unless the network is younger than twice that. */
    private static final int VOTING_AGE_PROBATION_COUNT = 30;

    /** The least promotion interval, as a multiple of the time after which a promotion is settled. */
    private static final int SETTLEMENTS_PER_INTERVAL = 4;

    public VoterCutoffs {
        timesMillis = List.copyOf(timesMillis);
    }

    /** Returns the cutoffs of a router that has stored none. The latest promotion may not be settled yet. */
    static VoterCutoffs createInitial(NetworkParameters parameters, long foundingMillis, long wallMillis) {
        long previousMillis =
                computeScheduledMillis(parameters, foundingMillis, wallMillis - getIntervalMillis(parameters));
        return new VoterCutoffs(List.of(previousMillis))
                .addCutoff(computeScheduledMillis(parameters, foundingMillis, wallMillis));
    }

    /**
     * Returns the cutoff that is scheduled for {@code wallMillis}. In a young network a member votes once it has half of the network's
     * age, so that its first members do not hold all votes. {@code foundingMillis} is the latest opt-in time of a founder.
     */
    static long computeScheduledMillis(NetworkParameters parameters, long foundingMillis, long wallMillis) {
        long promotionMillis = wallMillis - Math.floorMod(wallMillis, getIntervalMillis(parameters));
        long networkAgeMillis = Math.max(0, promotionMillis - foundingMillis);
        return foundingMillis
                + networkAgeMillis
                - Math.min(
                        networkAgeMillis / 2,
                        VOTING_AGE_PROBATION_COUNT * parameters.getInitial().probationMillis());
    }

    /** Returns how long a floodfill counts in the former sets too. It exceeds the clocks' differences and the time of a removal. */
    static long getSettlementMillis(NetworkParameters parameters) {
        return MajorityLease.getLossTimeoutMillis(parameters);
    }

    /** Promotions follow the network file's values, so that floodfills with different documents share their cutoffs. */
    private static long getIntervalMillis(NetworkParameters parameters) {
        NetworkParameters initial = parameters.getInitial();
        return Math.max(initial.probationMillis(), SETTLEMENTS_PER_INTERVAL * getSettlementMillis(initial));
    }

    static VoterCutoffs decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        List<Long> times = new ArrayList<>();
        do {
            times.add(Member.readTime(reader));
        } while (reader.getRemaining() > 0 && times.size() < MAX_COUNT);
        reader.requireEnd();
        return new VoterCutoffs(times);
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        timesMillis.forEach(writer::writeLong);
        return writer.toByteArray();
    }

    public long getLatestMillis() {
        return timesMillis.get(timesMillis.size() - 1);
    }

    /** At the limit it keeps the two oldest, in one of which this floodfill may have been removed. */
    public VoterCutoffs addCutoff(long cutoffMillis) {
        if (cutoffMillis == getLatestMillis()) {
            return this;
        }
        List<Long> times = new ArrayList<>(timesMillis);
        if (times.size() == MAX_COUNT) {
            times.remove(2);
        }
        times.add(cutoffMillis);
        return new VoterCutoffs(times);
    }

    /**
     * Keeps only the latest cutoff, once those that may know only an earlier one are too few to serve by it.
     *
     * @param isAged whether the latest cutoff was added {@link #getSettlementMillis} ago
     * @param reachesTwoThirds whether over two thirds of each set of voters are reachable
     */
    public VoterCutoffs settleCutoffs(boolean isAged, boolean reachesTwoThirds) {
        return isAged && reachesTwoThirds ? new VoterCutoffs(List.of(getLatestMillis())) : this;
    }
}
