package net.redwater.netdb.core.crypto;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.Provider;
import java.security.spec.AlgorithmParameterSpec;
import java.util.function.Function;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.ChaCha20ParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import org.jspecify.annotations.Nullable;

/** One provider's ChaCha20 and ChaCha20-Poly1305, as {@link CryptoSuite} specifies them. It belongs to one thread. */
final class ChaChaEngine {
    private static final String AEAD_TRANSFORMATION = "ChaCha20-Poly1305";
    private static final int NONCE_BYTES = 12;

    private final ReusableCipher sealCipher;
    private final ReusableCipher openCipher;
    private final ReusableCipher streamCipher;

    /** Uses {@code conscrypt}, which is 3 times faster than JDK 17 for a cell, or the JDK if it is null. */
    ChaChaEngine(@Nullable Provider conscrypt) {
        sealCipher = new ReusableCipher(conscrypt, AEAD_TRANSFORMATION, Cipher.ENCRYPT_MODE, IvParameterSpec::new);
        openCipher = new ReusableCipher(conscrypt, AEAD_TRANSFORMATION, Cipher.DECRYPT_MODE, IvParameterSpec::new);
        streamCipher = new ReusableCipher(
                conscrypt,
                "ChaCha20",
                Cipher.ENCRYPT_MODE,
                conscrypt == null ? nonce -> new ChaCha20ParameterSpec(nonce, 0) : IvParameterSpec::new);
    }

    byte[] seal(byte[] key, long nonce, byte[] associatedData, byte[] plaintext) {
        try {
            Cipher cipher = sealCipher.initialize(key, nonce);
            cipher.updateAAD(associatedData);
            return cipher.doFinal(plaintext);
        } catch (GeneralSecurityException exception) {
            throw createFailure(key, exception);
        }
    }

    byte @Nullable [] open(byte[] key, long nonce, byte[] associatedData, byte[] ciphertext) {
        if (ciphertext.length < CryptoSuite.TAG_BYTES) {
            return null;
        }
        try {
            Cipher cipher = openCipher.initialize(key, nonce);
            cipher.updateAAD(associatedData);
            return cipher.doFinal(ciphertext);
        } catch (BadPaddingException wrongTag) {
            return null;
        } catch (GeneralSecurityException exception) {
            throw createFailure(key, exception);
        }
    }

    void applyKeystream(byte[] key, long nonce, byte[] data, int offset, int length) {
        try {
            streamCipher.initialize(key, nonce).doFinal(data, offset, length, data, offset);
        } catch (GeneralSecurityException exception) {
            throw createFailure(key, exception);
        }
    }

    private static IllegalArgumentException createFailure(byte[] key, GeneralSecurityException cause) {
        return new IllegalArgumentException("ChaCha20 failed with a key of " + key.length + " bytes", cause);
    }

    /**
     * Accepts the same key and nonce twice in a row. Providers refuse that, JDK 17 even for decryption, although it is
     * normal here: datagrams are duplicated and retransmitted, and both ends of a link may share a thread.
     */
    private static final class ReusableCipher {
        private final Cipher cipher;
        private final int mode;
        private final Function<byte[], AlgorithmParameterSpec> parameterFactory;
        private final byte[] previousKey = new byte[CryptoSuite.KEY_BYTES];

        /** Parameter specifications copy it. */
        private final ByteBuffer nonceBuffer = ByteBuffer.allocate(NONCE_BYTES).order(ByteOrder.LITTLE_ENDIAN);

        private long previousNonce;

        ReusableCipher(
                @Nullable Provider provider,
                String transformation,
                int mode,
                Function<byte[], AlgorithmParameterSpec> parameterFactory) {
            try {
                cipher = provider == null
                        ? Cipher.getInstance(transformation)
                        : Cipher.getInstance(transformation, provider);
            } catch (GeneralSecurityException exception) {
                throw new IllegalStateException("the cipher " + transformation + " is not available", exception);
            }
            this.mode = mode;
            this.parameterFactory = parameterFactory;
        }

        Cipher initialize(byte[] key, long nonce) throws GeneralSecurityException {
            SecretKey keySpec = new BorrowedKey("ChaCha20", key);
            if (nonce == previousNonce && MessageDigest.isEqual(key, previousKey)) {
                // Providers compare only with the previous initialization. No data is processed under this nonce.
                cipher.init(mode, keySpec, createParameters(~nonce));
            }
            cipher.init(mode, keySpec, createParameters(nonce));
            System.arraycopy(key, 0, previousKey, 0, previousKey.length);
            previousNonce = nonce;
            return cipher;
        }

        private AlgorithmParameterSpec createParameters(long nonce) {
            return parameterFactory.apply(
                    nonceBuffer.putLong(NONCE_BYTES - Long.BYTES, nonce).array());
        }
    }
}
