package net.redwater.netdb.core.crypto;

import java.security.InvalidKeyException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.util.random.RandomGenerator;
import javax.crypto.KeyAgreement;
import org.conscrypt.Conscrypt;
import org.conscrypt.OpenSSLX25519PrivateKey;
import org.conscrypt.OpenSSLX25519PublicKey;
import org.jspecify.annotations.Nullable;

/** Conscrypt's X25519. Key agreement is most of a lookup's CPU time, and native code more than halves it. */
final class NativeX25519Engine implements X25519Engine {
    /** Not installed in the JVM, so that an embedding application keeps its own providers. */
    private static final Provider PROVIDER = Conscrypt.newProvider();

    private final KeyPairGenerator generator;
    private final KeyAgreement agreement;

    NativeX25519Engine() {
        try {
            generator = KeyPairGenerator.getInstance("XDH", PROVIDER);
            agreement = KeyAgreement.getInstance("XDH", PROVIDER);
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("Conscrypt lacks the algorithm XDH", exception);
        }
    }

    @Override
    public X25519KeyPair generateKeyPair(RandomGenerator random) {
        KeyPair keyPair = generator.generateKeyPair();
        return new X25519KeyPair(
                ((OpenSSLX25519PrivateKey) keyPair.getPrivate()).getU(),
                ((OpenSSLX25519PublicKey) keyPair.getPublic()).getU());
    }

    @Override
    public byte @Nullable [] agree(X25519KeyPair keyPair, byte[] peerPublicKey) {
        try {
            agreement.init(new OpenSSLX25519PrivateKey(keyPair.privateKey()));
            agreement.doPhase(new OpenSSLX25519PublicKey(peerPublicKey), true);
            return agreement.generateSecret();
        } catch (InvalidKeyException exception) {
            return null;
        }
    }
}
