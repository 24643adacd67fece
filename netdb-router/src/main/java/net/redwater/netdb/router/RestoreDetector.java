package net.redwater.netdb.router;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.router.config.PrivateFiles;
import net.redwater.netdb.router.runtime.AsyncLogger;
import org.slf4j.Logger;

/**
 * Detects a restore of the whole data directory, which no file in it can show. Each version of the router's own record and of its run marker
 * is in {@code state.db} before it is sent, so a higher one in the network proves that the router has run since. A clean stop also notes the
 * highest one in a file, which covers a database that is lost or has failed its writes.
 */
final class RestoreDetector implements AutoCloseable {
    private static final Logger LOG = AsyncLogger.getLogger(RestoreDetector.class);

    /** The file is padded with spaces to this length. */
    private static final int FILE_BYTES = 20;

    private final Path file;

    /** The highest version that the earlier runs on this disk have sent, or 0 if that is unknown. */
    private long previousVersion;

    private final VersionBound ownRecord = new VersionBound();
    private final VersionBound runMarker = new VersionBound();
    private volatile boolean usesRunMarker;

    /** Durably empties {@code file}, which is outdated from the first signature on. No record precedes a first start. */
    RestoreDetector(Path file, boolean isFirstStart) throws IOException {
        this.file = file;
        String text = Files.notExists(file)
                ? ""
                : Files.readString(file, StandardCharsets.ISO_8859_1).strip();
        previousVersion = text.matches("[0-9]{1,18}") ? Long.parseLong(text) : 0;
        if (isFirstStart) {
            ownRecord.recordNewestVersion(1);
        }
        if (!text.isEmpty()) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.truncate(0).force(true);
            }
        }
        if (Files.notExists(file) || Files.size(file) == 0) {
            reserveSpace();
        }
    }

    /** {@code version} is the highest one in {@code state.db}, or 0. Call it before the first lookup. */
    void recordStoredVersion(long version) {
        previousVersion = Math.max(previousVersion, version);
    }

    /** Returns the observer for each publish of the router's own record. It runs on the loop. */
    PublishObserver createObserver() {
        return ownRecord.createObserver();
    }

    /** Like {@link #createObserver}, for the run marker. Without this call, the router has never had one. */
    PublishObserver createRunMarkerObserver() {
        usesRunMarker = true;
        return runMarker.createObserver();
    }

    /** {@code previousMarker} is the result of a lookup of the run marker, before this run has signed one. */
    void handlePreviousRunMarker(OperationResult previousMarker) {
        if (previousMarker instanceof OperationResult.Found found) {
            runMarker.recordNewestVersion(found.record().getHeader().version());
        } else if (previousMarker instanceof OperationResult.NotFound) {
            runMarker.recordNewestVersion(1);
        }
    }

    boolean hasPreviousVersion() {
        return previousVersion != 0;
    }

    /** {@code previousRecord} is the result of a lookup of the router's own record or run marker, before this run has replaced it. */
    boolean isRestoreProven(OperationResult previousRecord) {
        return hasPreviousVersion()
                && previousRecord instanceof OperationResult.Found found
                && found.record().getHeader().version() > previousVersion;
    }

    /** Runs after the loop has stopped. */
    @Override
    public void close() throws IOException {
        long ownVersion = ownRecord.getVersion();
        long markerVersion = usesRunMarker ? runMarker.getVersion() : ownVersion;
        if (ownVersion != 0 && markerVersion != 0) {
            // A write in place needs no free space.
            Files.writeString(
                    file,
                    padText(Long.toString(Math.max(ownVersion, markerVersion))),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.SYNC);
        }
    }

    /** On a full disk {@code state.db} misses versions that were sent. Without the file's version, the next start would report a restore. */
    private void reserveSpace() {
        try {
            PrivateFiles.replaceFile(file, padText(""));
        } catch (IOException exception) {
            LOG.warn("Cannot reserve disk space for {}: {}", file, exception.toString());
        }
    }

    private static String padText(String text) {
        return text + " ".repeat(FILE_BYTES - text.length());
    }

    /** The highest version of one key in the network. */
    private final class VersionBound {
        private volatile long highestVersion;

        /** Whether a save or a lookup has shown that no earlier run has a higher version. */
        private volatile boolean isConfirmed;

        PublishObserver createObserver() {
            return new PublishObserver(
                    record -> highestVersion =
                            Math.max(highestVersion, record.getHeader().version()),
                    result -> isConfirmed = isConfirmed || result instanceof OperationResult.Saved);
        }

        void recordNewestVersion(long version) {
            highestVersion = version;
            isConfirmed = true;
        }

        /** Returns 0 if it is unknown. */
        long getVersion() {
            if (isConfirmed) {
                return highestVersion;
            }
            return hasPreviousVersion() ? Math.max(previousVersion, highestVersion) : 0;
        }
    }
}
