package net.redwater.netdb.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.tunnel.link.CellSizes;
import org.junit.jupiter.api.Test;

/** What a tunnel does with the frames and requests of a later release. */
class LaterReleaseTunnelTest {
    private final TunnelTestNetwork fixture = new TunnelTestNetwork(20);
    private final TunnelPool pool = fixture.createClientPool();
    private final Tunnel tunnel = pool.getTunnels().get(0);

    @Test
    void lastRelayAnswersAnUnknownFrameWithUnsupported() {
        List<Integer> frameTypes = new ArrayList<>();
        fixture.plaintextEditor = plaintext -> {
            int bodyBytes = plaintext.length + CryptoSuite.TAG_BYTES;
            if (CellSizes.roundUpBodyBytes(bodyBytes) == bodyBytes) {
                plaintext[0] = frameTypes.isEmpty() ? 99 : plaintext[0];
                frameTypes.add((int) plaintext[0]);
            }
            return plaintext;
        };

        tunnel.send(fixture.createRequest(), response -> {});
        fixture.scheduler.advanceTime(1000);

        assertThat(frameTypes).containsExactly(99, 4);
        assertThat(fixture.malformedCount).isZero();
        assertThat(tunnel.isWorking()).isTrue();
    }

    @Test
    void unsupportedRequestsCostNoTunnel() {
        List<Tunnel> tunnels = pool.getTunnels();

        for (int count = 0; count < 100; count++) {
            Request request = Request.createSingle(fixture.floodfill.contact, new byte[] {127}, 1000);
            assertThat(fixture.awaitResponse(tunnel, request).refusals())
                    .singleElement()
                    .matches(Response.Refusal::isUnsupported);
            fixture.scheduler.advanceTime(500);
        }

        assertThat(pool.getTunnels()).containsExactlyInAnyOrderElementsOf(tunnels);
    }
}
