package net.redwater.netdb.core.overload;

/** A count-min sketch of recent bytes per identifier. Its size is fixed, however many identifiers peers make up. */
final class UsageSketch {
    private static final int ROW_LENGTH = 512;

    /** A cell with less has been idle for a few half-lives. */
    static final float MIN_ACTIVE_BYTES = 16;

    /** Added to the total, so that the first users of a new sketch do not look heavy. */
    private static final double PRIOR_BYTES = 2048;

    private static final double MAX_FAIR_FRACTION = 1.0 / 16;

    private final float[] cells = new float[2 * ROW_LENGTH];
    private final long salt;
    private double totalBytes;
    private int activeCellCount;

    /** {@code salt} is secret, so that peers cannot choose identifiers that collide with a victim's. */
    UsageSketch(long salt) {
        this.salt = salt;
    }

    void addBytes(long identifier, double byteCount) {
        totalBytes += byteCount;
        long hash = Hashes.mixBits(identifier ^ salt);
        cells[getCellIndex(hash, 0)] += (float) byteCount;
        cells[getCellIndex(hash, 1)] += (float) byteCount;
    }

    double estimateBytes(long identifier) {
        long hash = Hashes.mixBits(identifier ^ salt);
        return Math.min(cells[getCellIndex(hash, 0)], cells[getCellIndex(hash, 1)]);
    }

    double estimateFraction(long identifier) {
        return estimateBytes(identifier) / (totalBytes + PRIOR_BYTES);
    }

    /** Returns the usage of {@code identifier} in units of twice the mean usage, and at least 1. */
    double estimateExcess(long identifier) {
        double fairFraction = Math.min(MAX_FAIR_FRACTION, 2.0 / activeCellCount);
        return Math.max(1, estimateFraction(identifier) / fairFraction);
    }

    void scaleCounts(float factor) {
        totalBytes *= factor;
        activeCellCount = 0;
        for (int index = 0; index < cells.length; index++) {
            cells[index] *= factor;
            activeCellCount += index < ROW_LENGTH && cells[index] >= MIN_ACTIVE_BYTES ? 1 : 0;
        }
    }

    private static int getCellIndex(long hash, int rowIndex) {
        return rowIndex * ROW_LENGTH + ((int) (hash >>> (rowIndex * Integer.SIZE)) & (ROW_LENGTH - 1));
    }
}
