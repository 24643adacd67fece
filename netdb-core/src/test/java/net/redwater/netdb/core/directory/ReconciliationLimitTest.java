package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;

class ReconciliationLimitTest {
    private final DirectoryFixture fixture = new DirectoryFixture(3);
    private final List<DirectoryFixture.Router> routers = List.copyOf(fixture.floodfills.values());
    private final DirectoryFixture.Router target = routers.get(0);
    private final Map<Endpoint, byte[]> payloadsBySource = new HashMap<>();

    @Test
    void peerThatRepeatsScansIsRefusedAndOthersAreServed() {
        for (int count = 0; count < DirectoryFixture.MAX_RECORD_COUNT / 3; count++) {
            storeRecord();
        }
        target.handlerOverrides.put(RequestType.RECONCILE, request -> {
            payloadsBySource.putIfAbsent(request.getSource(), request.getPayload());
            target.server.handleRequest(request);
        });
        routers.subList(1, 3).forEach(DirectoryFixture.Router::restart);
        fixture.network.getScheduler().runUntil(() -> payloadsBySource.size() == 2, 60_000);

        assertThat(countServedQueries(routers.get(1), 500)).as("served scans").isBetween(10L, 60L);
        assertThat(countServedQueries(routers.get(2), 1)).isOne();
        fixture.advanceTime(10_000);
        assertThat(countServedQueries(routers.get(1), 1)).isOne();
    }

    /** Repeats the first query of {@code peer}. */
    private long countServedQueries(DirectoryFixture.Router peer, int queryCount) {
        List<byte[]> replies = new ArrayList<>();
        Request request = Request.createSingle(target.contact, payloadsBySource.get(peer.contact.endpoint()), 1000);
        for (int count = 0; count < queryCount; count++) {
            peer.channel.send(request, response -> response.replies().forEach(reply -> replies.add(reply.payload())));
        }
        fixture.advanceTime(1000);
        int refusalBytes = new DirectoryReply.Busy(0).encode().length;
        return replies.stream().filter(reply -> reply.length > refusalBytes).count();
    }

    private void storeRecord() {
        ServiceIdentity service = ServiceIdentity.derive(
                fixture.records.crypto, target.host.getEnvironment().generateRandomBytes(32));
        SignedRecord record = SignedRecord.sign(
                fixture.records.crypto, TestRecords.PARAMETERS, service, 1, fixture.getWallMillis(), new byte[1]);
        assertThat(fixture.store(
                        target, fixture.definition.getRoutingKey(fixture.records.crypto, record.getKey(), 0), record))
                .isInstanceOf(DirectoryReply.Stored.class);
    }
}
