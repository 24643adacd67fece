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
    void portableEngineAgreesWithTheDefaultEngine() {
        RandomGenerator random = new SplittableRandom(1);
        X25519Engine portable = new PortableX25519Engine();
        X25519KeyPair first = portable.generateKeyPair(random);
        AgreementKeyPair second = crypto.generateAgreementKeyPair(random);
        byte[] lowOrderKey = new byte[CryptoSuite.KEY_BYTES];

        assertThat(portable.agree(first, second.getPublicKey()))
                .isNotNull()
                .isEqualTo(crypto.agree(second, first.publicKey()));
        assertThat(portable.agree(first, lowOrderKey)).isNull();
        assertThat(crypto.agree(second, lowOrderKey)).isNull();
    }
}
