package net.redwater.netdb.core.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.Provider;
import java.security.Signature;
import java.security.spec.EncodedKeySpec;
import java.util.Arrays;
import java.util.Objects;
import javax.crypto.KeyAgreement;
import org.jspecify.annotations.Nullable;

/** BoringSSL's Curve25519, through Conscrypt's JCA provider. Unlike Java code, it is fast from its first call. */
final class ConscryptEngine implements Curve25519Engine {
    /** The u-coordinate 9 of RFC 7748, section 6.1. */
    private static final byte[] X25519_BASE_POINT = Arrays.copyOf(new byte[] {9}, CryptoSuite.KEY_BYTES);

    /**
     * Bytes 8 to 15 of each Ed25519 key that has small order or is not canonical: its y is 0 or 1, is at least p - 1, or is that of a point
     * of order 8.
     */
    private static final long[] WEAK_KEY_WORDS = {0, -1, 0x45c3f489f2ef98f0L, 0xba3c0b760d10670fL};

    private final KeyFactory agreementKeyFactory;
    private final KeyAgreement agreement;
    private final KeyFactory signingKeyFactory;
    private final Signature signer;
    private final Curve25519Engine referenceEngine = new BouncyCastleEngine();

    ConscryptEngine(Provider provider) {
        try {
            agreementKeyFactory = KeyFactory.getInstance("XDH", provider);
            agreement = KeyAgreement.getInstance("XDH", provider);
            signingKeyFactory = KeyFactory.getInstance("EdDSA", provider);
            signer = Signature.getInstance("EdDSA", provider);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException(provider + " lacks X25519 or Ed25519", exception);
        }
    }

    @Override
    public X25519KeyPair deriveKeyPair(byte[] privateKey) {
        return new X25519KeyPair(privateKey, Objects.requireNonNull(computeX25519(privateKey, X25519_BASE_POINT)));
    }

    @Override
    public byte @Nullable [] agree(X25519KeyPair keyPair, byte[] peerPublicKey) {
        return computeX25519(keyPair.getPrivateKey(), peerPublicKey);
    }

    @Override
    public byte[] sign(SigningKeyPair keyPair, byte[] message) {
        try {
            signer.initSign(signingKeyFactory.generatePrivate(new RawKeySpec(keyPair.seed())));
            signer.update(message);
            return signer.sign();
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("Ed25519 signing failed", exception);
        }
    }

    /**
     * BoringSSL accepts any key on the curve, and checks the signature's encoding and the cofactorless equation, which implies the
     * cofactored one. So its acceptance is final unless the key may be weak, and its rejection is not.
     */
    @Override
    public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
        return (!mayBeWeakKey(publicKey) && verifyCofactorless(publicKey, message, signature))
                || referenceEngine.verify(publicKey, message, signature);
    }

    private static boolean mayBeWeakKey(byte[] publicKey) {
        long word = ByteBuffer.wrap(publicKey).getLong(Long.BYTES);
        return Arrays.stream(WEAK_KEY_WORDS).anyMatch(weakWord -> weakWord == word);
    }

    boolean verifyCofactorless(byte[] publicKey, byte[] message, byte[] signature) {
        try {
            signer.initVerify(signingKeyFactory.generatePublic(new RawKeySpec(publicKey)));
            signer.update(message);
            return signer.verify(signature);
        } catch (GeneralSecurityException rejected) {
            return false;
        }
    }

    private byte @Nullable [] computeX25519(byte[] scalar, byte[] point) {
        try {
            agreement.init(agreementKeyFactory.generatePrivate(new RawKeySpec(scalar)));
            agreement.doPhase(agreementKeyFactory.generatePublic(new RawKeySpec(point)), true);
            return agreement.generateSecret();
        } catch (InvalidKeyException lowOrderPoint) {
            return null;
        } catch (GeneralSecurityException exception) {
            throw new IllegalArgumentException(
                    "X25519 keys have " + scalar.length + " and " + point.length + " bytes, expected 32", exception);
        }
    }

    /** The 32 bytes of RFC 7748 or RFC 8032, which Conscrypt's key factories accept under the format name "raw". */
    private static final class RawKeySpec extends EncodedKeySpec {
        RawKeySpec(byte[] key) {
            super(key);
        }

        @Override
        public String getFormat() {
            return "raw";
        }
    }
}
