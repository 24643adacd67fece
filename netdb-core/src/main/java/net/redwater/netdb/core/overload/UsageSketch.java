package net.redwater.netdb.core.overload;

/** A count-min sketch of recent bytes per identifier. Its size is fixed, however many identifiers peers make up. */
final class UsageSketch {
    private static final int ROW_LENGTH = 512;

    private final float[] cells = new float[2 * ROW_LENGTH];
    private final long salt;

    /** {@code salt} is secret, so that peers cannot choose identifiers that collide with a victim's. */
    UsageSketch(long salt) {
        this.salt = salt;
    }

    void addBytes(long identifier, double byteCount) {
        long hash = Hashes.mixBits(identifier ^ salt);
        cells[getCellIndex(hash, 0)] += (float) byteCount;
        cells[getCellIndex(hash, 1)] += (float) byteCount;
    }

    double estimateBytes(long identifier) {
        long hash = Hashes.mixBits(identifier ^ salt);
        return Math.min(cells[getCellIndex(hash, 0)], cells[getCellIndex(hash, 1)]);
    }

    void scaleCounts(float factor) {
        for (int index = 0; index < cells.length; index++) {
            cells[index] *= factor;
        }
    }

    private static int getCellIndex(long hash, int rowIndex) {
        return rowIndex * ROW_LENGTH + ((int) (hash >>> (rowIndex * Integer.SIZE)) & (ROW_LENGTH - 1));
    }
}
