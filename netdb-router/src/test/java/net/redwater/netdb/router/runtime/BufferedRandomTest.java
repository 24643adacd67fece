package net.redwater.netdb.router.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BufferedRandomTest {
    @Test
    void returnsEveryByteOfTheSourceOnce() {
        byte[] expectedBytes = new byte[3 * BufferedRandom.BLOCK_BYTES];
        new SplittableRandom(1).nextBytes(expectedBytes);
        BufferedRandom random = new BufferedRandom(new SplittableRandom(1));

        for (ByteBuffer expected = ByteBuffer.wrap(expectedBytes); expected.hasRemaining(); ) {
            assertThat(random.nextLong()).isEqualTo(expected.getLong());
        }
    }
}
