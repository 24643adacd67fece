package net.redwater.netdb.router.config;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.router.toml.ConfigurationException;
import net.redwater.netdb.router.toml.TomlFile;

/** The directory that holds one router's settings, keys and databases. Constructing it touches no file. */
public final class DataDirectory {
    private static final String CONFIG_FILE = "router.toml";
    private static final String NETWORK_FILE = "network.toml";
    private static final String IDENTITY_FILE = "identity.key";
    private static final String FIRST_START_FILE = "first-start";
    private static final String RESTORE_MARKER_FILE = "restore-in-progress";
    private static final String TOKEN_FILE = "api.token";
    private static final int TOKEN_BYTES = 32;

    private final Path path;

    public DataDirectory(Path path) {
        this.path = path;
    }

    /** Creates the directory, its secrets and a commented {@code router.toml}. Files that exist are kept. */
    public void initialize(RouterConfig config) throws IOException {
        createMissingSecrets();
        if (Files.notExists(getConfigFile())) {
            PrivateFiles.createPublicFile(getConfigFile(), RouterConfigFile.formatConfig(config));
        }
    }

    /** Creates the directory (mode 0700), the identity key with its first-start marker and the API token (0600), unless they exist. */
    public void createMissingSecrets() throws IOException {
        requireFinishedRestore();
        PrivateFiles.createDirectories(path);
        if (Files.notExists(path.resolve(IDENTITY_FILE))) {
            SeedFile.ROUTER.createSeed(path.resolve(IDENTITY_FILE));
            Files.deleteIfExists(path.resolve(FIRST_START_FILE));
            PrivateFiles.createFile(
                    path.resolve(FIRST_START_FILE), loadIdentity().key() + "\n");
        }
        if (Files.notExists(path.resolve(TOKEN_FILE))) {
            PrivateFiles.createFile(
                    path.resolve(TOKEN_FILE), HexFormat.of().formatHex(PrivateFiles.generateSecret(TOKEN_BYTES)));
        }
    }

    /**
     * Returns whether the marker that was created with the identity key proves that the identity has never had a floodfill table. The
     * marker names the router key, so it says nothing about an {@code identity.key} that was restored over the new one.
     */
    public boolean hasFirstStartMarker() throws IOException {
        Path file = path.resolve(FIRST_START_FILE);
        return Files.exists(file)
                && Files.readString(file, StandardCharsets.ISO_8859_1)
                        .strip()
                        .equals(loadIdentity().key().toString());
    }

    /** Durably removes the first-start marker, if it exists. */
    public void deleteFirstStartMarker() throws IOException {
        Path file = path.resolve(FIRST_START_FILE);
        if (Files.exists(file)) {
            // A power loss may undo the deletion, but not a truncation that was synced.
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.truncate(0).force(true);
            }
            Files.delete(file);
        }
    }

    /** Reserves the directory until the result is closed, or throws if another router uses it. */
    public Closeable acquireLock() throws IOException {
        return DirectoryLock.acquire(path);
    }

    public RouterConfig readConfig() throws IOException {
        return TomlFile.read(requireFile(CONFIG_FILE), RouterConfigFile::mapConfig);
    }

    public NetworkDefinition readNetwork() throws IOException {
        requireFinishedRestore();
        if (Files.notExists(getNetworkFile())) {
            throw new IOException(path + " has not joined a network: it has no " + NETWORK_FILE);
        }
        return NetworkFile.read(getNetworkFile());
    }

    public RouterIdentity loadIdentity() throws IOException {
        return RouterIdentity.derive(new StandardCryptoSuite(), SeedFile.ROUTER.readSeed(requireFile(IDENTITY_FILE)));
    }

    /** Reads the HTTP API's token. An emptied or short token is refused, since anyone could guess it. */
    public String readApiToken() throws IOException {
        Path file = requireFile(TOKEN_FILE);
        String token = Files.readString(file, StandardCharsets.ISO_8859_1).strip();
        if (!token.matches("\\p{Graph}{16,}")) {
            throw new ConfigurationException(
                    file
                            + ": expected at least 16 visible ASCII characters; delete the file and restart the router to get a new token");
        }
        return token;
    }

    /** Returns the file that exists while a restore replaces files, so that no router starts with a part of them. */
    Path getRestoreMarkerFile() {
        return path.resolve(RESTORE_MARKER_FILE);
    }

    public Path getConfigFile() {
        return path.resolve(CONFIG_FILE);
    }

    public Path getNetworkFile() {
        return path.resolve(NETWORK_FILE);
    }

    /** Returns the path of a database, after creating it empty with mode 0600, which SQLite's side files inherit. */
    public Path prepareDatabaseFile(String fileName) throws IOException {
        Path file = path.resolve(fileName);
        if (Files.notExists(file)) {
            PrivateFiles.createFile(file, "");
        }
        return file;
    }

    private void requireFinishedRestore() throws IOException {
        if (Files.exists(getRestoreMarkerFile())) {
            throw new IOException("the restore of " + path + " has not finished; run netdb restore again");
        }
    }

    private Path requireFile(String fileName) throws IOException {
        Path file = path.resolve(fileName);
        if (Files.notExists(file)) {
            throw new IOException(path + " is not a router's data directory: it has no " + fileName);
        }
        return file;
    }
}
