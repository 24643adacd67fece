package net.redwater.netdb.core.record;

import net.redwater.netdb.core.crypto.AgreementKeyPair;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;

/** A router's signing key, and the static key to which queries and tunnel handshakes are encrypted. */
public record RouterIdentity(
        byte[] seed, SigningKeyPair signingKeyPair, AgreementKeyPair encryptionKeyPair, RecordKey key)
        implements Identity {
    public static RouterIdentity derive(CryptoSuite crypto, byte[] seed) {
        SigningKeyPair signingKeyPair = deriveSigningKeyPair(crypto, seed);
        return new RouterIdentity(
                seed,
                signingKeyPair,
                crypto.deriveAgreementKeyPair(crypto.deriveKey(seed, "netdb router encryption")),
                RecordKey.derive(crypto, RecordType.ROUTER, signingKeyPair.publicKey()));
    }

    /** Returns the router key of {@code seed} at half the cost of {@link #derive}. */
    public static RecordKey deriveKey(CryptoSuite crypto, byte[] seed) {
        return RecordKey.derive(
                crypto, RecordType.ROUTER, deriveSigningKeyPair(crypto, seed).publicKey());
    }

    @Override
    public LookupTarget getLookupTarget() {
        return key;
    }

    @Override
    public String toString() {
        return "RouterIdentity[" + key + "]";
    }

    private static SigningKeyPair deriveSigningKeyPair(CryptoSuite crypto, byte[] seed) {
        return crypto.deriveSigningKeyPair(crypto.deriveKey(seed, "netdb router signing"));
    }
}
