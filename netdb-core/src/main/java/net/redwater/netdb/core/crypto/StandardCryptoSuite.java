package net.redwater.netdb.core.crypto;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.MessageDigest;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/**
 * The production primitives, native where the platform allows and otherwise in Java, with the same results. The native
 * library is loaded on first use, so that commands that only derive keys start faster.
 */
public final class StandardCryptoSuite implements CryptoSuite {
    private static final String HMAC_ALGORITHM = "HmacSHA256";

    private final MessageDigest digest;
    private final Mac mac;
    private @Nullable ChaChaEngine chaChaEngine;
    private @Nullable Curve25519Engine curveEngine;

    public StandardCryptoSuite() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
            mac = Mac.getInstance(HMAC_ALGORITHM);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JDK lacks a required algorithm", exception);
        }
    }

    @Override
    public byte[] hash(byte[]... parts) {
        for (byte[] part : parts) {
            digest.update(part);
        }
        return digest.digest();
    }

    @Override
    public byte[] hmac(byte[] key, byte[]... parts) {
        try {
            mac.init(new BorrowedKey(HMAC_ALGORITHM, key));
        } catch (InvalidKeyException exception) {
            throw new IllegalArgumentException("invalid HMAC key of " + key.length + " bytes", exception);
        }
        for (byte[] part : parts) {
            mac.update(part);
        }
        return mac.doFinal();
    }

    @Override
    public SigningKeyPair deriveSigningKeyPair(byte[] seed) {
        byte[] publicKey = new byte[KEY_BYTES];
        Ed25519.generatePublicKey(seed, 0, publicKey, 0);
        return new SigningKeyPair(seed, publicKey);
    }

    @Override
    public byte[] sign(SigningKeyPair keyPair, byte[] message) {
        return getCurveEngine().sign(keyPair, message);
    }

    @Override
    public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
        return publicKey.length == KEY_BYTES
                && signature.length == SIGNATURE_BYTES
                && getCurveEngine().verify(publicKey, message, signature);
    }

    @Override
    public AgreementKeyPair generateAgreementKeyPair(RandomGenerator random) {
        byte[] privateKey = new byte[KEY_BYTES];
        random.nextBytes(privateKey);
        return getCurveEngine().deriveKeyPair(privateKey);
    }

    @Override
    public AgreementKeyPair deriveAgreementKeyPair(byte[] privateKey) {
        return new BouncyCastleEngine().deriveKeyPair(privateKey);
    }

    @Override
    public byte @Nullable [] agree(AgreementKeyPair keyPair, byte[] peerPublicKey) {
        return getCurveEngine().agree((X25519KeyPair) keyPair, peerPublicKey);
    }

    @Override
    public byte[] seal(byte[] key, long nonce, byte[] associatedData, byte[] plaintext) {
        return getChaChaEngine().seal(key, nonce, associatedData, plaintext);
    }

    @Override
    public byte @Nullable [] open(byte[] key, long nonce, byte[] associatedData, byte[] ciphertext) {
        return getChaChaEngine().open(key, nonce, associatedData, ciphertext);
    }

    @Override
    public void applyKeystream(byte[] key, long nonce, byte[] data, int offset, int length) {
        getChaChaEngine().applyKeystream(key, nonce, data, offset, length);
    }

    private ChaChaEngine getChaChaEngine() {
        if (chaChaEngine == null) {
            chaChaEngine = new ChaChaEngine(ConscryptProvider.INSTANCE);
        }
        return chaChaEngine;
    }

    private Curve25519Engine getCurveEngine() {
        if (curveEngine == null) {
            curveEngine = ConscryptProvider.INSTANCE == null
                    ? new BouncyCastleEngine()
                    : new ConscryptEngine(ConscryptProvider.INSTANCE);
        }
        return curveEngine;
    }
}
