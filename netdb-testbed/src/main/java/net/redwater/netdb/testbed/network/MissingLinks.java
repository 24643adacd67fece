package net.redwater.netdb.testbed.network;

import java.util.SplittableRandom;

/** The pairs of routers that never reach each other: {@code routerPercent} of all lack {@code linkPercent} of their links. */
public record MissingLinks(long seed, double routerPercent, double linkPercent) {
    static final MissingLinks NONE = new MissingLinks(0, 0, 0);

    boolean separates(int firstIndex, int secondIndex) {
        return routerPercent > 0
                && (isSelected(-1 - firstIndex, routerPercent) || isSelected(-1 - secondIndex, routerPercent))
                && isSelected(LinkModel.getPairKey(firstIndex, secondIndex), linkPercent);
    }

    private boolean isSelected(long key, double percent) {
        return new SplittableRandom(SeedMixer.deriveSeed(SeedMixer.deriveSeed(seed, -3), key)).nextDouble(100)
                < percent;
    }
}
