package net.redwater.netdb.core.tunnel.onion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.exchange.SealedRequest;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.junit.jupiter.api.Test;

class FrameTest {
    private static final CryptoSuite CRYPTO = new StandardCryptoSuite();
    private static final byte[] KEY = new byte[32];

    @Property(tries = 100, seed = "1")
    void messageRoundTripsInAnyFragmentOrder(
            @ForAll @IntRange(max = SealedRequest.MAX_RESPONSE_BYTES) int messageBytes, @ForAll Random random) {
        byte[] message = new byte[messageBytes];
        random.nextBytes(message);
        List<Frame> frames = Frame.splitMessage(Frame.MAX_MESSAGE_ID, 0, message);
        Collections.shuffle(frames, random);
        Reassembler reassembler = new Reassembler(SealedRequest.MAX_RESPONSE_BYTES);
        byte[] result = null;
        for (Frame frame : frames) {
            assertThat(result).isNull();
            result = reassembler.addFragment(1, Frame.open(CRYPTO, KEY, 1, frame.seal(CRYPTO, KEY, 1)));
        }
        assertThat(result).isEqualTo(message);
    }

    @Property(tries = 500, seed = "1")
    void arbitraryPlaintextIsValidOrMalformed(@ForAll byte[] plaintext) {
        try {
            Frame frame = Frame.open(CRYPTO, KEY, 1, CRYPTO.seal(KEY, 1, new byte[0], plaintext));
            assertThat(frame.fragmentIndex()).isLessThan(frame.fragmentCount());
        } catch (MalformedMessageException exception) {
            assertThat(exception.getMessage()).isNotBlank();
        }
    }

    @Test
    void unknownTypeIsUnsupportedAndPaddingIsNotEchoed() {
        byte[] plaintext = {99, 0, 7, 0, 0, 0, 0, 0, (byte) 200, 1, 5, 0};

        Frame frame = Frame.open(CRYPTO, KEY, 1, CRYPTO.seal(KEY, 1, new byte[0], plaintext));

        assertThat(frame.seal(CRYPTO, KEY, 1))
                .isEqualTo(Frame.createUnsupported(7).seal(CRYPTO, KEY, 1));
    }

    @Test
    void reassemblerEvictsTheOldestIncompleteMessage() {
        Reassembler reassembler = new Reassembler(2000);
        List<Frame> frames = Frame.splitMessage(1, 0, new byte[2000]);
        for (int tunnelNumber = 0; tunnelNumber <= Reassembler.MAX_INCOMPLETE_MESSAGES; tunnelNumber++) {
            reassembler.addFragment(tunnelNumber, frames.get(0));
        }

        assertThat(reassembler.addFragment(1, frames.get(1))).hasSize(2000);
        assertThat(reassembler.addFragment(0, frames.get(1))).isNull();
    }

    @Test
    void reassemblerRejectsExcessiveOrInconsistentFragmentCounts() {
        Reassembler reassembler = new Reassembler(3000);
        reassembler.addFragment(0, new Frame(FrameType.MESSAGE, 1, 0, 2, 0, KEY));

        assertThatThrownBy(() -> reassembler.addFragment(0, new Frame(FrameType.MESSAGE, 1, 2, 3, 0, KEY)))
                .hasMessage("fragment count is 3, expected 2");
        assertThatThrownBy(() -> reassembler.addFragment(0, new Frame(FrameType.MESSAGE, 2, 0, 4, 0, KEY)))
                .hasMessage("fragment count is 4, expected at most 3");
    }
}
