package net.redwater.netdb.core.crypto;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The base of a suite that observes or replaces some primitives, and passes the others to {@code delegate}. */
public abstract class ForwardingCryptoSuite implements CryptoSuite {
    private final CryptoSuite delegate;

    /** A lookup makes some 250 symmetric calls, which skip the suites that would only pass them on. */
    private final CryptoSuite symmetricDelegate;

    protected ForwardingCryptoSuite(CryptoSuite delegate) {
        this.delegate = delegate;
        symmetricDelegate = delegate instanceof ForwardingCryptoSuite forwarder && forwarder.isPublicKeyOnly()
                ? forwarder.symmetricDelegate
                : delegate;
    }

    /** Returns whether this class overrides no hash, MAC or cipher. */
    protected boolean isPublicKeyOnly() {
        return false;
    }

    @Override
    public byte[] hash(byte[]... parts) {
        return symmetricDelegate.hash(parts);
    }

    @Override
    public final byte[] hashUnmetered(byte[]... parts) {
        return symmetricDelegate.hashUnmetered(parts);
    }

    @Override
    public byte[] hmac(byte[] key, byte[]... parts) {
        return symmetricDelegate.hmac(key, parts);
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
    public void prepareVerifications(Consumer<CryptoSuite> verifier, Runnable continuation) {
        delegate.prepareVerifications(verifier, continuation);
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
        return symmetricDelegate.seal(key, nonce, associatedData, plaintext);
    }

    @Override
    public byte @Nullable [] open(byte[] key, long nonce, byte[] associatedData, byte[] ciphertext) {
        return symmetricDelegate.open(key, nonce, associatedData, ciphertext);
    }

    @Override
    public void applyKeystream(byte[] key, long nonce, byte[] data, int offset, int length) {
        symmetricDelegate.applyKeystream(key, nonce, data, offset, length);
    }
}
