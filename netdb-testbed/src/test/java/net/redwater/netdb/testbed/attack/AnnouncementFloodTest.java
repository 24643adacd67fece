package net.redwater.netdb.testbed.attack;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** Complements the membership tests of false announcements with complete routers that serve lookups meanwhile. */
class AnnouncementFloodTest {
    private static final int FLOODFILL_COUNT = 12;
    private static final int ATTACKER_COUNT = 19;
    private static final int ANNOUNCE_CODE = 6;
    private static final long SLOT_MILLIS = 10_000;

    private final Map<Integer, Channel> directChannels = new HashMap<>();
    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(ATTACKER_COUNT + 1)
            .customizer(new NodeCustomizer() {
                @Override
                public Interceptors createInterceptors(int routerIndex, Environment environment) {
                    return new Interceptors() {
                        @Override
                        public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                            directChannels.put(routerIndex, directChannel);
                            return pool;
                        }
                    };
                }
            })
            .start();

    @Test
    void hundredThousandFalseAnnouncementsFailNoLookup() {
        SimulatedRouter client = network.getRouter(FLOODFILL_COUNT + ATTACKER_COUNT);
        ServiceIdentity service = network.createService();
        client.publish(service, network.createRecord());
        List<OperationResult> results = new ArrayList<>();
        Set<Byte> verdicts = new HashSet<>();

        for (int index = 0; index < 100_000; index++) {
            Contact target = network.getRouter(index / 3 % FLOODFILL_COUNT).getContact();
            directChannels
                    .get(FLOODFILL_COUNT + index % ATTACKER_COUNT)
                    .send(
                            Request.createSingle(target, createFalseAnnouncement(index), 1000),
                            response -> response.replies().forEach(reply -> verdicts.add(reply.payload()[0])));
            if (index % 100 == 0) {
                client.getClient().lookup(service.address(), results::add);
                network.advanceTime(100);
            }
        }
        network.advanceTime(10_000);

        assertThat(verdicts)
                .as("verdicts: probing, busy and unknown age")
                .contains((byte) 1, (byte) 2, (byte) 3)
                .doesNotContain((byte) 0);
        assertThat(results).hasSize(1000).hasOnlyElementsOfType(OperationResult.Found.class);
        for (SimulatedRouter router : network.getRouters()) {
            assertThat(router.getNode().getMembership().getTable().getFloodfills())
                    .containsExactlyInAnyOrderElementsOf(network.getDefinition().founders());
        }
    }

    /** Returns, in turn, an announcement that never answers, that backdates its age, or that claims an honest address. */
    private byte[] createFalseAnnouncement(int index) {
        CryptoSuite crypto = network.getCrypto();
        NetworkParameters parameters = network.getDefinition().parameters();
        RouterIdentity identity = RouterIdentity.derive(
                crypto, ByteBuffer.allocate(Identity.SEED_BYTES).putInt(index).array());
        Contact contact = Contact.of(
                identity,
                index % 3 == 2
                        ? network.getRouter(index % 7).getContact().endpoint()
                        : Endpoint.ofIpv4(index << 12, 1));
        long nowMillis = network.getTimeMillis();

        ByteWriter writer = new ByteWriter();
        contact.routerKey().write(writer);
        contact.endpoint().write(writer.writeBytes(contact.encryptionKey()));
        byte[] entry = writer.writeLong(
                        nowMillis - (index % 3 == 1 ? Duration.ofDays(400).toMillis() : 0))
                .writeLong(((nowMillis + parameters.probationMillis() - 1) / SLOT_MILLIS + 1) * SLOT_MILLIS)
                .toByteArray();
        byte[] signedMessage = new ByteWriter()
                .writeBytes("netdb floodfill announcement".getBytes(StandardCharsets.US_ASCII))
                .writeLong(parameters.networkId())
                .writeBytes(entry)
                .toByteArray();
        return RequestType.MEMBERSHIP
                .createWriter()
                .writeU8(ANNOUNCE_CODE)
                .writeBytes(entry)
                .writeBytes(identity.signingKeyPair().publicKey())
                .writeBytes(crypto.sign(identity.signingKeyPair(), signedMessage))
                .toByteArray();
    }
}
