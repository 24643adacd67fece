package net.redwater.netdb.core.tunnel;

import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.link.DeadlineTimer;
import net.redwater.netdb.core.tunnel.onion.TunnelLimits;

/**
 * Decides when to probe a tunnel, and when it has failed.
 *
 * <p>The last relay answers every request within a fixed delay, with a receipt if floodfills are slow. So silence says
 * something about the relays and nothing about the floodfills, which therefore cannot cause a probe or a rebuild (R12).
 */
final class TunnelMonitor {
    /** Two probes fit into the lifetime of a NAT mapping and into the relays' idle timeout. */
    private static final long MIN_IDLE_MILLIS = 18_000;

    private static final long MAX_IDLE_MILLIS = 28_000;

    /** Covers the jitter of the receipt timer. */
    private static final long ANSWER_MARGIN_MILLIS = 50;

    /** Covers retransmissions and scheduling delays, because a rebuild costs more than waiting does. */
    private static final long FAILURE_MARGIN_MILLIS = 700;

    private final Environment environment;
    private final Listener listener;
    private final TimeoutBackoff backoff;
    private final TunnelRoundTrip roundTrip;
    private final DeadlineTimer timer;
    private final CellLossDetector lossDetector;
    private TunnelHealth health = TunnelHealth.RESPONSIVE;
    private boolean lossy;
    private boolean awaitingAnswer;
    private boolean awaitingEcho;
    private boolean missedProbeReported;
    private int unansweredProbeCount;
    private long lastProbeMillis;
    private long lastAnswerMillis;
    private long idleMillis;
    private boolean deadlineExtended;
    private long deadlineMillis;

    /** The tunnel that is monitored. */
    interface Listener {
        /** A {@code fullSize} probe also detects a relay that forwards only small cells. */
        void sendProbe(boolean fullSize);

        /** The health has changed from {@code previousHealth} to {@code SUSPECT} or {@code FAILED}. */
        void handleDegradation(TunnelHealth previousHealth);

        /** A probe is overdue, for the first time since the last answer. */
        void handleMissedProbe();

        /** Several cells were lost, so the tunnel is about to fail. */
        void handleCellLoss();
    }

    TunnelMonitor(Environment environment, long buildMillis, TimeoutBackoff backoff, Listener listener) {
        this.backoff = backoff;
        this.environment = environment;
        this.listener = listener;
        roundTrip = new TunnelRoundTrip(buildMillis);
        timer = new DeadlineTimer(environment, this::handleTimeout);
        lossDetector = new CellLossDetector(environment, this::getAnswerTimeoutMillis, this::handleCellLoss);
        drawIdleInterval();
        resetHealth();
    }

    TunnelHealth getHealth() {
        return health;
    }

    long getRoundTripMillis() {
        return roundTrip.getMillis();
    }

    /** Called for each request or probe that is sent. */
    void expectAnswer() {
        if (!awaitingAnswer) {
            awaitingAnswer = true;
            setDeadline(getNowMillis() + getAnswerTimeoutMillis());
        }
    }

    /** Called for each authentic frame from the last relay, with the {@code sequence} number of its cell. */
    void recordAnswer(int sequence) {
        if (lossy) {
            return;
        }
        if (health == TunnelHealth.SUSPECT || health == TunnelHealth.FAILED) {
            backoff.recordSpuriousTimeout();
        }
        lossDetector.recordCell(sequence);
        resetHealth();
    }

    void recordProbeEcho() {
        // With several probes in flight, it is unknown which one this echo answers.
        // A late echo causes a second probe unless this router was paused, in which case it measures the pause.
        long sampleMillis = getNowMillis() - lastProbeMillis;
        if (unansweredProbeCount == 1 && sampleMillis <= getAnswerTimeoutMillis() + FAILURE_MARGIN_MILLIS) {
            roundTrip.addSample(sampleMillis, sampleMillis);
        }
        unansweredProbeCount = 0;
    }

    /** Called for a response that took {@code elapsedMillis}, of which the last relay used at most {@code timeoutMillis}. */
    void recordResponse(long elapsedMillis, long timeoutMillis) {
        roundTrip.addSample(elapsedMillis - timeoutMillis, elapsedMillis);
    }

    /** Probes a responsive tunnel, which has {@code interimHealth} until it answers: {@code UNVERIFIED} or {@code NEW}. */
    void verifyTunnel(TunnelHealth interimHealth) {
        if (health == TunnelHealth.RESPONSIVE) {
            health = interimHealth;
            sendProbe(interimHealth == TunnelHealth.NEW);
        }
    }

    void stop() {
        timer.cancel();
        lossDetector.stop();
    }

    private void resetHealth() {
        health = TunnelHealth.RESPONSIVE;
        awaitingAnswer = false;
        awaitingEcho = false;
        missedProbeReported = false;
        lastAnswerMillis = getNowMillis();
        setDeadline(lastAnswerMillis + idleMillis);
    }

    private void handleCellLoss() {
        lossy = true;
        if (health != TunnelHealth.FAILED) {
            timer.cancel();
            listener.handleCellLoss();
            degradeHealth(TunnelHealth.FAILED);
        }
    }

    private void handleTimeout() {
        long timerLagMillis = getNowMillis() - deadlineMillis;
        if (awaitingAnswer && !deadlineExtended && timerLagMillis > ANSWER_MARGIN_MILLIS && !isIdleTimeoutExceeded()) {
            // This router was paused or saturated, so the answer may be waiting in its own receive queue.
            setDeadline(getNowMillis() + Math.min(timerLagMillis, FAILURE_MARGIN_MILLIS));
            deadlineExtended = true;
        } else if (isIdleTimeoutExceeded()) {
            degradeHealth(TunnelHealth.FAILED);
        } else if (health == TunnelHealth.SUSPECT) {
            handleSuspectTimeout();
        } else if (awaitingAnswer) {
            reportMissedProbe();
            sendProbe(true);
            setDeadline(getNowMillis() + getAnswerTimeoutMillis());
            degradeHealth(TunnelHealth.SUSPECT);
        } else {
            drawIdleInterval();
            sendProbe(false);
        }
    }

    /** The deciding probe counts against the first hop as early as any other, but the tunnel is kept for longer. */
    private void handleSuspectTimeout() {
        reportMissedProbe();
        long failureMillis = lastProbeMillis + getRoundTripBoundMillis() * 3 / 2 + FAILURE_MARGIN_MILLIS;
        if (getNowMillis() < failureMillis) {
            setDeadline(failureMillis);
        } else {
            degradeHealth(TunnelHealth.FAILED);
        }
    }

    private void degradeHealth(TunnelHealth newHealth) {
        TunnelHealth previousHealth = health;
        health = newHealth;
        listener.handleDegradation(previousHealth);
    }

    /** Returns whether the relays may have dropped the tunnel by right, as they do while this router is paused. */
    private boolean isIdleTimeoutExceeded() {
        return getNowMillis() - lastAnswerMillis >= TunnelLimits.IDLE_TIMEOUT_MILLIS;
    }

    private void reportMissedProbe() {
        if (awaitingEcho && !missedProbeReported && !isIdleTimeoutExceeded()) {
            missedProbeReported = true;
            listener.handleMissedProbe();
        }
    }

    private long getAnswerTimeoutMillis() {
        return getRoundTripBoundMillis()
                + environment.scheduler().estimateQueueingMillis(TunnelLimits.RELAY_COUNT)
                + TunnelLimits.RECEIPT_DELAY_MILLIS
                + ANSWER_MARGIN_MILLIS;
    }

    private long getRoundTripBoundMillis() {
        return roundTrip.getMillis() + backoff.getMarginMillis();
    }

    private void sendProbe(boolean fullSize) {
        awaitingEcho = true;
        unansweredProbeCount++;
        lastProbeMillis = getNowMillis();
        listener.sendProbe(fullSize);
        expectAnswer();
    }

    private void setDeadline(long newDeadlineMillis) {
        deadlineMillis = newDeadlineMillis;
        deadlineExtended = false;
        timer.setDeadline(newDeadlineMillis);
    }

    private void drawIdleInterval() {
        idleMillis = environment.random().nextLong(MIN_IDLE_MILLIS, MAX_IDLE_MILLIS);
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
