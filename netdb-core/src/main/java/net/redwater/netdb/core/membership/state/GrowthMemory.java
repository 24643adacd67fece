package net.redwater.netdb.core.membership.state;

/** Why a founder's roster has no later member, as its vote states. The ordinal is the wire code. */
public enum GrowthMemory {
    /** The voter is no founder, its roster has later members, or the operators have declared a recovery. */
    NONE,

    /** It remembers no later member, so it may have lost its roster. */
    ONLY_FOUNDERS,

    /** It has seen the last later member leave, or has learned of that from founders that have. */
    LATER_MEMBERS_LEFT
}
