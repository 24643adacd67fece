package net.redwater.netdb.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.AgreementKeyPair;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs one contract against the stand-in and the production suite, so that the core cannot tell them apart. */
class StandInCryptoSuiteTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] key = generateBytes(CryptoSuite.KEY_BYTES);
    private final byte[] message = generateBytes(45);

    static List<CryptoSuite> createSuites() {
        return List.of(new StandInCryptoSuite(), new StandardCryptoSuite());
    }

    @ParameterizedTest
    @MethodSource("createSuites")
    void hmacDependsOnEveryBitAndTheLengthButNotOnPartBoundaries(CryptoSuite crypto) {
        byte[] digest = crypto.hmac(key, message);

        assertThat(crypto.hmac(key, Arrays.copyOf(message, 3), Arrays.copyOfRange(message, 3, 45)))
                .hasSize(CryptoSuite.HASH_BYTES)
                .isEqualTo(digest);
        assertThat(crypto.hmac(key, new byte[1])).isNotEqualTo(crypto.hmac(key, new byte[2]));
        assertThat(flipEachBit(message).map(altered -> crypto.hmac(key, altered)))
                .doesNotContain(digest);
        assertThat(flipEachBit(key).map(otherKey -> crypto.hmac(otherKey, message)))
                .doesNotContain(crypto.hmac(key, message));
    }

    @ParameterizedTest
    @MethodSource("createSuites")
    void verifiesOnlyTheOwnersSignatureOfTheSameMessage(CryptoSuite crypto) {
        SigningKeyPair owner = crypto.deriveSigningKeyPair(key);
        byte[] signature = crypto.sign(owner, message);
        byte[] forgedSignature = crypto.sign(new SigningKeyPair(generateBytes(32), owner.publicKey()), message);

        assertThat(signature).hasSize(CryptoSuite.SIGNATURE_BYTES);
        assertThat(crypto.verify(owner.publicKey(), message, signature)).isTrue();
        assertThat(crypto.verify(owner.publicKey(), message, forgedSignature)).isFalse();
        assertThat(flipEachBit(message)).noneMatch(altered -> crypto.verify(owner.publicKey(), altered, signature));
        assertThat(flipEachBit(signature)).noneMatch(altered -> crypto.verify(owner.publicKey(), message, altered));
    }

    @ParameterizedTest
    @MethodSource("createSuites")
    void agreementIsSymmetricAndSpecificToThePair(CryptoSuite crypto) {
        AgreementKeyPair responder = crypto.deriveAgreementKeyPair(key);
        AgreementKeyPair initiator = crypto.generateAgreementKeyPair(random);

        assertThat(crypto.agree(initiator, responder.getPublicKey()))
                .hasSize(CryptoSuite.KEY_BYTES)
                .isEqualTo(crypto.agree(responder, initiator.getPublicKey()))
                .isNotEqualTo(crypto.agree(crypto.generateAgreementKeyPair(random), responder.getPublicKey()));
        assertThat(crypto.agree(responder, new byte[CryptoSuite.KEY_BYTES])).isNull();
    }

    @ParameterizedTest
    @MethodSource("createSuites")
    void opensOnlyUnalteredCiphertextsWithTheSameKeyNonceAndAssociatedData(CryptoSuite crypto) {
        byte[] associatedData = generateBytes(5);
        byte[] ciphertext = crypto.seal(key, 7, associatedData, message);

        assertThat(ciphertext).hasSize(message.length + CryptoSuite.TAG_BYTES);
        assertThat(crypto.open(key, 7, associatedData, ciphertext)).isEqualTo(message);
        assertThat(crypto.open(key, 8, associatedData, ciphertext)).isNull();
        assertThat(crypto.open(key, 7, new byte[0], ciphertext)).isNull();
        assertThat(crypto.open(key, 7, associatedData, new byte[3])).isNull();
        assertThat(flipEachBit(key)).allMatch(altered -> crypto.open(altered, 7, associatedData, ciphertext) == null);
        assertThat(flipEachBit(ciphertext)).allMatch(altered -> crypto.open(key, 7, associatedData, altered) == null);
    }

    @ParameterizedTest
    @MethodSource("createSuites")
    void keystreamStartsAtTheOffsetAndLeavesOtherBytesUnchanged(CryptoSuite crypto) {
        byte[] data = message.clone();
        crypto.applyKeystream(key, 1, data, 3, 21);
        byte[] range = Arrays.copyOfRange(data, 3, 24);

        assertThat(data).isNotEqualTo(message);
        crypto.applyKeystream(key, 1, range, 0, range.length);
        System.arraycopy(range, 0, data, 3, range.length);
        assertThat(data).isEqualTo(message);
    }

    private static Stream<byte[]> flipEachBit(byte[] bytes) {
        return IntStream.range(0, bytes.length * Byte.SIZE).mapToObj(bitIndex -> {
            byte[] altered = bytes.clone();
            altered[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            return altered;
        });
    }

    private byte[] generateBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return bytes;
    }
}
