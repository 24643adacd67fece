package net.redwater.netdb.testbed.multihost;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrameLogTest {
    private static final byte[] FIRST = {1, 2, 3};
    private static final byte[] SECOND = {4, 5, 6};
    private static final byte[] THIRD = {7};

    @Test
    void appendsAfterTheLastIntactFrameWhereverTheTailIsDamaged(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("frames.log");
        appendFrames(file, FIRST, SECOND);
        byte[] intact = Files.readAllBytes(file);

        for (int offset = intact.length / 2; offset < intact.length; offset++) {
            byte[] truncated = Arrays.copyOf(intact, offset);
            byte[] zeroFilled = Arrays.copyOf(truncated, 4096);
            byte[] corrupted = intact.clone();
            corrupted[offset] ^= (byte) 0x80;
            for (byte[] content : List.of(truncated, zeroFilled, corrupted)) {
                Files.write(file, content);
                appendFrames(file, THIRD);
                assertThat(FrameLog.readFrames(file)).containsExactly(FIRST, THIRD);
            }
        }
    }

    private static void appendFrames(Path file, byte[]... payloads) throws IOException {
        try (FrameLog log = new FrameLog(file)) {
            log.appendFrames(List.of(payloads));
        }
    }
}
