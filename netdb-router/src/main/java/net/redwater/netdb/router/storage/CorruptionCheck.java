package net.redwater.netdb.router.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import net.redwater.netdb.router.runtime.AsyncLogger;
import org.slf4j.Logger;
import org.sqlite.SQLiteErrorCode;

/** Sets a corrupt database aside. It suits only data that can be fetched again. */
public final class CorruptionCheck {
    private static final Logger LOG = AsyncLogger.getLogger(CorruptionCheck.class);

    /** The database is renamed first, because SQLite ignores the log of an empty one. */
    private static final List<String> FILE_SUFFIXES = List.of("", "-wal", "-shm", "-journal");

    /** A damaged schema or format number gives {@code SQLITE_ERROR}, and a damaged write version {@code SQLITE_READONLY}. */
    private static final Set<Integer> DAMAGE_CODES = Set.of(
            SQLiteErrorCode.SQLITE_CORRUPT.code,
            SQLiteErrorCode.SQLITE_NOTADB.code,
            SQLiteErrorCode.SQLITE_ERROR.code,
            SQLiteErrorCode.SQLITE_READONLY.code);

    private static final int READ_BUFFER_BYTES = 4096;

    private CorruptionCheck() {}

    /**
     * Renames {@code file}, which must not be open, to {@code file.corrupt} if it is corrupt. That replaces an earlier such file.
     *
     * @throws IOException if the file cannot be read reliably; then it is kept
     */
    public static void renameIfCorrupt(Path file) throws IOException {
        renameIfCorrupt(file, CorruptionCheck::findDamage);
    }

    /** SQLite reports a failed read as damage, so that counts only if the files are readable and a second check finds the same. */
    static void renameIfCorrupt(Path file, Function<Path, Optional<String>> damageFinder) throws IOException {
        Optional<String> damage = damageFinder.apply(file);
        if (damage.isEmpty()) {
            return;
        }
        for (String suffix : findSuffixes(file)) {
            requireAccessible(Path.of(file + suffix));
        }
        Optional<String> repeatedDamage = damageFinder.apply(file);
        if (repeatedDamage.isEmpty()) {
            LOG.warn("A read of {} failed, but the file is intact: {}", file, damage.get());
            return;
        }
        if (!repeatedDamage.equals(damage)) {
            throw new IOException("cannot read " + file + " reliably: one check gave \"" + damage.get()
                    + "\", and the next \"" + repeatedDamage.get() + "\"");
        }
        String target = file + ".corrupt";
        for (String suffix : FILE_SUFFIXES) {
            Files.deleteIfExists(Path.of(target + suffix));
        }
        for (String suffix : findSuffixes(file)) {
            Files.move(Path.of(file + suffix), Path.of(target + suffix));
        }
        LOG.warn("{} is corrupt, and was renamed to {}: {}", file, target, damage.get());
    }

    /** Reads the whole file. Other failures, such as a full disk or a newer schema version, are no damage. */
    static Optional<String> findDamage(Path file) {
        try (Connection connection = SqliteSchema.openConnection(file);
                Statement statement = connection.createStatement()) {
            try (ResultSet row = statement.executeQuery("PRAGMA integrity_check(1)")) {
                String result = row.next() ? row.getString(1) : "no result";
                if (!result.equals("ok")) {
                    return Optional.of(result.replace('\n', ' '));
                }
            }
            SqliteSchema.migrateSchema(connection);
            // Changes no row, but needs every column, the primary key and the permission to write.
            statement.execute("""
                    INSERT INTO entries SELECT namespace, table_name, key, value, checksum FROM entries WHERE 0
                    ON CONFLICT (namespace, table_name, key) DO NOTHING""");
            return Optional.empty();
        } catch (SQLException exception) {
            return DAMAGE_CODES.contains(exception.getErrorCode())
                    ? Optional.of(String.valueOf(exception.getMessage()))
                    : Optional.empty();
        }
    }

    private static List<String> findSuffixes(Path file) {
        return FILE_SUFFIXES.stream()
                .filter(suffix -> !Files.notExists(Path.of(file + suffix)))
                .toList();
    }

    /** Throws unless every byte of {@code file} can be read, and the file can be opened for writing. */
    private static void requireAccessible(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer buffer = ByteBuffer.allocate(READ_BUFFER_BYTES);
            long position = 0;
            while (channel.read(buffer.clear(), position) >= 0) {
                position += buffer.position();
            }
        } catch (IOException exception) {
            throw new IOException("cannot read and write " + file + ": " + exception, exception);
        }
    }
}
