package net.redwater.netdb.core.crypto;

import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.modes.ChaCha20Poly1305;
import org.bouncycastle.crypto.params.AEADParameters;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;

/** ChaCha20-Poly1305 without a JNI call. */
final class ShortMessageCipher {
    static final int MAX_BYTES = Integer.getInteger("netdb.shortBytes", -1);
    private final ChaCha20Poly1305 cipher = new ChaCha20Poly1305();

    byte @Nullable [] process(boolean encrypt, byte[] key, long nonce, byte[] associatedData, byte[] input) {
        byte[] nonceBytes = new byte[12];
        Pack.longToLittleEndian(nonce, nonceBytes, 4);
        cipher.init(encrypt, new AEADParameters(new KeyParameter(key), 128, nonceBytes));
        cipher.processAADBytes(associatedData, 0, associatedData.length);
        byte[] output = new byte[cipher.getOutputSize(input.length)];
        try {
            cipher.doFinal(output, cipher.processBytes(input, 0, input.length, output, 0));
            return output;
        } catch (InvalidCipherTextException wrongTag) {
            return null;
        }
    }
}
