package net.redwater.netdb.router;

import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Backoff;
import org.jspecify.annotations.Nullable;

/** Decides which results of a watched record are news, and when to look it up again. It has no timer and no thread. */
final class WatchState {
    /** Owners republish with at least 1/11 of the lifetime left, so the next version is due when these fractions remain. */
    private static final double MIN_REMAINING_FRACTION = 0.04;

    private static final double MAX_REMAINING_FRACTION = 0.08;
    private static final double MIN_INTERVAL_FRACTION = 0.75;
    private static final long MIN_DELAY_MILLIS = 500;
    private static final long INITIAL_RETRY_DELAY_MILLIS = 1000;
    private static final long MAX_RETRY_DELAY_MILLIS = 60_000;

    private final RandomGenerator random;
    private final long lifetimeMillis;
    private final Backoff backoff;
    private @Nullable LookupResult delivered;

    /** The earliest expiry of the newest found record and its entry points. */
    private long staleAtMillis = Long.MIN_VALUE;

    /** The latest time at which the newest found record is still usable. */
    private long lapseAtMillis = Long.MIN_VALUE;

    WatchState(RandomGenerator random, long lifetimeMillis) {
        this.random = random;
        this.lifetimeMillis = lifetimeMillis;
        backoff = new Backoff(random, INITIAL_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS);
    }

    /** Returns whether the observer is to get {@code result}. A failure is withheld while the delivered record is usable. */
    boolean acceptResult(LookupResult result, long wallTimeMillis) {
        boolean changed;
        if (result instanceof LookupResult.Found found) {
            changed = !(delivered instanceof LookupResult.Found previous) || isNewer(found, previous, wallTimeMillis);
            updateExpiry(found);
            backoff.reset();
        } else if (result instanceof LookupResult.NotFound) {
            changed = !(delivered instanceof LookupResult.NotFound);
            staleAtMillis = Long.MIN_VALUE;
            lapseAtMillis = Long.MIN_VALUE;
        } else {
            // Rejected is an answer of the replicas. The other failures are the lack of one.
            boolean isRepeated = delivered instanceof Failure
                    && (delivered instanceof Failure.Rejected) == (result instanceof Failure.Rejected);
            changed = !isRepeated && wallTimeMillis >= lapseAtMillis;
        }
        if (changed) {
            delivered = result;
        }
        return changed;
    }

    /** Returns the delay from {@code result} to the next lookup. It is random, so that a record's watchers do not act in step. */
    long generateDelayMillis(LookupResult result, long wallTimeMillis, long intervalMillis) {
        long delayMillis;
        if (wallTimeMillis < staleAtMillis) {
            long remainingMillis = staleAtMillis - wallTimeMillis;
            long marginMillis = (long)
                    ((double) lifetimeMillis * random.nextDouble(MIN_REMAINING_FRACTION, MAX_REMAINING_FRACTION));
            // If the next version is overdue, each lookup waits for about half of the remaining time.
            delayMillis = Math.max(
                    remainingMillis - marginMillis, (long) ((double) remainingMillis * random.nextDouble(0.4, 0.6)));
            if (result instanceof Failure) {
                delayMillis = Math.min(delayMillis, backoff.generateDelayMillis());
            }
        } else {
            delayMillis = backoff.generateDelayMillis();
        }
        delayMillis =
                Math.min(delayMillis, (long) ((double) intervalMillis * random.nextDouble(MIN_INTERVAL_FRACTION, 1)));
        long retryAfterMillis =
                result instanceof Failure.Busy busy ? busy.retryAfter().toMillis() : 0;
        return Math.max(delayMillis, Math.max(MIN_DELAY_MILLIS, retryAfterMillis));
    }

    /** The identity has accepted {@code found} after {@code previous} (R2), so any other record is newer, also one with a lower version. */
    private static boolean isNewer(LookupResult.Found found, LookupResult.Found previous, long wallTimeMillis) {
        return found.version() != previous.version()
                || !found.expiresAt().equals(previous.expiresAt())
                || !Objects.equals(
                        found.body().findLivePart(wallTimeMillis),
                        previous.body().findLivePart(wallTimeMillis));
    }

    private void updateExpiry(LookupResult.Found found) {
        long expiresAtMillis = found.expiresAt().toEpochMilli();
        LongSummaryStatistics expiries = (found.body() instanceof ServiceRecord service
                                && !service.entryPoints().isEmpty()
                        ? service.entryPoints().stream()
                                .mapToLong(entryPoint -> Math.min(entryPoint.expiresAtMillis(), expiresAtMillis))
                        : LongStream.of(expiresAtMillis))
                .summaryStatistics();
        staleAtMillis = expiries.getMin();
        lapseAtMillis = expiries.getMax();
    }
}
