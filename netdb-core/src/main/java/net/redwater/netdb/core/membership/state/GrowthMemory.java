package net.redwater.netdb.core.membership.state;

/** Why a roster has no later member, as its vote states. The ordinal is the wire code. */
public enum GrowthMemory {
    /** The roster has later members, or the voter is no founder and has seen one. */
    NONE,

    /** It remembers no later member, so it may have lost its roster. */
    ONLY_FOUNDERS,

    /** It has seen the last later member leave, or has learned of that from founders that have. */
    LATER_MEMBERS_LEFT,

    /** Like {@link #ONLY_FOUNDERS}, but a recovery has declared the later members lost that were established by its time. */
    RECOVERED
}
