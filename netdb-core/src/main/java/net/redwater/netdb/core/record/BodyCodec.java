package net.redwater.netdb.core.record;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** Converts between bodies and their stored bytes. A service's body is encrypted under the secret in its address. */
public final class BodyCodec {
    private static final int SALT_BYTES = 16;
    static final int ENCRYPTION_OVERHEAD_BYTES = SALT_BYTES + CryptoSuite.TAG_BYTES;

    private static final byte[] NO_ASSOCIATED_DATA = {};

    private BodyCodec() {}

    /** Encodes {@code body} for the record of {@code owner}, whose type it must have. */
    public static byte[] encode(Environment environment, LookupTarget owner, RecordBody body) {
        if ((body instanceof ServiceRecord) != (owner instanceof ServiceAddress)) {
            throw new IllegalArgumentException("body does not have record type " + owner.getRecordType());
        }
        if (!(owner instanceof ServiceAddress address)) {
            return body.encode();
        }
        // A random salt, not the version, makes the key unique: two hosts may sign the same version.
        CryptoSuite crypto = environment.crypto();
        byte[] salt = environment.generateRandomBytes(SALT_BYTES);
        byte[] ciphertext = crypto.seal(crypto.hmac(address.getSecret(), salt), 0, NO_ASSOCIATED_DATA, body.encode());
        return new ByteWriter().writeBytes(salt).writeBytes(ciphertext).toByteArray();
    }

    /** Decodes the body of a validated record of {@code owner}, or throws {@link MalformedMessageException}. */
    public static RecordBody decode(CryptoSuite crypto, LookupTarget owner, SignedRecord record) {
        if (!(owner instanceof ServiceAddress address)) {
            return RouterRecord.decode(record.getBody());
        }
        ByteReader reader = new ByteReader(record.getBody());
        byte[] key = crypto.hmac(address.getSecret(), reader.readBytes(SALT_BYTES));
        byte[] plaintext = crypto.open(key, 0, NO_ASSOCIATED_DATA, reader.readRemainingBytes());
        if (plaintext == null) {
            throw new MalformedMessageException("the address's secret does not decrypt the record");
        }
        return ServiceRecord.decode(plaintext, record.getHeader().expiresAtMillis());
    }
}
