package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Storage;
import org.junit.jupiter.api.Test;

/** A replica with a standing queue copies 120 records, of which only one fits into a fetch, while it refuses 50 lookups a second. */
class CatchUpPacingTest {
    private static final int RECORD_COUNT = 120;
    private static final int BODY_BYTES = 3500;
    private static final int LAG_MILLIS = 10;
    private static final long QUERY_INTERVAL_MILLIS = 20;

    /** A paced catch-up takes 36 s. */
    private static final long QUERY_DURATION_MILLIS = 12_000;

    private final DirectoryFixture fixture = new DirectoryFixture(8);
    private final DirectoryFixture.Router replica = fixture.getClosest().get(0);

    CatchUpPacingTest() {
        for (int index = 0; index < RECORD_COUNT; index++) {
            putRows(new TestRecords("service " + index));
        }
        fixture.floodfills.values().forEach(DirectoryFixture.Router::restart);
        fixture.advanceTime(20_000);
        fixture.network.getScheduler().setLagMillis(LAG_MILLIS);
        replica.host.getStorage().eraseTables();
        replica.restart();
    }

    @Test
    void refusedRetriesEndThePacing() {
        sendLookupQueries(Priority.RETRY);

        assertThat(replica.server.getRecords()).hasSize(RECORD_COUNT);
        assertThat(fixture.query(replica)).isInstanceOf(DirectoryReply.Answer.class);
    }

    @Test
    void refusedFirstAttemptsKeepThePacing() {
        sendLookupQueries(Priority.FIRST_ATTEMPT);

        assertThat(replica.server.getRecords()).hasSizeBetween(1, RECORD_COUNT / 2);
        assertThat(fixture.query(replica)).isInstanceOf(DirectoryReply.NotReady.class);
    }

    private void putRows(TestRecords records) {
        long nowMillis = fixture.getWallMillis();
        SignedRecord record = SignedRecord.sign(
                records.crypto, TestRecords.PARAMETERS, records.service, nowMillis, nowMillis, new byte[BODY_BYTES]);
        RoutingKey routingKey = fixture.definition.getRoutingKey(records.crypto, record.getKey(), 0);
        fixture.floodfills
                .values()
                .forEach(floodfill -> floodfill
                        .host
                        .getStorage()
                        .getDurableEntries(Storage.Table.RECORDS)
                        .put(routingKey.toByteArray(), record.getBytes()));
    }

    private void sendLookupQueries(Priority priority) {
        byte[] payload = new LookupQuery(fixture.routingKey, VersionStamp.NONE).encode();
        Request request = new Request(
                List.of(new Request.Target(replica.contact, payload, false)), List.of(), 1, null, false, 1000);
        for (long millis = 0; millis < QUERY_DURATION_MILLIS; millis += QUERY_INTERVAL_MILLIS) {
            fixture.clientRouter.channel.send(request.withPriority(priority), response -> {});
            fixture.advanceTime(QUERY_INTERVAL_MILLIS);
        }
    }
}
