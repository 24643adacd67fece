package net.redwater.netdb.core.crypto;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.MessageDigest;
import java.util.random.RandomGenerator;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.ChaCha20ParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.conscrypt.Conscrypt;
import org.jspecify.annotations.Nullable;

/**
 * The production primitives. Ed25519 always comes from Bouncy Castle: libraries disagree about signatures with
 * low-order components, and all routers must agree on which records are valid. The symmetric primitives are the JDK's.
 */
public final class StandardCryptoSuite implements CryptoSuite {
    private static final String HMAC_ALGORITHM = "HmacSHA256";

    private final MessageDigest digest;
    private final Mac mac;
    private final ChaChaCipher aeadCipher;
    private final ChaChaCipher streamCipher;
    private @Nullable X25519Engine x25519Engine;

    public StandardCryptoSuite() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
            mac = Mac.getInstance(HMAC_ALGORITHM);
            aeadCipher = new ChaChaCipher("ChaCha20-Poly1305", IvParameterSpec::new);
            streamCipher = new ChaChaCipher("ChaCha20", nonce -> new ChaCha20ParameterSpec(nonce, 0));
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
            mac.init(new SecretKeySpec(key, HMAC_ALGORITHM));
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
        byte[] signature = new byte[SIGNATURE_BYTES];
        Ed25519.sign(keyPair.seed(), 0, keyPair.publicKey(), 0, message, 0, message.length, signature, 0);
        return signature;
    }

    @Override
    public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
        return publicKey.length == KEY_BYTES
                && signature.length == SIGNATURE_BYTES
                && Ed25519.verify(signature, 0, publicKey, 0, message, 0, message.length);
    }

    @Override
    public AgreementKeyPair generateAgreementKeyPair(RandomGenerator random) {
        return getX25519Engine().generateKeyPair(random);
    }

    @Override
    public AgreementKeyPair deriveAgreementKeyPair(byte[] privateKey) {
        return PortableX25519Engine.deriveKeyPair(privateKey);
    }

    @Override
    public byte @Nullable [] agree(AgreementKeyPair keyPair, byte[] peerPublicKey) {
        return getX25519Engine().agree((X25519KeyPair) keyPair, peerPublicKey);
    }

    @Override
    public byte[] seal(byte[] key, long nonce, byte[] associatedData, byte[] plaintext) {
        try {
            Cipher cipher = aeadCipher.initialize(Cipher.ENCRYPT_MODE, key, nonce);
            cipher.updateAAD(associatedData);
            return cipher.doFinal(plaintext);
        } catch (GeneralSecurityException exception) {
            throw createCipherFailure(key, exception);
        }
    }

    @Override
    public byte @Nullable [] open(byte[] key, long nonce, byte[] associatedData, byte[] ciphertext) {
        if (ciphertext.length < TAG_BYTES) {
            return null;
        }
        try {
            Cipher cipher = aeadCipher.initialize(Cipher.DECRYPT_MODE, key, nonce);
            cipher.updateAAD(associatedData);
            return cipher.doFinal(ciphertext);
        } catch (AEADBadTagException exception) {
            return null;
        } catch (GeneralSecurityException exception) {
            throw createCipherFailure(key, exception);
        }
    }

    @Override
    public void applyKeystream(byte[] key, long nonce, byte[] data, int offset, int length) {
        try {
            streamCipher.initialize(Cipher.ENCRYPT_MODE, key, nonce).doFinal(data, offset, length, data, offset);
        } catch (GeneralSecurityException exception) {
            throw createCipherFailure(key, exception);
        }
    }

    /** Loads the native library on first use, so that commands that only derive or sign start faster. */
    private X25519Engine getX25519Engine() {
        if (x25519Engine == null) {
            x25519Engine = Conscrypt.isAvailable() ? new NativeX25519Engine() : new PortableX25519Engine();
        }
        return x25519Engine;
    }

    private static IllegalArgumentException createCipherFailure(byte[] key, GeneralSecurityException cause) {
        return new IllegalArgumentException("ChaCha20 failed with a key of " + key.length + " bytes", cause);
    }
}
