package net.redwater.netdb.testbed.multihost;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.wire.Checksums;

/**
 * An append-only file that survives a power loss. A frame is its payload's length and CRC-32C, 4 bytes each, and then
 * the payload, which is not empty. Whatever follows the last intact frame is discarded.
 */
final class FrameLog implements AutoCloseable {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final FileChannel channel;

    /** Opens or creates {@code file} for appending after its intact frames. */
    FrameLog(Path file) throws IOException {
        long intactBytes = Files.exists(file)
                ? readFrames(file).stream()
                        .mapToLong(payload -> HEADER_BYTES + payload.length)
                        .sum()
                : 0;
        channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.truncate(intactBytes).position(intactBytes);
    }

    /** Returns the payloads of the intact frames. */
    static List<byte[]> readFrames(Path file) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        List<byte[]> payloads = new ArrayList<>();
        while (content.remaining() > HEADER_BYTES) {
            int length = content.getInt();
            int checksum = content.getInt();
            if (length <= 0 || length > content.remaining()) {
                break;
            }
            byte[] payload = new byte[length];
            content.get(payload);
            if (checksum != Checksums.computeCrc32c(payload)) {
                break;
            }
            payloads.add(payload);
        }
        return payloads;
    }

    /** Returns once the frames are on the disk. */
    void appendFrames(List<byte[]> payloads) throws IOException {
        for (byte[] payload : payloads) {
            ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + payload.length);
            frame.putInt(payload.length)
                    .putInt(Checksums.computeCrc32c(payload))
                    .put(payload)
                    .flip();
            while (frame.hasRemaining()) {
                channel.write(frame);
            }
        }
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
