package net.redwater.netdb.testbed.hostile;

import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.AgreementKeyPair;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import org.jspecify.annotations.Nullable;

/**
 * Flips a bit while a relay applies its onion layer. The link tag is computed afterwards, so the altered cell passes
 * the next relay's check and only the end of the tunnel can detect it.
 */
record TamperingCryptoSuite(CryptoSuite delegate, RandomGenerator random, BooleanSupplier tampering)
        implements CryptoSuite {
    @Override
    public void applyKeystream(byte[] key, long nonce, byte[] data, int offset, int length) {
        delegate.applyKeystream(key, nonce, data, offset, length);
        if (length > 0 && tampering.getAsBoolean()) {
            RecordForger.flipRandomBit(data, offset, offset + length, random);
        }
    }

    @Override
    public byte[] hash(byte[]... parts) {
        return delegate.hash(parts);
    }

    @Override
    public byte[] hmac(byte[] key, byte[]... parts) {
        return delegate.hmac(key, parts);
    }

    @Override
    public SigningKeyPair deriveSigningKeyPair(byte[] seed) {
        return delegate.deriveSigningKeyPair(seed);
    }

    @Override
    public byte[] sign(SigningKeyPair keyPair, byte[] message) {
        return delegate.sign(keyPair, message);
    }

    @Override
    public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
        return delegate.verify(publicKey, message, signature);
    }

    @Override
    public AgreementKeyPair generateAgreementKeyPair(RandomGenerator keyRandom) {
        return delegate.generateAgreementKeyPair(keyRandom);
    }

    @Override
    public AgreementKeyPair deriveAgreementKeyPair(byte[] privateKey) {
        return delegate.deriveAgreementKeyPair(privateKey);
    }

    @Override
    public byte @Nullable [] agree(AgreementKeyPair keyPair, byte[] peerPublicKey) {
        return delegate.agree(keyPair, peerPublicKey);
    }

    @Override
    public byte[] seal(byte[] key, long nonce, byte[] associatedData, byte[] plaintext) {
        return delegate.seal(key, nonce, associatedData, plaintext);
    }

    @Override
    public byte @Nullable [] open(byte[] key, long nonce, byte[] associatedData, byte[] ciphertext) {
        return delegate.open(key, nonce, associatedData, ciphertext);
    }
}
