package net.redwater.netdb.core.membership.state;

/** The purposes that share a {@link QueryBudget}. While several wait, each gets a share in proportion to its weight. */
public enum QueryClass {
    /** Polls, their downloads, and clock probes, which keep the table usable. */
    POLL(32),
    /** The probes that show that this floodfill is not cut off. */
    CENSUS(16),
    /** Gossip, indirect probes, and the other messages whose rate does not grow with the number of failures. */
    GOSSIP(8),
    /** The counts that let this floodfill serve. */
    COUNT(8),
    /** The counts that complete or withdraw removals. */
    REMOVAL_COUNT(8),
    /** The probes on which a removal is prepared or completed. */
    FINAL_PROBE(8),
    /** The first probes of a suspect. */
    SUSPECT(4),
    CANDIDATE(2),
    /** Audits, the probes that follow failed ones, and the notices of convictions. */
    AUDIT(4),
    /** Further probes of a silent member, which can only show its return. */
    RECHECK(1);

    private final int weight;

    QueryClass(int weight) {
        this.weight = weight;
    }

    int getWeight() {
        return weight;
    }

    /** Returns whether only the time of removals depends on it. */
    boolean isDeferrable() {
        return this == REMOVAL_COUNT || this == FINAL_PROBE || this == RECHECK;
    }

    static QueryClass of(MembershipMessage type) {
        return switch (type) {
            case POLL, GET_MANIFEST, GET_PAGE, GET_DELTA -> POLL;
            default -> GOSSIP;
        };
    }
}
