package net.redwater.netdb.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a last relay gets one upload to 8 targets. Round trips take 20 ms. */
class UploadTest {
    private final ExchangeNetwork network = new ExchangeNetwork(8);
    private byte[] record = network.generateBytes(1000);
    private final Set<Integer> receiverIndexes = new HashSet<>();

    @BeforeEach
    void confirmUploads() {
        IntStream.range(0, 8)
                .forEach(index -> network.floodfills
                        .get(index)
                        .exchange()
                        .registerHandler(
                                RequestType.LOOKUP,
                                request -> request.requestUpload(upload -> {
                                    assertThat(upload).isEqualTo(record);
                                    receiverIndexes.add(index);
                                    request.reply(ExchangeNetwork.PAYLOAD, null);
                                })));
    }

    @Test
    void queriesCarryTheUploadOnceTheRelayHasAddressTokens() {
        assertThat(network.sendRelayed(network.createStore(record, false)).replies())
                .hasSize(8);
        assertThat(network.getLatestDurationMillis()).isEqualTo(40);
        network.links.getCapturedDatagrams().clear();

        assertThat(network.sendRelayed(network.createStore(record, false)).replies())
                .hasSize(8);

        assertThat(network.getLatestDurationMillis()).isEqualTo(20);
        assertThat(network.links.getCapturedDatagrams()).hasSize(2 * 8);
    }

    @Test
    void fragmentsOfALargeUploadFollowTheQueryAndOnlyALostOneIsRequested() {
        record = network.generateBytes(4096);
        network.sendRelayed(network.createStore(record, false));
        network.links.getCapturedDatagrams().clear();
        network.links.setFilter(datagram -> datagram.getType() != DatagramType.UPLOAD
                || network.findDatagrams(DatagramType.UPLOAD).size() > 1);

        assertThat(network.sendRelayed(network.createStore(record, false)).replies())
                .hasSize(8);

        assertThat(network.findDatagrams(DatagramType.UPLOAD_REQUEST)).hasSize(1);
        assertThat(network.findDatagrams(DatagramType.UPLOAD)).hasSize(8 * 4 + 1);
        assertThat(network.getLatestDurationMillis()).isEqualTo(90);
    }

    @Test
    void malformedUploadThatAHandlerTakesLaterIsCountedAndDropped() {
        network.sendRelayed(network.createStore(record, false));
        network.setHandler(
                1,
                request -> network.scheduler.schedule(
                        5,
                        () -> request.requestUpload(upload -> {
                            throw new MalformedMessageException("upload is invalid");
                        })));

        assertThat(network.sendRelayed(network.createStore(record, false)).replies())
                .hasSize(7);
        assertThat(network.floodfills.get(0).host().getCounterValue("malformed_datagrams"))
                .isEqualTo(1);
    }

    @Test
    void targetWhoseQueryWasLostGetsTheUploadAfterTheResponse() {
        network.links.setFilter(datagram -> network.links.getCapturedDatagrams().size() > 1);
        Request store = new Request(
                network.createTargets(8), List.of(new Request.CompletionRule(0xff, 6)), 0, record, false, 1200);

        assertThat(network.sendRelayed(store).replies()).hasSize(6);
        assertThat(receiverIndexes).hasSize(7);
        network.scheduler.advanceTime(1000);

        assertThat(receiverIndexes).hasSize(8);
        assertThat(network.scheduler.getPendingTaskCount()).isZero();
    }

    /** Bug 542. */
    @Test
    void targetThatMissesTheRepetitionTooGetsTheUpload() {
        network.links.setFilter(datagram -> !datagram.destination()
                        .equals(network.links.getCapturedDatagrams().get(0).destination())
                || network.links.getCapturedDatagrams().stream()
                                .filter(earlier -> earlier.destination().equals(datagram.destination()))
                                .count()
                        > 2);
        Request store = new Request(
                network.createTargets(8), List.of(new Request.CompletionRule(0xff, 6)), 0, record, false, 1200);

        network.sendRelayed(store);
        assertThat(receiverIndexes).hasSize(7);
        network.scheduler.advanceTime(1200);

        assertThat(receiverIndexes).hasSize(8);
    }

    @Test
    void thinRelayUploadsOneCopyIfAllTargetsReplyWithinARound() {
        network.limitRelayBandwidth(32_000);
        network.setHandler(8, request -> {
            assertThat(request.isUploadSentToAll()).isFalse();
            request.requestUpload(upload -> {});
            network.scheduler.schedule(300, () -> request.reply(ExchangeNetwork.PAYLOAD, null));
        });

        assertThat(network.sendRelayed(network.createStore(record, false)).replies())
                .hasSize(8);
        assertThat(network.findDatagrams(DatagramType.UPLOAD)).hasSize(1);
    }

    @Test
    void thinRelayDoublesTheUploadedCopiesWhileTargetsWait() {
        network.limitRelayBandwidth(32_000);

        network.sendRelayed(network.createStore(record, false));

        assertThat(network.findDatagrams(DatagramType.UPLOAD))
                .extracting(datagram -> datagram.sentAtMillis() - ExchangeNetwork.START_MILLIS)
                .containsExactly(20L, 520L, 1020L, 1020L, 1520L, 1520L, 1520L, 1520L);
    }

    @Test
    void thinRelayUploadsToAllTargetsAtOnceIfRequested() {
        network.limitRelayBandwidth(32_000);

        assertThat(network.sendRelayed(network.createStore(record, true)).replies())
                .hasSize(8);
        assertThat(network.getLatestDurationMillis()).isEqualTo(40);
    }
}
