package net.redwater.netdb.router;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.PublishObserver;
import net.redwater.netdb.router.config.PrivateFiles;

/**
 * Detects a restore of the whole data directory, which no file in it can show. A clean stop notes the last version of the router's own
 * record, so a higher one in the network proves that the router has run since. A crash leaves no note, and raises no false alarm.
 */
final class RestoreDetector implements AutoCloseable {
    private final Path file;

    /** 0 if the last run has left no note. */
    private final long stopVersion;

    private volatile long lastSignedVersion;
    private volatile boolean hasSaved;

    /** Durably empties {@code file}, which is outdated from the first signature on. */
    RestoreDetector(Path file) throws IOException {
        this.file = file;
        String text = Files.notExists(file)
                ? ""
                : Files.readString(file, StandardCharsets.ISO_8859_1).strip();
        stopVersion = text.matches("[0-9]{1,18}") ? Long.parseLong(text) : 0;
        if (!text.isEmpty()) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.truncate(0).force(true);
            }
        }
    }

    /** Returns the observer for each publish of the router's own record. It runs on the loop. */
    PublishObserver createObserver() {
        return new PublishObserver(
                record -> lastSignedVersion = record.getHeader().version(),
                result -> hasSaved = hasSaved || result instanceof OperationResult.Saved);
    }

    boolean hasStopVersion() {
        return stopVersion != 0;
    }

    /** {@code previousRecord} is the result of a lookup of the router's own record, before this run's first publish. */
    boolean isRestoreProven(OperationResult previousRecord) {
        return hasStopVersion()
                && previousRecord instanceof OperationResult.Found found
                && found.record().getHeader().version() > stopVersion;
    }

    /** Runs after the loop has stopped. Only a save shows that this run's versions exceed those of all earlier runs. */
    @Override
    public void close() throws IOException {
        long version = hasSaved ? lastSignedVersion : lastSignedVersion == 0 ? stopVersion : 0;
        if (version != 0) {
            PrivateFiles.replaceFile(file, Long.toString(version));
        }
    }
}
