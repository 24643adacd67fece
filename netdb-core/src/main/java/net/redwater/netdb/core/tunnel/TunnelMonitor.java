package net.redwater.netdb.core.tunnel;

import net.redwater.netdb.core.runtime.DeadlineTimer;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.link.Cell;
import net.redwater.netdb.core.tunnel.link.RoundTripEstimator;
import net.redwater.netdb.core.tunnel.onion.Frame;
import net.redwater.netdb.core.tunnel.onion.FrameType;
import net.redwater.netdb.core.tunnel.onion.TunnelLimits;
import org.jspecify.annotations.Nullable;

/**
 * The health and the round-trip estimate of one tunnel (O4). Any answer, however late, restores the health and lengthens
 * the timeouts, so only silence and lost cells fail a tunnel.
 *
 * <p>The last relay answers every request within a delay that the origin states, with a receipt if floodfills are slow. So
 * silence says nothing about the floodfills, which therefore cannot cause a probe or a rebuild (R12).
 */
final class TunnelMonitor {
    /** Two keepalives fit into the lifetime of a NAT mapping. */
    private static final long MIN_IDLE_MILLIS = 18_000;

    private static final long MAX_IDLE_MILLIS = 28_000;

    /** A spare tunnel is probed after this silence. With one more idle interval, that stays within the relays' idle timeout. */
    private static final long SPARE_PROBE_MILLIS = 55_000;

    private static final long TIMER_MARGIN_MILLIS = 50;

    /** Covers a link's retransmission. A probe's timeout is evidence for a rebuild, which costs more than waiting. */
    private static final long PROBE_MARGIN_MILLIS = 350;

    private static final long MIN_PROBE_TIMEOUT_MILLIS = 1_000;
    private static final long CONGESTION_MILLIS = 10_000;
    private static final long UNRELIABILITY_MILLIS = 15_000;

    /** An overloaded relay admits some cells. One that refuses this many in a row is taken to refuse all. */
    private static final int MAX_REFUSAL_COUNT = 2;

    private final OriginContext context;
    private final Environment environment;
    private final Listener listener;
    private final RoundTripEstimator roundTrip = new RoundTripEstimator(0);
    private final DeadlineTimer timer;

    private TunnelHealth health = TunnelHealth.RESPONSIVE;
    private Timeout timeout = Timeout.IDLE;
    private long deadlineMillis;
    private boolean deadlineExtended;
    private long lastAnswerMillis;
    private long lastRequestMillis = FirstHop.NEVER;
    private long lastRequestTimeoutMillis;
    private long congestionEndMillis = Long.MIN_VALUE;
    private long unreliabilityEndMillis = Long.MIN_VALUE;
    private int refusalCount = MAX_REFUSAL_COUNT - 1;
    private boolean lossy;

    /** What the timer waits for. */
    private enum Timeout {
        IDLE,
        /** The echo of a keepalive, or a further fragment. */
        UNMONITORED_CELL,
        ANSWER
    }

    /** The tunnel that is monitored. */
    interface Listener {
        /** A {@code padded} probe is as large as a request, so it also detects a relay that forwards only small cells. */
        void sendProbe(Cell.Role role, boolean padded);

        /** Keeps the NAT mapping toward the first hop, without a probe. */
        void sendKeepalive();

        /** Returns whether the pool's next request would use this tunnel. */
        boolean isPreferred();

        /** The health has become worse. {@code failure} counts against the first hop. */
        void handleDegradation(FirstHop.@Nullable Failure failure);
    }

    TunnelMonitor(OriginContext context, long buildMillis, Listener listener) {
        this.context = context;
        environment = context.environment();
        this.listener = listener;
        roundTrip.addSample(buildMillis);
        timer = new DeadlineTimer(environment, this::handleTimeout);
        lastAnswerMillis = getNowMillis();
        scheduleKeepalive();
    }

    TunnelHealth getHealth() {
        // Each lookup asks every tunnel of its pool several times, so the usual case reads no clock.
        if (congestionEndMillis == Long.MIN_VALUE && unreliabilityEndMillis == Long.MIN_VALUE) {
            return health;
        }
        if (getNowMillis() >= Math.max(congestionEndMillis, unreliabilityEndMillis)) {
            congestionEndMillis = Long.MIN_VALUE;
            unreliabilityEndMillis = Long.MIN_VALUE;
        }
        if (health.isWorking() && getNowMillis() < congestionEndMillis) {
            return TunnelHealth.CONGESTED;
        }
        return health.isWorking() && getNowMillis() < unreliabilityEndMillis ? TunnelHealth.UNRELIABLE : health;
    }

    /** Returns whether a relay seems to refuse every cell, so that waiting would not help. */
    boolean isRefusingAll() {
        return refusalCount >= MAX_REFUSAL_COUNT;
    }

    RoundTripEstimator getRoundTrip() {
        return roundTrip;
    }

    /** Called for each request, which the last relay answers within {@code receiptDelayMillis}. */
    void expectAnswer(long receiptDelayMillis) {
        lastRequestMillis = getNowMillis();
        lastRequestTimeoutMillis = getRoundTripBoundMillis() + receiptDelayMillis + TIMER_MARGIN_MILLIS;
        if (timeout != Timeout.ANSWER) {
            setTimeout(Timeout.ANSWER, lastRequestTimeoutMillis);
        }
    }

    /**
     * Follows {@link #recordAnswer} for a frame that the last relay has sent before any request after {@code coveredMillis} reached it.
     * Such a request still has its receipt due. The frame's arrival time must agree, since a retransmission may have delayed its own request.
     */
    void resumeTimeout(long coveredMillis) {
        long sendMillis = Math.max(coveredMillis, getNowMillis() - roundTrip.getCurrentMillis());
        if (!lossy && sendMillis + TIMER_MARGIN_MILLIS < lastRequestMillis) {
            setTimeout(Timeout.ANSWER, lastRequestMillis + lastRequestTimeoutMillis - getNowMillis());
        }
    }

    /** Called for each incomplete response. If its last fragment is lost, the echo of a probe reveals the gap to that link. */
    void expectFragment() {
        if (health == TunnelHealth.RESPONSIVE) {
            setTimeout(Timeout.UNMONITORED_CELL, getRoundTripBoundMillis() + TIMER_MARGIN_MILLIS);
        }
    }

    /** Called for each authentic frame from the last relay. */
    void recordAnswer(Frame frame) {
        if (lossy) {
            return;
        }
        health = TunnelHealth.RESPONSIVE;
        lastAnswerMillis = getNowMillis();
        if (frame.type() == FrameType.REFUSAL) {
            refusalCount = Math.min(MAX_REFUSAL_COUNT, refusalCount + 1);
            congestionEndMillis = lastAnswerMillis + CONGESTION_MILLIS;
        } else if (frame.type() != FrameType.PROBE || frame.payload().length > 0) {
            refusalCount = 0;
        }
        scheduleKeepalive();
    }

    /** Returns whether this tunnel works, and has no probe in flight. */
    boolean canVerify() {
        return health == TunnelHealth.RESPONSIVE && getHealth().isWorking();
    }

    /** Probes a responsive tunnel, which has {@code interimHealth} until it answers: {@code UNVERIFIED} or {@code NEW}. */
    void verifyTunnel(TunnelHealth interimHealth) {
        assert health == TunnelHealth.RESPONSIVE;
        health = interimHealth;
        sendProbe(interimHealth == TunnelHealth.NEW, 1);
    }

    /** A stall withdraws the tunnel early, but is no evidence for a rebuild: only a probe's timeout is. */
    void handleStall() {
        if (health == TunnelHealth.RESPONSIVE) {
            sendProbe(true, 1);
        }
        if (health.isWorking()) {
            degradeHealth(TunnelHealth.SUSPECT, null);
        }
    }

    void stop() {
        timer.cancel();
    }

    private void handleTimeout() {
        long timerLagMillis = getNowMillis() - deadlineMillis;
        if (getNowMillis() - lastAnswerMillis >= TunnelLimits.IDLE_TIMEOUT_MILLIS) {
            // This router was paused for so long that the relays may have dropped the tunnel.
            degradeHealth(TunnelHealth.FAILED, null);
        } else if (timeout == Timeout.IDLE) {
            sendKeepalive();
        } else if (timerLagMillis > TIMER_MARGIN_MILLIS && !deadlineExtended) {
            // This router was paused or saturated, so the answer may be waiting in its own receive queue.
            setTimeout(timeout, Math.min(timerLagMillis, MIN_PROBE_TIMEOUT_MILLIS));
            deadlineExtended = true;
        } else if (timeout == Timeout.UNMONITORED_CELL) {
            // Links may not monitor such a cell, so an ordinary loss is the likely cause.
            verifyTunnel(TunnelHealth.UNVERIFIED);
        } else if (health == TunnelHealth.RESPONSIVE) {
            handleStall();
        } else if (health == TunnelHealth.SILENT) {
            degradeHealth(TunnelHealth.FAILED, null);
        } else {
            sendProbe(true, 2);
            degradeHealth(TunnelHealth.SILENT, FirstHop.Failure.MISSED_PROBE);
        }
    }

    /** Fails the tunnel for good, although it answers. */
    void handleLosses() {
        lossy = true;
        if (health != TunnelHealth.FAILED) {
            timer.cancel();
            degradeHealth(TunnelHealth.FAILED, FirstHop.Failure.CELL_LOSS);
        }
    }

    private void degradeHealth(TunnelHealth newHealth, FirstHop.@Nullable Failure failure) {

        health = newHealth;
        unreliabilityEndMillis = getNowMillis() + UNRELIABILITY_MILLIS;
        listener.handleDegradation(failure);
    }

    private void sendKeepalive() {
        if (listener.isPreferred() || getNowMillis() - lastAnswerMillis >= SPARE_PROBE_MILLIS) {
            listener.sendProbe(Cell.Role.BACKGROUND, false);
            setTimeout(Timeout.UNMONITORED_CELL, getProbeTimeoutMillis());
        } else {
            listener.sendKeepalive();
            scheduleKeepalive();
        }
    }

    private void scheduleKeepalive() {
        setTimeout(Timeout.IDLE, environment.random().nextLong(MIN_IDLE_MILLIS, MAX_IDLE_MILLIS));
    }

    private void sendProbe(boolean padded, int timeoutFactor) {
        listener.sendProbe(Cell.Role.LAST, padded);
        setTimeout(Timeout.ANSWER, timeoutFactor * getProbeTimeoutMillis());
    }

    private void setTimeout(Timeout newTimeout, long delayMillis) {
        timeout = newTimeout;
        deadlineMillis = getNowMillis() + delayMillis;
        deadlineExtended = false;
        timer.setDeadline(deadlineMillis);
    }

    long getProbeTimeoutMillis() {
        return Math.max(MIN_PROBE_TIMEOUT_MILLIS, getFragmentTimeoutMillis());
    }

    long getFragmentTimeoutMillis() {
        return getRoundTripBoundMillis() + PROBE_MARGIN_MILLIS;
    }

    private long getRoundTripBoundMillis() {
        return roundTrip.getUpperBoundMillis()
                + context.getExtensionMillis()
                + environment.scheduler().estimateQueueingMillis(TunnelLimits.RELAY_COUNT);
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
