package net.redwater.netdb.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.UnsupportedMessageException;
import net.redwater.netdb.core.wire.VersionRange;
import org.junit.jupiter.api.Test;

/** What the exchange does with the fields and requests of a later release. */
class LaterReleaseTest {
    private static final Extensions FIELD = Extensions.NONE.withField(200, new byte[] {1, 2, 3});
    private static final byte[] UNKNOWN_REQUEST = {127};

    private final ExchangeNetwork network = new ExchangeNetwork(8);

    @Test
    void fieldsReachTheHandlerAndTheOriginBesideUnchangedPayloads() {
        byte[] attachment = network.generateBytes(2000);
        network.setHandler(8, request -> {
            request.setReplyExtensions(request.getExtensions().withField(201, new byte[0]));
            request.reply(request.getPayload(), attachment);
        });
        Request request = network.createLookup().withExtensions(FIELD);

        for (Response response : List.of(network.sendDirect(request), network.sendRelayed(request))) {
            assertThat(response.replies()).hasSizeGreaterThanOrEqualTo(5).allSatisfy(reply -> {
                assertThat(reply.payload()).isEqualTo(ExchangeNetwork.PAYLOAD);
                assertThat(reply.extensions()).isEqualTo(FIELD.withField(201, new byte[0]));
            });
            assertThat(response.replies()).anyMatch(reply -> Arrays.equals(reply.attachment(), attachment));
        }
    }

    @Test
    void largestQueryHasRoomForFields() {
        Extensions fields = Extensions.NONE.withField(200, new byte[Request.RESERVED_EXTENSION_BYTES - 2]);
        byte[] attachment = network.generateBytes(2000);
        network.setHandler(1, request -> {
            request.setReplyExtensions(request.getExtensions());
            request.reply(new byte[0], attachment);
        });
        Request request = Request.createSingle(
                        network.floodfills.get(0).getContact(),
                        Arrays.copyOf(ExchangeNetwork.PAYLOAD, Request.MAX_PAYLOAD_BYTES),
                        3000)
                .withExtensions(fields);

        // The last two have the target's address token, which makes the query larger.
        for (Response response : List.of(
                network.sendDirect(request),
                network.sendRelayed(request),
                network.sendDirect(request),
                network.sendRelayed(request))) {
            assertThat(response.replies()).singleElement().satisfies(reply -> {
                assertThat(reply.extensions()).isEqualTo(fields);
                assertThat(reply.attachment()).isEqualTo(attachment);
            });
        }
    }

    @Test
    void handlerThatIgnoresAFieldDoesNotReturnIt() {
        network.setHandler(8, request -> request.reply(request.getPayload(), null));

        assertThat(network.sendRelayed(network.createLookup().withExtensions(FIELD))
                        .replies())
                .isNotEmpty()
                .allMatch(reply -> reply.extensions().isEmpty());
    }

    @Test
    void fieldsOfAReplyCountTowardTheAmplificationLimit() {
        List<Throwable> failures = new ArrayList<>();
        network.setHandler(1, request -> {
            request.setReplyExtensions(Extensions.NONE.withField(200, new byte[250]));
            failures.add(catchThrowable(() -> request.reply(new byte[0], null)));
        });

        assertThat(network.sendDirect(network.createLookup()).replies()).isEmpty();
        assertThat(failures).singleElement().isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void unknownRequestIsRefusedAsUnsupportedWithinOneRoundTrip() {
        VersionRange versions = new VersionRange(2, 3);
        network.floodfills.forEach(peer -> peer.exchange().setOwnVersions(versions));
        Request request = createRequest(UNKNOWN_REQUEST);

        for (Response response : List.of(network.sendDirect(request), network.sendRelayed(request))) {
            assertThat(response.replies()).isEmpty();
            assertThat(response.refusals())
                    .hasSize(8)
                    .allMatch(refusal -> versions.equals(refusal.supportedVersions()));
        }
        assertThat(network.getLatestDurationMillis()).isEqualTo(20);
        assertThat(network.malformedCount).isZero();
    }

    @Test
    void unsupportedCountsTowardNoRule() {
        network.setHandler(8, request -> request.reply(new byte[0], null));
        network.setHandler(3, request -> {
            throw new UnsupportedMessageException("unknown subtype");
        });
        Request request = new Request(
                network.createTargets(5), List.of(new Request.CompletionRule(0xff, 5)), 0, null, false, 3000);

        Response response = network.sendRelayed(request);

        assertThat(response.replies()).hasSize(5);
        assertThat(response.refusals()).hasSize(3).allMatch(Response.Refusal::isUnsupported);
    }

    @Test
    void unsupportedIsRepeatedAndIsSmallerThanItsQuery() {
        QueryDatagram query = network.origin
                .exchange()
                .createSealer()
                .sealRequest(createRequest(UNKNOWN_REQUEST).withPriority(Priority.FIRST_ATTEMPT))
                .getPlan()
                .createQuery(0, 1, 0, AddressTokens.NONE, null);
        Endpoint source = network.links.addHost().getEndpoint();

        for (int count = 0; count < 2; count++) {
            network.sendDatagram(source, network.floodfills.get(0).getEndpoint(), query.encode());
        }

        assertThat(network.findDatagrams(DatagramType.REPLY))
                .hasSize(2)
                .allMatch(reply -> reply.bytes().length < query.getLength());
    }

    @Test
    void lastRelayCannotTurnAReplyIntoUnsupported() {
        QueryCipher cipher = new QueryCipher(network.links.getCrypto(), new byte[32], 0, ExchangeNetwork.PAYLOAD);
        byte[] sealed = cipher.sealReply(
                new Random(1), new ReplyContent(ReplyContent.Status.SERVED, new byte[] {1}, Extensions.NONE));
        assertThat(cipher.openReply(sealed)).isNotNull();

        sealed[Long.BYTES - 1] ^= 1;

        assertThat(cipher.openReply(sealed)).isNull();
    }

    @Test
    void fieldsBetweenOriginAndLastRelayAreIgnored() {
        network.setHandler(8, request -> request.reply(new byte[0], null));
        SealedRequest request = network.origin.exchange().createSealer().sealRequest(network.createLookup());

        byte[] response = network.relayRequest(
                FIELD.write(new ByteWriter().writeBytes(request.encode())).toByteArray());
        byte[] extended =
                FIELD.write(new ByteWriter().writeBytes(response).writeU8(0xff)).toByteArray();

        assertThat(request.openResponse(extended).replies()).hasSizeGreaterThanOrEqualTo(5);
    }

    private Request createRequest(byte[] payload) {
        List<Contact> contacts = network.floodfills.stream()
                .map(ExchangeNetwork.Peer::getContact)
                .toList();
        return new Request(Request.Target.createAll(contacts, payload), List.of(), 0, null, false, 3000);
    }
}
