package net.redwater.netdb.core.hosting;

import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.client.OperationGuard;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one record alive: republishes it before it expires and when its save no longer holds, retries failures, and warns
 * before it would lapse.
 */
final class Republisher {
    private static final double WARNING_FRACTION = 0.95;

    private static final long INITIAL_RETRY_DELAY_MILLIS = 1000;
    private static final long MAX_RETRY_DELAY_MILLIS = 24_000;
    private static final long CHECK_INTERVAL_MILLIS = 5000;

    /** Applies while the wall time is recently advanced, because the record is unreadable from the moment when that is undone. */
    private static final long ADVANCED_CLOCK_CHECK_INTERVAL_MILLIS = 250;

    static final long CLOCK_POLL_INTERVAL_MILLIS = 100;

    /** A timer that is later than this has been delayed by a pause or a suspend, like those of the host's other records. */
    private static final long MAX_TIMER_DELAY_MILLIS = 1000;

    /** A router's record reacts to an event of its host within this time of a service's record. */
    private static final long EVENT_WINDOW_MILLIS = 60_000;

    private static final OperationResult CLOCK_UNVERIFIED = new OperationResult.Unavailable(
            "the saved record may have expired: this router cannot reach most floodfills, or they do not confirm its clock");

    private final ClientContext context;
    private final Backoff backoff;
    private final PublishSchedule schedule;
    private final HostedServices services;
    private final ScheduleStore.Slot scheduleSlot;
    private final RecordType recordType;

    /** Null for a router's record. */
    private final @Nullable KeyRepair repair;

    /** The publish time after which the last save is overdue. */
    private long dueTimeMillis = Long.MIN_VALUE;

    /** Until this monotonic time, a save that was off the schedule counts as recent. */
    private long offScheduleUntilMillis = Long.MIN_VALUE;

    /** Until this monotonic time, a router's record waits because of a service. */
    private long deferredUntilMillis = Long.MIN_VALUE;

    private long lapseAtMillis = Long.MIN_VALUE;
    private long nextPublishMillis;

    /** New replicas that lack a source for catch-up answer only for a version published after this monotonic time (R7). */
    private long gapEndMillis = Long.MIN_VALUE;

    private @Nullable Publication publication;
    private Cancellable publishTimer = Cancellable.NONE;
    private Cancellable windowWait = Cancellable.NONE;
    private Cancellable checkTimer = Cancellable.NONE;
    private Cancellable warningTimer = Cancellable.NONE;
    private boolean hasSaved;

    /** The wall time of the lapse that the last scheduled warning is for. */
    private long warningExpiryMillis;

    private boolean isFailing;

    record Publication(
            Supplier<RecordBody> bodySupplier,
            BiConsumer<RecordBody, Consumer<OperationResult>> publishAction,
            PublicationListener listener) {}

    /** What the checks of a save have found out about the clock. */
    private enum ClockState {
        VERIFIED,
        UNVERIFIED,
        /** The listener has been told that the record may have expired. */
        REPORTED
    }

    Republisher(
            ClientContext context,
            RecordType recordType,
            HostedServices services,
            ScheduleStore.Slot scheduleSlot,
            @Nullable KeyRepair repair) {
        this.repair = repair;
        this.context = context;
        this.recordType = recordType;
        this.services = services;
        this.scheduleSlot = scheduleSlot;
        backoff = new Backoff(context.environment().random(), INITIAL_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS);
        schedule = new PublishSchedule(
                context.environment().random(), context.network().parameters().serviceLifetimeMillis());
    }

    /** Replaces the publication. The warning for the record that is already saved stays scheduled. */
    void start(Publication newPublication) {
        setPublication(newPublication);
        publishRecord();
    }

    /** Like {@link #start} without a caller. A service waits for the {@link PublishWindow}, and a router's record while a service is off its schedule. */
    void startAfterHostEvent(Publication newPublication) {
        setPublication(newPublication);
        publishSeparately();
    }

    /** Continues the schedule of an earlier process's save, and sends nothing until that is due. */
    void resume(Publication newPublication, SavedVersion version) {
        setPublication(newPublication);
        dueTimeMillis = schedule.computeDueTimeMillis(version);
        if (recordType == RecordType.SERVICE) {
            scheduleSlot.restoreDueTime(dueTimeMillis);
        }
        handleLiveRecord(
                version.getRecord().getHeader().publishTimeMillis() + version.getLifetimeMillis(),
                version.getLifetimeMillis());
        scheduleResumption(version, context.getMonotonicMillis() + OperationGuard.CALL_TIMEOUT_MILLIS);
    }

    boolean isRunning() {
        return publication != null;
    }

    void stop() {
        publication = null;
        services.removeRepublisher(this);
        dueTimeMillis = Long.MIN_VALUE;
        cancelNextPublish();
        warningTimer.cancel();
        hasSaved = false;
        isFailing = false;
        warningExpiryMillis = 0;
    }

    /** Returns whether a first or an overdue publish is pending, or has just been saved. */
    boolean isOffSchedule() {
        return context.environment().clock().getPublishTimeMillis() > dueTimeMillis
                || context.getMonotonicMillis() < offScheduleUntilMillis;
    }

    boolean isDeferred() {
        return context.getMonotonicMillis() < deferredUntilMillis;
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

    private void setPublication(Publication newPublication) {
        publication = newPublication;
        if (recordType == RecordType.SERVICE) {
            services.addRepublisher(this);
        }
    }

    private void publishSeparately() {
        long delayMillis = drawSeparationDelayMillis();
        if (delayMillis == 0) {
            publishInWindow();
        } else {
            checkTimer.cancel();
            schedulePublish(context.getMonotonicMillis() + delayMillis);
        }
    }

    /**
     * Returns 0 unless this is a router's record, and the event that makes it publish may also show in a service's times. A floodfill
     * without a live record does not wait: the table shows its return, and a network that restarts needs it as a relay.
     */
    private long drawSeparationDelayMillis() {
        long nowMillis = context.getMonotonicMillis();
        if (!(Objects.requireNonNull(publication).bodySupplier().get() instanceof RouterRecord record)
                || (record.floodfill() && nowMillis >= lapseAtMillis)
                || !services.hasOffScheduleService()) {
            return 0;
        }
        long delayMillis = schedule.drawSeparationDelayMillis();
        deferredUntilMillis = nowMillis + delayMillis;
        return delayMillis;
    }

    private void cancelNextPublish() {
        publishTimer.cancel();
        checkTimer.cancel();
        windowWait.cancel();
    }

    /** Starts a publish that is off its schedule, as those of all services may be after an event of their host. */
    private void publishInWindow() {
        if (recordType == RecordType.ROUTER) {
            publishRecord();
            return;
        }
        cancelNextPublish();
        long nowMillis = context.getMonotonicMillis();
        PublishWindow.Ticket waitingTicket = services.getWindow()
                .submitOperation(
                        nowMillis < lapseAtMillis ? lapseAtMillis - nowMillis : Long.MAX_VALUE,
                        ticket -> publishRecord(result -> ticket.finishOperation(
                                result.getServedRecord() == null && !(result instanceof OperationResult.Rejected))));
        windowWait = waitingTicket::stopWaiting;
    }

    private void publishRecord() {
        publishRecord(result -> {});
    }

    @SuppressWarnings("ReferenceEquality") // A second start with equal arguments also replaces the publication.
    private void publishRecord(Consumer<OperationResult> resultCallback) {
        cancelNextPublish();
        deferredUntilMillis = Long.MIN_VALUE;
        Publication current = Objects.requireNonNull(publication);
        RecordBody body = current.bodySupplier().get();
        long callMillis = context.getMonotonicMillis();
        current.publishAction().accept(body, result -> {
            resultCallback.accept(result);
            SavedVersion version = isRunning() && result.getServedRecord() != null
                    ? SavedVersion.create(context, result, body, callMillis)
                    : null;
            if (version != null) {
                // In a stream of updates, every save may be that of a replaced publication.
                scheduleWarning(version);
                hasSaved = true;
                if (version.getStartTimeMillis() > dueTimeMillis) {
                    offScheduleUntilMillis = context.getMonotonicMillis() + EVENT_WINDOW_MILLIS;
                }
                dueTimeMillis = schedule.computeDueTimeMillis(version);
            }
            if (isRunning() && !result.equals(Publish.CANCELLED)) {
                isFailing = version == null && !(result instanceof OperationResult.Rejected);
            }
            if (current == publication && version != null) {
                version.store(scheduleSlot, dueTimeMillis);
                if (recordType == RecordType.ROUTER) {
                    // A first record is older than its save.
                    version.restoreWorkBudget();
                }
                handleSave(version, schedule.drawRenewalDelayMillis(version));
            } else if (current == publication) {
                scheduleRetry(result);
            }
            current.listener().handleResult(result);
        });
    }

    /** Only a verified clock tells the record's age. The listener gets a failure if there is none by {@code reportMillis}. */
    private void scheduleResumption(SavedVersion version, long reportMillis) {
        checkTimer = context.schedule(services.getClockPollIntervalMillis(), () -> {
            PublicationListener listener = Objects.requireNonNull(publication).listener();
            if (context.environment().clock().isVerified()
                    && context.membership().findIncompatibility() == null) {
                resumeSave(version, listener);
            } else if (context.getMonotonicMillis() < reportMillis) {
                scheduleResumption(version, reportMillis);
            } else {
                scheduleResumption(version, Long.MAX_VALUE);
                isFailing = true;
                String mismatch = context.membership().findIncompatibility();
                listener.handleResult(mismatch == null ? CLOCK_UNVERIFIED : new OperationResult.Unavailable(mismatch));
            }
        });
    }

    private void resumeSave(SavedVersion version, PublicationListener listener) {
        version.acceptClock();
        if (version.isUnreadable() || version.getAgeMillis() >= version.getLifetimeMillis()) {
            warningTimer.cancel();
            lapseAtMillis = Long.MIN_VALUE;
            publishSeparately();
            return;
        }
        scheduleWarning(version);
        hasSaved = true;
        isFailing = false;
        version.restoreWorkBudget();
        handleSave(version, drawResumedDelayMillis(version));
        listener.handleRetainedResult(version.getResult());
    }

    private void handleSave(SavedVersion version, long renewalDelayMillis) {
        backoff.reset();
        schedulePublish(context.getMonotonicMillis() + renewalDelayMillis, () -> handleRenewalTimeout(version));
        if (version.getStartMillis() < gapEndMillis) {
            scheduleRepair(gapEndMillis);
        }
        scheduleCheck(version, ClockState.VERIFIED);
    }

    /** A late timer is drawn again only once, because on a saturated host every timer is late. */
    private void handleRenewalTimeout(SavedVersion version) {
        long nowMillis = context.getMonotonicMillis();
        if (nowMillis - nextPublishMillis > MAX_TIMER_DELAY_MILLIS) {
            schedulePublish(nowMillis + drawResumedDelayMillis(version));
        } else if (context.environment().clock().getPublishTimeMillis() > dueTimeMillis) {
            publishInWindow();
        } else {
            publishRecord();
        }
    }

    private long drawResumedDelayMillis(SavedVersion version) {
        return Math.max(schedule.drawResumedDelayMillis(version), drawSeparationDelayMillis());
    }

    private void scheduleWarning(SavedVersion version) {
        scheduleWarning(
                version.getStartMillis(),
                version.getLifetimeMillis(),
                version.getRecord().getHeader().publishTimeMillis() + version.getLifetimeMillis());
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
                ? PublishSchedule.getMaxOverdueDelayMillis(lapseAtMillis - nowMillis)
                : MAX_RETRY_DELAY_MILLIS;
        // After an outage of the host, the next retry of each of its records succeeds.
        boolean isHostOffline = !context.membership().isReady()
                || context.membership().isIsolated()
                || !context.environment().clock().isVerified();
        schedulePublish(nowMillis
                + Math.max(backoff.generateDelayMillis(limitMillis), isHostOffline ? drawSeparationDelayMillis() : 0));
    }

    private void schedulePublish(long monotonicMillis) {
        schedulePublish(monotonicMillis, () -> {
            // A retry or a deferred publish can be pending during a suspend too.
            if (context.getMonotonicMillis() - nextPublishMillis > OperationGuard.CALL_TIMEOUT_MILLIS) {
                publishSeparately();
            } else {
                publishInWindow();
            }
        });
    }

    private void schedulePublish(long monotonicMillis, Runnable task) {
        nextPublishMillis = monotonicMillis;
        publishTimer.cancel();
        publishTimer = context.schedule(monotonicMillis - context.getMonotonicMillis(), task);
    }

    private void scheduleCheck(SavedVersion version, ClockState clockState) {
        boolean isAdvanced = context.environment()
                        .clock()
                        .getRecentAdjustmentMillis(
                                context.network().parameters().getMaxRetentionMillis())
                > context.network().parameters().maxClockSkewMillis();
        checkTimer = context.schedule(
                isAdvanced || version.isFutureDated() ? ADVANCED_CLOCK_CHECK_INTERVAL_MILLIS : CHECK_INTERVAL_MILLIS,
                () -> checkSave(version, clockState));
    }

    private void checkSave(SavedVersion version, ClockState clockState) {
        if (version.isUnreadable()) {
            publishInWindow();
            return;
        }
        PublicationListener listener = Objects.requireNonNull(publication).listener();
        if (!context.environment().clock().isVerified()) {
            // The host may have been suspended for longer than the record lives, so the listener must get a current
            // result. A publish would be saved when the clock is verified, together with the host's other records
            // (R12).
            scheduleCheck(version, clockState == ClockState.VERIFIED ? ClockState.UNVERIFIED : ClockState.REPORTED);
            if (clockState == ClockState.UNVERIFIED) {
                listener.handleResult(CLOCK_UNVERIFIED);
            }
            return;
        }
        long nowMillis = context.getMonotonicMillis();
        if (repair != null && context.membership().isReady()) {
            repair.pollPublishDelayMillis()
                    .ifPresent(delayMillis -> schedulePublish(Math.min(nextPublishMillis, nowMillis + delayMillis)));
        }
        if (context.membership().isReady() && (repair == null || !repair.isSuspected()) && version.hasLostQuorum()) {
            gapEndMillis = nowMillis + context.network().parameters().maxClockSkewMillis() + CHECK_INTERVAL_MILLIS;
            scheduleRepair(nowMillis);
        } else if (version.hasClockMoved() || scheduleSlot.isPayloadDiscarded()) {
            scheduleRepair(nowMillis);
        } else {
            scheduleCheck(version, ClockState.VERIFIED);
            if (clockState == ClockState.REPORTED) {
                listener.handleRetainedResult(version.getResult());
            }
        }
    }

    private void scheduleRepair(long earliestMillis) {
        schedulePublish(Math.min(nextPublishMillis, earliestMillis + schedule.drawRepairDelayMillis()));
    }
}
