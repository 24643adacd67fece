package net.redwater.netdb.core.record;

import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** Converts between bodies and their stored bytes. A service's body is encrypted under the secret in its address. */
public final class BodyCodec {
    static final int SALT_BYTES = 16;
    static final int ENCRYPTION_OVERHEAD_BYTES = SALT_BYTES + CryptoSuite.TAG_BYTES;

    private static final byte[] NO_ASSOCIATED_DATA = {};

    private BodyCodec() {}

    /** Encodes {@code body} for the record of {@code owner}, whose type it must have. */
    public static byte[] encode(Environment environment, Identity owner, RecordBody body) {

        if ((body instanceof ServiceRecord) != (owner instanceof ServiceIdentity)) {
            throw new IllegalArgumentException(
                    "body does not have record type " + owner.getLookupTarget().getRecordType());
        }
        if (!(owner instanceof ServiceIdentity service)) {
            return body.encode();
        }
        return SharedRecordCodec.encode(
                environment, service, new SharedRecord((ServiceRecord) body, SharedRecord.NO_LABEL, List.of()));
    }

    static byte[] encrypt(Environment environment, ServiceAddress address, byte[] plaintext) {
        return encrypt(environment.crypto(), address, environment.generateRandomBytes(SALT_BYTES), plaintext);
    }

    /** A random {@code salt}, not the version, makes the key unique: two hosts may sign the same version. */
    static byte[] encrypt(CryptoSuite crypto, ServiceAddress address, byte[] salt, byte[] plaintext) {
        byte[] ciphertext = crypto.seal(crypto.hmac(address.getSecret(), salt), 0, NO_ASSOCIATED_DATA, plaintext);
        return new ByteWriter().writeBytes(salt).writeBytes(ciphertext).toByteArray();
    }

    /**
     * Decodes the body of a validated record of {@code owner}, or throws {@link MalformedMessageException}. Returns null if
     * the record is for authorized clients, and {@code owner} has the key of none.
     */
    public static @Nullable RecordBody decode(CryptoSuite crypto, LookupTarget owner, SignedRecord record) {
        if (owner.getRecordType() == RecordType.ROUTER) {
            return RouterRecord.decode(record.getBody());
        }
        byte[] plaintext = openServiceBody(crypto, owner, record);
        return plaintext == null
                ? null
                : ServiceRecord.decode(plaintext, record.getHeader().expiresAtMillis());
    }

    /** Returns the plaintext that {@link #decode} parses. */
    static byte @Nullable [] openServiceBody(CryptoSuite crypto, LookupTarget owner, SignedRecord record) {
        ServiceAddress address =
                owner instanceof AuthorizedAddress authorized ? authorized.address() : (ServiceAddress) owner;
        byte[] plaintext = decrypt(crypto, address, record.getBody());
        if (ClientEnvelope.isEnvelope(plaintext)) {
            plaintext = owner instanceof AuthorizedAddress authorized
                    ? ClientEnvelope.open(crypto, authorized, plaintext)
                    : null;
        }
        return plaintext;
    }

    /** Removes the encryption under the secret of {@code address}, or throws {@link MalformedMessageException}. */
    static byte[] decrypt(CryptoSuite crypto, ServiceAddress address, byte[] body) {
        ByteReader reader = new ByteReader(body);
        byte[] key = crypto.hmac(address.getSecret(), reader.readBytes(SALT_BYTES));
        byte[] plaintext = crypto.open(key, 0, NO_ASSOCIATED_DATA, reader.readRemainingBytes());
        if (plaintext == null) {
            throw new MalformedMessageException("the address's secret does not decrypt the record");
        }
        return plaintext;
    }
}
