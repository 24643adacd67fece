package net.redwater.netdb.testbed.exploration;

/** The main fault sequence of a generated scenario. Consecutive seeds cycle through the patterns. */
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
    HOSTILE_REPLICAS;

    /** Returns the pattern of the scenario that {@code seed} generates. */
    public static FaultPattern fromSeed(long seed) {
        return values()[Math.floorMod(seed, values().length)];
    }
}
