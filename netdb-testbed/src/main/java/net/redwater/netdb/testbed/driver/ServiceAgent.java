package net.redwater.netdb.testbed.driver;

import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.RandomStream;
import net.redwater.netdb.testbed.plan.RateSchedule;
import net.redwater.netdb.testbed.plan.ServiceKeys;
import net.redwater.netdb.testbed.scenario.Interval;
import net.redwater.netdb.testbed.scenario.LoadSettings;
import org.jspecify.annotations.Nullable;

/**
 * Hosts one service as its primary, and gives it new entry points on the scenario's schedule. Lookups before a publish, renewals,
 * retries and repairs are those of the router.
 */
final class ServiceAgent {
    private final RunContext context;
    private final ScenarioRouter router;
    private final RouterHost host;
    private final LoadSettings load;
    private final int serviceIndex;
    private final int recordBytes;

    /** Separate from {@code recordRandom}, so that the schedule does not depend on which updates take place. */
    private final SplittableRandom scheduleRandom;

    private final SplittableRandom recordRandom;
    private @Nullable RunTimeline timeline;
    private @Nullable Hosting hosting;
    private @Nullable ServiceRecord record;
    private @Nullable Cancellable regularTimer;
    private long regularUpdateMicros;

    /** The scheduled time of the update that is calling the publisher. */
    private OptionalLong updateMicros = OptionalLong.empty();

    private boolean retrying;

    private boolean savedOnce;

    /** Whether an update became due while the router was down or paused. */
    private boolean overdue;

    /** The publisher of one process, for the key after {@code delegateEventCount} events. */
    private record Hosting(RouterMachine.Instance instance, int delegateEventCount, Publisher publisher) {}

    ServiceAgent(RunContext context, ScenarioRouter router, int serviceIndex) {
        this.context = context;
        this.router = router;
        this.serviceIndex = serviceIndex;
        host = router.getHost();
        load = context.plan.getScenario().load();
        scheduleRandom = RandomStream.PUBLISHES.createGenerator(context.plan.getScenario(), serviceIndex);
        recordRandom = scheduleRandom.split();
        recordBytes = (int) Math.round(load.recordBytes().sampleLogUniform(scheduleRandom));
    }

    void start() {
        long plannedMicros = Plan.START_MICROS + context.plan.getSetup().getFirstPublishMillis(serviceIndex) * 1000;
        SetupPacer.scheduleStep(context.plan.getSetup(), host, plannedMicros, () -> {
            long timeMicros = host.getTimeMicros();
            updateRecord(timeMicros);
            scheduleRegularUpdate(timeMicros, scheduleRandom.nextDouble());
        });
    }

    /** Takes the end of the run and the load, retire and delegate events into account, whose true times were unknown until now. */
    void applyTimeline(RunTimeline newTimeline) {
        timeline = newTimeline;
        long nowMicros = host.getTimeMicros();
        if (regularTimer != null) {
            regularTimer.cancel();
            scheduleRegularUpdate(
                    nowMicros, Math.max(0, regularUpdateMicros - nowMicros) / 1000.0 / load.republishIntervalMillis());
        }
        host.scheduleAt(Math.max(nowMicros, newTimeline.getMeasuredEndMicros()), this::stopHosting);
        for (Interval retirement : context.plan.getRetirements(serviceIndex)) {
            long endMicros = newTimeline.toMicros(retirement.untilMillis());
            if (endMicros > nowMicros) {
                host.scheduleAt(Math.max(nowMicros, newTimeline.toMicros(retirement.fromMillis())), this::stopHosting);
                host.scheduleAt(endMicros, () -> updateRecord(endMicros));
            }
        }
        for (long millis : context.plan.getServiceKeys().getDelegateTimes(serviceIndex)) {
            long timeMicros = newTimeline.toMicros(millis);
            if (timeMicros >= nowMicros) {
                host.scheduleAt(timeMicros, () -> updateRecord(timeMicros));
            }
        }
    }

    /** Makes up for an update that was missed during a fault, and hosts the service again after a restart. */
    void resumePublishing() {
        RouterMachine.Instance instance = router.getMachine().findActiveInstance();
        if (instance == null) {
            return;
        }
        if (overdue) {
            updateRecord(host.getTimeMicros());
        } else if (hosting != null && !hosting.instance().equals(instance) && isPublishingAt(host.getTimeMicros())) {
            resumeHosting(instance, hosting.delegateEventCount());
        }
    }

    /** Schedules the updates in the last {@code intervalShare} of a republish interval: perhaps an early one, then the regular one. */
    private void scheduleRegularUpdate(long fromMicros, double intervalShare) {
        long regularMicros = advanceTime(fromMicros, intervalShare);
        double earlyShare = scheduleRandom.nextDouble();
        boolean early = scheduleRandom.nextDouble(100) < load.earlyRepublishPercent() && earlyShare < intervalShare;
        regularUpdateMicros = regularMicros;
        Runnable scheduleRegular = () -> scheduleUpdate(regularMicros, () -> scheduleRegularUpdate(regularMicros, 1));
        if (early) {
            scheduleUpdate(advanceTime(fromMicros, earlyShare), scheduleRegular);
        } else {
            scheduleRegular.run();
        }
    }

    private void scheduleUpdate(long timeMicros, Runnable scheduleNext) {
        regularTimer = host.scheduleAt(timeMicros, () -> {
            updateRecord(timeMicros);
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

    private void updateRecord(long scheduledMicros) {
        RouterMachine.Instance instance = router.getMachine().findActiveInstance();
        boolean due = isPublishingAt(host.getTimeMicros());
        overdue = due && instance == null;
        if (!due || instance == null) {
            return;
        }
        ServiceKeys keys = context.plan.getServiceKeys();
        int eventCount = countDelegateEvents();
        if (hosting == null || !hosting.instance().equals(instance)) {
            hosting = createHosting(instance, eventCount);
        }
        Publisher publisher = hosting.publisher();
        if (hosting.delegateEventCount() != eventCount) {
            // Closing the publisher earlier would fail its pending call.
            publisher.runWhenIdle(() -> {
                publisher.close();
                hosting = null;
                updateRecord(scheduledMicros);
            });
            return;
        }
        record = ServiceRecords.generateRecord(
                recordRandom,
                recordBytes - (keys.isDelegated(serviceIndex) ? Delegation.BYTES : 0),
                keys.findAuthorizedClients(serviceIndex));
        updateMicros = OptionalLong.of(scheduledMicros);
        publisher.hostService(record, HostRole.PRIMARY, ReaderPolicy.KEEP_RESTRICTION, new PublicationListener() {});
        updateMicros = OptionalLong.empty();
    }

    private void resumeHosting(RouterMachine.Instance instance, int delegateEventCount) {
        if (delegateEventCount != countDelegateEvents()) {
            updateRecord(host.getTimeMicros());
            return;
        }
        hosting = createHosting(instance, delegateEventCount);
        ServiceRecord hostedRecord = Objects.requireNonNull(record);
        hosting.publisher().resumeService(hostedRecord, HostRole.PRIMARY, new PublicationListener() {});
        hosting.publisher().restoreReaders(hostedRecord);
    }

    private int countDelegateEvents() {
        return timeline == null
                ? 0
                : context.plan
                        .getServiceKeys()
                        .countDelegateEvents(serviceIndex, timeline.toScenarioMillis(host.getTimeMicros()));
    }

    /** Lets a pending call end first, so that its result counts. */
    private void stopHosting() {
        if (hosting != null && hosting.instance().equals(router.getMachine().findInstance())) {
            Publisher publisher = hosting.publisher();
            publisher.runWhenIdle(() -> {
                if (!isPublishingAt(host.getTimeMicros())) {
                    publisher.stopHosting();
                }
            });
        }
    }

    private boolean isPublishingAt(long timeMicros) {
        if (timeline == null) {
            return true;
        }
        long millis = timeline.toScenarioMillis(timeMicros);
        return timeMicros < timeline.getMeasuredEndMicros()
                && context.plan.getRetirements(serviceIndex).stream().noneMatch(interval -> interval.contains(millis));
    }

    private Hosting createHosting(RouterMachine.Instance instance, int delegateEventCount) {
        ServiceKeys keys = context.plan.getServiceKeys();
        return new Hosting(
                instance,
                delegateEventCount,
                instance.node()
                        .createPublisher(
                                timeline == null
                                        ? keys.deriveHostKey(serviceIndex)
                                        : keys.deriveHostKey(
                                                serviceIndex, delegateEventCount, timeline.measuredStartMicros()),
                                this::observePublish));
    }

    private PublishObserver observePublish(PublishObserver observer) {
        if (updateMicros.isEmpty() && !retrying && regularTimer != null) {
            // A renewal replaces the regular update. Otherwise the two would add up to twice the scenario's rate.
            regularTimer.cancel();
            scheduleRegularUpdate(host.getTimeMicros(), 1);
        }
        return router.getRecorder()
                .beginPublish(
                        KeyId.ofService(serviceIndex),
                        updateMicros.orElse(host.getTimeMicros()),
                        Objects.requireNonNull(record))
                .andThen(new PublishObserver(signedRecord -> {}, this::countResult))
                .andThen(observer);
    }

    private void countResult(OperationResult result) {
        context.publishCounts.countResult(result);
        retrying = result.getServedRecord() == null;
        if (!retrying && !savedOnce) {
            savedOnce = true;
            context.savedServiceCount.increment();
        }
    }
}
