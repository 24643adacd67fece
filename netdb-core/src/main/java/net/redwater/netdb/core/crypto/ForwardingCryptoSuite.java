package net.redwater.netdb.core.crypto;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The base of a suite that observes or replaces some primitives, and passes the others to {@code delegate}. */
public abstract class ForwardingCryptoSuite implements CryptoSuite {
    private final CryptoSuite delegate;

    protected ForwardingCryptoSuite(CryptoSuite delegate) {
        this.delegate = delegate;
    }

    @Override
    public byte[] hash(byte[]... parts) {
        return delegate.hash(parts);
    }

    @Override
    public final byte[] hashUnmetered(byte[]... parts) {
        return delegate.hashUnmetered(parts);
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
    public AgreementKeyPair generateAgreementKeyPair(RandomGenerator random) {
        return delegate.generateAgreementKeyPair(random);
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

    @Override
    public void applyKeystream(byte[] key, long nonce, byte[] data, int offset, int length) {
        delegate.applyKeystream(key, nonce, data, offset, length);
    }
}
