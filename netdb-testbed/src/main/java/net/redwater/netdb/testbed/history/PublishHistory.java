package net.redwater.netdb.testbed.history;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** The publishes and removals of one or more hosts. Its file is the gzip of a format marker, a {@link RemovalLog} after its length, and an {@link OperationLog}. */
public record PublishHistory(List<Operation> publishes, RemovalLog removals) {
    private static final byte[] FORMAT_MARKER = "netdb publishes 2\n".getBytes(StandardCharsets.US_ASCII);

    public PublishHistory {
        publishes = List.copyOf(publishes);
    }

    public static PublishHistory merge(List<PublishHistory> parts) {
        return new PublishHistory(
                parts.stream().flatMap(part -> part.publishes.stream()).toList(),
                RemovalLog.merge(parts.stream().map(PublishHistory::removals).toList()));
    }

    /** Throws an {@link IOException} that names {@code file} if it is missing, truncated or of another format. */
    public static PublishHistory read(Path file) throws IOException {
        try (InputStream compressed = Files.newInputStream(file);
                InputStream input = new GZIPInputStream(compressed)) {
            if (!Arrays.equals(input.readNBytes(FORMAT_MARKER.length), FORMAT_MARKER)) {
                throw new MalformedMessageException("unknown format marker");
            }
            ByteReader reader = new ByteReader(input.readAllBytes());
            RemovalLog removals = new RemovalLog();
            removals.getEntries().importBytes(Increment.readSection(reader));
            return new PublishHistory(OperationLog.decode(reader.readRemainingBytes()), removals);
        } catch (IOException | MalformedMessageException exception) {
            throw new IOException("cannot read publish history " + file + ": " + exception, exception);
        }
    }

    public void write(Path file) throws IOException {

        try (OutputStream compressed = Files.newOutputStream(file);
                OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(FORMAT_MARKER);
            // An export empties its log.
            byte[] removalBytes =
                    RemovalLog.merge(List.of(removals)).getEntries().exportBytes();
            output.write(ByteBuffer.allocate(Integer.BYTES)
                    .putInt(removalBytes.length)
                    .array());
            output.write(removalBytes);
            output.write(OperationLog.encode(publishes));
        }
    }
}
