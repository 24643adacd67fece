package net.redwater.netdb.router.config;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.router.toml.ConfigurationException;

/** A service's master key or delegated key on disk. Whoever holds the file can publish the service. */
public final class ServiceKeyFile {
    private ServiceKeyFile() {}

    /**
     * Generates a service and writes its master key with mode 0600.
     *
     * @throws java.nio.file.FileAlreadyExistsException if {@code file} exists; a key is never overwritten
     */
    public static ServiceIdentity create(Path file) throws IOException {
        return decodeIdentity(file.toString(), SeedFile.SERVICE.createSeed(file));
    }

    /** Like {@link #create}, for a service that neither this key nor its delegations publish without a list of authorized clients. */
    public static ServiceIdentity createPrivate(Path file) throws IOException {
        ServiceIdentity service = ServiceIdentity.derive(
                        new StandardCryptoSuite(), PrivateFiles.generateSecret(Identity.SEED_BYTES))
                .withPrivateFlag();
        SeedFile.SERVICE.writeKey(file, service.encode());
        return service;
    }

    /**
     * Writes a key that can publish the service of {@code master} for {@code validity}, and that supersedes all earlier ones.
     * Delegations are ordered by the second of their issue, so this blocks until the next second begins.
     *
     * @throws IllegalArgumentException if {@code master} is a delegated key, or {@code validity} is below 1 s
     * @throws java.nio.file.FileAlreadyExistsException if {@code file} exists
     */
    public static ServiceIdentity createDelegated(Path file, ServiceIdentity master, Duration validity)
            throws IOException, InterruptedException {
        Instant issuedAt = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
        ServiceIdentity delegated = master.delegate(new StandardCryptoSuite(), issuedAt, issuedAt.plus(validity));
        SeedFile.SERVICE.writeKey(file, delegated.encode());
        Thread.sleep(Math.max(0, Duration.between(Instant.now(), issuedAt).toMillis() + 1));
        return delegated;
    }

    public static ServiceIdentity read(Path file) throws IOException {
        return decodeIdentity(file.toString(), SeedFile.SERVICE.readSeed(file));
    }

    /** Parses the contents of a key file. */
    public static ServiceIdentity parse(String text) {
        return decodeIdentity("key", SeedFile.SERVICE.parseSeed("key", text));
    }

    private static ServiceIdentity decodeIdentity(String sourceName, byte[] key) {
        try {
            return ServiceIdentity.decode(new StandardCryptoSuite(), key);
        } catch (MalformedMessageException exception) {
            throw new ConfigurationException(sourceName + ": " + exception.getMessage());
        }
    }
}
