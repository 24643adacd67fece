package net.redwater.netdb.testbed.driver;

import java.util.SplittableRandom;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.PublishObserver;
import net.redwater.netdb.core.client.Publisher;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.RouterRecorder;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.RandomStream;
import net.redwater.netdb.testbed.plan.RateSchedule;
import net.redwater.netdb.testbed.plan.ServiceKeys;
import net.redwater.netdb.testbed.scenario.Interval;
import net.redwater.netdb.testbed.scenario.LoadSettings;
import org.jspecify.annotations.Nullable;

/** Publishes one service on the scenario's schedule, and retries until its newest publish is saved. */
final class ServiceAgent {
    private static final long MIN_BACKOFF_MILLIS = 500;
    private static final long MAX_BACKOFF_MILLIS = 16_000;

    private final RunContext context;
    private final ScenarioRouter router;
    private final RouterHost host;
    private final LoadSettings load;
    private final int serviceIndex;
    private final int recordBytes;

    /** Separate from {@code attemptRandom}, so that the schedule does not depend on which attempts fail. */
    private final SplittableRandom scheduleRandom;

    private final SplittableRandom attemptRandom;
    private @Nullable RunTimeline timeline;
    private RouterMachine.@Nullable Instance publisherInstance;
    private @Nullable Publisher publisher;
    private @Nullable Cancellable regularTimer;
    private long regularPublishMicros;
    private Cancellable retryTimer = Cancellable.NONE;
    private long backoffMillis = MIN_BACKOFF_MILLIS;
    private int attemptCount;
    private int delegateEventCount;
    private boolean savedOnce;

    /** Whether a publish became due while the router was down or paused. */
    private boolean overdue;

    private boolean awaitingSave;

    ServiceAgent(RunContext context, ScenarioRouter router, int serviceIndex) {
        this.context = context;
        this.router = router;
        this.serviceIndex = serviceIndex;
        host = router.getHost();
        load = context.plan.getScenario().load();
        scheduleRandom = RandomStream.PUBLISHES.createGenerator(context.plan.getScenario(), serviceIndex);
        attemptRandom = scheduleRandom.split();
        recordBytes = (int) Math.round(load.recordBytes().sampleLogUniform(scheduleRandom));
    }

    void start() {
        long plannedMicros = Plan.START_MICROS + context.plan.getSetup().getFirstPublishMillis(serviceIndex) * 1000;
        SetupPacer.scheduleStep(context.plan.getSetup(), host, plannedMicros, () -> {
            long timeMicros = host.getTimeMicros();
            publishRecord(timeMicros);
            scheduleRegularPublish(timeMicros, scheduleRandom.nextDouble());
        });
    }

    /** Takes the load, retire and delegate events into account, whose true times were unknown until now. */
    void applyTimeline(RunTimeline newTimeline) {
        timeline = newTimeline;
        long nowMicros = host.getTimeMicros();
        if (regularTimer != null) {
            regularTimer.cancel();
            scheduleRegularPublish(
                    nowMicros, Math.max(0, regularPublishMicros - nowMicros) / 1000.0 / load.republishIntervalMillis());
        }
        for (Interval retirement : context.plan.getRetirements(serviceIndex)) {
            long endMicros = newTimeline.toMicros(retirement.untilMillis());
            if (endMicros > nowMicros) {
                host.scheduleAt(endMicros, () -> publishRecord(endMicros));
            }
        }
        for (long millis : context.plan.getServiceKeys().getDelegateTimes(serviceIndex)) {
            long timeMicros = newTimeline.toMicros(millis);
            if (timeMicros >= nowMicros) {
                host.scheduleAt(timeMicros, () -> publishRecord(timeMicros));
            }
        }
    }

    /** Makes up for a publish that was missed during a fault, or that a crash has interrupted. */
    void resumePublishing() {
        RouterMachine.Instance instance = router.getMachine().findActiveInstance();
        if (instance != null && (overdue || (awaitingSave && !instance.equals(publisherInstance)))) {
            publishRecord(host.getTimeMicros());
        }
    }

    /** Schedules the publishes in the last {@code intervalShare} of a republish interval: perhaps an early one, then the regular one. */
    private void scheduleRegularPublish(long fromMicros, double intervalShare) {
        long regularMicros = advanceTime(fromMicros, intervalShare);
        double earlyShare = scheduleRandom.nextDouble();
        boolean early = scheduleRandom.nextDouble(100) < load.earlyRepublishPercent() && earlyShare < intervalShare;
        regularPublishMicros = regularMicros;
        Runnable scheduleRegular = () -> schedulePublish(regularMicros, () -> scheduleRegularPublish(regularMicros, 1));
        if (early) {
            schedulePublish(advanceTime(fromMicros, earlyShare), scheduleRegular);
        } else {
            scheduleRegular.run();
        }
    }

    private void schedulePublish(long timeMicros, Runnable scheduleNext) {
        regularTimer = host.scheduleAt(timeMicros, () -> {
            publishRecord(timeMicros);
            scheduleNext.run();
        });
    }

    private long advanceTime(long fromMicros, double intervalShare) {
        if (timeline == null) {
            return fromMicros + Math.round(intervalShare * load.republishIntervalMillis()) * 1000;
        }
        RateSchedule rate = context.plan.getWorkload().getPublishRate();
        return timeline.toMicros(
                Math.round(rate.advanceTime((double) timeline.toScenarioMillis(fromMicros), intervalShare)));
    }

    private void publishRecord(long scheduledMicros) {
        retryTimer.cancel();
        RouterMachine.Instance instance = router.getMachine().findActiveInstance();
        boolean due = isPublishingAt(scheduledMicros);
        overdue = due && instance == null;
        if (!due || instance == null) {
            return;
        }
        awaitingSave = true;
        int attemptNumber = ++attemptCount;
        Publisher currentPublisher = getPublisher(instance);
        ServiceKeys keys = context.plan.getServiceKeys();
        ServiceRecord body = ServiceRecords.generateRecord(
                attemptRandom,
                recordBytes - (keys.isDelegated(serviceIndex) ? Delegation.BYTES : 0),
                keys.findAuthorizedClients(serviceIndex));
        router.getRecorder()
                .recordPublish(
                        KeyId.ofService(serviceIndex),
                        scheduledMicros,
                        body,
                        (versionListener, callback) -> currentPublisher.publish(
                                body,
                                RouterRecorder.attributeSaveToOwnRecord(new PublishObserver(
                                        versionListener::handleSignature,
                                        callback.andThen(result -> handleResult(attemptNumber, result))))));
    }

    private boolean isPublishingAt(long timeMicros) {
        if (timeline == null) {
            return true;
        }
        long millis = timeline.toScenarioMillis(timeMicros);
        return timeMicros < timeline.getMeasuredEndMicros()
                && context.plan.getRetirements(serviceIndex).stream().noneMatch(interval -> interval.contains(millis));
    }

    /** Returns the publisher of {@code instance} for the service's current key. */
    private Publisher getPublisher(RouterMachine.Instance instance) {
        ServiceKeys keys = context.plan.getServiceKeys();
        int eventCount = timeline == null
                ? 0
                : keys.countDelegateEvents(serviceIndex, timeline.toScenarioMillis(host.getTimeMicros()));
        if (publisher != null && instance.equals(publisherInstance)) {
            if (eventCount == delegateEventCount) {
                return publisher;
            }
            publisher.close();
        }
        publisherInstance = instance;
        delegateEventCount = eventCount;
        publisher = instance.node()
                .createPublisher(
                        timeline == null
                                ? keys.deriveHostKey(serviceIndex)
                                : keys.deriveHostKey(serviceIndex, eventCount, timeline.measuredStartMicros()));
        return publisher;
    }

    private void handleResult(int attemptNumber, OperationResult result) {
        context.publishCounts.countResult(result);
        boolean saved = result.getServedRecord() != null;
        if (saved && !savedOnce) {
            savedOnce = true;
            context.savedServiceCount.increment();
        }
        if (attemptNumber != attemptCount) {
            return;
        }
        if (saved) {
            awaitingSave = false;
            backoffMillis = MIN_BACKOFF_MILLIS;
            return;
        }
        long delayMillis = attemptRandom.nextLong(backoffMillis, 2 * backoffMillis)
                + (result instanceof OperationResult.Busy busy ? busy.retryAfterMillis() : 0);
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        long retryMicros = host.getTimeMicros() + delayMillis * 1000;
        retryTimer = host.scheduleAt(retryMicros, () -> publishRecord(retryMicros));
    }
}
