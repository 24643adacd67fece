package net.redwater.netdb.testbed.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import net.redwater.netdb.core.runtime.Transport;
import org.junit.jupiter.api.Test;

class PathTrailerTest {
    private static final byte[] DATAGRAM = {1, 2, 3};

    @Test
    void clockOffsetsCancelOverARoundTrip() {
        // The low 32 bits of the time wrap during the round trip.
        long startMicros = (400_000L << 32) - 100;
        long offsetMicros = -35_000;
        CausalPath path = new CausalPath(7, startMicros, LatencyParts.NONE).addMicros(LatencyPart.LINK_DELAY, 9);

        CausalPath outbound = transmitPath(path, startMicros, startMicros + offsetMicros + 300);
        CausalPath inbound = transmitPath(outbound, startMicros + offsetMicros + 300, startMicros + 500);

        assertThat(outbound.parts().getMicros(LatencyPart.NETWORK_TRANSIT)).isEqualTo(offsetMicros + 300);
        assertThat(inbound).isEqualTo(path.addMicros(LatencyPart.NETWORK_TRANSIT, 500));
    }

    @Test
    void largestDatagramWithEveryPartFitsAnEthernetFrame() {
        CausalPath path = new CausalPath(0, 0, LatencyParts.NONE);
        for (LatencyPart part : LatencyPart.ALL) {
            path = path.addMicros(part, 1);
        }

        byte[] packet = PathTrailer.appendTrailer(new byte[Transport.MAX_DATAGRAM_BYTES], path, 0);

        assertThat(packet.length)
                .isEqualTo(Transport.MAX_DATAGRAM_BYTES + PathTrailer.MAX_BYTES)
                .isLessThanOrEqualTo(1500 - 48);
        assertThat(transmitPath(path, 0, 0)).isEqualTo(path);
    }

    @Test
    void datagramWithoutAPathGrowsByOneByte() {
        byte[] packet = PathTrailer.appendTrailer(DATAGRAM, null, 5);

        PathTrailer.Arrival arrival = Objects.requireNonNull(PathTrailer.removeTrailer(packet, 6));
        assertThat(packet).hasSize(DATAGRAM.length + 1);
        assertThat(arrival.datagram()).isEqualTo(DATAGRAM);
        assertThat(arrival.path()).isNull();
    }

    @Test
    void malformedTrailersAreRejected() {
        byte[] unknownPart = PathTrailer.appendTrailer(DATAGRAM, new CausalPath(0, 0, LatencyParts.NONE), 0);
        unknownPart[unknownPart.length - 1 - Integer.BYTES] = 0x40;

        assertThat(List.of(new byte[0], new byte[] {1, 2, 9}, new byte[] {1, 2, 2}, unknownPart))
                .allSatisfy(packet ->
                        assertThat(PathTrailer.removeTrailer(packet, 0)).isNull());
    }

    private static CausalPath transmitPath(CausalPath path, long sendMicros, long arrivalMicros) {
        PathTrailer.Arrival arrival = Objects.requireNonNull(
                PathTrailer.removeTrailer(PathTrailer.appendTrailer(DATAGRAM, path, sendMicros), arrivalMicros));
        assertThat(arrival.datagram()).isEqualTo(DATAGRAM);
        return Objects.requireNonNull(arrival.path());
    }
}
