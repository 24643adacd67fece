package net.redwater.netdb.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.redwater.netdb.core.runtime.LookupFilter;
import net.redwater.netdb.core.testing.Datagram;
import net.redwater.netdb.core.wire.DatagramType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BusyTest {
    private final ExchangeNetwork network = new ExchangeNetwork(1);
    private final ExchangeNetwork.Peer floodfill = network.floodfills.get(0);
    private final Request request = Request.createSingle(floodfill.getContact(), ExchangeNetwork.PAYLOAD, 2000);
    private final List<Response.Refusal> refusals = List.of(new Response.Refusal(floodfill.getContact(), 500));

    @BeforeEach
    void registerHandler() {
        network.setHandler(1, query -> query.reply(new byte[] {1}, null));
    }

    @Test
    void refusalBeforeTheKeyAgreementIsNeitherAnAnswerNorSilence() {
        overloadBeforeNextQuery();

        assertThat(network.sendRelayed(request)).isEqualTo(new Response(List.of(), refusals, false, false));
    }

    @Test
    void silenceCountsAsARefusalForAWhileAfterBusy() {
        overloadBeforeNextQuery();
        network.sendRelayed(request);
        floodfill.host().crashProcess();
        network.links.getCapturedDatagrams().clear();

        assertThat(network.sendRelayed(request).refusals()).isEqualTo(refusals);
        assertThat(network.findDatagrams(DatagramType.QUERY)).hasSize(1);

        network.scheduler.advanceTime(BusyTargets.RETENTION_MILLIS);
        assertThat(network.sendRelayed(request)).isEqualTo(new Response(List.of(), true));
    }

    @Test
    void directRequestRetransmitsAfterBusy() {
        overloadBeforeNextQuery();

        assertThat(network.sendDirect(request).replies()).hasSize(1);
        assertThat(network.findDatagrams(DatagramType.BUSY)).hasSize(1);
    }

    @Test
    void laggingFloodfillRepliesOnceToARetransmittedQuery() {
        List<Datagram> lostReplies = new ArrayList<>();
        network.links.setFilter(datagram -> datagram.getType() != DatagramType.REPLY || !lostReplies.add(datagram));
        network.scheduler.setLagMillis(100);

        network.sendDirect(request);

        assertThat(network.findDatagrams(DatagramType.QUERY)).hasSizeGreaterThan(1);
        assertThat(lostReplies).hasSize(1);
    }

    @Test
    void floodfillWithAStandingQueueSendsBusyForAFractionOfItsLookups() {
        network.scheduler.setLagMillis(150);
        network.sendDirect(request);
        Datagram query = network.findDatagrams(DatagramType.QUERY).get(0);
        for (int queryId = 0; queryId < 440; queryId++) {
            byte[] lookup = Arrays.copyOf(
                    new QueryDatagram(queryId, new byte[32], new byte[17]).encode(), LookupFilter.QUERY_BYTES);
            network.links.sendDatagram(query.source(), query.destination(), lookup);
            network.scheduler.advanceTime(1);
        }

        assertThat(network.findDatagrams(DatagramType.BUSY)).hasSizeBetween(10, 50);
    }

    /** Precedes the next query by as many from the same source as the floodfill runs at once and queues. */
    private void overloadBeforeNextQuery() {
        network.links.setFilter(datagram -> {
            network.links.setFilter(later -> true);
            byte[] filler = new QueryDatagram(0, new byte[32], new byte[17]).encode();
            for (int index = 0; index < 64 + 1024; index++) {
                network.links.sendDatagram(datagram.source(), datagram.destination(), filler);
            }
            return true;
        });
    }
}
