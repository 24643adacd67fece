package net.redwater.netdb.core.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttemptQueueTest {
    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private double pressure;
    private boolean overloaded;
    private final AttemptQueue queue = new AttemptQueue(network.addHost().getEnvironment(), new Admission() {
        @Override
        public boolean mayStart(Priority priority) {
            return true;
        }

        @Override
        public double getPressure() {
            return pressure;
        }

        @Override
        public boolean isOverloaded() {
            return overloaded;
        }
    });
    private final AttemptQueue.Lane lane = queue.createLane(() -> false, () -> false);

    /** The tickets that hold a permit, in the order in which they got it. */
    private final List<AttemptQueue.Ticket> started = new ArrayList<>();

    @Test
    void windowDoublesWithEachRoundTripOfResponses() {
        maintainShortBacklog();
        List<Integer> counts = new ArrayList<>();
        for (int round = 0; round < 4; round++) {
            counts.add(started.size());
            completeRoundTrip(this::recordImmediateResponse);
        }

        assertThat(counts).containsExactly(8, 16, 32, 64);
    }

    @Test
    void windowQuadruplesWhileTheBacklogIsLong() {
        submitTickets(lane, 4000);
        List<Integer> counts = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            counts.add(started.size());
            completeRoundTrip(this::recordImmediateResponse);
        }

        assertThat(counts).containsExactly(8, 32, 128);
    }

    @Test
    void permitsOfALargeWindowAreSpreadOverTheRoundTrip() {
        maintainShortBacklog();
        IntStream.range(0, 5).forEach(round -> completeRoundTrip(this::recordImmediateResponse));
        network.getScheduler().advanceTime(400);
        for (AttemptQueue.Ticket ticket : started) {
            ticket.recordResponse(network.getScheduler().getMonotonicMillis() - 400);
            ticket.release();
        }
        started.clear();

        network.getScheduler().advanceTime(100);
        assertThat(started).hasSizeBetween(512 / 4, 512 / 2);

        network.getScheduler().advanceTime(300);
        assertThat(started).hasSize(512);
    }

    @Test
    void permitsThatAreReturnedUnusedDelayNoAttempt() {
        AttemptQueue.Ticket answered = submitTicket(lane, AttemptQueue.Rank.PUBLISH);
        network.getScheduler().advanceTime(1500);
        answered.recordResponse(0);
        answered.release();

        IntStream.range(0, 100)
                .forEach(index -> submitTicket(lane, AttemptQueue.Rank.PUBLISH).release());

        assertThat(submitTicket(lane, AttemptQueue.Rank.PUBLISH).hasWaited()).isFalse();
    }

    @Test
    void responseThatSpansASuspendDelaysNoLaterAttempt() {
        AttemptQueue.Ticket answered = submitTicket(lane, AttemptQueue.Rank.LOOKUP);
        network.getScheduler().advanceTime(3_600_000);
        answered.recordResponse(0);
        answered.release();

        for (int index = 0; index < 100; index++) {
            AttemptQueue.Ticket ticket = submitTicket(lane, AttemptQueue.Rank.LOOKUP);
            assertThat(ticket.hasWaited()).as("attempt %d", index).isFalse();
            ticket.recordAttempt();
            network.getScheduler().advanceTime(300);
            ticket.release();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 256", "true, 136"})
    void pressureSuspendsSlowStartOnlyOnAnOverloadedRouter(boolean isOverloaded, int expectedSize) {
        maintainShortBacklog();
        IntStream.range(0, 5).forEach(round -> completeRoundTrip(this::recordImmediateResponse));
        overloaded = isOverloaded;
        pressure = 1;
        completeRoundTrip(this::recordImmediateResponse);
        assertThat(started).hasSize(128);

        pressure = 0;
        completeRoundTrip(this::recordImmediateResponse);

        assertThat(started).hasSize(expectedSize);
    }

    @Test
    void lateTimerDefersFirstPublishesButNoUpdates() {
        network.getScheduler().setLagMillis(20);
        AttemptQueue.Ticket exempt = submitTicket(queue.createLane(() -> true, () -> true), AttemptQueue.Rank.PUBLISH);
        AttemptQueue.Ticket update = submitTicket(queue.createLane(() -> true, () -> false), AttemptQueue.Rank.PUBLISH);
        AttemptQueue.Ticket first = submitTicket(queue.createLane(() -> true, () -> true), AttemptQueue.Rank.PUBLISH);
        network.getScheduler().advanceTime(1000);
        assertThat(started).containsExactly(exempt, update);

        network.getScheduler().setLagMillis(0);
        network.getScheduler().advanceTime(2000);

        assertThat(started).containsExactly(exempt, update, first);
    }

    @Test
    void windowDoublesIfAllResponsesAreHandledBeforeTheNextDispatch() {
        maintainShortBacklog();

        List<Integer> counts = new ArrayList<>();
        for (int round = 0; round < 4; round++) {
            counts.add(started.size());
            completeWithoutDispatch(started.size());
            network.getScheduler().advanceTime(100);
        }

        assertThat(counts).containsExactly(8, 16, 32, 64);
    }

    @Test
    void refusalAtTheEndOfABatchOfResponsesShrinksTheWindowOnlyByItsFraction() {
        maintainShortBacklog();

        completeWithoutDispatch(7);
        AttemptQueue.Ticket refusedTicket = started.remove(0);
        refusedTicket.recordRefusal(0);
        refusedTicket.release();
        network.getScheduler().advanceTime(0);

        assertThat(started).hasSize((int) ((8 + 7) * (1 - CongestionWindow.REFUSAL_DECREASE_FRACTION)));
    }

    @Test
    void refusalsShrinkTheWindowOncePerRoundTripButNotBelowItsMinimum() {
        maintainShortBacklog();
        completeRoundTrip(this::recordImmediateResponse);
        List<Integer> counts = new ArrayList<>();
        for (int round = 0; round < 5; round++) {
            long startMillis = network.getScheduler().getMonotonicMillis();
            completeRoundTrip(ticket -> ticket.recordRefusal(startMillis));
            counts.add(started.size());
        }

        assertThat(counts).containsExactly(11, 7, 5, 4, 4);
    }

    @Test
    void refusalsShrinkTheWindowAndEndSlowStartBehindALongBacklog() {
        submitTickets(lane, 4000);
        completeRoundTrip(this::recordImmediateResponse);
        long startMillis = network.getScheduler().getMonotonicMillis();

        completeRoundTrip(ticket -> ticket.recordRefusal(startMillis));
        assertThat(started).hasSize((int) (32 * (1 - CongestionWindow.REFUSAL_DECREASE_FRACTION)));

        completeRoundTrip(this::recordImmediateResponse);
        assertThat(started).hasSizeLessThan(32);
    }

    @ParameterizedTest
    @CsvSource({"1, 248, 496", "10, 239, 478", "40, 209, 222", "256, 179, 190"})
    void largeWindowShrinksAndPausesSlowStartInProportionToItsRefusals(
            int refusalCount, int expectedSize, int expectedLaterSize) {
        maintainShortBacklog();
        IntStream.range(0, 5).forEach(round -> completeRoundTrip(this::recordImmediateResponse));
        assertThat(started).hasSize(256);

        started.subList(0, refusalCount).forEach(ticket -> ticket.recordRefusal(0));
        completeRoundTrip(ticket -> {});
        assertThat(started).hasSizeBetween(expectedSize - 1, expectedSize);

        network.getScheduler().advanceTime(1000);
        completeRoundTrip(this::recordImmediateResponse);
        assertThat(started).hasSizeBetween(expectedLaterSize - 2, expectedLaterSize);
    }

    @Test
    void timeoutsLeaveTheWindowUnchanged() {
        submitTickets(lane, 100);

        completeRoundTrip(ticket -> {});

        assertThat(started).hasSize(CongestionWindow.INITIAL_SIZE);
        assertThat(lane.wasCongestedSince(0)).isFalse();
    }

    @Test
    void refusalsOfOneIdentityDoNotLimitAnother() {
        submitTickets(lane, 100);
        completeRoundTrip(ticket -> ticket.recordRefusal(0));
        started.clear();

        AttemptQueue.Lane otherLane = queue.createLane(() -> false, () -> false);
        submitTickets(otherLane, CongestionWindow.INITIAL_SIZE);

        assertThat(started).hasSize(CongestionWindow.INITIAL_SIZE);
        assertThat(otherLane.hasSlack()).isTrue();
    }

    @Test
    void underPressureRenewalsAndLightIdentitiesGoFirst() {
        submitTickets(lane, 100);
        pressure = 1;
        IntStream.range(0, 4).forEach(round -> completeRoundTrip(this::recordImmediateResponse));
        assertThat(started).hasSize(CongestionWindow.MIN_SIZE);
        AttemptQueue.Ticket lookup = submitTicket(queue.createLane(() -> false, () -> false), AttemptQueue.Rank.LOOKUP);
        AttemptQueue.Ticket renewal =
                submitTicket(queue.createLane(() -> false, () -> false), AttemptQueue.Rank.RENEWAL);

        started.remove(0).release();
        started.remove(0).release();
        network.getScheduler().advanceTime(1);

        assertThat(started).hasSize(CongestionWindow.MIN_SIZE).endsWith(renewal, lookup);
    }

    @Test
    void slightPressureDoesNotEndSlowStart() {
        maintainShortBacklog();
        pressure = 0.01;
        completeRoundTrip(this::recordImmediateResponse);
        pressure = 0;

        completeRoundTrip(this::recordImmediateResponse);

        assertThat(started).hasSizeGreaterThan(3 * CongestionWindow.INITIAL_SIZE / 2);
    }

    @Test
    void routerWindowEndsAfterThePressureEvenIfNoPermitReturns() {
        submitTickets(lane, 100);
        pressure = 1;
        completeRoundTrip(this::recordImmediateResponse);
        AttemptQueue.Ticket other = submitTicket(queue.createLane(() -> false, () -> false), AttemptQueue.Rank.LOOKUP);
        assertThat(started).doesNotContain(other);

        network.getScheduler().advanceTime(CongestionWindow.CONGESTION_MILLIS);

        assertThat(started).contains(other);
    }

    @ParameterizedTest
    @CsvSource({"20, 0, 8", "20, 2500, 19", "100, 0, 99"})
    void oldestCallGoesFirstUnlessTheBacklogIsOldOrLong(int ticketCount, long waitMillis, int expectedIndex) {
        List<AttemptQueue.Ticket> tickets = submitTickets(lane, ticketCount);
        network.getScheduler().advanceTime(waitMillis);

        started.remove(0).release();
        network.getScheduler().advanceTime(1);

        assertThat(started).endsWith(tickets.get(expectedIndex));
    }

    @Test
    void retryOfAnOldCallDoesNotPrecedeANewCall() {
        AttemptQueue.Ticket oldTicket =
                submitTickets(lane, CongestionWindow.INITIAL_SIZE).get(0);
        network.getScheduler().advanceTime(7000);
        AttemptQueue.Ticket newTicket = submitTicket(lane, AttemptQueue.Rank.LOOKUP);

        oldTicket.release();
        oldTicket.acquirePermit(AttemptQueue.Rank.LOOKUP, () -> started.add(oldTicket));
        network.getScheduler().advanceTime(1);

        assertThat(started).endsWith(newTicket);
    }

    @Test
    void ticketThatStopsWaitingGetsNoPermit() {
        List<AttemptQueue.Ticket> tickets = submitTickets(lane, CongestionWindow.INITIAL_SIZE + 1);

        tickets.get(CongestionWindow.INITIAL_SIZE).release();
        completeRoundTrip(this::recordImmediateResponse);

        assertThat(started).isEmpty();
        assertThat(lane.hasBacklog()).isFalse();
    }

    @Test
    void deferrablePublishesWaitForTheEndOfPressureButOtherCallsDoNot() {
        pressure = 1;
        AttemptQueue.Ticket first = submitTicket(queue.createLane(() -> true, () -> false), AttemptQueue.Rank.PUBLISH);
        AttemptQueue.Ticket second = submitTicket(queue.createLane(() -> true, () -> false), AttemptQueue.Rank.PUBLISH);
        AttemptQueue.Ticket renewal =
                submitTicket(queue.createLane(() -> false, () -> false), AttemptQueue.Rank.RENEWAL);
        AttemptQueue.Ticket lookup = submitTicket(lane, AttemptQueue.Rank.LOOKUP);
        network.getScheduler().advanceTime(9000);
        assertThat(started).containsExactly(first, renewal, lookup);

        pressure = 0;
        network.getScheduler().advanceTime(4000);

        assertThat(started).endsWith(second);
    }

    @Test
    void admittedPublishContinuesUnderPressure() {
        AttemptQueue.Lane serviceLane = queue.createLane(() -> true, () -> false);
        submitTicket(serviceLane, AttemptQueue.Rank.LOOKUP);
        pressure = 1;
        completeRoundTrip(this::recordImmediateResponse);

        AttemptQueue.Ticket store = submitTicket(serviceLane, AttemptQueue.Rank.PUBLISH);

        assertThat(started).containsExactly(store);
    }

    @Test
    void lastingPressureAdmitsOneDeferrablePublishPerMinute() {
        pressure = 1;
        IntStream.range(0, 10)
                .forEach(index -> submitTicket(queue.createLane(() -> true, () -> false), AttemptQueue.Rank.PUBLISH));

        network.getScheduler().advanceTime(150_000);

        assertThat(started).hasSize(3);
    }

    /** Keeps 5 initial windows waiting: each ticket that gets a permit is replaced. */
    private void maintainShortBacklog() {
        IntStream.range(0, 5 * CongestionWindow.INITIAL_SIZE).forEach(index -> submitReplacedTicket());
    }

    private void submitReplacedTicket() {
        AttemptQueue.Ticket ticket = lane.createTicket();
        ticket.acquirePermit(AttemptQueue.Rank.LOOKUP, () -> {
            ticket.recordAttempt();
            started.add(ticket);
            submitReplacedTicket();
        });
    }

    private List<AttemptQueue.Ticket> submitTickets(AttemptQueue.Lane targetLane, int count) {
        return Stream.generate(() -> submitTicket(targetLane, AttemptQueue.Rank.LOOKUP))
                .limit(count)
                .toList();
    }

    private AttemptQueue.Ticket submitTicket(AttemptQueue.Lane targetLane, AttemptQueue.Rank rank) {
        AttemptQueue.Ticket ticket = targetLane.createTicket();
        ticket.acquirePermit(rank, () -> started.add(ticket));
        return ticket;
    }

    /** Without a round trip the permits are not spread, so their count shows the window. */
    private void recordImmediateResponse(AttemptQueue.Ticket ticket) {
        ticket.recordResponse(network.getScheduler().getMonotonicMillis());
    }

    /** Handles {@code responseCount} responses before any timer runs, as an event loop does that drains its socket. */
    private void completeWithoutDispatch(int responseCount) {
        for (int index = 0; index < responseCount; index++) {
            AttemptQueue.Ticket ticket = started.remove(0);
            recordImmediateResponse(ticket);
            ticket.release();
        }
    }

    private void completeRoundTrip(Consumer<AttemptQueue.Ticket> outcome) {
        network.getScheduler().advanceTime(100);
        for (AttemptQueue.Ticket ticket : List.copyOf(started)) {
            started.remove(ticket);
            outcome.accept(ticket);
            ticket.release();
            network.getScheduler().advanceTime(0);
        }
    }
}
