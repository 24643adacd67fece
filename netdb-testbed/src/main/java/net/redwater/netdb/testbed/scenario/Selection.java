package net.redwater.netdb.testbed.scenario;

/**
 * Which routers an event affects.
 *
 * @param count the number of routers, or 0 if {@code percent} applies
 * @param closestToRank the popularity rank of the service whose closest routers are chosen, or 0 to choose at random
 */
public record Selection(Role role, int count, double percent, int closestToRank) {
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
