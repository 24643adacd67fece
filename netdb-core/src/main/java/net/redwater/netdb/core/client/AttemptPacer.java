package net.redwater.netdb.core.client;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import net.redwater.netdb.core.overload.DecayingSum;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.link.DeadlineTimer;

/**
 * Congestion control for one identity: limits the rate of its attempts for a few seconds after evidence of overload.
 *
 * <p>A refusal crosses the whole tunnel, so identities that retried at once would keep the relays saturated with refusals
 * alone. Waiting here costs nothing; see journal/pacing.md. Rates are in attempts per second.
 */
final class AttemptPacer {
    /** Half of an operation's time, so that a single refusal by a hostile relay cannot fail it. */
    private static final long LIMIT_MILLIS = 5000;

    /** The first limit leaves room for one retry of each operation. */
    private static final double INITIAL_ATTEMPTS_PER_OPERATION = 2;

    private static final double MIN_INITIAL_RATE = 4;
    private static final double MIN_RATE = 1.5;
    private static final double RATE_INCREMENT = 0.5;
    /** Many admissions in a row mean that the refusing relays have been left, so the increment then grows. */
    private static final double ADMISSIONS_PER_INCREMENT = 6;

    private static final double RATE_DECREASE_FACTOR = 0.6;

    /** The attempts of one round trip are refused for the same reason, so they count once. */
    private static final long DECREASE_INTERVAL_MILLIS = 400;

    private static final double MIN_BURST_ATTEMPT_COUNT = 2;

    /** At high rates, the burst covers the lateness of the timer. */
    private static final double BURST_SECONDS = 0.1;

    private static final int OPERATION_WINDOW_SECONDS = 2;

    private final Clock clock;
    private final DeadlineTimer timer;
    private final DecayingSum recentOperations;
    private final NavigableSet<Waiter> waiters =
            new TreeSet<>(Comparator.comparingLong(Waiter::deadlineMillis).thenComparingLong(Waiter::sequence));
    private long waiterSequence;
    private long limitedUntilMillis = Long.MIN_VALUE;
    private long decreasedAtMillis;
    private long refilledAtMillis;
    private long consecutiveAdmissionCount;
    private double rate;
    private double tokenCount;

    private record Waiter(long deadlineMillis, long sequence, Runnable task) {}

    AttemptPacer(Environment environment) {
        clock = environment.clock();
        timer = new DeadlineTimer(environment, this::runWaiters);
        recentOperations = new DecayingSum(OPERATION_WINDOW_SECONDS * 1000L, clock.getMonotonicMillis());
    }

    void recordOperationStart() {
        recentOperations.addAmount(1, clock.getMonotonicMillis());
    }

    /** Starts or prolongs the limit, without lowering it. */
    void recordOverload() {
        long nowMillis = clock.getMonotonicMillis();
        if (nowMillis >= limitedUntilMillis) {
            double operationRate = recentOperations.getSum(nowMillis) / OPERATION_WINDOW_SECONDS;
            rate = Math.max(MIN_INITIAL_RATE, INITIAL_ATTEMPTS_PER_OPERATION * operationRate);
            tokenCount = MIN_BURST_ATTEMPT_COUNT;
            refilledAtMillis = nowMillis;
            decreasedAtMillis = nowMillis;
        }
        limitedUntilMillis = nowMillis + LIMIT_MILLIS;
    }

    /** Records that a relay has refused an attempt. */
    void recordRefusal() {
        consecutiveAdmissionCount = 0;
        recordOverload();
        if (clock.getMonotonicMillis() - decreasedAtMillis >= DECREASE_INTERVAL_MILLIS) {
            decreasedAtMillis = clock.getMonotonicMillis();
            rate = Math.max(MIN_RATE, rate * RATE_DECREASE_FACTOR);
        }
    }

    /** Records that all relays have admitted an attempt. */
    void recordAdmission() {
        consecutiveAdmissionCount++;
        rate += RATE_INCREMENT * Math.max(1, (double) consecutiveAdmissionCount / ADMISSIONS_PER_INCREMENT);
    }

    /** Returns whether an attempt may start now. Otherwise the caller must use {@link #awaitToken}. */
    boolean acquireToken() {
        boolean available = getDelayMillis() <= 0;
        if (available) {
            tokenCount = Math.max(0, tokenCount - 1);
        }
        return available;
    }

    /** Runs {@code task} when it can acquire a token. The task with the earliest {@code deadlineMillis} runs first. */
    Cancellable awaitToken(long deadlineMillis, Runnable task) {
        Waiter waiter = new Waiter(deadlineMillis, waiterSequence++, task);
        waiters.add(waiter);
        scheduleWaiters();
        return () -> waiters.remove(waiter);
    }

    private void runWaiters() {
        while (!waiters.isEmpty() && getDelayMillis() <= 0) {
            Objects.requireNonNull(waiters.pollFirst()).task().run();
        }
        scheduleWaiters();
    }

    private void scheduleWaiters() {
        if (!waiters.isEmpty()) {
            timer.setDeadline(clock.getMonotonicMillis() + getDelayMillis());
        }
    }

    /** Refills the tokens, and returns the time until there is one or the limit ends. */
    private long getDelayMillis() {
        long nowMillis = clock.getMonotonicMillis();
        if (nowMillis >= limitedUntilMillis) {
            return 0;
        }
        tokenCount = Math.min(
                Math.max(MIN_BURST_ATTEMPT_COUNT, rate * BURST_SECONDS),
                tokenCount + (double) (nowMillis - refilledAtMillis) * rate / 1000);
        refilledAtMillis = nowMillis;
        return Math.min(limitedUntilMillis - nowMillis, (long) Math.ceil((1 - tokenCount) * 1000 / rate));
    }
}
