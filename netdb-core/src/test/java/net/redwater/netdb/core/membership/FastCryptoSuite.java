package net.redwater.netdb.core.membership;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.AgreementKeyPair;
import net.redwater.netdb.core.crypto.ForwardingCryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;

/**
 * Replaces the public-key operations by insecure cheap ones, so that a test can run minutes of heartbeats. A wrong key
 * or a changed message still fails. The simulator's {@code StandInCryptoSuite} is not usable here: the testbed
 * depends on this module, and insecure primitives must not be part of the core's own jar.
 */
final class FastCryptoSuite extends ForwardingCryptoSuite {
    FastCryptoSuite() {
        super(new StandardCryptoSuite());
    }

    @Override
    public SigningKeyPair deriveSigningKeyPair(byte[] seed) {
        return new SigningKeyPair(seed, seed);
    }

    @Override
    public byte[] sign(SigningKeyPair keyPair, byte[] message) {
        return Arrays.copyOf(hash(keyPair.publicKey(), message), SIGNATURE_BYTES);
    }

    @Override
    public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
        return Arrays.equals(signature, sign(deriveSigningKeyPair(publicKey), message));
    }

    @Override
    public AgreementKeyPair generateAgreementKeyPair(RandomGenerator random) {
        byte[] privateKey = new byte[KEY_BYTES];
        random.nextBytes(privateKey);
        return deriveAgreementKeyPair(privateKey);
    }

    @Override
    public AgreementKeyPair deriveAgreementKeyPair(byte[] privateKey) {
        return () -> privateKey;
    }

    @Override
    public byte[] agree(AgreementKeyPair keyPair, byte[] peerPublicKey) {
        byte[] secret = keyPair.getPublicKey().clone();
        for (int index = 0; index < secret.length; index++) {
            secret[index] ^= peerPublicKey[index];
        }
        return secret;
    }
}
