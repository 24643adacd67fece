package net.redwater.netdb.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A router with Conscrypt must accept exactly the signatures that a router without it accepts. */
class SignatureValidityTest {
    private static final BigInteger FIELD_PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
    private static final BigInteger GROUP_ORDER =
            BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    private static final int SIGN_BIT_INDEX = 255;

    private final CryptoSuite crypto = new StandardCryptoSuite();

    /** An encoded point, and the discrete logarithm of its component of large order. */
    private record Point(BigInteger encoding, BigInteger scalar) {}

    @Test
    void matchesBouncyCastleOnLowOrderComponentsAndNoncanonicalEncodings() throws NoSuchAlgorithmException {
        int acceptedCount = 0;
        for (Point key : createPoints(1)) {
            for (Point commitment : createPoints(2)) {
                // Whether the cofactorless equation holds depends on the challenge, and so on the message.
                for (int messageLength = 0; messageLength < 8; messageLength++) {
                    byte[] message = new byte[messageLength];
                    byte[] publicKey = encodeInteger(key.encoding());
                    byte[] prefix = encodeInteger(commitment.encoding());
                    BigInteger challenge = decodeInteger(hashSha512(Arrays.concatenate(prefix, publicKey, message)));
                    BigInteger response = challenge
                            .multiply(key.scalar())
                            .add(commitment.scalar())
                            .mod(GROUP_ORDER);
                    for (BigInteger suffix : List.of(response, response.add(GROUP_ORDER))) {
                        byte[] signature = Arrays.concatenate(prefix, encodeInteger(suffix));
                        acceptedCount += verifyWithBoth(publicKey, message, signature) ? 1 : 0;
                    }
                }
            }
        }
        // 2 keys of large order, 5 canonical commitments and 8 messages.
        assertThat(acceptedCount).isEqualTo(2 * 5 * 8);
    }

    /** The signature is the neutral point and 0. Its equation holds whenever the key's order divides the challenge. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
                "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
                "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
                "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"
            })
    void rejectsKeysOfOrderEight(String encodedKey) {
        byte[] publicKey = HexFormat.of().parseHex(encodedKey);
        byte[] signature = Arrays.copyOf(new byte[] {1}, CryptoSuite.SIGNATURE_BYTES);
        List<byte[]> messages = IntStream.range(0, 64).mapToObj(byte[]::new).toList();

        assertThat(messages).noneMatch(message -> verifyWithBoth(publicKey, message, signature));
        if (ConscryptProvider.INSTANCE != null) {
            ConscryptEngine engine = new ConscryptEngine(ConscryptProvider.INSTANCE);
            assertThat(messages).anyMatch(message -> engine.verifyCofactorless(publicKey, message, signature));
        }
    }

    @Test
    void acceptsTheFirstSignatureOfRfc8032() {
        byte[] publicKey = HexFormat.of().parseHex("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
        byte[] signature = HexFormat.of()
                .parseHex("e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
                        + "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b");

        assertThat(verifyWithBoth(publicKey, new byte[0], signature)).isTrue();
    }

    @Test
    void rejectsEveryFlippedBitOfKeyAndSignature() {
        byte[] message = {1, 2, 3};
        SigningKeyPair keyPair = crypto.deriveSigningKeyPair(crypto.hash(message));
        byte[] signature = crypto.sign(keyPair, message);
        for (byte[] input : List.of(keyPair.publicKey(), signature)) {
            for (int bitIndex = 0; bitIndex < input.length * Byte.SIZE; bitIndex++) {
                byte mask = (byte) (1 << (bitIndex % Byte.SIZE));
                input[bitIndex / Byte.SIZE] ^= mask;
                assertThat(verifyWithBoth(keyPair.publicKey(), message, signature))
                        .isFalse();
                input[bitIndex / Byte.SIZE] ^= mask;
            }
        }
        assertThat(verifyWithBoth(keyPair.publicKey(), message, signature)).isTrue();
        if (ConscryptProvider.INSTANCE != null) {
            assertThat(new ConscryptEngine(ConscryptProvider.INSTANCE)
                            .verifyCofactorless(keyPair.publicKey(), message, signature))
                    .isTrue();
        }
    }

    private boolean verifyWithBoth(byte[] publicKey, byte[] message, byte[] signature) {
        boolean expected = Ed25519.verify(signature, 0, publicKey, 0, message, 0, message.length);
        assertThat(crypto.verify(publicKey, message, signature)).isEqualTo(expected);
        return expected;
    }

    /**
     * Returns an ordinary point, its sum with the point of order 2, the points of order 1, 2 and 4, and three
     * noncanonical encodings of those.
     */
    private List<Point> createPoints(int seedValue) throws NoSuchAlgorithmException {
        byte[] seed = encodeInteger(BigInteger.valueOf(seedValue));
        BigInteger scalar = decodeInteger(Arrays.copyOf(hashSha512(seed), CryptoSuite.KEY_BYTES))
                .andNot(BigInteger.valueOf(7))
                .clearBit(255)
                .setBit(254);
        BigInteger encoding = decodeInteger(crypto.deriveSigningKeyPair(seed).publicKey());
        // (x, y) + (0, -1) = (-x, -y)
        BigInteger negatedY = FIELD_PRIME.subtract(encoding.clearBit(SIGN_BIT_INDEX));
        return List.of(
                new Point(encoding, scalar),
                new Point(encoding.testBit(SIGN_BIT_INDEX) ? negatedY : negatedY.setBit(SIGN_BIT_INDEX), scalar),
                new Point(BigInteger.ONE, BigInteger.ZERO),
                new Point(FIELD_PRIME.subtract(BigInteger.ONE), BigInteger.ZERO),
                new Point(BigInteger.ZERO, BigInteger.ZERO),
                new Point(BigInteger.ONE.setBit(SIGN_BIT_INDEX), BigInteger.ZERO),
                new Point(FIELD_PRIME.add(BigInteger.ONE), BigInteger.ZERO),
                new Point(FIELD_PRIME, BigInteger.ZERO));
    }

    private static byte[] hashSha512(byte[] input) throws NoSuchAlgorithmException {
        return MessageDigest.getInstance("SHA-512").digest(input);
    }

    private static byte[] encodeInteger(BigInteger value) {
        return Arrays.reverse(BigIntegers.asUnsignedByteArray(CryptoSuite.KEY_BYTES, value));
    }

    private static BigInteger decodeInteger(byte[] bytes) {
        return new BigInteger(1, Arrays.reverse(bytes));
    }
}
