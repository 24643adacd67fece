package net.redwater.netdb.router.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.router.toml.ConfigurationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    private static final RouterConfig DEFAULTS = RouterConfig.builder().build();

    private Path path;
    private DataDirectory directory;

    @BeforeEach
    void initializeDirectory(@TempDir Path parent) throws IOException {
        path = parent.resolve("router");
        directory = new DataDirectory(path);
        directory.initialize(DEFAULTS);
    }

    @Test
    @DisabledOnOs(OS.WINDOWS)
    void restrictsSecretsToOwner() throws IOException {
        directory.prepareDatabaseFile("state.db");

        assertThat(Files.getPosixFilePermissions(path)).isEqualTo(PosixFilePermissions.fromString("rwx------"));
        for (String fileName : List.of("identity.key", "api.token", "state.db")) {
            assertThat(Files.getPosixFilePermissions(path.resolve(fileName)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
    }

    @Test
    void keepsExistingFilesWhenInitializedAgain() throws IOException {
        RecordKey key = directory.loadIdentity().key();
        String token = directory.readApiToken();

        directory.initialize(RouterConfig.builder().floodfill(FloodfillMode.OFF).build());

        assertThat(directory.loadIdentity().key()).isEqualTo(key);
        assertThat(directory.readApiToken()).isEqualTo(token);
        assertThat(directory.readConfig()).isEqualTo(DEFAULTS);
    }

    @Test
    void provesTheFirstStartOnlyOnce() throws IOException {
        assertThat(directory.hasFirstStartMarker()).isTrue();

        directory.deleteFirstStartMarker();
        directory.initialize(DEFAULTS);

        assertThat(directory.hasFirstStartMarker()).isFalse();
    }

    @Test
    void provesNoFirstStartForARestoredKey(@TempDir Path backup) throws IOException {
        new DataDirectory(backup).createMissingSecrets();

        Files.write(path.resolve("identity.key"), Files.readAllBytes(backup.resolve("identity.key")));

        assertThat(directory.hasFirstStartMarker()).isFalse();
    }

    @Test
    void refusesSecondLockUntilFirstIsReleased() throws IOException {
        Closeable lock = directory.acquireLock();
        DataDirectory alias = new DataDirectory(path.resolve("."));

        assertThatThrownBy(alias::acquireLock).hasMessageContaining("is in use by another router");

        lock.close();
        alias.acquireLock().close();
    }

    @Test
    void refusesEmptyTokenAndNamesMissingFile() throws IOException {
        Files.writeString(path.resolve("api.token"), "\n");

        assertThatThrownBy(directory::readApiToken).isInstanceOf(ConfigurationException.class);
        assertThatThrownBy(directory::readNetwork)
                .hasMessageEndingWith("has not joined a network: it has no network.toml");
    }
}
