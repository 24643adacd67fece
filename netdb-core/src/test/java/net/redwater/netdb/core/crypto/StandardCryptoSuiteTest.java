package net.redwater.netdb.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class StandardCryptoSuiteTest {
    private static final byte[] MESSAGE = "message".getBytes(StandardCharsets.UTF_8);

    private final CryptoSuite crypto = new StandardCryptoSuite();
    private final byte[] key = crypto.hash(MESSAGE);

    @Test
    void opensTheSameCiphertextRepeatedly() {
        byte[] ciphertext = crypto.seal(key, 7, MESSAGE, MESSAGE);

        assertThat(crypto.seal(key, 7, MESSAGE, MESSAGE)).isEqualTo(ciphertext);
        assertThat(crypto.open(key, 7, MESSAGE, ciphertext)).isEqualTo(MESSAGE);
        assertThat(crypto.open(key, 7, MESSAGE, ciphertext)).isEqualTo(MESSAGE);
    }

    @Test
    void rejectsForgeriesAndStaysUsable() {
        byte[] ciphertext = crypto.seal(key, 7, MESSAGE, MESSAGE);

        assertThat(crypto.open(key, 8, MESSAGE, ciphertext)).isNull();
        assertThat(crypto.open(key, 7, new byte[0], ciphertext)).isNull();
        assertThat(crypto.open(key, 7, MESSAGE, new byte[3])).isNull();
        assertThat(crypto.open(key, 7, MESSAGE, ciphertext)).isEqualTo(MESSAGE);
    }

    @Test
    void keystreamChangesOnlyItsRangeAndIsItsOwnInverse() {
        byte[] data = new byte[300];

        crypto.applyKeystream(key, 1, data, 10, 280);
        assertThat(data).startsWith(new byte[10]).endsWith(new byte[10]).isNotEqualTo(new byte[300]);

        crypto.applyKeystream(key, 1, data, 10, 280);
        assertThat(data).isEqualTo(new byte[300]);
    }

    @Test
    void verifiesOnlyTheSignedMessage() {
        SigningKeyPair keyPair = crypto.deriveSigningKeyPair(key);
        byte[] signature = crypto.sign(keyPair, MESSAGE);

        assertThat(crypto.verify(keyPair.publicKey(), MESSAGE, signature)).isTrue();
        assertThat(crypto.verify(keyPair.publicKey(), key, signature)).isFalse();
    }

    @Test
    void rejectsTheIdentityPointAsSigningKey() {
        byte[] identityPoint = Arrays.copyOf(new byte[] {1}, CryptoSuite.KEY_BYTES);

        assertThat(crypto.verify(identityPoint, MESSAGE, Arrays.copyOf(identityPoint, CryptoSuite.SIGNATURE_BYTES)))
                .isFalse();
    }

    @Test
    void jdkCiphersMatchTheDefaultCiphers() {
        ChaChaEngine jdkEngine = new ChaChaEngine(null);
        RandomGenerator random = new SplittableRandom(1);
        for (int length = 0; length < 1300; length += 13) {
            // Nonces repeat, also with other operations in between.
            long nonce = random.nextLong(-1, 2);
            byte[] associatedData = new byte[random.nextInt(3) * 16];
            byte[] plaintext = new byte[length];
            random.nextBytes(plaintext);

            byte[] ciphertext = crypto.seal(key, nonce, associatedData, plaintext);
            assertThat(jdkEngine.seal(key, nonce, associatedData, plaintext)).isEqualTo(ciphertext);
            assertThat(jdkEngine.open(key, nonce, MESSAGE, ciphertext)).isNull();
            assertThat(jdkEngine.open(key, nonce, associatedData, ciphertext)).isEqualTo(plaintext);
            assertThat(crypto.open(key, nonce, MESSAGE, ciphertext)).isNull();
            assertThat(crypto.open(key, nonce, associatedData, ciphertext)).isEqualTo(plaintext);

            byte[] data = ciphertext.clone();
            crypto.applyKeystream(key, nonce, data, 5, length);
            jdkEngine.applyKeystream(key, nonce, data, 5, length);
            assertThat(data).isEqualTo(ciphertext);
        }
    }
}
