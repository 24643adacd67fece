package net.redwater.netdb.testbed.history;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** The publishes of one or more hosts. Its file is the gzip of a format marker and an {@link OperationLog}. */
public record PublishHistory(List<Operation> publishes) {
    private static final byte[] FORMAT_MARKER = "netdb publishes 1\n".getBytes(StandardCharsets.US_ASCII);

    public PublishHistory {
        publishes = List.copyOf(publishes);
    }

    public static PublishHistory merge(List<PublishHistory> parts) {
        return new PublishHistory(
                parts.stream().flatMap(part -> part.publishes.stream()).toList());
    }

    /** Throws an {@link IOException} that names {@code file} if it is missing, truncated or of another format. */
    public static PublishHistory read(Path file) throws IOException {
        try (InputStream compressed = Files.newInputStream(file);
                InputStream input = new GZIPInputStream(compressed)) {
            if (!Arrays.equals(input.readNBytes(FORMAT_MARKER.length), FORMAT_MARKER)) {
                throw new MalformedMessageException("unknown format marker");
            }
            return new PublishHistory(OperationLog.decode(input.readAllBytes()));
        } catch (IOException | MalformedMessageException exception) {
            throw new IOException("cannot read publish history " + file + ": " + exception, exception);
        }
    }

    public void write(Path file) throws IOException {

        try (OutputStream compressed = Files.newOutputStream(file);
                OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(FORMAT_MARKER);
            output.write(OperationLog.encode(publishes));
        }
    }
}
