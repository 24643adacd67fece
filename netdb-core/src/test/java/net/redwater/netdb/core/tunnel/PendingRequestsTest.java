package net.redwater.netdb.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.VirtualScheduler;
import net.redwater.netdb.core.tunnel.onion.Frame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PendingRequestsTest {
    private static final long TIMEOUT_MILLIS = 1_000;

    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final VirtualScheduler scheduler = network.getScheduler();
    private final AtomicBoolean lossReported = new AtomicBoolean();
    private final PendingRequests requests =
            new PendingRequests(network.addHost().getEnvironment(), () -> lossReported.set(true));
    private int lastMessageId;

    @Test
    void secondLossIsReportedAtItsDeadline() {
        addProbe();
        requests.completeEntry(addProbe());
        scheduler.advanceTime(100);
        addProbe();
        requests.completeEntry(addProbe());

        scheduler.advanceTime(TIMEOUT_MILLIS - 1);
        assertThat(lossReported).isFalse();
        scheduler.advanceTime(1);
        assertThat(lossReported).isTrue();
    }

    @Test
    void lostEntryAcceptsOneLateAnswer() {
        PendingRequests.Entry lost = addProbe();
        requests.completeEntry(addProbe());
        scheduler.advanceTime(TIMEOUT_MILLIS);
        assertThat(requests.getCount()).isZero();
        assertThat(requests.findEntry(lost.frames.get(0))).isSameAs(lost);

        requests.completeEntry(lost);

        assertThat(requests.findEntry(lost.frames.get(0))).isNull();
    }

    @Test
    void reorderedAnswersAreNoLoss() {
        for (int index = 0; index < 1_000; index++) {
            PendingRequests.Entry earlier = addProbe();
            requests.completeEntry(addProbe());
            scheduler.advanceTime(1);
            requests.completeEntry(earlier);
        }

        scheduler.advanceTime(TIMEOUT_MILLIS);
        assertThat(lossReported).isFalse();
    }

    @Test
    void answersThatAreAllLateAreNoLoss() {
        List<PendingRequests.Entry> entries =
                Stream.generate(this::addProbe).limit(100).toList();

        scheduler.advanceTime(5 * TIMEOUT_MILLIS);
        entries.forEach(requests::completeEntry);

        assertThat(lossReported).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, TIMEOUT_MILLIS})
    void oneLossInEightIsToleratedAndOneInThreeIsNot(long intervalMillis) {
        sendProbes(8, intervalMillis);
        assertThat(lossReported).isFalse();

        sendProbes(3, intervalMillis);
        assertThat(lossReported).isTrue();
    }

    @Test
    void refusalOfAnyFragmentFindsItsRequest() {
        PendingRequests.Entry entry =
                requests.addEntry(Frame.splitMessage(Frame.MAX_MESSAGE_ID, 0, new byte[3_000]), null, TIMEOUT_MILLIS);

        assertThat(requests.findEntry(Frame.createRefusal(Frame.MAX_MESSAGE_ID + 2)))
                .isSameAs(entry);
        assertThat(requests.findEntry(Frame.createRefusal(Frame.MAX_MESSAGE_ID + 3)))
                .isNull();
    }

    private void sendProbes(int probesPerLoss, long intervalMillis) {
        for (int index = 0; index < 3_000; index++) {
            PendingRequests.Entry entry = addProbe();
            if (index % probesPerLoss != 0) {
                requests.completeEntry(entry);
            }
            scheduler.advanceTime(intervalMillis);
        }
    }

    private PendingRequests.Entry addProbe() {
        return requests.addEntry(List.of(Frame.createProbe(++lastMessageId, 0)), null, TIMEOUT_MILLIS);
    }
}
