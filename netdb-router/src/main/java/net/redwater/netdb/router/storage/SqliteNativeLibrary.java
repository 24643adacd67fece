package net.redwater.netdb.router.storage;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Comparator;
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

    /** Loads the library, unless an earlier call did. */
    static synchronized void ensureLoaded() throws SQLException {
        if (loaded) {
            return;
        }
        String parentDirectory = System.getProperty(DIRECTORY_PROPERTY, System.getProperty("java.io.tmpdir"));
        try {
            Path directory = Files.createTempDirectory(Path.of(parentDirectory), "netdb-sqlite-");
            System.setProperty(DIRECTORY_PROPERTY, directory.toString());
            try {
                loaded = SQLiteJDBCLoader.initialize();
            } finally {
                System.setProperty(DIRECTORY_PROPERTY, parentDirectory);
                deleteDirectory(directory);
            }
        } catch (Exception exception) {
            throw new SQLException(
                    "cannot load SQLite's native library from " + parentDirectory + ": " + exception, exception);
        }
    }

    /** Ignores files that cannot be deleted, since Windows locks a loaded library. */
    private static void deleteDirectory(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            paths.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
        }
    }
}
