package net.redwater.netdb.testbed.simulator;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.AgreementKeyPair;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import org.jspecify.annotations.Nullable;

/**
 * A fast, <b>insecure</b> substitute for the production primitives, built on a 64-bit checksum. All sizes are the real
 * ones, and a wrong key, nonce or bit is detected. Signatures and shared secrets follow from public keys alone, so it
 * resists only attackers that keep to the {@link CryptoSuite} interface.
 *
 * <p>{@link #hash} is the real SHA-256, because the history checker derives routing keys by itself.
 */
public final class StandInCryptoSuite implements CryptoSuite {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The odd integer nearest to 2^64 divided by the golden ratio. */
    private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

    private static final long HMAC_DOMAIN = mixBits(1);
    private static final long SIGNING_DOMAIN = mixBits(2);
    private static final long AGREEMENT_DOMAIN = mixBits(3);
    private static final long CIPHER_DOMAIN = mixBits(4);

    private final CryptoSuite standardSuite = new StandardCryptoSuite();

    private record StandInKeyPair(byte[] publicKey) implements AgreementKeyPair {
        @Override
        public byte[] getPublicKey() {
            return publicKey;
        }
    }

    @Override
    public byte[] hash(byte[]... parts) {
        return standardSuite.hash(parts);
    }

    @Override
    public byte[] hmac(byte[] key, byte[]... parts) {
        // As with the real HMAC, the result must not depend on how the input is split into parts.
        byte[] message = parts.length == 1 ? parts[0] : concatenateParts(parts);
        return expandState(absorbBytes(absorbBytes(HMAC_DOMAIN, key), message), HASH_BYTES);
    }

    @Override
    public SigningKeyPair deriveSigningKeyPair(byte[] seed) {
        return new SigningKeyPair(seed, expandState(absorbBytes(SIGNING_DOMAIN, seed), KEY_BYTES));
    }

    @Override
    public byte[] sign(SigningKeyPair keyPair, byte[] message) {
        // Derived again, so that pairing a victim's public key with another seed does not forge a signature.
        return computeSignature(deriveSigningKeyPair(keyPair.seed()).publicKey(), message);
    }

    @Override
    public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
        return Arrays.equals(signature, computeSignature(publicKey, message));
    }

    @Override
    public AgreementKeyPair generateAgreementKeyPair(RandomGenerator random) {
        return new StandInKeyPair(expandState(random.nextLong(), KEY_BYTES));
    }

    @Override
    public AgreementKeyPair deriveAgreementKeyPair(byte[] privateKey) {
        return new StandInKeyPair(expandState(absorbBytes(AGREEMENT_DOMAIN, privateKey), KEY_BYTES));
    }

    @Override
    public byte @Nullable [] agree(AgreementKeyPair keyPair, byte[] peerPublicKey) {
        if (Arrays.equals(peerPublicKey, new byte[KEY_BYTES])) {
            return null;
        }
        return expandState(
                absorbBytes(AGREEMENT_DOMAIN, keyPair.getPublicKey()) + absorbBytes(AGREEMENT_DOMAIN, peerPublicKey),
                KEY_BYTES);
    }

    @Override
    public byte[] seal(byte[] key, long nonce, byte[] associatedData, byte[] plaintext) {
        long state = deriveCipherState(key, nonce);
        byte[] ciphertext = Arrays.copyOf(plaintext, plaintext.length + TAG_BYTES);
        xorKeystream(state, ciphertext, 0, plaintext.length);
        xorKeystream(
                absorbBytes(absorbBytes(state, associatedData), plaintext), ciphertext, plaintext.length, TAG_BYTES);
        return ciphertext;
    }

    @Override
    public byte @Nullable [] open(byte[] key, long nonce, byte[] associatedData, byte[] ciphertext) {
        if (ciphertext.length < TAG_BYTES) {
            return null;
        }
        long state = deriveCipherState(key, nonce);
        byte[] plaintext = Arrays.copyOf(ciphertext, ciphertext.length - TAG_BYTES);
        xorKeystream(state, plaintext, 0, plaintext.length);
        byte[] expectedTag = expandState(absorbBytes(absorbBytes(state, associatedData), plaintext), TAG_BYTES);
        return Arrays.equals(expectedTag, 0, TAG_BYTES, ciphertext, plaintext.length, ciphertext.length)
                ? plaintext
                : null;
    }

    @Override
    public void applyKeystream(byte[] key, long nonce, byte[] data, int offset, int length) {
        xorKeystream(deriveCipherState(key, nonce), data, offset, length);
    }

    private static long deriveCipherState(byte[] key, long nonce) {
        return mixBits(absorbBytes(CIPHER_DOMAIN, key) ^ nonce);
    }

    private static byte[] computeSignature(byte[] publicKey, byte[] message) {
        return expandState(absorbBytes(absorbBytes(SIGNING_DOMAIN, publicKey), message), SIGNATURE_BYTES);
    }

    private static byte[] concatenateParts(byte[][] parts) {
        int length = 0;
        for (byte[] part : parts) {
            length += part.length;
        }
        ByteBuffer buffer = ByteBuffer.allocate(length);
        for (byte[] part : parts) {
            buffer.put(part);
        }
        return buffer.array();
    }

    private static long absorbBytes(long initialState, byte[] bytes) {
        long state = initialState;
        int index = 0;
        for (; index <= bytes.length - Long.BYTES; index += Long.BYTES) {
            state = Long.rotateLeft((state ^ (long) WORDS.get(bytes, index)) * MULTIPLIER, Integer.SIZE) * MULTIPLIER;
        }
        long tail = 0;
        for (; index < bytes.length; index++) {
            tail = (tail << Byte.SIZE) | (bytes[index] & 0xff);
        }
        return mixBits(mixBits(state ^ tail) + bytes.length);
    }

    private static byte[] expandState(long state, int byteCount) {
        byte[] bytes = new byte[byteCount];
        xorKeystream(state, bytes, 0, byteCount);
        return bytes;
    }

    private static void xorKeystream(long state, byte[] data, int offset, int length) {
        int index = 0;
        for (; index <= length - Long.BYTES; index += Long.BYTES) {
            WORDS.set(data, offset + index, (long) WORDS.get(data, offset + index) ^ mixBits(state + index));
        }
        for (long word = mixBits(state + index); index < length; index++, word >>>= Byte.SIZE) {
            data[offset + index] ^= (byte) word;
        }
    }

    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> Integer.SIZE)) * MULTIPLIER;
        mixed = (mixed ^ (mixed >>> Integer.SIZE)) * MULTIPLIER;
        return mixed ^ (mixed >>> Integer.SIZE);
    }
}
