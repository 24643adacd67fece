package net.redwater.netdb.core.membership;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.AgreementKeyPair;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;

/**
 * Replaces the public-key operations by insecure cheap ones, so that a test can run minutes of heartbeats. A wrong key
 * or a changed message still fails.
 */
final class FastCryptoSuite implements CryptoSuite {
    private final CryptoSuite symmetric = new StandardCryptoSuite();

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

    @Override
    public byte[] hash(byte[]... parts) {
        return symmetric.hash(parts);
    }

    @Override
    public byte[] hmac(byte[] key, byte[]... parts) {
        return symmetric.hmac(key, parts);
    }

    @Override
    public byte[] seal(byte[] key, long nonce, byte[] associatedData, byte[] plaintext) {
        return symmetric.seal(key, nonce, associatedData, plaintext);
    }

    @Override
    public byte[] open(byte[] key, long nonce, byte[] associatedData, byte[] ciphertext) {
        return symmetric.open(key, nonce, associatedData, ciphertext);
    }

    @Override
    public void applyKeystream(byte[] key, long nonce, byte[] data, int offset, int length) {
        symmetric.applyKeystream(key, nonce, data, offset, length);
    }
}
