package net.redwater.netdb.core.record;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.wire.ByteReader;

/** A service's signing key and its address. */
public record ServiceIdentity(byte[] seed, SigningKeyPair signingKeyPair, ServiceAddress address) implements Identity {
    public static ServiceIdentity derive(CryptoSuite crypto, byte[] seed) {
        SigningKeyPair signingKeyPair = crypto.deriveSigningKeyPair(crypto.deriveKey(seed, "netdb service signing"));
        RecordKey key = RecordKey.derive(crypto, RecordType.SERVICE, signingKeyPair.publicKey());
        ByteReader secret = new ByteReader(crypto.deriveKey(seed, "netdb service secret"));
        return new ServiceIdentity(seed, signingKeyPair, new ServiceAddress(key, secret.readLong(), secret.readLong()));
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
}
