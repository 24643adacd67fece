package net.redwater.netdb.core.record;

import java.time.Instant;
import java.util.Arrays;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * A service's signing key and its address.
 *
 * @param delegation null for the master key. A delegated key's {@code seed} reveals nothing of the master key's. It starts
 *     with the service's host tag key, and its other 128 bits are its own.
 * @param isPrivate whether the key signs only records with a list of authorized clients. Its delegations inherit that.
 */
public record ServiceIdentity(
        byte[] seed,
        SigningKeyPair signingKeyPair,
        ServiceAddress address,
        @Nullable Delegation delegation,
        boolean isPrivate)
        implements Identity {
    private static final int HOST_TAG_KEY_BYTES = 16;

    /** The last byte of an encoded key that is private. Any other key has an even length. */
    private static final int PRIVATE_FLAG = 1;

    public ServiceIdentity(
            byte[] seed, SigningKeyPair signingKeyPair, ServiceAddress address, @Nullable Delegation delegation) {
        this(seed, signingKeyPair, address, delegation, false);
    }

    /** Returns the master key of {@code seed}. */
    public static ServiceIdentity derive(CryptoSuite crypto, byte[] seed) {
        SigningKeyPair signingKeyPair = deriveSigningKeyPair(crypto, seed);
        ByteReader secret = new ByteReader(crypto.deriveKey(seed, "netdb service secret"));
        return new ServiceIdentity(seed, signingKeyPair, readAddress(crypto, signingKeyPair.publicKey(), secret), null);
    }

    /** Reverses {@link #encode}, or throws {@link MalformedMessageException}. */
    public static ServiceIdentity decode(CryptoSuite crypto, byte[] bytes) {
        if (bytes.length % 2 == 1 && bytes[bytes.length - 1] == PRIVATE_FLAG) {
            return decode(crypto, Arrays.copyOf(bytes, bytes.length - 1)).withPrivateFlag();
        }
        if (bytes.length == SEED_BYTES) {
            return derive(crypto, bytes);
        }
        ByteReader reader = new ByteReader(bytes);
        byte[] seed = reader.readBytes(SEED_BYTES);
        byte[] masterKey = reader.readBytes(CryptoSuite.KEY_BYTES);
        ServiceAddress address = readAddress(crypto, masterKey, reader);
        Delegation delegation = Delegation.read(reader, masterKey);
        reader.requireEnd();
        SigningKeyPair signingKeyPair = deriveSigningKeyPair(crypto, seed);
        if (!Arrays.equals(signingKeyPair.publicKey(), delegation.signingKey())
                || !delegation.hasValidSignature(crypto)) {
            throw new MalformedMessageException(RejectionReason.DELEGATION_FORGED.getDescription());
        }
        return new ServiceIdentity(seed, signingKeyPair, address, delegation);
    }

    /** Returns the private key: the seed of a master key, or a delegated key's with its address and delegation. */
    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeBytes(seed);
        if (delegation != null) {
            delegation.write(writer.writeBytes(delegation.masterKey()).writeBytes(address.getSecret()));
        }
        return (isPrivate ? writer.writeU8(PRIVATE_FLAG) : writer).toByteArray();
    }

    /** Returns this key for a service that is never published without a list of authorized clients. */
    public ServiceIdentity withPrivateFlag() {
        return new ServiceIdentity(seed, signingKeyPair, address, delegation, true);
    }

    /**
     * Returns a key that can publish under the same address until {@code expiresAt}. Its records supersede those of every
     * delegation that was issued in an earlier second.
     *
     * @throws IllegalArgumentException if this is no master key, or {@code expiresAt} is not in a later second
     */
    public ServiceIdentity delegate(CryptoSuite crypto, Instant issuedAt, Instant expiresAt) {
        if (delegation != null) {
            throw new IllegalArgumentException("key is a delegated key, expected the service's master key");
        }
        byte[] delegatedSeed = crypto.deriveKey(
                seed, "netdb delegated seed " + issuedAt.getEpochSecond() + " " + expiresAt.getEpochSecond());
        System.arraycopy(deriveHostTagKey(crypto), 0, delegatedSeed, 0, HOST_TAG_KEY_BYTES);
        SigningKeyPair keyPair = deriveSigningKeyPair(crypto, delegatedSeed);
        return new ServiceIdentity(
                delegatedSeed,
                keyPair,
                address,
                Delegation.sign(
                        crypto,
                        signingKeyPair,
                        keyPair.publicKey(),
                        issuedAt.getEpochSecond(),
                        expiresAt.getEpochSecond()),
                isPrivate);
    }

    /** Returns the target with which hosts that share this key can read each other's records, whoever else is authorized. */
    public AuthorizedAddress deriveHostTarget(CryptoSuite crypto) {
        return new AuthorizedAddress(address, ClientKey.of(crypto.deriveKey(seed, "netdb host client key")));
    }

    /** Returns the key, shared by the master key and its delegated keys, with which hosts recognize a record's clients. */
    byte[] deriveHostTagKey(CryptoSuite crypto) {
        return Arrays.copyOf(delegation == null ? crypto.deriveKey(seed, "netdb host tag") : seed, HOST_TAG_KEY_BYTES);
    }

    @Override
    public LookupTarget getLookupTarget() {
        return address;
    }

    /** Omits the address, which contains a secret. */
    @Override
    public String toString() {
        return "ServiceIdentity";
    }

    private static SigningKeyPair deriveSigningKeyPair(CryptoSuite crypto, byte[] seed) {
        return crypto.deriveSigningKeyPair(crypto.deriveKey(seed, "netdb service signing"));
    }

    private static ServiceAddress readAddress(CryptoSuite crypto, byte[] masterKey, ByteReader secret) {
        return new ServiceAddress(
                RecordKey.derive(crypto, RecordType.SERVICE, masterKey), secret.readLong(), secret.readLong());
    }
}
