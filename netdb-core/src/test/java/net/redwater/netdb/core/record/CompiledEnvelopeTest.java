package net.redwater.netdb.core.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.runtime.Environment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Forces the inlining with which JDK 17 miscompiled {@link ClientEnvelope#open} on processors with AVX-512 (bug 81). */
final class CompiledEnvelopeTest {
    private static final List<String> COMPILE_COMMANDS = List.of(
            "quiet",
            "inline,*ByteReader::readBytes",
            "inline,*Arrays::copyOfRange",
            "inline,*ClientEnvelope::applyMask",
            "dontinline,*ByteReader::readLong",
            "dontinline,*ByteReader::skip",
            "dontinline,*ClientKey::deriveKeyPair",
            "dontinline,*CryptoSuite::hmac",
            "dontinline,*CryptoSuite::open");

    @Test
    @Timeout(300)
    void authorizedClientOpensEveryEnvelopeAfterCompilation() throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-Xbatch",
                "-XX:CompileThresholdScaling=0.1"));
        COMPILE_COMMANDS.forEach(compileCommand -> command.add("-XX:CompileCommand=" + compileCommand));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), CompiledEnvelopeTest.class.getName()));

        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("failure count: 0");
    }

    public static void main(String[] arguments) {
        CryptoSuite crypto = new StandardCryptoSuite();
        Environment environment = new Environment(null, null, new Random(1), crypto, null, null, null);
        ClientKey clientKey = ClientKey.of(new byte[CryptoSuite.KEY_BYTES]);
        ServiceIdentity service = ServiceIdentity.derive(crypto, new byte[CryptoSuite.KEY_BYTES]);
        AuthorizedAddress target = new AuthorizedAddress(service.address(), clientKey);
        List<byte[]> envelopes = IntStream.range(0, 20)
                .mapToObj(index -> ClientEnvelope.seal(
                        environment, service, List.of(clientKey.derivePublicKey(crypto)), new byte[400]))
                .toList();
        long failureCount = IntStream.range(0, 3000)
                .filter(index -> ClientEnvelope.open(crypto, target, envelopes.get(index % envelopes.size())) == null)
                .count();
        System.out.println("failure count: " + failureCount);
    }
}
