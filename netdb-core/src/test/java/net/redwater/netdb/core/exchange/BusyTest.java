package net.redwater.netdb.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.wire.DatagramType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BusyTest {
    private final ExchangeNetwork network = new ExchangeNetwork(1);
    private final ExchangeNetwork.Peer floodfill = network.floodfills.get(0);
    private final Request request = Request.createSingle(floodfill.getContact(), ExchangeNetwork.PAYLOAD, 2000);
    private final List<Response.Refusal> refusals = List.of(new Response.Refusal(floodfill.getContact(), 500, false));

    @BeforeEach
    void registerHandler() {
        network.setHandler(1, query -> query.reply(new byte[] {1}, null));
    }

    @Test
    void refusalBeforeTheKeyAgreementIsReported() {
        overloadBeforeNextQuery();

        assertThat(network.sendRelayed(request)).isEqualTo(new Response(List.of(), refusals, false));
    }

    @Test
    void floodfillWithAStandingQueueRefusesFirstAttemptsAndAnswersUpkeep() {
        network.scheduler.setLagMillis(210);

        for (int index = 0; index < 100; index++) {
            network.sendRelayed(request);
        }
        network.links.getCapturedDatagrams().clear();

        for (int index = 0; index < 100; index++) {
            network.sendRelayed(request.withPriority(Priority.FIRST_ATTEMPT));
        }
        assertThat(network.findDatagrams(DatagramType.BUSY)).hasSizeBetween(95, 100);
        network.links.getCapturedDatagrams().clear();

        for (int index = 0; index < 100; index++) {
            network.sendRelayed(request);
        }
        assertThat(network.findDatagrams(DatagramType.REPLY)).hasSizeBetween(80, 100);
    }

    @ParameterizedTest
    @CsvSource({"0, FIRST_ATTEMPT, 2", "30, FIRST_ATTEMPT, 1", "30, UPKEEP, 2"})
    void floodfillWithAStandingQueueRepeatsOnlyRepliesToUpkeep(
            long lagMillis, Priority priority, int expectedReplyCount) {
        network.scheduler.setLagMillis(lagMillis);
        for (int index = 0; index < 10; index++) {
            network.sendRelayed(request);
        }
        network.links.getCapturedDatagrams().clear();
        network.links.setFilter(datagram -> datagram.getType() != DatagramType.REPLY);

        network.sendRelayed(request.withPriority(priority));

        assertThat(network.findDatagrams(DatagramType.QUERY)).hasSize(2);
        assertThat(network.findDatagrams(DatagramType.REPLY)).hasSize(expectedReplyCount);
    }

    /** Precedes the next query by as many from the same source as the floodfill runs at once and queues. */
    private void overloadBeforeNextQuery() {
        network.links.setFilter(datagram -> {
            network.links.setFilter(later -> true);
            byte[] filler = new QueryDatagram(
                            0, new byte[32], Priority.UPKEEP, 0, 0, 0, new byte[16], new byte[18], null)
                    .encode();
            for (int index = 0; index < 64 + 1024; index++) {
                network.links.sendDatagram(datagram.source(), datagram.destination(), filler);
            }
            return true;
        });
    }
}
