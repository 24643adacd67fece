package net.redwater.netdb.router.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.ServiceAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Key files and lists of clients as editors and shells save them. */
final class KeyFileEncodingTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "UTF-16LE"})
    void errorNamesTheEncoding(String charsetName) throws IOException {
        Path serviceKey = directory.resolve("service.key");
        Path clientKey = directory.resolve("client.key");
        ServiceKeyFile.create(serviceKey);
        Path clients = Files.writeString(
                directory.resolve("clients.txt"),
                ClientKeyFile.create(clientKey).text());
        for (Path file : new Path[] {serviceKey, clientKey, clients}) {
            Files.writeString(file, Files.readString(file), Charset.forName(charsetName));
        }

        assertThatThrownBy(() -> ServiceKeyFile.read(serviceKey)).hasMessageContainingAll("service.key", "UTF-16");
        assertThatThrownBy(() -> ClientKeyFile.read(clientKey)).hasMessageContainingAll("client.key", "UTF-16");
        assertThatThrownBy(() -> ClientKeyFile.readPublicKeys(clients))
                .hasMessageContainingAll("clients.txt", "UTF-16");
    }

    @Test
    void errorNamesANoBreakSpace() throws IOException {
        ClientPublicKey key = ClientKeyFile.create(directory.resolve("client.key"));
        Path clients = Files.writeString(directory.resolve("clients.txt"), key.text() + "\u00a0# laptop\n");

        assertThatThrownBy(() -> ClientKeyFile.readPublicKeys(clients))
                .hasMessageContainingAll("clients.txt:1", "U+00A0");
    }

    @Test
    void serviceKeyMayHaveNoBreakSpacesAroundIt() throws IOException {
        Path file = directory.resolve("service.key");
        ServiceAddress address = ServiceKeyFile.create(file).address();
        Files.writeString(file, "\u00a0" + Files.readString(file).strip() + "\u00a0\n");

        assertThat(ServiceKeyFile.read(file).address()).isEqualTo(address);
    }

    @Test
    void commentMayHaveAnotherEncoding() throws IOException {
        ClientPublicKey key = ClientKeyFile.create(directory.resolve("client.key"));
        Path clients = Files.writeString(
                directory.resolve("clients.txt"), key.text() + " # café\r\n", StandardCharsets.ISO_8859_1);

        assertThat(ClientKeyFile.readPublicKeys(clients)).containsExactly(key);
    }
}
