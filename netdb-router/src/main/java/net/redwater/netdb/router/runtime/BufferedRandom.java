package net.redwater.netdb.router.runtime;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** Draws from a secure source in blocks, because each call of the DRBG costs a microsecond. It belongs to one thread. */
final class BufferedRandom implements RandomGenerator {
    static final int BLOCK_BYTES = 512;

    private final RandomGenerator source;
    private final byte[] bytes = new byte[BLOCK_BYTES];
    private final ByteBuffer block = ByteBuffer.wrap(bytes).position(BLOCK_BYTES);

    BufferedRandom(RandomGenerator source) {
        this.source = source;
    }

    @Override
    public long nextLong() {
        if (!block.hasRemaining()) {
            source.nextBytes(bytes);
            block.clear();
        }
        long value = block.getLong(block.position());
        // The value may become part of an ephemeral key, which the block must not outlive.
        block.putLong(0);
        return value;
    }
}
