package net.redwater.netdb.router.config;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Exclusive use of a data directory. The operating system releases it when the process ends, however it ends. */
final class DirectoryLock implements Closeable {
    /** Checked before the file is opened: closing any descriptor of a file drops the process's POSIX lock on it. */
    private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private final Path realPath;
    private @Nullable FileChannel channel;

    private DirectoryLock(Path realPath) {
        this.realPath = realPath;
    }

    static DirectoryLock acquire(Path directory) throws IOException {
        DirectoryLock lock = new DirectoryLock(directory.toRealPath());
        if (!LOCKED_DIRECTORIES.add(lock.realPath) || !lock.tryLockFile()) {
            throw new IOException("data directory " + directory + " is in use by another router");
        }
        return lock;
    }

    @Override
    public void close() throws IOException {
        try {
            if (channel != null) {
                channel.close();
            }
        } finally {
            LOCKED_DIRECTORIES.remove(realPath);
        }
    }

    private boolean tryLockFile() throws IOException {
        boolean locked = false;
        try {
            channel = FileChannel.open(
                    realPath.resolve("router.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            locked = channel.tryLock() != null;
            return locked;
        } finally {
            if (!locked) {
                close();
            }
        }
    }
}
