package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;

class CatchUpListingTest {
    private static final int RECORD_COUNT = 250;

    /** A routing key, and a stamp without a term. */
    private static final int LISTED_VERSION_BYTES = 32;

    private final DirectoryFixture fixture = new DirectoryFixture(12);
    private long listedBytes;

    @Test
    void successorsAreListedOnlyTheKeysThatTheyGain() {
        List<RoutingKey> routingKeys = new ArrayList<>();
        for (int index = 0; index < RECORD_COUNT; index++) {
            routingKeys.add(putRows(new TestRecords("service " + index).signAt(fixture.getWallMillis())));
        }
        fixture.floodfills.values().forEach(DirectoryFixture.Router::restart);
        fixture.advanceTime(90_000);
        fixture.floodfills.values().forEach(this::countListings);

        fixture.removeFloodfills(fixture.getClosest().subList(0, 1));
        fixture.advanceTime(90_000);

        for (RoutingKey routingKey : routingKeys) {
            assertThat(getReplicas(routingKey))
                    .allMatch(replica -> replica.server.getRecords().containsKey(routingKey));
        }
        // Only a key of the removed floodfill has a successor, to which at most 8 others list it.
        assertThat(listedBytes / LISTED_VERSION_BYTES).isBetween((long) RECORD_COUNT, 8L * RECORD_COUNT);
    }

    private RoutingKey putRows(SignedRecord record) {
        RoutingKey routingKey = fixture.definition.getRoutingKey(fixture.records.crypto, record.getKey(), 0);
        getReplicas(routingKey)
                .forEach(replica -> replica.host
                        .getStorage()
                        .getDurableEntries(Storage.Table.RECORDS)
                        .put(routingKey.toByteArray(), record.getBytes()));
        return routingKey;
    }

    private List<DirectoryFixture.Router> getReplicas(RoutingKey routingKey) {
        return fixture.table.getReplicas(routingKey).getMembers().stream()
                .map(fixture.floodfills::get)
                .toList();
    }

    private void countListings(DirectoryFixture.Router router) {
        router.handlerOverrides.put(
                RequestType.RECONCILE,
                request -> router.server.handleRequest((IncomingRequest) Proxy.newProxyInstance(
                        getClass().getClassLoader(),
                        new Class<?>[] {IncomingRequest.class},
                        (proxy, method, arguments) -> {
                            if (method.getName().equals("reply") && arguments[1] instanceof byte[] page) {
                                listedBytes += page.length;
                            }
                            return method.invoke(request, arguments);
                        })));
    }
}
