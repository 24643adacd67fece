package net.redwater.netdb.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class AwsLcTest {
    /** Otherwise a dependency update could select the portable engines unnoticed. */
    @Test
    void loadsTheNativeLibraries() {
        assertThat(AwsLc.INSTANCE).isNotNull();
        assertThat(ConscryptProvider.INSTANCE).isNotNull();
    }

    @Test
    @Timeout(60)
    void releasesEveryNativeKeyOnce() throws InterruptedException {
        AwsLc library = AwsLc.loadLibrary();
        useOneKeyPair(library);

        while (library.getLiveKeyCount() != 0) {
            System.gc();
            Thread.sleep(10);
        }
    }

    private static void useOneKeyPair(AwsLc library) {
        X25519Engine engine = new AwsLcX25519Engine(library);
        X25519KeyPair keyPair = engine.deriveKeyPair(new StandardCryptoSuite().hash());
        byte[] zeros = new byte[CryptoSuite.KEY_BYTES];

        assertThat(engine.agree(keyPair, zeros)).isNull();
        assertThat(library.verifyEd25519(keyPair.getPublicKey(), zeros, new byte[CryptoSuite.SIGNATURE_BYTES]))
                .isFalse();

        assertThat(library.getLiveKeyCount()).isEqualTo(1);
        assertThat(engine.agree(keyPair, keyPair.getPublicKey())).isNotNull();
    }
}
