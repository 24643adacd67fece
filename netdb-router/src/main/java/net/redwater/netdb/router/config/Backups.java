package net.redwater.netdb.router.config;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.router.storage.DatabaseCopy;

/**
 * Backs up and restores a router. A backup is a data directory without the floodfill's records, so a restored floodfill counts as one
 * with a lost disk (R7), and never answers from old records. It has the retirements, which the network may be unable to replace.
 */
public final class Backups {
    private static final String RECORD_FILE = "records.db";
    private static final String STATE_FILE = "state.db";

    private static final String RESTORE_STAGING_DIRECTORY = "incomplete-restore";

    /** The identity is copied last, so that {@link #restoreBackup} refuses the staging directory of a killed backup. */
    private static final List<String> TEXT_FILES = List.of("api.token", "network.toml", "router.toml", "identity.key");

    private Backups() {}

    /**
     * Copies the router of {@code dataDirectory}, which may be running, to the new directory {@code backupDirectory} (mode 0700). That
     * appears only once it is complete, and holds the keys of the router and of its registered services.
     */
    public static void createBackup(Path dataDirectory, Path backupDirectory) throws IOException {
        new DataDirectory(dataDirectory).loadIdentity();
        if (Files.exists(backupDirectory, LinkOption.NOFOLLOW_LINKS)) {
            throw new FileAlreadyExistsException(backupDirectory.toString());
        }
        Path parent = backupDirectory.toAbsolutePath().resolveSibling(".");
        PrivateFiles.createDirectories(parent);
        try (StagingDirectory staging = new StagingDirectory(Files.createTempDirectory(parent, "incomplete-backup-"))) {
            staging.copyRouter(dataDirectory);
            Files.move(staging.path, backupDirectory);
            PrivateFiles.syncDirectory(parent);
        }
    }

    /**
     * Restores a backup, or any copy of a data directory, into the stopped router's {@code dataDirectory}, which may be new. If it is
     * interrupted after its first change, the router does not start until it has been repeated.
     *
     * @return the subdirectory with the settings and the {@code state.db} that were replaced, if there were any
     * @throws IOException if the router is running, {@code dataDirectory} has another identity, or the backup is unreadable; nothing is changed then
     */
    public static Optional<Path> restoreBackup(Path backupDirectory, Path dataDirectory) throws IOException {
        RecordKey routerKey = new DataDirectory(backupDirectory).loadIdentity().key();
        DataDirectory target = new DataDirectory(dataDirectory);
        PrivateFiles.createDirectories(dataDirectory);
        if (Files.isSameFile(backupDirectory, dataDirectory)) {
            throw new IOException(
                    "the backup and the data directory are both " + dataDirectory + ", expected two directories");
        }
        Closeable lock = target.acquireLock();
        try (lock;
                StagingDirectory staging =
                        StagingDirectory.recreate(dataDirectory.resolve(RESTORE_STAGING_DIRECTORY))) {
            if (hasOtherIdentity(target, routerKey)) {
                throw new IOException(dataDirectory + " belongs to another router than the backup, which is of "
                        + routerKey + "; restore it into a new directory");
            }
            staging.copyRouter(backupDirectory);
            Path marker = target.getRestoreMarkerFile();
            PrivateFiles.replaceFile(marker, "");
            target.deleteFirstStartMarker();
            for (String name : listDatabaseFiles(RECORD_FILE)) {
                Files.deleteIfExists(dataDirectory.resolve(name));
            }
            Optional<Path> replacedDirectory = moveReplacedFiles(dataDirectory, staging.path);
            for (String name : Stream.concat(Stream.of(RECORD_FILE, STATE_FILE), TEXT_FILES.stream())
                    .toList()) {
                if (Files.exists(staging.path.resolve(name))) {
                    Files.move(staging.path.resolve(name), dataDirectory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
                }
            }
            PrivateFiles.syncDirectory(dataDirectory);
            Files.delete(marker);
            PrivateFiles.syncDirectory(dataDirectory);
            return replacedDirectory;
        }
    }

    /** A damaged key file is a reason for a restore. */
    private static boolean hasOtherIdentity(DataDirectory directory, RecordKey routerKey) {
        try {
            return !directory.loadIdentity().key().equals(routerKey);
        } catch (IOException | IllegalArgumentException unreadable) {
            return false;
        }
    }

    /** The {@code .changes} files stay, so the router keeps its latest options, and reports any registration that the backup lacks. */
    private static Optional<Path> moveReplacedFiles(Path dataDirectory, Path stagingDirectory) throws IOException {
        List<String> names = new ArrayList<>(listDatabaseFiles(STATE_FILE));
        TEXT_FILES.stream()
                .filter(name -> Files.exists(stagingDirectory.resolve(name)))
                .forEach(names::add);
        names.removeIf(name -> Files.notExists(dataDirectory.resolve(name)));
        if (names.isEmpty()) {
            return Optional.empty();
        }
        Path replacedDirectory = Files.createTempDirectory(dataDirectory, "replaced-");
        for (String name : names) {
            Files.move(dataDirectory.resolve(name), replacedDirectory.resolve(name));
        }
        PrivateFiles.syncDirectory(replacedDirectory);
        PrivateFiles.syncDirectory(dataDirectory);
        return Optional.of(replacedDirectory);
    }

    /** SQLite ignores the log of a missing database, whereas a database without its log is an older one. */
    private static List<String> listDatabaseFiles(String name) {
        return List.of(name, name + "-wal", name + "-shm", name + "-journal");
    }

    /** A private directory that is deleted with its files, unless it has been renamed. */
    private static final class StagingDirectory implements Closeable {
        final Path path;

        StagingDirectory(Path path) {
            this.path = path;
        }

        /** Deletes the keys that a killed process has left in {@code path}. The caller must hold the lock of its parent. */
        static StagingDirectory recreate(Path path) throws IOException {
            new StagingDirectory(path).close();
            PrivateFiles.createDirectories(path);
            return new StagingDirectory(path);
        }

        void copyRouter(Path source) throws IOException {
            DataDirectory staged = new DataDirectory(path);
            if (Files.exists(source.resolve(STATE_FILE))) {
                DatabaseCopy.copyRows(source.resolve(STATE_FILE), staged.prepareDatabaseFile(STATE_FILE), null);
            }
            if (Files.exists(source.resolve(RECORD_FILE))) {
                DatabaseCopy.copyRows(
                        source.resolve(RECORD_FILE),
                        staged.prepareDatabaseFile(RECORD_FILE),
                        Storage.Table.RETIREMENTS);
            }
            for (String name : TEXT_FILES) {
                if (Files.exists(source.resolve(name))) {
                    PrivateFiles.createFile(path.resolve(name), Files.readAllBytes(source.resolve(name)));
                }
            }
        }

        @Override
        public void close() throws IOException {
            if (Files.exists(path)) {
                try (Stream<Path> files = Files.list(path)) {
                    for (Path file : files.toList()) {
                        Files.delete(file);
                    }
                }
                Files.delete(path);
            }
        }
    }
}
