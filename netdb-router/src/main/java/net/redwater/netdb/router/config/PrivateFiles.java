package net.redwater.netdb.router.config;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.Set;

/**
 * Creates secrets, files and directories, by default only for their owner. A file gets its name after its content is synced,
 * so a kill, a power loss or a full disk leaves no partial file under that name.
 */
public final class PrivateFiles {
    private PrivateFiles() {}

    static byte[] generateSecret(int byteCount) {
        byte[] secret = new byte[byteCount];
        new SecureRandom().nextBytes(secret);
        return secret;
    }

    static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.createDirectories(directory, toAttributes(directory, "rwx------"));
        }
    }

    /** Durably creates a file with mode 0600; throws {@link FileAlreadyExistsException} if it exists. */
    static void createFile(Path file, String text) throws IOException {
        createFile(file, text.getBytes(StandardCharsets.UTF_8));
    }

    static void createFile(Path file, byte[] bytes) throws IOException {
        writeFile(file, bytes, "rw-------", PrivateFiles::linkNewFile);
    }

    /** Like {@link #createFile}, for a file without secrets, whose mode the umask decides. */
    static void createPublicFile(Path file, String text) throws IOException {
        writeFile(file, text.getBytes(StandardCharsets.UTF_8), "rw-rw-rw-", PrivateFiles::linkNewFile);
    }

    /** Durably creates or replaces a file with mode 0600. */
    public static void replaceFile(Path file, String text) throws IOException {
        writeFile(file, text.getBytes(StandardCharsets.UTF_8), "rw-------", PrivateFiles::moveFile);
    }

    /** Like {@link #replaceFile}, for a file without secrets, whose mode the umask decides. */
    static void replacePublicFile(Path file, String text) throws IOException {
        writeFile(file, text.getBytes(StandardCharsets.UTF_8), "rw-rw-rw-", PrivateFiles::moveFile);
    }

    private static void moveFile(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    }

    private static void writeFile(Path file, byte[] bytes, String permissions, FileInstaller installer)
            throws IOException {
        Path temporaryFile = file.resolveSibling(
                file.getFileName() + "." + HexFormat.of().formatHex(generateSecret(Integer.BYTES)) + ".tmp");
        Set<StandardOpenOption> options = EnumSet.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        FileChannel channel = FileChannel.open(temporaryFile, options, toAttributes(file, permissions));
        try {
            try (channel) {
                ByteBuffer content = ByteBuffer.wrap(bytes);
                while (content.hasRemaining()) {
                    channel.write(content);
                }
                channel.force(true);
            }
            installer.installFile(temporaryFile, file);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        syncDirectory(file.resolveSibling("."));
    }

    /** Makes the creations, renames and deletions in {@code directory} durable. */
    static void syncDirectory(Path directory) throws IOException {
        // Windows cannot open a directory.
        if (isPosix(directory)) {
            try (FileChannel channel = FileChannel.open(directory)) {
                channel.force(true);
            }
        }
    }

    /** A link fails atomically if {@code target} exists, whereas a move checks that before it renames. */
    private static void linkNewFile(Path source, Path target) throws IOException {
        try {
            Files.createLink(target, source);
        } catch (FileSystemException exception) {
            // FAT, common on media for offline keys, has no hard links. The move also refuses an existing target.
            Files.move(source, target);
        }
    }

    /** Windows has no POSIX modes; there a file inherits its directory's access list. */
    private static FileAttribute<?>[] toAttributes(Path path, String permissions) {
        return isPosix(path)
                ? new FileAttribute<?>[] {
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions))
                }
                : new FileAttribute<?>[0];
    }

    private static boolean isPosix(Path path) {
        return path.getFileSystem().supportedFileAttributeViews().contains("posix");
    }

    /** Gives a complete temporary file its final name. */
    private interface FileInstaller {
        void installFile(Path source, Path target) throws IOException;
    }
}
