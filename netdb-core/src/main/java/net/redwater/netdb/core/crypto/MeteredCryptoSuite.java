package net.redwater.netdb.core.crypto;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Passes every call to {@code delegate}, and reports each public-key operation to {@code meter}. */
public final class MeteredCryptoSuite extends ForwardingCryptoSuite {
    private final Consumer<PublicKeyOperation> meter;

    public MeteredCryptoSuite(CryptoSuite delegate, Consumer<PublicKeyOperation> meter) {
        super(delegate);
        this.meter = meter;
    }

    @Override
    protected boolean isPublicKeyOnly() {
        return true;
    }

    @Override
    public byte[] sign(SigningKeyPair keyPair, byte[] message) {
        meter.accept(PublicKeyOperation.SIGNATURE);
        return super.sign(keyPair, message);
    }

    @Override
    public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
        meter.accept(PublicKeyOperation.VERIFICATION);
        return super.verify(publicKey, message, signature);
    }

    @Override
    public AgreementKeyPair generateAgreementKeyPair(RandomGenerator random) {
        meter.accept(PublicKeyOperation.KEY_GENERATION);
        return super.generateAgreementKeyPair(random);
    }

    @Override
    public byte @Nullable [] agree(AgreementKeyPair keyPair, byte[] peerPublicKey) {
        meter.accept(PublicKeyOperation.KEY_AGREEMENT);
        return super.agree(keyPair, peerPublicKey);
    }
}
