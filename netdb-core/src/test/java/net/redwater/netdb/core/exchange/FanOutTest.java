package net.redwater.netdb.core.exchange;

import static net.redwater.netdb.core.exchange.ExchangeNetwork.PAYLOAD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.testing.Datagram;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Completion, hedging, retransmission and blob transfer. All times are virtual. */
class FanOutTest {
    private final ExchangeNetwork network = new ExchangeNetwork(8);
    private final byte[] record = network.generateBytes(700);

    @BeforeEach
    void offerRecord() {
        network.setHandler(8, request -> request.reply(request.getPayload(), record));
    }

    @Test
    void pullsALostFragmentWithinTheTimeoutAfterLateRepliesHaveInflatedTheMargin() {
        byte[] largeRecord = network.generateBytes(4096);
        network.setHandler(8, request -> request.reply(request.getPayload(), largeRecord));
        for (int index = 0; index < 12; index++) {
            network.links.setDelayMillis(index % 2 == 0 ? 10 : 1000);
            network.sendRelayed(new Request(network.createTargets(8), List.of(), 0, null, false, 3000));
        }
        network.links.setDelayMillis(10);
        network.links.setFilter(datagram -> datagram.getType() != DatagramType.ATTACHMENT
                || network.findDatagrams(DatagramType.ATTACHMENT).size() > 1);

        Response response = network.sendRelayed(new Request(network.createTargets(8), List.of(), 1, null, false, 600));

        assertThat(getAttachments(response)).containsExactly(largeRecord);
    }

    @Test
    void transfersTheAttachmentOnceWithinTheRoundTripOfTheQuorum() {
        Endpoint fastest = network.floodfills.get(3).getEndpoint();
        network.links.setDelayFunction(datagram ->
                datagram.source().equals(fastest) || datagram.destination().equals(fastest) ? 10 : 50);

        Response response = network.sendRelayed(network.createLookup());

        assertThat(response.replies())
                .hasSize(5)
                .allSatisfy(reply -> assertThat(reply.payload()).isEqualTo(PAYLOAD));
        assertThat(response.replies().get(0).floodfill().endpoint()).isEqualTo(fastest);
        assertThat(getAttachments(response)).containsExactly(record);
        assertThat(network.findDatagrams(DatagramType.QUERY)).hasSize(7);
        assertThat(network.findDatagrams(DatagramType.ATTACHMENT)).hasSize(1);
        assertThat(network.getLatestDurationMillis()).isEqualTo(100);
    }

    @Test
    void relayWithoutTokensGetsTheAttachmentInTheReplyToOnePaddedQuery() {
        Request lookup =
                new Request(network.createTargets(0), network.createLookup().rules(), 1, null, false, 3000);

        assertThat(getAttachments(network.sendRelayed(lookup))).containsExactly(record);

        assertThat(network.findDatagrams(DatagramType.QUERY))
                .filteredOn(query -> query.bytes().length > 200)
                .hasSize(1);
        assertThat(network.findDatagrams(DatagramType.PULL)).isEmpty();
        assertThat(network.getLatestDurationMillis()).isEqualTo(20);
    }

    @Test
    void queriesASpareAtOnceWhenRefusalsLeaveTooFewTargets() {
        network.setHandler(3, request -> request.refuse(PAYLOAD));

        assertThat(network.sendRelayed(network.createLookup()).replies()).hasSize(8);
        assertThat(network.getLatestDurationMillis()).isEqualTo(40);
    }

    @Test
    void respondsOnceTheRulesCanNoLongerHoldAndNoReplyIsOnItsWay() {
        network.setHandler(4, IncomingRequest::shedHotKeyQuery);

        Response response = network.sendRelayed(network.createLookup());

        assertThat(response.refusals()).hasSize(4).allMatch(Response.Refusal::hotKey);
        assertThat(response.replies()).hasSize(4);
        assertThat(network.findDatagrams(DatagramType.QUERY)).hasSize(8);
        assertThat(network.getLatestDurationMillis()).isEqualTo(40);
    }

    @Test
    void silentTargetDelaysAFailedRequestOnlyUntilItIsLate() {
        network.setHandler(5, request -> {});
        network.setHandler(4, IncomingRequest::shedHotKeyQuery);

        assertThat(network.sendRelayed(network.createLookup()).refusals()).hasSize(4);
        assertThat(network.getLatestDurationMillis()).isEqualTo(250);
    }

    @Test
    void relayedReadEndsBeforeItsTimeoutOnceRepeatedQueriesAreLateToo() {
        network.setHandler(4, request -> {});

        assertThat(network.sendRelayed(network.createLookup()).replies()).hasSize(4);
        assertThat(network.findDatagrams(DatagramType.QUERY)).hasSize(8 + 4);
        assertThat(network.getLatestDurationMillis()).isLessThan(600);
    }

    @Test
    void relayedRetryOfAReadRepeatsNoQuery() {
        network.setHandler(4, request -> {});

        assertThat(network.sendRelayed(network.createLookup().withPriority(Priority.RETRY))
                        .replies())
                .hasSize(4);
        assertThat(network.findDatagrams(DatagramType.QUERY)).hasSize(8);
    }

    @Test
    void threeTargetsThatShedTheKeyDoNotPreventAQuorum() {
        network.setHandler(3, IncomingRequest::shedHotKeyQuery);

        assertThat(network.sendRelayed(network.createLookup()).replies()).hasSize(5);
    }

    @Test
    void redundantQueriesToSilentTargetsStopAtTheBudget() {
        network.setHandler(6, request -> {});
        network.floodfills
                .get(0)
                .exchange()
                .registerHandler(RequestType.LOOKUP, request -> request.reply(PAYLOAD, null));
        Supplier<byte[]> lookup = () -> network.origin
                .exchange()
                .createSealer()
                .sealRequest(network.createLookup())
                .encode();
        for (int count = 0; count < 1000; count++) {
            network.relayRequest(lookup.get(), response -> {});
            network.scheduler.advanceTime(1);
        }
        network.scheduler.advanceTime(Request.MAX_TIMEOUT_MILLIS);

        assertThat(network.findDatagrams(DatagramType.QUERY)).hasSizeBetween(7000 + 1, 7000 + 300);
    }

    @Test
    void groupThatIsSilentAsAWholeGetsNoFurtherQueryAndEndsARelayedReadEarly() {
        network.setHandler(8, request -> {});

        assertThat(network.sendRelayed(network.createLookup()).replies()).isEmpty();
        assertThat(network.findDatagrams(DatagramType.QUERY)).hasSize(7);
        assertThat(network.getLatestDurationMillis()).isLessThan(300);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 100, 400})
    void adaptsTheHedgeDelayToTheRoundTrip(int roundTripMillis) {
        network.links.setDelayMillis(roundTripMillis / 2);
        for (int count = 0; count < 20; count++) {
            network.sendRelayed(network.createLookup());
        }
        network.links.getCapturedDatagrams().clear();
        network.setHandler(3, request -> {});

        assertThat(network.sendRelayed(network.createLookup()).replies()).hasSize(5);

        List<Datagram> queries = network.findDatagrams(DatagramType.QUERY);
        assertThat(queries.get(7).sentAtMillis() - queries.get(0).sentAtMillis())
                .isBetween((long) roundTripMillis, roundTripMillis + 10L);
    }

    @Test
    void timesOutWithPartialRepliesAfterQueryingEachSilentTargetTwice() {
        network.setHandler(4, request -> {});

        Response response = network.sendDirect(network.createLookup());

        assertThat(response.replies()).hasSize(4);
        assertThat(getAttachments(response)).containsExactly(record);
        assertThat(network.findDatagrams(DatagramType.QUERY)).hasSize(8 + 4);
    }

    @Test
    void pullsFromTheNextOfferWhenAnAttachmentIsLate() {
        Endpoint withholding = network.floodfills.get(0).getEndpoint();
        network.links.setFilter(datagram -> datagram.getType() != DatagramType.ATTACHMENT
                || !datagram.source().equals(withholding));

        assertThat(getAttachments(network.sendRelayed(network.createLookup()))).containsExactly(record);
        // Two round trips of 20 ms, and the pull's timeout: its target's round trip and the initial margin of 60 ms.
        assertThat(network.getLatestDurationMillis()).isEqualTo(120);
    }

    @Test
    void respondsBeforeTheTimeoutWhenTheOnlyOfferIsNeverDelivered() {
        network.setHandler(8, request -> request.reply(PAYLOAD, null));
        network.setHandler(1, request -> request.reply(PAYLOAD, record));
        network.links.setFilter(datagram -> datagram.getType() != DatagramType.ATTACHMENT);

        Response response = network.sendRelayed(network.createLookup());

        assertThat(getAttachments(response)).isEmpty();
        assertThat(network.getLatestDurationMillis()).isLessThan(1500);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1202, 1203, 4096, Request.MAX_BLOB_BYTES})
    void transfersBlobsInBothDirections(int byteCount) {
        byte[] blob = network.generateBytes(byteCount);

        assertThat(getAttachments(echoBlob(blob))).containsExactly(blob);
    }

    @ParameterizedTest
    @EnumSource(names = {"QUERY", "REPLY", "PULL", "ATTACHMENT", "UPLOAD_REQUEST", "UPLOAD"})
    void recoversFromALostDatagramAndResendsOnlyMissingFragments(DatagramType lostType) {
        byte[] blob = network.generateBytes(4096);
        network.links.setFilter(datagram -> datagram.getType() != lostType
                || network.findDatagrams(lostType).size() > 1);

        assertThat(getAttachments(echoBlob(blob))).containsExactly(blob);
        for (DatagramType type : List.of(DatagramType.UPLOAD, DatagramType.ATTACHMENT)) {
            assertThat(network.findDatagrams(type)).hasSize(type == lostType ? 5 : 4);
        }
    }

    @Test
    void toleratesDuplicatedAndReorderedDatagrams() {
        byte[] blob = network.generateBytes(4096);
        SplittableRandom random = new SplittableRandom(2);
        Set<String> duplicated = new HashSet<>();
        network.links.setDelayFunction(datagram -> random.nextInt(1, 40));
        network.links.setFilter(datagram -> {
            if (duplicated.add(HexFormat.of().formatHex(datagram.bytes()))) {
                network.links.sendDatagram(datagram.source(), datagram.destination(), datagram.bytes());
            }
            return true;
        });

        assertThat(getAttachments(echoBlob(blob))).containsExactly(blob);
        network.scheduler.advanceTime(5000);
        assertThat(network.floodfills.get(0).host().getCounterValue("queries_received"))
                .isEqualTo(1);
    }

    @Test
    void supportsTheMaximumTargetCount() {
        ExchangeNetwork largeNetwork = new ExchangeNetwork(Request.MAX_TARGETS);
        largeNetwork.setHandler(Request.MAX_TARGETS, request -> request.reply(PAYLOAD, null));
        Request.CompletionRule allTargets = new Request.CompletionRule(-1, Request.MAX_TARGETS);

        Response response = largeNetwork.sendRelayed(
                new Request(largeNetwork.createTargets(30), List.of(allTargets), 0, null, false, 1000));

        assertThat(response.replies()).hasSize(Request.MAX_TARGETS);
    }

    @Test
    void cancelledRequestNeitherRetransmitsNorCallsBack() {
        List<Response> responses = new ArrayList<>();

        network.origin
                .exchange()
                .getDirectChannel()
                .send(network.createLookup(), responses::add)
                .cancel();
        network.scheduler.advanceTime(20);

        assertThat(responses).isEmpty();
        assertThat(network.scheduler.getPendingTaskCount()).isZero();
    }

    @Test
    void rejectsAnOversizedUploadByName() {
        assertThatThrownBy(() -> network.createStore(new byte[7000], false))
                .hasMessage("upload length is 7000, expected 0 to 6144");
    }

    private Response echoBlob(byte[] blob) {
        network.setHandler(1, request -> request.requestUpload(upload -> request.reply(PAYLOAD, upload)));
        return network.sendRelayed(
                new Request(network.createTargets(1).subList(0, 1), List.of(), 1, blob, false, 3000));
    }

    private static List<byte[]> getAttachments(Response response) {
        return response.replies().stream()
                .map(Response.Reply::attachment)
                .filter(Objects::nonNull)
                .toList();
    }
}
