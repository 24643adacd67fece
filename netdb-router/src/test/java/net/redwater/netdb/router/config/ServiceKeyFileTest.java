package net.redwater.netdb.router.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.router.toml.ConfigurationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServiceKeyFileTest {
    @TempDir
    Path directory;

    @Test
    void readsKeyBackAlsoAfterWindowsEditorAndNeverOverwritesIt() throws IOException {
        Path file = directory.resolve("service.key");
        ServiceAddress address = ServiceKeyFile.create(file).address();

        assertThatThrownBy(() -> ServiceKeyFile.create(file)).isInstanceOf(FileAlreadyExistsException.class);
        assertThat(ServiceKeyFile.read(file).address()).isEqualTo(address);
        assertThat(ServiceKeyFile.parse("\uFEFF" + Files.readString(file).replace("\n", "\r\n"))
                        .address())
                .isEqualTo(address);
    }

    @Test
    void refusesEveryChangedCharacterWithoutRepeatingSeed() throws IOException {
        Path file = directory.resolve("service.key");
        ServiceKeyFile.create(file);
        String text = Files.readString(file);

        for (int index = 0; index < text.length(); index++) {
            StringBuilder damagedText = new StringBuilder(text);
            damagedText.setCharAt(index, text.charAt(index) == '2' ? '3' : '2');
            assertThatThrownBy(() -> ServiceKeyFile.parse(damagedText.toString()))
                    .isInstanceOf(ConfigurationException.class)
                    .message()
                    .doesNotContainPattern("[0-9a-f]{8}");
        }
    }

    @Test
    void refusesRouterIdentity() throws IOException {
        new DataDirectory(directory).createMissingSecrets();

        assertThatThrownBy(() -> ServiceKeyFile.read(directory.resolve("identity.key")))
                .hasMessageEndingWith("expected a service key, got a router key");
    }

    @Property(seed = "1", tries = 300)
    void refusesArbitraryPayload(@ForAll String payload) {
        assertThatThrownBy(() -> ServiceKeyFile.parse("netdb-service-key:1:" + payload))
                .isInstanceOf(ConfigurationException.class);
    }
}
