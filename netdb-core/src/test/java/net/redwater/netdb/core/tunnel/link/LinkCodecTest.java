package net.redwater.netdb.core.tunnel.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.junit.jupiter.api.Test;

class LinkCodecTest {
    private static final CryptoSuite CRYPTO = new StandardCryptoSuite();
    private static final LinkId ID = new LinkId(Endpoint.ofIpv4(0x0a000001, 7000), -5);

    private final LinkCodec sender = new LinkCodec(CRYPTO, ID, new byte[32], true);
    private final LinkCodec receiver = new LinkCodec(CRYPTO, ID, new byte[32], false);

    @Property(tries = 200, seed = "1")
    void cellRoundTripsButCannotBeReflected(
            @ForAll @IntRange(max = Link.MAX_SEQUENCE) int acknowledgedSequence,
            @ForAll int bitmap,
            @ForAll boolean flag,
            @ForAll Cell.Role role,
            @ForAll Cell.Redundancy redundancy,
            @ForAll @IntRange(max = Link.MAX_SEQUENCE) int sequence,
            @ForAll byte[] content) {
        byte[] body = Arrays.copyOf(content, CellSizes.roundUpBodyBytes(content.length));
        LinkPacket packet = new LinkPacket(
                DatagramType.CELL,
                new Acknowledgment(acknowledgedSequence, bitmap),
                flag,
                new Cell(sequence, role, redundancy, body));

        byte[] datagram = sender.encode(packet);

        assertThat(receiver.decode(DatagramType.CELL, datagram))
                .usingRecursiveComparison()
                .isEqualTo(packet);
        assertThatThrownBy(() -> sender.decode(DatagramType.CELL, datagram))
                .isInstanceOf(MalformedMessageException.class);
    }

    @Property(tries = 200, seed = "1")
    void arbitraryBytesAreMalformed(@ForAll DatagramType type, @ForAll byte[] datagram) {
        assertThatThrownBy(() -> receiver.decode(type, datagram)).isInstanceOf(MalformedMessageException.class);
    }

    @Property(tries = 500, seed = "1")
    void authenticAcknowledgmentWithAnyHeaderIsValidOrNamesItsRole(@ForAll long header) {
        byte[] prefix =
                ID.startDatagram(DatagramType.LINK_ACK, 0).writeLong(header).toByteArray();
        byte[] datagram = LinkCodec.appendTag(CRYPTO, CRYPTO.deriveKey(new byte[32], "forward"), prefix, new byte[0]);
        try {
            assertThat(receiver.decode(DatagramType.LINK_ACK, datagram)
                            .acknowledgment()
                            .sequence())
                    .isBetween(0, Link.MAX_SEQUENCE);
        } catch (MalformedMessageException exception) {
            assertThat(exception).hasMessageStartingWith("cell role is");
        }
    }

    @Test
    void authenticCellOfAnotherSizeIsMalformed() {
        byte[] datagram = sender.encode(new LinkPacket(
                DatagramType.CELL,
                new Acknowledgment(0, 0),
                false,
                new Cell(1, Cell.Role.LAST, Cell.Redundancy.STANDARD, new byte[100])));

        assertThatThrownBy(() -> receiver.decode(DatagramType.CELL, datagram)).hasMessageContaining("100 bytes");
    }
}
