package net.redwater.netdb.router;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** The watches of one client identity, used only on the loop. Watches of the same target share their lookups. */
final class WatchTable {
    /** For all identities of a router. It is apart from the limit on calls, so that watches cannot use that up. */
    static final int MAX_LOOKUP_COUNT = 8192;

    private static final Failure OVERLOADED = new Failure.Busy(
            Duration.ofSeconds(1), "the router's watches have " + MAX_LOOKUP_COUNT + " lookups in progress");

    private final Clock clock;
    private final Scheduler scheduler;
    private final Semaphore lookupPermits;
    private final Function<LookupTarget, WatchState> stateFactory;
    private final LookupStarter lookupStarter;
    private final Map<LookupTarget, Entry> entries = new HashMap<>();

    @FunctionalInterface
    interface LookupStarter {
        Cancellable startLookup(LookupTarget target, Consumer<LookupResult> callback);
    }

    private static final class Subscriber {
        final Watch watch;
        final WatchState state;

        /** Null once it has ended. Until then, another lookup's result may be from before the watch began (R10). */
        @Nullable
        Lookup firstLookup;

        Subscriber(Watch watch, WatchState state) {
            this.watch = watch;
            this.state = state;
        }
    }

    /** Each lookup of the identity, except those of {@code lookupStarter}, must pass its result to {@link #handleResult}. */
    WatchTable(
            Clock clock,
            Scheduler scheduler,
            Semaphore lookupPermits,
            Function<LookupTarget, WatchState> stateFactory,
            LookupStarter lookupStarter) {
        this.clock = clock;
        this.scheduler = scheduler;
        this.lookupPermits = lookupPermits;
        this.stateFactory = stateFactory;
        this.lookupStarter = lookupStarter;
    }

    void addWatch(Watch watch) {
        Entry entry = entries.computeIfAbsent(watch.getTarget(), Entry::new);
        Subscriber subscriber = new Subscriber(watch, stateFactory.apply(entry.target));
        entry.subscribers.add(subscriber);
        // The core merges the lookups of watches that are opened together, and each keeps its own deadline.
        subscriber.firstLookup = new Lookup();
        subscriber.firstLookup.start(entry.target, result -> {
            subscriber.firstLookup = null;
            entry.handleResult(result);
        });
    }

    void removeWatch(Watch watch) {
        Entry entry = Objects.requireNonNull(entries.get(watch.getTarget()));
        Subscriber subscriber = entry.subscribers.stream()
                .filter(candidate -> candidate.watch.equals(watch))
                .findFirst()
                .orElseThrow();
        entry.subscribers.remove(subscriber);
        Objects.requireNonNullElse(subscriber.firstLookup, Cancellable.NONE).cancel();
        if (entry.subscribers.isEmpty()) {
            entries.remove(entry.target);
            entry.timer.cancel();
            Objects.requireNonNullElse(entry.renewal, Cancellable.NONE).cancel();
        }
    }

    void handleResult(LookupTarget target, LookupResult result) {
        Entry entry = entries.get(target);
        if (entry != null) {
            entry.handleResult(result);
        }
    }

    /** The watches of one target. */
    private final class Entry {
        final LookupTarget target;

        /** Oldest first. */
        final List<Subscriber> subscribers = new ArrayList<>(1);

        Cancellable timer = Cancellable.NONE;

        /** Null unless it is in progress. */
        @Nullable
        Lookup renewal;

        Entry(LookupTarget target) {
            this.target = target;
        }

        void handleResult(LookupResult result) {
            long wallTimeMillis = clock.getWallTimeMillis();
            List<Subscriber> recipients = subscribers.stream()
                    .filter(subscriber -> subscriber.firstLookup == null)
                    .toList();
            for (Subscriber subscriber : recipients) {
                if (subscriber.state.acceptResult(result, wallTimeMillis)) {
                    subscriber.watch.deliverResult(result);
                }
            }
            if (!recipients.isEmpty()) {
                long intervalMillis = recipients.stream()
                        .mapToLong(subscriber -> subscriber.watch.getIntervalMillis())
                        .min()
                        .orElseThrow();
                timer.cancel();
                timer = scheduler.schedule(
                        recipients.get(0).state.generateDelayMillis(result, wallTimeMillis, intervalMillis),
                        this::startRenewal);
            }
        }

        private void startRenewal() {
            if (renewal == null) {
                renewal = new Lookup();
                renewal.start(target, result -> {
                    renewal = null;
                    handleResult(result);
                });
            }
        }
    }

    /** A lookup that holds one of the router's permits while it is in progress. */
    private final class Lookup implements Cancellable {
        private Cancellable operation = Cancellable.NONE;
        private boolean hasPermit;

        /** {@code callback} may be called before this method returns. */
        void start(LookupTarget target, Consumer<LookupResult> callback) {
            hasPermit = lookupPermits.tryAcquire();
            if (!hasPermit) {
                callback.accept(OVERLOADED);
                return;
            }
            operation = lookupStarter.startLookup(target, result -> {
                releasePermit();
                callback.accept(result);
            });
        }

        @Override
        public void cancel() {
            releasePermit();
            operation.cancel();
        }

        private void releasePermit() {
            if (hasPermit) {
                hasPermit = false;
                lookupPermits.release();
            }
        }
    }
}
