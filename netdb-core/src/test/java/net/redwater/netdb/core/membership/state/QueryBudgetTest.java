package net.redwater.netdb.core.membership.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class QueryBudgetTest {
    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final List<QueryClass> sentClasses = new ArrayList<>();
    private final List<IntPredicate> extraQueryLimits = new ArrayList<>();
    private final List<Response> responses = new ArrayList<>();
    private final Contact peer = Contact.of(
            RouterIdentity.derive(network.getCrypto(), new byte[CryptoSuite.KEY_BYTES]), Endpoint.ofIpv4(1, 1));
    private final QueryBudget budget =
            new QueryBudget(network.addHost().getEnvironment(), (request, limit, callback) -> {
                sentClasses.add(List.of(QueryClass.values())
                        .get(request.targets().get(0).payload()[0]));
                extraQueryLimits.add(limit);
                return Cancellable.NONE;
            });

    @Test
    void burstAndRetransmissionsStayWithinTheWindow() {
        submitRequests(QueryClass.POLL, 150);
        int retransmissionCount = 0;
        for (int step = 0; step < 100; step++) {
            network.getScheduler().advanceTime(QueryBudget.WINDOW_MILLIS / 100);
            while (extraQueryLimits.get(0).test(1)) {
                retransmissionCount++;
            }
        }

        assertThat(sentClasses).hasSize(150);
        assertThat(retransmissionCount).isBetween(148, 150);
    }

    @Test
    void pollDoesNotWaitBehindABacklog() {
        submitRequests(QueryClass.SUSPECT, 500);
        network.getScheduler().advanceTime(3000);

        submitRequests(QueryClass.POLL, 15);
        network.getScheduler().advanceTime(100);

        assertThat(countSent(QueryClass.POLL)).isEqualTo(15);
    }

    @Test
    void floodOfOneClassDoesNotStarveAnother() {
        submitRequests(QueryClass.SUSPECT, 500);
        submitRequests(QueryClass.RECHECK, 500);

        network.getScheduler().advanceTime(10_000);

        assertThat(countSent(QueryClass.RECHECK)).isBetween(40, 48);
    }

    @Test
    void overloadDefersRemovalsButNotTheSearchForSilentMembers() {
        budget.setModeSupplier(() -> QueryBudget.Mode.LARGE_TABLE_OVERLOADED);
        submitRequests(QueryClass.REMOVAL_COUNT, 200);
        submitRequests(QueryClass.SUSPECT, 200);

        network.getScheduler().advanceTime(10_000);

        assertThat(countSent(QueryClass.REMOVAL_COUNT)).isBetween(50, 57);
        assertThat(countSent(QueryClass.SUSPECT)).isEqualTo(200);
    }

    @Test
    void cancelledRequestIsNotSent() {
        submitRequests(QueryClass.SUSPECT, 100);
        submitRequest(QueryClass.COUNT).cancel();

        network.getScheduler().advanceTime(10_000);

        assertThat(countSent(QueryClass.COUNT)).isZero();
    }

    @Test
    void fullQueueGivesAResponseThatIsNoSilence() {
        submitRequests(QueryClass.GOSSIP, 1000);
        network.getScheduler().advanceTime(1);

        assertThat(responses).isNotEmpty().allMatch(Response::relayBusy);
        assertThat(budget.countWaitingQueries(QueryClass.GOSSIP)).isEqualTo(512);
    }

    private void submitRequests(QueryClass queryClass, int count) {
        for (int index = 0; index < count; index++) {
            submitRequest(queryClass);
        }
    }

    private Cancellable submitRequest(QueryClass queryClass) {
        byte[] payload = {(byte) List.of(QueryClass.values()).indexOf(queryClass)};
        return budget.send(
                queryClass,
                Request.createSingle(peer, payload, 1000),
                (response, sendMillis) -> responses.add(response));
    }

    private int countSent(QueryClass queryClass) {
        return Collections.frequency(sentClasses, queryClass);
    }
}
