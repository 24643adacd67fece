package net.redwater.netdb.testbed.exploration;

import java.util.List;

/** The main fault sequence of a generated scenario. Each block of 32 seeds draws the patterns in a fixed order. */
public enum FaultPattern {
    /** Short faults of every kind, on at most two floodfills at a time. */
    MOVING_FAULTS,
    /** Floodfills join and leave while services publish at a raised rate. */
    MEMBERSHIP_CHANGES,
    /** Random floodfills restart one after another. */
    ROLLING_RESTART,
    /** Half of the network is cut off for longer than the removal timeout. */
    EVEN_SPLIT,
    /** Moving faults in a network of 3 to 8 floodfills. */
    SMALL_NETWORK,
    /** Moving faults while all routing keys rotate at once. */
    ROTATION,
    /** Overlapping crashes, pauses and partitions of most replicas of one key, with all disks kept. */
    MASS_OUTAGE,
    /** Two replicas of the most popular key and a few relays are hostile throughout. */
    HOSTILE_REPLICAS,
    /** Most of a key's closest restart with empty or old disks while its other replicas are paused. */
    LOST_DISKS,
    /** All replicas of a key are paused past their removal, while their successors restart in pairs. */
    REMOVED_REPLICAS,
    /** Some replicas of a key are cut off during publishes; the others pause just before the partition heals. */
    HIDDEN_SAVE,
    /** Floodfills with a record limit just above the number of keys lose their disks in turn. */
    SMALL_STORES,
    /** The clocks of publishers and readers step by seconds, minutes or hours, in both directions. */
    CLOCK_STEPS,
    /** Publishers, readers and replicas are suspended, which stops their monotonic clocks. */
    SUSPENDS,
    /** A surge of lookups and publishes meets thin uplinks. */
    UPLINK_SURGE,
    /** A surge of lookups and publishes meets slow processors. */
    PROCESSOR_SURGE,
    /** A minority of the floodfills and any readers step their clocks by one offset, while others may be paused or cut off. */
    SHARED_CLOCK_STEP,
    /** The same with half or more of the floodfills, so that a vote on the time can have a wrong result. */
    MAJORITY_CLOCK_STEP,
    /** Replicas of a key are restored from backups of any age, while its other replicas may be paused or cut off. */
    ROLLBACK,
    /** A service moves to a new delegation. Its retired key publishes while replicas restart empty and others are paused. */
    RETIRED_KEY,
    /** A service moves to a new delegation and stops. Its retired key publishes until long after the last record has expired. */
    LAPSED_SERVICE,
    /** A minority's clock step, a rollback and a retired key, at independent times. */
    COMBINED,

    /** Volunteers are due for listing while a third to half of the network is cut off. */
    GROWTH_DURING_PARTITION,

    /** Up to all but 3 floodfills opt out together, and a partition may follow their removal. */
    OPT_OUTS,

    /** Most founders of a network that has grown restart with empty or old disks, and new routers join through them. */
    ERASED_FOUNDERS;

    private static final int SET_SIZE = 8;
    private static final int BLOCK_SIZE = 32;

    /** The seeds up to this one are regression cases, whose scenarios must not change. */
    static final long LAST_FIXED_SEED = 256;

    /** Above {@link #LAST_FIXED_SEED}, the patterns of the second quarter of each block. */
    private static final List<FaultPattern> THIRD_SET = List.of(
            SHARED_CLOCK_STEP,
            ROLLBACK,
            RETIRED_KEY,
            COMBINED,
            MAJORITY_CLOCK_STEP,
            ROLLBACK,
            LAPSED_SERVICE,
            COMBINED);

    /** The seeds up to this one draw no pattern of {@link #FOURTH_SET}, so that reported seeds keep their scenarios. */
    static final long LAST_THREE_SET_SEED = 1_000_000;

    /** Above {@link #LAST_THREE_SET_SEED}, the patterns of the last quarter of each block, in turn. */
    private static final List<FaultPattern> FOURTH_SET = List.of(GROWTH_DURING_PARTITION, OPT_OUTS, ERASED_FOUNDERS);

    /** Above this seed, hostile routers draw from all modes, and volunteers outnumber the smaller side of a partition. */
    static final long LAST_COMMON_MODES_SEED = 10_000_000;

    /** Returns the pattern of the scenario that {@code seed} generates. */
    public static FaultPattern fromSeed(long seed) {
        int quarterIndex = Math.floorMod(seed - 1, BLOCK_SIZE) / SET_SIZE;
        int indexInSet = Math.floorMod(seed, SET_SIZE);
        if (quarterIndex == 3 && seed > LAST_THREE_SET_SEED) {
            return FOURTH_SET.get(Math.floorMod(seed, FOURTH_SET.size()));
        }
        return quarterIndex == 1 && seed > LAST_FIXED_SEED
                ? THIRD_SET.get(indexInSet)
                : values()[quarterIndex / 2 * SET_SIZE + indexInSet];
    }
}
