package net.redwater.netdb.core.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.testing.ReadyMembership;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class SentAttemptsTest {
    @Test
    void responsesOfAFullPoolSufficeAlthoughItOffersAFurtherTunnel() {
        List<Tunnel> tunnels =
                IntStream.range(0, 5).mapToObj(SentAttemptsTest::createTunnel).toList();
        ReadyMembership membership = () -> FloodfillTable.of(List.of());
        SentAttempts attempts =
                new SentAttempts(new FixedPool(tunnels, tunnels), membership, new StandardCryptoSuite());
        Contact target = new Contact(new RecordKey(9, 0, 0, 0), new byte[32], Endpoint.ofIpv4(1, 1));
        Request request =
                new Request(Request.Target.createAll(List.of(target), new byte[1]), List.of(), 0, null, false, 600);

        for (int index = 0; index < 4; index++) {
            assertThat(attempts.haveAllTunnelsResponded()).isFalse();
            Attempt attempt = new Attempt(index, tunnels.get(index), 0, 0, false);
            attempts.addAttempt(attempt);
            attempts.sendRequest(attempt, request, 0, response -> {});
        }

        assertThat(attempts.haveAllTunnelsResponded()).isTrue();
    }

    @Test
    void retryAvoidsTheFloodfillThatWasTheFirstHop() {
        List<Tunnel> tunnels = List.of(createTunnel(1, 2, 3), createTunnel(1, 2, 4), createTunnel(4, 1, 2));
        Contact firstHop = new Contact(tunnels.get(0).getRelayKeys().get(0), new byte[32], Endpoint.ofIpv4(1, 1));
        ReadyMembership membership = () -> FloodfillTable.of(List.of(new Floodfill(firstHop, 0)));
        SentAttempts attempts =
                new SentAttempts(new FixedPool(tunnels, tunnels), membership, new StandardCryptoSuite());

        attempts.addAttempt(new Attempt(0, tunnels.get(0), 0, 0, false));

        assertThat(attempts.selectTunnel(false, candidate -> false)).isEqualTo(tunnels.get(2));
    }

    @Test
    void afterALossAWithheldWorkingTunnelTakesTurnsWithTheOfferedOne() {
        Tunnel offered = createTunnel(1, 2, 3);
        Tunnel withheld = createTunnel(4, 5, 6);
        Tunnel silent = new RespondingTunnel(List.of(new RecordKey(7, 0, 0, 0)), false);
        ReadyMembership membership = () -> FloodfillTable.of(List.of());
        SentAttempts attempts = new SentAttempts(
                new FixedPool(List.of(offered), List.of(offered, withheld, silent)),
                membership,
                new StandardCryptoSuite());

        List<Tunnel> selectedTunnels = new ArrayList<>();
        for (int index = 0; index < 7; index++) {
            selectedTunnels.add(attempts.selectTunnel(true, candidate -> false));
            attempts.addAttempt(new Attempt(index, selectedTunnels.get(index), 0, 0, false));
        }

        assertThat(selectedTunnels).containsExactly(offered, withheld, silent, offered, withheld, offered, withheld);
    }

    private static Tunnel createTunnel(int... positions) {
        return new RespondingTunnel(
                Arrays.stream(positions)
                        .mapToObj(position -> new RecordKey(position, 0, 0, 0))
                        .toList(),
                true);
    }

    private record RespondingTunnel(List<RecordKey> getRelayKeys, boolean isWorking) implements Tunnel {
        @Override
        public long getRoundTripMillis() {
            return 0;
        }

        @Override
        public Cancellable send(Request request, Consumer<Response> callback) {
            callback.accept(new Response(List.of(), List.of(), false));
            return Cancellable.NONE;
        }
    }

    private record FixedPool(List<Tunnel> getTunnels, List<Tunnel> getAllTunnels) implements TunnelPool {
        @Override
        public Cancellable addDemand(Runnable listener) {
            return Cancellable.NONE;
        }

        @Override
        public void close() {}
    }
}
