package net.redwater.netdb.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cached secrets: what they save, and that they link no more than one tunnel. */
class SessionTest {
    private final ExchangeNetwork network = new ExchangeNetwork(8);
    private final Request request = new Request(network.createTargets(8), List.of(), 0, null, false, 1000);

    @BeforeEach
    void echoPayload() {
        network.setHandler(8, query -> query.reply(query.getPayload(), null));
    }

    @Test
    void eachFloodfillCostsATunnelOneKeyAgreementOnEachSide() {
        RequestSealer sealer = network.origin.exchange().createSealer();
        for (int count = 0; count < 5; count++) {
            SealedRequest sealed = sealer.sealRequest(request);
            assertThat(sealed.openResponse(network.relayRequest(sealed.encode()))
                            .replies())
                    .hasSize(8);
        }

        assertThat(network.agreementCount).isEqualTo(2 * 8);
    }

    @Test
    void onlyTheDirectRequestsOfAFloodfillShareAKey() {
        ExchangeNetwork.Peer floodfill = network.floodfills.get(0);
        for (int count = 0; count < 2; count++) {
            network.sendRelayed(request);
            network.sendDirect(request);
            floodfill.exchange().getDirectChannel().send(request, response -> {});
        }
        network.scheduler.advanceTime(600_000);
        floodfill.exchange().getDirectChannel().send(request, response -> {});

        assertThat(network.findDatagrams(DatagramType.QUERY).stream()
                        .map(datagram -> ByteBuffer.wrap(
                                QueryDatagram.decode(datagram.bytes()).ephemeralKey()))
                        .distinct())
                .hasSize(2 + 2 + 1)
                .containsOnlyOnce(ByteBuffer.wrap(floodfill.getContact().encryptionKey()));
    }

    @Test
    void nonceDoesNotShowHowManyRequestsATunnelSentInEarlierSeconds() {
        RequestSealer sealer = network.origin.exchange().createSealer();
        Set<Long> nonces = new HashSet<>();
        for (int count = 0; count < 100; count++) {
            assertThat(nonces.add(sealer.sealRequest(request).getPlan().nonce()))
                    .isTrue();
        }
        network.scheduler.advanceTime(1000);

        assertThat((int) sealer.sealRequest(request).getPlan().nonce()).isEqualTo((int) network.origin
                .exchange()
                .createSealer()
                .sealRequest(request)
                .getPlan()
                .nonce());
    }

    @Test
    void targetsThatShareAnEncryptionKeyGetDifferentQueryKeys() {
        Request.Target target = request.targets().get(0);
        FanOutPlan plan = network.origin
                .exchange()
                .createSealer()
                .sealRequest(new Request(List.of(target, target), List.of(), 0, null, false, 1000))
                .getPlan();

        assertThat(plan.targets().get(0).maskedSecret())
                .isNotEqualTo(plan.targets().get(1).maskedSecret());
    }

    @Test
    void eachTargetGetsItsOwnPayload() {
        List<Request.Target> targets = IntStream.range(0, 8)
                .mapToObj(index -> new Request.Target(
                        network.floodfills.get(index).getContact(),
                        RequestType.LOOKUP.createWriter().writeU8(index % 3).toByteArray(),
                        false))
                .toList();

        assertThat(network.sendRelayed(new Request(targets, List.of(), 0, null, false, 1000))
                        .replies())
                .extracting(reply -> (int) reply.payload()[1])
                .containsExactly(0, 1, 2, 0, 1, 2, 0, 1);
    }

    @Test
    void cacheIsBoundedAndKeepsWhatIsInUse() {
        SecretCache cache = new SecretCache(network.origin.host().getEnvironment(), 256);
        List<byte[]> keys = Stream.generate(() -> network.generateBytes(CryptoSuite.KEY_BYTES))
                .limit(2000)
                .toList();
        for (byte[] key : keys) {
            cache.addSecret(cache.computeTag(key), key);
            assertThat(cache.findSecret(cache.computeTag(keys.get(0)))).isEqualTo(keys.get(0));
        }

        assertThat(keys)
                .filteredOn(key -> cache.findSecret(cache.computeTag(key)) != null)
                .hasSize(256)
                .allSatisfy(key ->
                        assertThat(cache.findSecret(cache.computeTag(key))).isEqualTo(key));
    }
}
