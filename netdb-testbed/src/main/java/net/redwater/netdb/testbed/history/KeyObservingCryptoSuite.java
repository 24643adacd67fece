package net.redwater.netdb.testbed.history;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.AgreementKeyPair;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.ForwardingCryptoSuite;

/** Passes every call to {@code delegate}, and every ephemeral key pair to {@code observer}. */
final class KeyObservingCryptoSuite extends ForwardingCryptoSuite {
    private final Consumer<AgreementKeyPair> observer;

    KeyObservingCryptoSuite(CryptoSuite delegate, Consumer<AgreementKeyPair> observer) {
        super(delegate);
        this.observer = observer;
    }

    @Override
    protected boolean isPublicKeyOnly() {
        return true;
    }

    @Override
    public AgreementKeyPair generateAgreementKeyPair(RandomGenerator random) {
        AgreementKeyPair keyPair = super.generateAgreementKeyPair(random);
        observer.accept(keyPair);
        return keyPair;
    }
}
