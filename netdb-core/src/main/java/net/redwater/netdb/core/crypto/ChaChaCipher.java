package net.redwater.netdb.core.crypto;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.spec.AlgorithmParameterSpec;
import java.util.function.Function;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/**
 * A reusable JDK ChaCha20 cipher that accepts the same key and nonce twice in a row. The JDK refuses that even for
 * decryption, although it is normal here: datagrams are duplicated, and both ends of a link may share a thread.
 */
final class ChaChaCipher {
    private static final int NONCE_BYTES = 12;

    private final Cipher cipher;
    private final Function<byte[], AlgorithmParameterSpec> parameterFactory;
    private final byte[] previousKey = new byte[CryptoSuite.KEY_BYTES];
    private long previousNonce;

    ChaChaCipher(String transformation, Function<byte[], AlgorithmParameterSpec> parameterFactory)
            throws GeneralSecurityException {
        this.cipher = Cipher.getInstance(transformation);
        this.parameterFactory = parameterFactory;
    }

    Cipher initialize(int mode, byte[] key, long nonce) throws GeneralSecurityException {
        SecretKeySpec keySpec = new SecretKeySpec(key, "ChaCha20");
        if (nonce == previousNonce && MessageDigest.isEqual(key, previousKey)) {
            // The JDK compares only with the previous initialization. No data is processed under this nonce.
            cipher.init(mode, keySpec, createParameters(~nonce));
        }
        cipher.init(mode, keySpec, createParameters(nonce));
        System.arraycopy(key, 0, previousKey, 0, previousKey.length);
        previousNonce = nonce;
        return cipher;
    }

    private AlgorithmParameterSpec createParameters(long nonce) {
        byte[] bytes = new byte[NONCE_BYTES];
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putLong(NONCE_BYTES - Long.BYTES, nonce);
        return parameterFactory.apply(bytes);
    }
}
