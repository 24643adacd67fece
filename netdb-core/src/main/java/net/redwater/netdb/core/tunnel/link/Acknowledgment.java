package net.redwater.netdb.core.tunnel.link;

/**
 * Confirms the cell {@code sequence}, and the cell {@code sequence - 1 - i} for each bit {@code i} of {@code bitmap}.
 *
 * @param delayMillis the time since the cell {@code sequence} arrived, at most 127
 * @param unreliable whether the cell that carries this acknowledgment is sent only once, and so needs none itself
 */
record Acknowledgment(int sequence, int delayMillis, int bitmap, boolean unreliable) {
    static final int BITMAP_BITS = Integer.SIZE;

    private static final long UNRELIABLE_FLAG = 1L << 39;

    static Acknowledgment decode(long bits) {
        return new Acknowledgment(
                (int) (bits >>> 40), (int) (bits >>> 32) & 0x7f, (int) bits, (bits & UNRELIABLE_FLAG) != 0);
    }

    long encode() {
        return ((long) sequence << 40)
                | ((long) delayMillis << 32)
                | Integer.toUnsignedLong(bitmap)
                | (unreliable ? UNRELIABLE_FLAG : 0);
    }

    Acknowledgment markUnreliable() {
        return new Acknowledgment(sequence, delayMillis, bitmap, true);
    }

    boolean coversSequence(int cellSequence) {
        int distance = sequence - cellSequence;
        return distance == 0 || (distance > 0 && distance <= BITMAP_BITS && ((bitmap >>> (distance - 1)) & 1) != 0);
    }
}
