package net.redwater.netdb.core.client;

import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one record alive: republishes it before it expires and when its save no longer holds, retries failures, and warns
 * before it would lapse.
 */
final class Republisher {
    /** A record lives 1.1 times the longest republish interval; the shortest is a tenth less. */
    private static final double MAX_INTERVAL_FRACTION = 1 / 1.1;

    private static final double MIN_INTERVAL_FRACTION = 0.9 * MAX_INTERVAL_FRACTION;
    private static final long MIN_INTERVAL_MILLIS = 1000;
    private static final double WARNING_FRACTION = 0.95;

    /** While the saved record is live, a retry waits for at most this fraction of its remaining lifetime. */
    private static final double MAX_RETRY_DELAY_FRACTION = 1.0 / 8;

    private static final long INITIAL_RETRY_DELAY_MILLIS = 1000;
    private static final long MAX_RETRY_DELAY_MILLIS = 24_000;
    private static final long CHECK_INTERVAL_MILLIS = 5000;

    /** Applies while the wall time is recently advanced, because the record is unreadable from the moment when that is undone. */
    private static final long ADVANCED_CLOCK_CHECK_INTERVAL_MILLIS = 250;

    /**
     * A host learns of a new table or time from polls, which floodfills see. A random delay of more than the poll interval keeps
     * the time of the publish from identifying the poll, and from coinciding with the host's other services (R12).
     */
    private static final long MAX_REPAIR_DELAY_MILLIS = 30_000;

    private final ClientContext context;
    private final Backoff backoff;
    private long lapseAtMillis = Long.MIN_VALUE;
    private long nextPublishMillis;

    /** New replicas that lack a source for catch-up answer only for a version published after this monotonic time (R7). */
    private long gapEndMillis = Long.MIN_VALUE;

    private @Nullable Publication publication;
    private Cancellable publishTimer = Cancellable.NONE;
    private Cancellable checkTimer = Cancellable.NONE;
    private Cancellable warningTimer = Cancellable.NONE;
    private boolean hasSaved;

    /** The wall time of the lapse that the last scheduled warning is for. */
    private long warningExpiryMillis;

    private boolean isFailing;

    private record Publication(
            Supplier<RecordBody> bodySupplier,
            BiConsumer<RecordBody, Consumer<OperationResult>> publishAction,
            PublicationListener listener) {}

    Republisher(ClientContext context) {
        this.context = context;
        backoff = new Backoff(context.environment().random(), INITIAL_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS);
    }

    /** Replaces the publication. The warning for the record that is already saved stays scheduled. */
    void start(
            Supplier<RecordBody> bodySupplier,
            BiConsumer<RecordBody, Consumer<OperationResult>> publishAction,
            PublicationListener listener) {
        publication = new Publication(bodySupplier, publishAction, listener);
        publishRecord();
    }

    boolean isRunning() {
        return publication != null;
    }

    void stop() {
        publication = null;
        publishTimer.cancel();
        checkTimer.cancel();
        warningTimer.cancel();
        hasSaved = false;
        isFailing = false;
        warningExpiryMillis = 0;
    }

    /** A rejection does not count, since it is no fault of the network. */
    boolean hasLapsed() {
        return isFailing && context.getMonotonicMillis() >= lapseAtMillis;
    }

    /** Warns before the lapse of a record that another host or process has saved, unless this publication has a record of its own to warn of. */
    void handleLiveRecord(long expiresAtMillis, long lifetimeMillis) {
        long remainingMillis = expiresAtMillis - context.environment().clock().getWallTimeMillis();
        if (!isRunning() || hasSaved || expiresAtMillis == warningExpiryMillis) {
            return;
        }
        if (remainingMillis <= 0) {
            lapseAtMillis = Long.MIN_VALUE;
            warningTimer.cancel();
        } else {
            scheduleWarning(
                    context.getMonotonicMillis() + remainingMillis - lifetimeMillis, lifetimeMillis, expiresAtMillis);
        }
    }

    @SuppressWarnings("ReferenceEquality") // A second start with equal arguments also replaces the publication.
    private void publishRecord() {
        publishTimer.cancel();
        checkTimer.cancel();
        Publication current = Objects.requireNonNull(publication);
        RecordBody body = current.bodySupplier().get();
        long startMillis = context.getMonotonicMillis();
        current.publishAction().accept(body, result -> {
            SignedRecord record = result.getServedRecord();
            if (isRunning() && record != null) {
                // In a stream of updates, every save may be that of a replaced publication.
                RecordHeader header = record.getHeader();
                long lifetimeMillis = Math.min(
                        header.expiresAtMillis() - header.publishTimeMillis(), body.getShortestLifetimeMillis());
                scheduleWarning(startMillis, lifetimeMillis, header.publishTimeMillis() + lifetimeMillis);
                hasSaved = true;
            }
            if (isRunning() && !result.equals(Publish.CANCELLED)) {
                isFailing = record == null && !(result instanceof OperationResult.Rejected);
            }
            if (current == publication && record != null) {
                handleSave(record, body, startMillis);
            } else if (current == publication) {
                scheduleRetry(result);
            }
            current.listener().handleResult(result);
        });
    }

    private void handleSave(SignedRecord record, RecordBody body, long startMillis) {
        RecordHeader header = record.getHeader();
        long lifetimeMillis = header.expiresAtMillis() - header.publishTimeMillis();
        backoff.reset();
        double intervalFraction =
                context.environment().random().nextDouble(MIN_INTERVAL_FRACTION, MAX_INTERVAL_FRACTION);
        long intervalMillis = (long) (lifetimeMillis * intervalFraction);
        Delegation delegation = header.delegation();
        // Records end with their delegation, so the intervals would shrink toward 0. The next publish reports its
        // expiry instead.
        boolean isLastRecord = delegation != null
                && header.expiresAtMillis() == delegation.getExpiresAtMillis()
                && lifetimeMillis - intervalMillis < CHECK_INTERVAL_MILLIS;
        schedulePublish(startMillis + (isLastRecord ? lifetimeMillis + CHECK_INTERVAL_MILLIS : intervalMillis));
        long entryLifetimeMillis = body.getShortestLifetimeMillis();
        if (entryLifetimeMillis < lifetimeMillis) {
            // Before a standby would take over.
            double usableMillis = Math.max(
                    entryLifetimeMillis / 2.0,
                    entryLifetimeMillis
                            - HostCoordinator.MAX_TAKEOVER_FRACTION
                                    * context.network().parameters().serviceLifetimeMillis());
            schedulePublish(startMillis + Math.max(MIN_INTERVAL_MILLIS, (long) (usableMillis * intervalFraction)));
        }
        if (startMillis < gapEndMillis) {
            scheduleRepair(gapEndMillis);
        }
        scheduleCheck(new SavedVersion(context, record, body.resolveLifetimes(header.publishTimeMillis())), true);
    }

    /** {@code startMillis} is the monotonic time at which the record's lifetime began, and {@code expiresAtMillis} a wall time. */
    private void scheduleWarning(long startMillis, long lifetimeMillis, long expiresAtMillis) {
        lapseAtMillis = startMillis + lifetimeMillis;
        warningExpiryMillis = expiresAtMillis;
        warningTimer.cancel();
        warningTimer = context.schedule(
                startMillis + (long) (lifetimeMillis * WARNING_FRACTION) - context.getMonotonicMillis(),
                () -> Objects.requireNonNull(publication).listener().handleLapseWarning(expiresAtMillis));
    }

    private void scheduleRetry(OperationResult failure) {
        if (failure instanceof OperationResult.Rejected rejected
                && rejected.reason() == RejectionReason.DELEGATION_EXPIRED) {
            // Only a correction of the network's time could change that result.
            schedulePublish(context.getMonotonicMillis() + MAX_RETRY_DELAY_MILLIS);
            return;
        }
        if (!context.membership().isReady()) {
            // No replica was asked, and the record should be saved soon after the outage ends.
            backoff.reset();
        }
        long nowMillis = context.getMonotonicMillis();
        long limitMillis = nowMillis < lapseAtMillis
                ? (long) ((lapseAtMillis - nowMillis) * MAX_RETRY_DELAY_FRACTION)
                : MAX_RETRY_DELAY_MILLIS;
        schedulePublish(nowMillis + backoff.generateDelayMillis(limitMillis));
    }

    private void schedulePublish(long monotonicMillis) {
        nextPublishMillis = monotonicMillis;
        publishTimer.cancel();
        publishTimer = context.schedule(monotonicMillis - context.getMonotonicMillis(), this::publishRecord);
    }

    private void scheduleCheck(SavedVersion version, boolean clockVerified) {
        boolean isAdvanced = context.environment()
                        .clock()
                        .getRecentAdjustmentMillis(
                                context.network().parameters().getMaxRetentionMillis())
                > context.network().parameters().maxClockSkewMillis();
        checkTimer = context.schedule(
                isAdvanced || version.isFutureDated() ? ADVANCED_CLOCK_CHECK_INTERVAL_MILLIS : CHECK_INTERVAL_MILLIS,
                () -> checkSave(version, clockVerified));
    }

    private void checkSave(SavedVersion version, boolean clockWasVerified) {
        boolean clockVerified = context.environment().clock().isVerified();
        // The host may have been suspended for longer than the record lives, so the listener must get a current result.
        if ((!clockVerified && !clockWasVerified) || version.haveEntryPointsExpired() || version.isFutureDated()) {
            publishRecord();
            return;
        }
        long nowMillis = context.getMonotonicMillis();
        if (context.membership().isReady() && version.hasLostQuorum()) {
            gapEndMillis = nowMillis + context.network().parameters().maxClockSkewMillis() + CHECK_INTERVAL_MILLIS;
            scheduleRepair(nowMillis);
        } else if (version.hasClockMoved()) {
            scheduleRepair(nowMillis);
        } else {
            scheduleCheck(version, clockVerified);
        }
    }

    private void scheduleRepair(long earliestMillis) {
        long delayMillis = context.environment().random().nextLong(MAX_REPAIR_DELAY_MILLIS);
        schedulePublish(Math.min(nextPublishMillis, earliestMillis + delayMillis));
    }
}
