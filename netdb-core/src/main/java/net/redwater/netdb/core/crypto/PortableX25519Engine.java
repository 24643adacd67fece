package net.redwater.netdb.core.crypto;

import org.bouncycastle.math.ec.rfc7748.X25519;
import org.jspecify.annotations.Nullable;

/** Bouncy Castle's X25519, for platforms without {@link AwsLc}. */
final class PortableX25519Engine implements X25519Engine {
    @Override
    public X25519KeyPair deriveKeyPair(byte[] privateKey) {
        byte[] publicKey = new byte[CryptoSuite.KEY_BYTES];
        X25519.generatePublicKey(privateKey, 0, publicKey, 0);
        return new X25519KeyPair(privateKey, publicKey);
    }

    @Override
    public byte @Nullable [] agree(X25519KeyPair keyPair, byte[] peerPublicKey) {
        byte[] secret = new byte[CryptoSuite.KEY_BYTES];
        return X25519.calculateAgreement(keyPair.getPrivateKey(), 0, peerPublicKey, 0, secret, 0) ? secret : null;
    }
}
