package net.redwater.netdb.router.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.router.toml.ConfigurationException;

/** The files of client authorization: a client's private key, and an owner's list of public keys. */
public final class ClientKeyFile {
    private ClientKeyFile() {}

    /**
     * Writes a new client key with mode 0600, and returns the public key to give to the service's owner.
     *
     * @throws java.nio.file.FileAlreadyExistsException if {@code file} exists; a key is never overwritten
     */
    public static ClientPublicKey create(Path file) throws IOException {
        ClientKey key = ClientKey.of(PrivateFiles.generateSecret(CryptoSuite.KEY_BYTES));
        PrivateFiles.createFile(file, key.text() + "\n");
        return key.derivePublicKey(new StandardCryptoSuite());
    }

    public static ClientKey read(Path file) throws IOException {
        return parseKey(file.toString(), KeyFileText.readText(file), ClientKey::new);
    }

    /** Reads one public key per line. Blank lines and everything after a {@code #} are ignored. */
    public static List<ClientPublicKey> readPublicKeys(Path file) throws IOException {
        List<ClientPublicKey> keys = new ArrayList<>();
        List<String> lines = KeyFileText.readText(file).lines().toList();
        for (int index = 0; index < lines.size(); index++) {
            String text = lines.get(index).split("#", 2)[0];
            if (!text.isBlank()) {
                keys.add(parseKey(file + ":" + (index + 1), text, ClientPublicKey::new));
            }
        }
        return keys;
    }

    private static <T> T parseKey(String sourceName, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException exception) {
            throw new ConfigurationException(sourceName + ": " + exception.getMessage());
        }
    }
}
