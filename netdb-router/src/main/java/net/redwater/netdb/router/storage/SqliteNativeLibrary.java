package net.redwater.netdb.router.storage;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.sqlite.SQLiteJDBCLoader;

/**
 * Loads SQLite's native library from a temporary directory that belongs to this process alone, and then deletes it.
 *
 * <p>By default the driver unpacks the library into the shared temporary directory and keeps it until the JVM exits. A
 * killed process then leaves 1 MB behind, and a starting process logs an error when its cleanup races with another's exit.
 */
final class SqliteNativeLibrary {
    private static final String DIRECTORY_PROPERTY = "org.sqlite.tmpdir";

    private static boolean loaded;

    private SqliteNativeLibrary() {}

    /**
     * Loads the library, unless an earlier call did. Hardened hosts mount the temporary directory noexec or read-only, and a full
     * disk may hold both it and {@code alternativeDirectory}.
     */
    static synchronized void ensureLoaded(Path alternativeDirectory) throws SQLException {
        if (loaded) {
            return;
        }
        String temporaryDirectory = System.getProperty(DIRECTORY_PROPERTY, System.getProperty("java.io.tmpdir"));
        List<String> failures = new ArrayList<>();
        for (Path parentDirectory : List.of(Path.of(temporaryDirectory), alternativeDirectory, Path.of("/dev/shm"))) {
            try {
                loadLibrary(parentDirectory);
                return;
            } catch (Exception exception) {
                failures.add("from " + parentDirectory + ": " + exception);
            } finally {
                System.setProperty(DIRECTORY_PROPERTY, temporaryDirectory);
            }
        }
        throw new SQLException("cannot load SQLite's native library " + String.join(", or ", failures));
    }

    private static void loadLibrary(Path parentDirectory) throws Exception {
        Path directory = Files.createTempDirectory(parentDirectory, "netdb-sqlite-");
        try {
            // On a noexec mount no file is executable. The driver would find that out too, but log stack traces.
            Path probe = Files.createFile(directory.resolve("probe"));
            if (!probe.toFile().setExecutable(true) || !Files.isExecutable(probe)) {
                throw new IOException("its files cannot be executed");
            }
            System.setProperty(DIRECTORY_PROPERTY, directory.toString());
            loaded = SQLiteJDBCLoader.initialize();
        } finally {
            deleteDirectory(directory);
        }
    }

    /** Ignores files that cannot be deleted, since Windows locks a loaded library. */
    private static void deleteDirectory(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            paths.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
        }
    }
}
