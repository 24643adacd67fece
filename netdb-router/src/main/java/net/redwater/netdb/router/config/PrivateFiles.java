package net.redwater.netdb.router.config;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.EnumSet;
import java.util.Set;

/** Creates secrets, and files and directories that only their owner can read. */
final class PrivateFiles {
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

    /** Writes and syncs a new file; throws {@link java.nio.file.FileAlreadyExistsException} if it exists. */
    static void createFile(Path file, String text) throws IOException {
        Set<StandardOpenOption> options = EnumSet.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        FileChannel channel = FileChannel.open(file, options, toAttributes(file, "rw-------"));
        try (channel) {
            ByteBuffer content = StandardCharsets.UTF_8.encode(text);
            while (content.hasRemaining()) {
                channel.write(content);
            }
            channel.force(true);
        } catch (IOException exception) {
            // A partial file would block the next attempt, since keys are never overwritten.
            Files.delete(file);
            throw exception;
        }
    }

    /** Windows has no POSIX modes; there a file inherits its directory's access list. */
    private static FileAttribute<?>[] toAttributes(Path path, String permissions) {
        return path.getFileSystem().supportedFileAttributeViews().contains("posix")
                ? new FileAttribute<?>[] {
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions))
                }
                : new FileAttribute<?>[0];
    }
}
