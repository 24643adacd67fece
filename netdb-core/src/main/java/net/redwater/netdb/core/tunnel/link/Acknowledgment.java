package net.redwater.netdb.core.tunnel.link;

/**
 * Confirms the cell {@code sequence}, and the cell {@code sequence - 1 - i} for each bit {@code i} of {@code bitmap}.
 *
 * @param delayMillis the time since the cell {@code sequence} arrived, at most 255
 */
record Acknowledgment(int sequence, int delayMillis, int bitmap) {
    static final int BITMAP_BITS = Integer.SIZE;

    static Acknowledgment decode(long bits) {
        return new Acknowledgment((int) (bits >>> 40), (int) (bits >>> 32) & 0xff, (int) bits);
    }

    long encode() {
        return ((long) sequence << 40) | ((long) delayMillis << 32) | Integer.toUnsignedLong(bitmap);
    }

    boolean coversSequence(int cellSequence) {
        int distance = sequence - cellSequence;
        return distance == 0 || (distance > 0 && distance <= BITMAP_BITS && ((bitmap >>> (distance - 1)) & 1) != 0);
    }
}
