package net.redwater.netdb.router.config;

import java.io.IOException;
import java.nio.file.Path;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.ServiceIdentity;

/** A service's private key on disk. Whoever holds the file can publish the service. */
public final class ServiceKeyFile {
    private ServiceKeyFile() {}

    /**
     * Generates a service and writes its key with mode 0600.
     *
     * @throws java.nio.file.FileAlreadyExistsException if {@code file} exists; a key is never overwritten
     */
    public static ServiceIdentity create(Path file) throws IOException {
        return deriveIdentity(SeedFile.SERVICE.createSeed(file));
    }

    public static ServiceIdentity read(Path file) throws IOException {
        return deriveIdentity(SeedFile.SERVICE.readSeed(file));
    }

    /** Parses the contents of a key file. */
    public static ServiceIdentity parse(String text) {
        return deriveIdentity(SeedFile.SERVICE.parseSeed("key", text));
    }

    private static ServiceIdentity deriveIdentity(byte[] seed) {
        return ServiceIdentity.derive(new StandardCryptoSuite(), seed);
    }
}
