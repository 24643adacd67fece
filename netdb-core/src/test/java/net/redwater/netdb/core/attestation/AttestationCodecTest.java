package net.redwater.netdb.core.attestation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.MalformedMessageException;

class AttestationCodecTest {
    @Property(seed = "1", tries = 200)
    void messagesSurviveARoundTrip(@ForAll long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        RoutingKey routingKey = new RoutingKey(random.nextLong(), random.nextLong());
        ProxyQuery proxyQuery = new ProxyQuery(
                routingKey,
                generateBytes(random, ProxyQuery.NONCE_BYTES),
                new VersionStamp(seed & RecordHeader.MAX_INTEGER, 2),
                random.nextInt(101));
        AttestQuery attestQuery = new AttestQuery(
                new Challenge(routingKey, generateBytes(random, MerkleTree.NODE_BYTES)),
                new VersionStamp(new Rank(random.nextInt(2), 1, 2, seed & RecordHeader.MAX_INTEGER), 1),
                random.nextInt(AttestQuery.MAX_LOOKUP_COUNT + 1));
        AttestReply reply = new AttestReply(generateAttestation(random), BatchWindow.clampMillis(seed));
        ProxyAnswer answer = generateAnswer(random);

        assertThat(ProxyQuery.decode(proxyQuery.encode()))
                .usingRecursiveComparison()
                .isEqualTo(proxyQuery);
        assertThat(AttestQuery.decode(attestQuery.encode()))
                .usingRecursiveComparison()
                .isEqualTo(attestQuery);
        assertThat(AttestReply.decode(reply.encode()))
                .usingRecursiveComparison()
                .isEqualTo(reply);
        assertThat(ProxyAnswer.decode(answer.encode()).encode()).isEqualTo(answer.encode());
    }

    @Property(seed = "2")
    void arbitraryBytesThrowOnlyMalformedMessageException(@ForAll byte[] bytes) {
        assertParsedOrMalformed(bytes);
    }

    @Property(seed = "3")
    void damagedAnswersThrowOnlyMalformedMessageException(@ForAll long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        byte[] bytes = generateAnswer(random).encode();
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        assertParsedOrMalformed(Arrays.copyOf(bytes, random.nextInt(bytes.length + 1)));
    }

    private static void assertParsedOrMalformed(byte[] bytes) {
        List<Consumer<byte[]>> parsers =
                List.of(ProxyQuery::decode, AttestQuery::decode, AttestReply::decode, ProxyAnswer::decode);
        for (Consumer<byte[]> parser : parsers) {
            assertThat(catchThrowable(() -> parser.accept(bytes)))
                    .matches(thrown -> thrown == null || thrown instanceof MalformedMessageException);
        }
    }

    private static ProxyAnswer generateAnswer(RandomGenerator random) {
        return new ProxyAnswer(
                random.nextInt(BatchWindow.MIN_MILLIS, BatchWindow.MAX_MILLIS),
                Stream.generate(() -> generateBytes(random, MerkleTree.NODE_BYTES))
                        .limit(random.nextInt(MerkleTree.MAX_DEPTH + 1))
                        .toList(),
                Stream.generate(() -> generateAttestation(random))
                        .limit(random.nextInt(17))
                        .toList(),
                generateBytes(random, random.nextInt(300)));
    }

    private static Attestation generateAttestation(RandomGenerator random) {
        return new Attestation(
                new DirectoryReply.Answer(
                        new VersionStamp(new Rank(random.nextInt(2), 1, 2, 3), random.nextLong()),
                        random.nextInt(1, 4),
                        random.nextBoolean(),
                        new Referral(random.nextInt(Referral.MAX_PROXY_COUNT + 1), random.nextInt(101)),
                        random.nextLong(),
                        HotKeyList.EMPTY,
                        false,
                        random.nextBoolean()),
                generateBytes(random, CryptoSuite.KEY_BYTES),
                generateBytes(random, CryptoSuite.SIGNATURE_BYTES));
    }

    private static byte[] generateBytes(RandomGenerator random, int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return bytes;
    }
}
