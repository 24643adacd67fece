package net.redwater.netdb.testbed.trace;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Wait;
import org.junit.jupiter.api.Test;

class PathTracerTest {
    private long nowMicros;
    private final PathTracer tracer = new PathTracer(1, () -> nowMicros);
    private LatencyParts result = LatencyParts.NONE;

    @Test
    void timersLatenessIsNoPartOfTheWaitThatItEnds() {
        Span span = startCall(0, 10);

        nowMicros = 1000;
        tracer.runTimer(700, () -> span.resume(Wait.RETRY_AFTER_SILENCE, () -> finishCall(0)));

        assertThat(result).hasToString("{late_timers=310, further_attempts_silence=690}");
    }

    @Test
    void laterRepliesAddTheirLinkDelayToTheQuorumAndKeepTheirQueues() {
        Span span = startCall(0, 0);
        CausalPath start = new CausalPath(1, 0, LatencyParts.NONE);

        nowMicros = 100;
        tracer.runDatagramHandler(
                start.addMicros(LatencyPart.LINK_DELAY, 100), 100, () -> span.join(Wait.FIRST_REPLY, () -> {}));
        nowMicros = 190;
        tracer.runDatagramHandler(
                start.addMicros(LatencyPart.LINK_DELAY, 160), 160, () -> span.join(Wait.QUORUM, () -> finishCall(0)));

        assertThat(result).hasToString("{link_delay=100, host_queue=30, quorum_wait=60}");
    }

    @Test
    void callThatALaterOneAnswersHasWaitedUntilThatBegan() {
        Span earlierCall = startCall(0, 0);

        nowMicros = 500;
        tracer.runDatagramHandler(
                new CausalPath(1, 200, LatencyParts.NONE).addMicros(LatencyPart.LINK_DELAY, 300),
                500,
                () -> earlierCall.join(Wait.CALL_RESULT, () -> finishCall(0)));

        assertThat(result).hasToString("{origin_wait=200, link_delay=300}");
    }

    @Test
    void pathOfAnotherRoutersCallExplainsNothing() {
        Span call = startCall(0, 0);

        nowMicros = 500;
        tracer.runDatagramHandler(
                new CausalPath(2, 0, LatencyParts.NONE).addMicros(LatencyPart.LINK_DELAY, 500),
                500,
                () -> call.join(Wait.CALL_RESULT, () -> finishCall(0)));

        assertThat(result).hasToString("{unexplained=500}");
    }

    private Span startCall(long scheduledMicros, long startMicros) {
        nowMicros = startMicros;
        tracer.startCall(scheduledMicros, startMicros);
        return tracer.openSpan();
    }

    private void finishCall(long scheduledMicros) {
        result = tracer.findParts(scheduledMicros, nowMicros);
    }
}
