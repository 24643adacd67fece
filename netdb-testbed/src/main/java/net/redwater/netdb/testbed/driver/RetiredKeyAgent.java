package net.redwater.netdb.testbed.driver;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.RouterRecorder;
import net.redwater.netdb.testbed.plan.RandomStream;
import net.redwater.netdb.testbed.plan.RetiredKeyUse;
import net.redwater.netdb.testbed.plan.ServiceKeys;

/** Publishes a service with a key that its owner has replaced, at a fixed interval and whatever the results are. */
final class RetiredKeyAgent {
    private static final long PUBLISH_INTERVAL_MILLIS = 8000;

    private final RunContext context;
    private final ScenarioRouter router;
    private final RetiredKeyUse use;
    private final RunTimeline timeline;
    private final RandomGenerator random;

    RetiredKeyAgent(RunContext context, ScenarioRouter router, RetiredKeyUse use, RunTimeline timeline) {
        this.context = context;
        this.router = router;
        this.use = use;
        this.timeline = timeline;
        random = RandomStream.RETIRED_KEYS.createGenerator(timeline.scenario(), use.routerIndex());
    }

    void start() {
        schedulePublish(Math.max(
                use.interval().fromMillis(),
                timeline.toScenarioMillis(router.getHost().getTimeMicros())));
    }

    private void schedulePublish(long millis) {
        if (use.interval().contains(millis) && millis < timeline.scenario().durationMillis()) {
            router.getHost().scheduleAt(timeline.toMicros(millis), () -> {
                RouterMachine.Instance instance = router.getMachine().findActiveInstance();
                if (instance != null) {
                    publishRecord(instance, millis);
                }
                schedulePublish(millis + PUBLISH_INTERVAL_MILLIS);
            });
        }
    }

    /** Each publish has a new publisher, so that an earlier rejection does not keep it from the replicas. */
    private void publishRecord(RouterMachine.Instance instance, long millis) {
        ServiceKeys keys = context.plan.getServiceKeys();
        int eventCount =
                keys.countDelegateEvents(use.serviceIndex(), use.interval().fromMillis()) - 1;
        ServiceIdentity key = keys.deriveHostKey(use.serviceIndex(), eventCount, timeline.measuredStartMicros());
        Publisher publisher = instance.node().createPublisher(key);
        ServiceRecord body = ServiceRecords.generateRecord(random, 0, keys.findAuthorizedClients(use.serviceIndex()));
        router.getRecorder()
                .recordPublish(
                        KeyId.ofService(use.serviceIndex()),
                        timeline.toMicros(millis),
                        body,
                        (versionListener, callback) -> {
                            AtomicBoolean signed = new AtomicBoolean();
                            Consumer<SignedRecord> signatureListener = record -> {
                                signed.set(true);
                                versionListener.handleSignature(record);
                            };
                            publisher.publish(
                                    body,
                                    RouterRecorder.attributeSaveToOwnRecord(new PublishObserver(
                                            signatureListener, result -> {
                                                if (!signed.get()) {
                                                    // Identifies the delegation in the history.
                                                    versionListener.handleVersion(
                                                            TermRules.convertVersion(TermRules.computeFirstVersion(
                                                                    Objects.requireNonNull(key.delegation())
                                                                            .getGeneration())),
                                                            0);
                                                }
                                                callback.accept(result);
                                                context.publishCounts.countResult(result);
                                            })));
                        });
        publisher.runWhenIdle(publisher::close);
    }
}
