package net.redwater.netdb.core.exchange;

import static net.redwater.netdb.core.exchange.ExchangeNetwork.PAYLOAD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.testing.Datagram;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Authentication, the bounds of R13, and the limits of a last relay. */
class ExchangeGuardTest {
    private final ExchangeNetwork network = new ExchangeNetwork(8);
    private final Contact floodfill = network.floodfills.get(0).getContact();
    private final Endpoint thirdParty = network.links.addHost().getEndpoint();
    private final byte[] blob = network.generateBytes(Request.MAX_BLOB_BYTES);
    private final Request singleRequest = Request.createSingle(floodfill, PAYLOAD, 3000);

    @BeforeEach
    void offerBlob() {
        network.setHandler(8, request -> request.reply(PAYLOAD, blob));
    }

    @Test
    void relayQueriesOnlyFloodfills() {
        Contact unlisted = network.addPeer().getContact();
        List<Request.Target> targets =
                List.of(new Request.Target(unlisted, PAYLOAD, false), new Request.Target(floodfill, PAYLOAD, false));

        Response response = network.sendRelayed(new Request(targets, List.of(), 0, null, false, 3000));

        assertThat(network.countBytesTo(unlisted.endpoint())).isZero();
        assertThat(response.replies()).extracting(Response.Reply::floodfill).containsExactly(floodfill);
    }

    @Test
    void relayIgnoresTheEndpointThatTheOriginNames() {
        Contact redirected = new Contact(floodfill.routerKey(), floodfill.encryptionKey(), thirdParty);

        assertThat(network.sendRelayed(Request.createSingle(redirected, PAYLOAD, 3000))
                        .replies())
                .hasSize(1);
        assertThat(network.countBytesTo(thirdParty)).isZero();
    }

    @Test
    void relayAtItsLimitRespondsWithoutRepliesAndRecovers() {
        network.links.setFilter(datagram -> false);
        byte[] encodedRequest = network.origin
                .exchange()
                .createSealer()
                .sealRequest(singleRequest)
                .encode();
        for (int count = 0; count < Exchange.MAX_RELAYED_REQUESTS; count++) {
            network.relayRequest(encodedRequest, response -> {});
        }

        assertThat(network.sendRelayed(singleRequest).replies()).isEmpty();
        assertThat(network.findDatagrams(DatagramType.QUERY)).hasSize(Exchange.MAX_RELAYED_REQUESTS);

        network.scheduler.advanceTime(Request.MAX_TIMEOUT_MILLIS);
        network.links.setFilter(datagram -> true);
        assertThat(network.sendRelayed(singleRequest).replies()).hasSize(1);
    }

    @Test
    void relayRefusesRequestsWhileAttachmentsFillItsMemory() {
        // The fifth target never replies, so each request holds four attachments until its timeout.
        Endpoint silentEndpoint = network.floodfills.get(4).getEndpoint();
        network.links.setFilter(datagram -> !datagram.destination().equals(silentEndpoint));
        Request request = new Request(network.createTargets(5), List.of(), 4, null, false, Request.MAX_TIMEOUT_MILLIS);
        RequestSealer sealer = network.origin.exchange().createSealer();
        for (int count = 0; count < Exchange.MAX_RELAYED_BYTES / (2 * 4 * Request.MAX_BLOB_BYTES) + 1; count++) {
            network.relayRequest(sealer.sealRequest(request).encode(), response -> {});
        }

        network.scheduler.advanceTime(1000);
        assertThat(network.relay.exchange().canRelay()).isFalse();

        network.scheduler.advanceTime(Request.MAX_TIMEOUT_MILLIS);
        assertThat(network.relay.exchange().canRelay()).isTrue();
    }

    @Test
    void responseOmitsAttachmentsBeyondItsSizeLimit() {
        SealedRequest request = network.origin
                .exchange()
                .createSealer()
                .sealRequest(new Request(network.createTargets(8), List.of(), 8, null, false, 3000));

        byte[] response = network.relayRequest(request.encode());

        assertThat(network.findDatagrams(DatagramType.PULL)).hasSize(Exchange.MAX_RELAYED_ATTACHMENTS);
        assertThat(response).hasSizeLessThanOrEqualTo(SealedRequest.MAX_RESPONSE_BYTES);
        assertThat(request.openResponse(response).replies())
                .hasSize(8)
                .filteredOn(reply -> reply.attachment() != null)
                .hasSize(2);
    }

    @Test
    void unvalidatedSourceReceivesAtMostThreeTimesTheQuery() {
        byte[] smallestPayload = RequestType.LOOKUP.createWriter().toByteArray();
        FanOutPlan plan = network.origin
                .exchange()
                .createSealer()
                .sealRequest(new Request(
                        List.of(new Request.Target(floodfill, smallestPayload, false)), List.of(), 1, blob, true, 3000))
                .getPlan();
        QueryDatagram query = plan.createQuery(0, 1, 0, AddressTokens.NONE, null);
        int maxPayloadBytes = QueryDatagram.getMaxReplyPayloadBytes(query.sealedPayload());
        network.setHandler(1, request -> {
            request.requestUpload(upload -> {});
            assertThatThrownBy(() -> request.reply(new byte[maxPayloadBytes + 1], null))
                    .isInstanceOf(IllegalArgumentException.class);
            request.reply(new byte[maxPayloadBytes], blob);
        });

        sendToFloodfill(thirdParty, query.encode());
        sendToFloodfill(thirdParty, new FragmentRequest(1, 0, 0xff).encode(DatagramType.PULL));
        network.scheduler.advanceTime(10_000);

        assertThat(network.countBytesTo(thirdParty)).isBetween(3 * query.getLength() - 8, 3 * query.getLength());
    }

    @Test
    void paddedQueryPullsOnlyAnAttachmentThatKeepsItsRepliesWithinThreeTimesItsSize() {
        byte[] smallestPayload = RequestType.LOOKUP.createWriter().toByteArray();
        Request request = Request.createSingle(floodfill, smallestPayload, 3000);
        int maxReplyBytes = 0;
        for (int attachmentBytes = 1100; attachmentBytes < 1300; attachmentBytes++) {
            byte[] attachment = new byte[attachmentBytes];
            network.setHandler(1, incoming -> {
                incoming.requestUpload(upload -> {});
                incoming.reply(PAYLOAD, attachment);
            });
            Endpoint source = network.links.addHost().getEndpoint();
            byte[] query = createQuery(request, QueryDatagram.PULL_FLAG, AddressTokens.NONE);

            sendToFloodfill(source, query);

            assertThat(network.countBytesTo(source)).isBetween(1, 3 * query.length);
            maxReplyBytes = Math.max(maxReplyBytes, network.countBytesTo(source));
        }
        assertThat(maxReplyBytes).isGreaterThan(1200);
    }

    @Test
    void shorterDatagramWithTheSameIdDoesNotRepeatTheReply() {
        sendToFloodfill(thirdParty, createQuery(singleRequest, 0, AddressTokens.NONE));
        byte[] smallestPayload = RequestType.LOOKUP.createWriter().toByteArray();
        sendToFloodfill(
                thirdParty, createQuery(Request.createSingle(floodfill, smallestPayload, 100), 0, AddressTokens.NONE));

        assertThat(network.findDatagrams(DatagramType.REPLY)).hasSize(1);
    }

    @Test
    void tokenPullsAnAttachmentOnlyToItsOwnAddressAndUntilItExpires() {
        network.sendDirect(singleRequest);
        long token = ReplyDatagram.decode(
                        network.findDatagrams(DatagramType.REPLY).get(0).bytes())
                .token();
        network.scheduler.advanceTime(AddressTokens.LIFETIME_MILLIS - 1000);
        network.links.getCapturedDatagrams().clear();

        sendToFloodfill(thirdParty, createQuery(singleRequest, QueryDatagram.PULL_FLAG, token));
        assertThat(network.findDatagrams(DatagramType.ATTACHMENT)).isEmpty();
        sendToFloodfill(network.origin.getEndpoint(), createQuery(singleRequest, QueryDatagram.PULL_FLAG, token));
        assertThat(network.findDatagrams(DatagramType.ATTACHMENT)).hasSize(6);
        network.scheduler.advanceTime(AddressTokens.LIFETIME_MILLIS + 1000);
        sendToFloodfill(network.origin.getEndpoint(), createQuery(singleRequest, QueryDatagram.PULL_FLAG, token));
        assertThat(network.findDatagrams(DatagramType.ATTACHMENT)).hasSize(6);
    }

    @Test
    void uploadInAQueryWithoutTheAddressTokenIsIgnored() {
        network.setHandler(8, request -> request.requestUpload(upload -> request.reply(PAYLOAD, null)));
        FanOutPlan plan = network.origin
                .exchange()
                .createSealer()
                .sealRequest(network.createStore(PAYLOAD, true))
                .getPlan();

        sendToFloodfill(thirdParty, plan.createQuery(0, 1, 0, 1, plan.upload()).encode());

        assertThat(network.findDatagrams(DatagramType.REPLY)).isEmpty();
        assertThat(network.findDatagrams(DatagramType.UPLOAD_REQUEST)).hasSize(1);
    }

    @Test
    void relayRejectsARequestWhoseSharedPayloadWouldMultiply() {
        byte[] payload = Arrays.copyOf(PAYLOAD, Request.MAX_PAYLOAD_BYTES);
        List<Request.Target> targets = Request.Target.createAll(
                network.floodfills.stream()
                        .map(ExchangeNetwork.Peer::getContact)
                        .toList(),
                payload);
        FanOutPlan plan = network.origin
                .exchange()
                .createSealer()
                .sealRequest(new Request(targets, List.of(), 0, null, false, 100))
                .getPlan();

        assertThatThrownBy(() -> network.relayRequest(plan.encode()))
                .hasMessage("total payload length is 8328, expected 0 to 8192");
    }

    @Test
    void truncatedAttachmentOfOneTargetDoesNotSpoilTheResponse() {
        network.setHandler(8, request -> request.reply(PAYLOAD, PAYLOAD));
        network.links.setFilter(datagram -> {
            if (datagram.getType() == DatagramType.PULL
                    && datagram.destination().equals(floodfill.endpoint())) {
                int queryId = FragmentRequest.decode(datagram.bytes()).queryId();
                byte[] fragment = new BlobFragment(queryId, 0, 0, 1, new byte[1]).encode(DatagramType.ATTACHMENT);
                network.links.sendDatagram(floodfill.endpoint(), datagram.source(), fragment);
            }
            return true;
        });

        assertThat(network.sendRelayed(network.createLookup()).replies()).anyMatch(reply -> reply.attachment() != null);
    }

    @Test
    void replayedPullIsServedOnlyToItsSourceAndABoundedNumberOfTimes() {
        network.sendDirect(singleRequest);
        byte[] pull = network.findDatagrams(DatagramType.PULL).get(0).bytes();
        int fragmentCount = network.findDatagrams(DatagramType.ATTACHMENT).size();

        for (int count = 0; count < 10; count++) {
            sendToFloodfill(thirdParty, pull);
            sendToFloodfill(network.origin.getEndpoint(), pull);
        }

        assertThat(network.countBytesTo(thirdParty)).isZero();
        assertThat(network.findDatagrams(DatagramType.ATTACHMENT))
                .hasSize(FragmentRequest.MAX_COUNT_PER_BLOB * fragmentCount);
    }

    @Test
    void uploadWithoutTheAddressTokenIsIgnored() {
        network.setHandler(8, request -> request.requestUpload(upload -> request.reply(PAYLOAD, null)));
        network.links.setFilter(datagram -> {
            if (datagram.getType() == DatagramType.UPLOAD) {
                datagram.bytes()[1 + Integer.BYTES] ^= 1;
            }
            return true;
        });

        assertThat(network.sendDirect(network.createStore(PAYLOAD, true)).replies())
                .isEmpty();
        assertThat(network.findDatagrams(DatagramType.UPLOAD)).hasSize(8 * FragmentRequest.MAX_COUNT_PER_BLOB);
    }

    @Test
    void replayedDirectQueryGetsTheCachedReplyOrAFreshSalt() {
        network.sendDirect(singleRequest);
        byte[] query = network.findDatagrams(DatagramType.QUERY).get(0).bytes();

        sendToFloodfill(network.origin.getEndpoint(), query);
        network.scheduler.advanceTime(Request.MAX_TIMEOUT_MILLIS);
        sendToFloodfill(network.origin.getEndpoint(), query);

        List<byte[]> replies = network.findDatagrams(DatagramType.REPLY).stream()
                .map(Datagram::bytes)
                .toList();
        assertThat(ReplyDatagram.decode(replies.get(1)).ciphertext())
                .isEqualTo(ReplyDatagram.decode(replies.get(0)).ciphertext())
                .isNotEqualTo(ReplyDatagram.decode(replies.get(2)).ciphertext());
    }

    @Test
    void replyFromAnotherSourceIsIgnored() {
        network.links.setFilter(datagram -> {
            boolean fromFloodfill = datagram.source().equals(floodfill.endpoint());
            if (fromFloodfill) {
                network.links.sendDatagram(thirdParty, datagram.destination(), datagram.bytes());
            }
            return !fromFloodfill;
        });

        assertThat(network.sendDirect(singleRequest).replies()).isEmpty();
    }

    @Test
    void originRejectsRepliesThatARelayRepeatsReassignsOrReplays() {
        SealedRequest request = network.origin.exchange().createSealer().sealRequest(network.createLookup());
        network.setHandler(8, incoming -> incoming.reply(PAYLOAD, new byte[10]));
        byte[] response = network.relayRequest(request.encode());
        FanOutResult.SealedReply reply = FanOutResult.decode(response).replies().get(0);
        FanOutResult.SealedReply reassigned = new FanOutResult.SealedReply(7, reply.ciphertext(), null);
        byte[] saltedAttachment = new ByteWriter()
                .writeBytes(reply.ciphertext(), 0, Integer.BYTES)
                .writeBytes(reply.attachment())
                .toByteArray();
        FanOutResult.SealedReply swapped = new FanOutResult.SealedReply(reply.targetIndex(), saltedAttachment, null);

        assertThatThrownBy(() -> request.openResponse(new FanOutResult(List.of(reply, reply), List.of(), 0).encode()))
                .hasMessage("target index 0 is repeated");
        assertThat(request.openResult(new FanOutResult(List.of(reassigned, swapped), List.of(), 0))
                        .replies())
                .isEmpty();
        assertThat(network.origin
                        .exchange()
                        .createSealer()
                        .sealRequest(network.createLookup())
                        .openResponse(response)
                        .replies())
                .isEmpty();
    }

    @Test
    void targetWithALowOrderKeyIsSilent() {
        Contact lowOrder = new Contact(floodfill.routerKey(), new byte[CryptoSuite.KEY_BYTES], floodfill.endpoint());

        assertThat(network.sendRelayed(Request.createSingle(lowOrder, PAYLOAD, 100))
                        .replies())
                .isEmpty();
        assertThat(network.malformedCount).isPositive();
    }

    @Test
    void responderEvictsItsOldestQueryAtTheMemoryLimit() {
        network.sendDirect(singleRequest);
        byte[] query = network.findDatagrams(DatagramType.QUERY).get(0).bytes();
        byte[] pull = network.findDatagrams(DatagramType.PULL).get(0).bytes();
        network.links.getCapturedDatagrams().clear();

        for (int queryId = 0; queryId < ServedQueryTable.MAX_BYTES / blob.length; queryId++) {
            network.links.sendDatagram(
                    thirdParty,
                    floodfill.endpoint(),
                    ByteBuffer.wrap(query.clone()).putInt(1, queryId).array());
            // In one instant, most of them would overflow the queue of key agreements.
            network.scheduler.advanceTime(queryId % 100 == 0 ? 1 : 0);
        }
        sendToFloodfill(network.origin.getEndpoint(), pull);

        assertThat(network.findDatagrams(DatagramType.ATTACHMENT)).isEmpty();
    }

    private byte[] createQuery(Request request, int flags, long token) {
        FanOutPlan plan =
                network.origin.exchange().createSealer().sealRequest(request).getPlan();
        return plan.createQuery(0, 1, flags, token, null).encode();
    }

    private void sendToFloodfill(Endpoint source, byte[] datagram) {
        network.sendDatagram(source, floodfill.endpoint(), datagram);
    }
}
