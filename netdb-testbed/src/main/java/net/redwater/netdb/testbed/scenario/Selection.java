package net.redwater.netdb.testbed.scenario;

/**
 * Which routers an event affects.
 *
 * @param count the number of routers, or 0 if {@code percent} applies
 * @param closestToRank the popularity rank of the service whose closest routers are chosen, or 0 to choose at random
 * @param group restricts the choice to a group of the service of {@code closestToRank}
 * @param skipCount how many of the closest routers of {@code group} are left out
 * @param hostOfRank the rank of the service whose publishing router is chosen instead, or 0
 */
public record Selection(
        Role role, int count, double percent, int closestToRank, ReplicaGroup group, int skipCount, int hostOfRank) {
    /** The floodfills that have one function for a key. */
    public enum ReplicaGroup {
        /** No restriction. */
        ALL,
        SENIORS,
        /** The closest group and the senior group. */
        REPLICAS,
        /** The replicas in a table from which all present replicas are removed. */
        SUCCESSORS,
        /** The founders of the network, whatever their function for the key. */
        FOUNDERS
    }

    public Selection(Role role, int count, double percent, int closestToRank) {
        this(role, count, percent, closestToRank, ReplicaGroup.ALL, 0, 0);
    }

    static Selection ofHost(int rank) {
        return new Selection(Role.ANY, 1, 0, 0, ReplicaGroup.ALL, 0, rank);
    }

    /** Returns how many of {@code populationCount} routers are affected. */
    public int getCount(int populationCount) {
        return count > 0 ? count : applyPercent(percent, populationCount);
    }

    /** Rounds a share to the nearest count, but never a positive share to 0: that would silently disable an event. */
    public static int applyPercent(double percent, int populationCount) {
        double exactCount = populationCount * percent / 100;
        return exactCount == 0 ? 0 : (int) Math.max(1, Math.round(exactCount));
    }
}
