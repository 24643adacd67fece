package net.redwater.netdb.router.config;

import java.io.IOException;
import java.nio.file.Path;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.OperatorKey;

/** The file with the private key by which one of a network's operators signs its documents. No router needs it. */
public final class OperatorKeyFile {
    private OperatorKeyFile() {}

    /**
     * Writes a new key with mode 0600, and returns its public key.
     *
     * @throws java.nio.file.FileAlreadyExistsException if {@code file} exists; a key is never overwritten
     */
    public static OperatorKey create(Path file) throws IOException {
        return OperatorKey.of(deriveKeyPair(SeedFile.OPERATOR.createSeed(file)).publicKey());
    }

    public static SigningKeyPair read(Path file) throws IOException {
        return deriveKeyPair(SeedFile.OPERATOR.readSeed(file));
    }

    private static SigningKeyPair deriveKeyPair(byte[] seed) {
        return new StandardCryptoSuite().deriveSigningKeyPair(seed);
    }
}
