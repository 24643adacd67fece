package net.redwater.netdb.core.hosting;

import java.util.random.RandomGenerator;
import net.redwater.netdb.core.client.OperationGuard;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.RecordHeader;

/**
 * Decides when a record is published next. Anyone can read a record's times, so they must not follow the events of its host, which all of
 * the host's records share (R12). A delay depends only on the record and on a random draw.
 */
final class PublishSchedule {
    /** A record lives 1.1 times the longest republish interval; the shortest is a tenth less. */
    private static final double MAX_INTERVAL_FRACTION = 1 / 1.1;

    private static final double MIN_INTERVAL_FRACTION = 0.9 * MAX_INTERVAL_FRACTION;
    private static final long MIN_INTERVAL_MILLIS = 1000;

    /** An overdue publish of a live record waits for at most this fraction of its remaining lifetime. */
    private static final double MAX_OVERDUE_DELAY_FRACTION = 1.0 / 8;

    /**
     * A host learns of a new table or time from polls, which floodfills see. A random delay of more than the poll interval keeps
     * the time of the publish from identifying the poll, and from coinciding with the host's other services.
     */
    static final long MAX_REPAIR_DELAY_MILLIS = 30_000;

    /** Records end with their delegation, so the intervals would shrink toward 0. One with less slack than this is the last. */
    private static final long MIN_DELEGATION_SLACK_MILLIS = 5000;

    private final RandomGenerator random;
    private final long serviceLifetimeMillis;

    PublishSchedule(RandomGenerator random, long serviceLifetimeMillis) {
        this.random = random;
        this.serviceLifetimeMillis = serviceLifetimeMillis;
    }

    /**
     * Returns the delay until the renewal of {@code version}. The draw is conditional on its age, so a repeated one, as after a restart,
     * leaves the distribution of the interval unchanged.
     */
    long drawRenewalDelayMillis(SavedVersion version) {
        RecordHeader header = version.getRecord().getHeader();

        long ageMillis = version.getAgeMillis();
        long lifetimeMillis = header.getLifetimeMillis();
        long delayMillis = drawDelayMillis(computeUsableMillis(version), version.getLifetimeMillis(), ageMillis);
        if (version.getLifetimeMillis() < lifetimeMillis) {
            return Math.max(MIN_INTERVAL_MILLIS - ageMillis, delayMillis);
        }
        Delegation delegation = header.delegation();
        boolean isLastRecord = delegation != null
                && header.expiresAtMillis() == delegation.getExpiresAtMillis()
                && lifetimeMillis - ageMillis - delayMillis < MIN_DELEGATION_SLACK_MILLIS;
        // The publish after the last record reports the delegation's expiry.
        return isLastRecord ? Math.max(0, lifetimeMillis + MIN_DELEGATION_SLACK_MILLIS - ageMillis) : delayMillis;
    }

    /** Like {@link #drawRenewalDelayMillis} after a restart or a pause. The first publish may then be slow, so it gets a whole timeout. */
    long drawResumedDelayMillis(SavedVersion version) {
        long remainingMillis = version.getLifetimeMillis() - version.getAgeMillis();
        return Math.max(
                0, Math.min(remainingMillis - OperationGuard.CALL_TIMEOUT_MILLIS, drawRenewalDelayMillis(version)));
    }

    /** Returns the publish time after which the interval since {@code version} is longer than any regular one. */
    long computeDueTimeMillis(SavedVersion version) {
        return version.getStartTimeMillis() + (long) (computeUsableMillis(version) * MAX_INTERVAL_FRACTION);
    }

    /** Returns how long a router's record waits while a service is off its schedule. By default a renewal has more slack than that. */
    long drawSeparationDelayMillis() {
        return random.nextLong(serviceLifetimeMillis / 2);
    }

    /** Returns the age that a router's first record claims, so that the services of its first start do not share its date. */
    static long drawFirstRecordAgeMillis(RandomGenerator random, long routerLifetimeMillis) {
        return random.nextLong(routerLifetimeMillis / 2);
    }

    long drawRepairDelayMillis() {
        return random.nextLong(MAX_REPAIR_DELAY_MILLIS);
    }

    static long getMaxOverdueDelayMillis(long remainingMillis) {
        return (long) (Math.max(0, remainingMillis) * MAX_OVERDUE_DELAY_FRACTION);
    }

    /** An entry point with a lifetime is renewed before a standby would take over. */
    private double computeUsableMillis(SavedVersion version) {
        double lifetimeMillis = (double) version.getLifetimeMillis();
        return version.getLifetimeMillis() < version.getRecord().getHeader().getLifetimeMillis()
                ? Math.max(
                        lifetimeMillis / 2,
                        lifetimeMillis - HostCoordinator.MAX_TAKEOVER_FRACTION * serviceLifetimeMillis)
                : lifetimeMillis;
    }

    private long drawDelayMillis(double usableMillis, long lifetimeMillis, long ageMillis) {
        double minDelayMillis = Math.max(0, usableMillis * MIN_INTERVAL_FRACTION - ageMillis);
        double maxDelayMillis = usableMillis * MAX_INTERVAL_FRACTION - ageMillis;
        if (maxDelayMillis <= 0) {
            maxDelayMillis = (double) getMaxOverdueDelayMillis(lifetimeMillis - ageMillis);
        }
        return (long) (minDelayMillis + random.nextDouble() * (maxDelayMillis - minDelayMillis));
    }
}
