package net.redwater.netdb.router;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Cancellable;

/**
 * A service record that the router republishes until it is withdrawn, this handle is closed, or the router stops. To
 * outlast restarts, use the {@link ServiceRegistry} instead.
 */
public final class Publication implements AutoCloseable {
    private final CallDispatcher dispatcher;
    private final DurabilityGate gate;
    private final ServicePublisher publisher;
    private final Cancellable routerCloseListener;
    private final HostRole role;
    private final CompletableFuture<PublishResult> firstResult;

    Publication(
            CallDispatcher dispatcher,
            DurabilityGate gate,
            ServicePublisher publisher,
            PublicationObserver observer,
            HostRole role,
            BiConsumer<ServicePublisher, Consumer<PublishResult>> firstCall) {
        this.role = role;
        this.dispatcher = dispatcher;
        this.gate = gate;
        this.publisher = publisher;
        routerCloseListener = dispatcher.addCloseListener(() -> observer.handleResult(CallDispatcher.CLOSED));
        this.firstResult = dispatcher.submitFirstPublish(
                callback -> firstCall.accept(publisher, gate.guardCall(callback)), observer);
    }

    /** Returns the result of the first publish. If the network failed it, the router keeps retrying. */
    public CompletableFuture<PublishResult> getFirstResult() {
        return firstResult;
    }

    /** After {@code timeout} the result is {@link Failure.Unavailable}, but the publish continues and may still be saved. */
    public CompletableFuture<PublishResult> getFirstResult(CallTimeout timeout) {
        Objects.requireNonNull(timeout, "timeout");
        return dispatcher.applyTimeout(firstResult.copy(), timeout, timeout::createPublishFailure);
    }

    /**
     * Publishes {@code record} now as a newer version, and republishes it from then on. A waiting standby only stores it. If it
     * has more readers than the previous record, it is rejected and that one stays in effect.
     */
    public CompletableFuture<PublishResult> update(ServiceRecord record) {
        return update(record, ReaderPolicy.KEEP_RESTRICTION);
    }

    /** With {@link ReaderPolicy#WIDEN}, {@code record} may add authorized clients or admit everyone. */
    public CompletableFuture<PublishResult> update(ServiceRecord record, ReaderPolicy policy) {
        return update(record, policy, CallTimeout.DEFAULT);
    }

    /** After {@code timeout} the result is {@link Failure.Unavailable}, but the publish continues and may still be saved. */
    public CompletableFuture<PublishResult> update(ServiceRecord record, ReaderPolicy policy, CallTimeout timeout) {
        Objects.requireNonNull(timeout, "timeout");
        return dispatcher.submitPublish(createUpdate(record, policy), timeout);
    }

    private Consumer<Consumer<PublishResult>> createUpdate(ServiceRecord record, ReaderPolicy policy) {
        Objects.requireNonNull(record, "record");
        Objects.requireNonNull(policy, "policy");
        return callback -> publisher.keepAlive(record, role, policy, gate.guardCall(callback));
    }

    /**
     * Stops republishing and publishes a version that lookups report as not found. It is attempted once, for up to 10 s.
     * The handle stays open: it can withdraw again, or resume with {@link #update}. A standby does not withdraw another host's live record;
     * while it waits for that host, the call is rejected.
     */
    public CompletableFuture<PublishResult> withdraw() {
        return withdraw(CallTimeout.DEFAULT);
    }

    /** After {@code timeout} the result is {@link Failure.Unavailable}, but the withdrawal continues and may still be saved. */
    public CompletableFuture<PublishResult> withdraw(CallTimeout timeout) {
        Objects.requireNonNull(timeout, "timeout");
        return dispatcher.submitPublish(callback -> publisher.withdraw(role, gate.guardCall(callback)), timeout);
    }

    /** Stops republishing, cancels the publishes in progress and releases the tunnels. A withdrawal continues. The last saved version can be found until it expires. */
    @Override
    public void close() {
        routerCloseListener.cancel();
        dispatcher.runOnLoop(publisher::close);
    }
}
