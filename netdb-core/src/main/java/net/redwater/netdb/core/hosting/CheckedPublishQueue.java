package net.redwater.netdb.core.hosting;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import net.redwater.netdb.core.client.AttemptScheduler;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.tunnel.Tunnel;
import org.jspecify.annotations.Nullable;

/**
 * Looks a service's record up before each of one host's publishes, so that the host knows its current readers. The publishes start
 * in the order of their calls. A lookup's timeout ends when that of its publish does, so the queue needs none.
 */
final class CheckedPublishQueue {
    /** A publish that can do without the lookup waits for it this long, and at most a third of the time left at a renewal. */
    private static final long MAX_OPTIONAL_CHECK_MILLIS = 3000;

    private static final int LIFETIME_PER_OPTIONAL_CHECK = 33;

    /** The time that a store takes beyond its tunnel's round trip. */
    private static final long FAN_OUT_MILLIS = 1500;

    /** The time that a request takes beyond its tunnel's round trip if the replicas answer at once. */
    private static final long PROMPT_FAN_OUT_MILLIS = 300;

    /** A call waits this long for the earlier calls of other keys, which its signature would end. That leaves time for two stores. */
    private static final long MAX_OTHER_KEY_WAIT_MILLIS = 2000;

    /** A withdrawal then accepts provisional answers. Without them it would carry no restriction, or sign with too little time for two stores. */
    private static final long MAX_WITHDRAWAL_SEARCH_MILLIS = 2000;

    private final ClientContext context;
    private final RecordProbe probe;
    private final Queue<Call> calls = new ArrayDeque<>();

    /** Whether a later task of the loop is about to start the next call. */
    private boolean startScheduled;

    private boolean startingBacklog;

    CheckedPublishQueue(ClientContext context, RecordProbe probe) {
        this.context = context;
        this.probe = probe;
    }

    /**
     * Runs {@code starter} after a lookup, with its version, or with null if {@code publish} can do without one. Otherwise
     * {@code callback} gets the lookup's failure. The returned handle must be cancelled when the call ends.
     */
    Cancellable submitChecked(
            Publish publish, Consumer<RecordProbe.@Nullable Version> starter, Consumer<OperationResult> callback) {
        Call call = new Call(publish, starter, callback);
        call.check = probe.findNewestVersion(
                version -> call.setStarter(() -> starter.accept(version)),
                failure -> call.setStarter(() -> {
                    if (publish.mayIgnoreLookupFailure()) {
                        starter.accept(null);
                    } else {
                        // The last known record of a lookup has no meaning in the result of a publish.
                        callback.accept(
                                failure instanceof OperationResult.Unavailable unavailable
                                        ? new OperationResult.Unavailable(unavailable.message())
                                        : failure);
                    }
                }));
        long lifetimeMillis = context.network().parameters().serviceLifetimeMillis();
        long renewalCheckMillis = Math.min(MAX_OPTIONAL_CHECK_MILLIS, lifetimeMillis / LIFETIME_PER_OPTIONAL_CHECK);
        Runnable stopWaiting = () -> {
            if (publish.mayStopWaitingForLookup()) {
                call.setStarter(() -> starter.accept(null));
            }
        };
        call.checkTimer = publish.isWithdrawal()
                ? context.schedule(
                        MAX_OPTIONAL_CHECK_MILLIS,
                        () -> call.checkTimer = context.schedule(computeSlowPathWaitMillis(publish), stopWaiting))
                : context.schedule(shouldSkipLookup(publish) ? 0 : renewalCheckMillis, stopWaiting);
        if (publish.isWithdrawal()) {
            call.searchTimer = context.schedule(MAX_WITHDRAWAL_SEARCH_MILLIS, probe::endSearches);
        }
        long otherKeyWaitMillis =
                publish.getRemainingMillis() - (AttemptScheduler.OPERATION_TIMEOUT_MILLIS - MAX_OTHER_KEY_WAIT_MILLIS);
        if (publish.followsCallOfOtherKey() && otherKeyWaitMillis > 0) {
            call.otherKeyTimer = context.schedule(otherKeyWaitMillis, () -> {
                call.otherKeyTimer = null;
                startReadyCalls();
            });
        }
        return call;
    }

    /** A change of readers takes two stores with or without its lookup, so waiting for one that leaves no time for them only fails the call. */
    private boolean shouldSkipLookup(Publish publish) {
        return 3 * (estimateRoundTripMillis() + PROMPT_FAN_OUT_MILLIS) > publish.getRemainingMillis()
                && publish.mayStopWaitingForLookup()
                && publish.needsSecondStoreWithoutLookup();
    }

    /**
     * A withdrawal without a lookup confirms no client, so it waits for the two round trips that a lookup through a new tunnel can take,
     * as far as that leaves time for its store.
     */
    private long computeSlowPathWaitMillis(Publish withdrawal) {
        long roundTripMillis = estimateRoundTripMillis();
        return Math.min(2 * roundTripMillis, withdrawal.getRemainingMillis() - roundTripMillis - FAN_OUT_MILLIS);
    }

    private long estimateRoundTripMillis() {
        return context.admission().getPathDelayMillis()
                + context.tunnels().getAllTunnels().stream()
                        .mapToLong(Tunnel::getRoundTripMillis)
                        .min()
                        .orElse(0);
    }

    /** Fails the waiting publishes, which could otherwise supersede a later publisher's record, and starts the withdrawals. */
    void close() {
        List<Call> remainingCalls = List.copyOf(calls);
        calls.clear();
        for (Call call : remainingCalls) {
            if (call.publish.isWithdrawal()) {
                call.setStarter(() -> call.lookupCallback.accept(null));
                Objects.requireNonNull(call.starter).run();
            } else {
                call.closeCallback.accept(new OperationResult.Unavailable("the publication was closed"));
            }
        }
    }

    /** Returns whether the call that is starting has waited for earlier ones to be sealed and signed. */
    boolean isStartingBacklog() {
        return startingBacklog;
    }

    /** Returns the call after the one that is starting, if it no longer waits for its lookup. */
    @Nullable
    Publish findNextPublish() {
        Call call = calls.peek();
        return call == null || call.starter == null ? null : call.publish;
    }

    /** Starts one call per task, because sealing a record for 127 clients occupies the loop for about 10 ms. */
    void startReadyCalls() {
        if (startScheduled || !isNextCallReady()) {
            return;
        }
        Runnable starter = Objects.requireNonNull(calls.remove().starter);
        if (!calls.isEmpty()) {
            startScheduled = true;
            context.schedule(0, () -> {
                startScheduled = false;
                startingBacklog = true;
                startReadyCalls();
                startingBacklog = false;
            });
        }
        starter.run();
    }

    private boolean isNextCallReady() {
        Call call = calls.peek();
        return call != null
                && call.starter != null
                && !call.publish.isAwaitingEarlierCall()
                && (call.otherKeyTimer == null || !call.publish.followsCallOfOtherKey());
    }

    private final class Call implements Cancellable {
        private final Consumer<RecordProbe.@Nullable Version> lookupCallback;
        private final Consumer<OperationResult> closeCallback;
        private final Publish publish;
        private Cancellable check = Cancellable.NONE;
        private Cancellable checkTimer = Cancellable.NONE;
        private Cancellable searchTimer = Cancellable.NONE;
        private @Nullable Cancellable otherKeyTimer;
        private @Nullable Runnable starter;

        Call(
                Publish publish,
                Consumer<RecordProbe.@Nullable Version> lookupCallback,
                Consumer<OperationResult> closeCallback) {
            this.lookupCallback = lookupCallback;
            this.publish = publish;
            this.closeCallback = closeCallback;
            calls.add(this);
        }

        void setStarter(Runnable newStarter) {
            if (starter == null) {
                starter = newStarter;
                startReadyCalls();
                // Cancelled last, so that the demand for the service's tunnels is never interrupted.
                cancelCheck();
            }
        }

        @Override
        public void cancel() {
            calls.remove(this);
            if (otherKeyTimer != null) {
                otherKeyTimer.cancel();
            }
            cancelCheck();
            startReadyCalls();
        }

        void cancelCheck() {
            checkTimer.cancel();
            searchTimer.cancel();
            check.cancel();
        }
    }
}
