package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.overload.TrafficClass;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica whose flood share has used its reservation, while other traffic keeps it from borrowing. */
class OverpaidStoreTest {
    private static final int BACKLOG_MILLIS = 100;

    private final DirectoryFixture fixture = new DirectoryFixture(8);
    private final DirectoryFixture.Router replica = fixture.getClosest().get(0);
    private final SignedRecord record = fixture.records.signAt(fixture.getWallMillis());

    /** The burst of the reservation is 400 ms, and each surplus bit adds as much. */
    @ParameterizedTest
    @CsvSource({"700, 0, false", "700, 1, true", "1100, 1, false", "1100, 2, true", "1900, 6, false"})
    void surplusBitsAdmitAStoreAtAHigherLevel(int usedMillis, int surplusBits, boolean expectedStored) {
        // A sender with room on its uplink uploads to all replicas, which makes the store free.
        chargeUplink(fixture.clientRouter, TrafficClass.RELAY, 10_000);
        chargeUplink(replica, TrafficClass.FLOOD, usedMillis);
        fixture.advanceTime(usedMillis - BACKLOG_MILLIS);
        sustainBacklog();
        int priceBits = ((DirectoryReply.Busy) sendStore(0)).priceBits();

        DirectoryReply reply = sendStore(priceBits + surplusBits);

        assertThat(priceBits).isPositive();
        assertThat(reply).isInstanceOf(expectedStored ? DirectoryReply.Stored.class : DirectoryReply.Busy.class);
    }

    private void sustainBacklog() {
        chargeUplink(replica, TrafficClass.RELAY, 10);
        replica.host.getEnvironment().scheduler().schedule(10, this::sustainBacklog);
    }

    private void chargeUplink(DirectoryFixture.Router router, TrafficClass trafficClass, int durationMillis) {
        LoadControl loadControl = router.exchange.getLoadControl();
        Flow flow = loadControl.createFlow(trafficClass, fixture.clientRouter.host.getEndpoint());
        for (int index = 0; index < durationMillis; index++) {
            flow.chargeUploads((int) (loadControl.getBytesPerSecond() / 1000), 1);
        }
    }

    /** Sends the record with a proof of work of exactly {@code paidBits}. */
    private DirectoryReply sendStore(int paidBits) {
        ProofOfWork work =
                new ProofOfWork(replica.host.getEnvironment().crypto(), fixture.routingKey, record.getStamp());
        long nonce = 0;
        while (work.countBits(nonce) != paidBits) {
            nonce++;
        }
        byte[] payload = new StoreQuery(fixture.routingKey, record.getStamp(), nonce).encode(RequestType.STORE);
        Request request = new Request(
                List.of(new Request.Target(replica.contact, payload, false)),
                List.of(),
                0,
                record.getBytes(),
                false,
                2000);
        Response response = fixture.awaitResult(callback -> fixture.clientRouter.channel.send(request, callback));
        return DirectoryReply.decode(response.replies().get(0).payload());
    }
}
