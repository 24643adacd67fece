package net.redwater.netdb.testbed.history;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.DirectChannel;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.core.membership.FloodfillState;
import net.redwater.netdb.core.membership.Membership;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.trace.PathTracer;
import org.jspecify.annotations.Nullable;

/** The history of one router, kept across its restarts. Only the router's thread may record. */
public final class RouterRecorder implements NodeObserver {
    /** Bounds the memory for the reasons of failures, of which a collapsing network has millions. */
    private static final int MAX_MESSAGE_COUNT = 16;

    private final int routerIndex;
    private final LongSupplier clockMicros;
    private final OperationLog lookups = new OperationLog();
    private final OperationLog publishes = new OperationLog();
    private final Map<PendingOperation, OperationLog> pendingOperations = new LinkedHashMap<>();
    private final ReplicaLog replicaLog = new ReplicaLog();
    private final RemovalLog removalLog = new RemovalLog();
    private final TrafficLog trafficLog;
    private final TrafficMonitor trafficMonitor;
    private final AnonymityMonitor anonymityMonitor;
    private final PathTracer tracer;
    private LongSupplier wallClockMillis;
    private FloodfillTable observedTable = FloodfillTable.EMPTY;
    private int messageCount;
    private boolean exported;
    private Increment.OpenState importedState = Increment.OpenState.EMPTY;

    RouterRecorder(int routerIndex, LongSupplier clockMicros) {
        this.routerIndex = routerIndex;
        this.clockMicros = clockMicros;
        trafficLog = new TrafficLog(clockMicros);
        trafficMonitor = new TrafficMonitor(trafficLog);
        anonymityMonitor = new AnonymityMonitor(clockMicros);
        tracer = new PathTracer(routerIndex, clockMicros);
        wallClockMillis = () -> clockMicros.getAsLong() / 1000;
    }

    /** Returns the environment to give the router: the same, with its datagrams and ephemeral keys observed. */
    @Override
    public Environment observeEnvironment(Environment environment) {
        observeClock(environment.clock()::getWallTimeMillis);
        Transport transport = (destination, datagram) -> {
            trafficMonitor.handleSent(destination, datagram);
            anonymityMonitor.handleSent(destination, datagram);
            environment.transport().send(destination, datagram);
        };
        return environment
                .withCrypto(anonymityMonitor.observeCrypto(trafficMonitor.observeCrypto(environment.crypto())))
                .withTransport(transport);
    }

    /** Sets the clock by which the router judges expiry. */
    public void observeClock(LongSupplier routerClockMillis) {
        wallClockMillis = routerClockMillis;
    }

    /** Returns the interceptors to give the router: the same, inside those that observe its requests. */
    @Override
    public Interceptors observeInterceptors(Interceptors interceptors) {
        return new Interceptors() {
            @Override
            public Extensions interceptOwnExtensions(Extensions extensions) {
                return interceptors.interceptOwnExtensions(extensions);
            }

            @Override
            public DirectChannel interceptDirectChannel(DirectChannel channel) {
                return interceptors.interceptDirectChannel(channel);
            }

            @Override
            public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                RequestHandler intercepted = interceptors.interceptHandler(type, handler);
                boolean isStore = type == RequestType.STORE || type == RequestType.FLOOD;
                return request -> {
                    trafficMonitor.handleRequest(type);
                    anonymityMonitor.handlePayload(request.getPayload());
                    intercepted.handleRequest(
                            isStore ? new ObservedStoreRequest(request, RouterRecorder.this) : request);
                };
            }

            @Override
            public PublishObserver interceptOwnPublish(PublishObserver observer) {
                OwnPublish publish = new OwnPublish();
                return attributeSaveToOwnRecord(new PublishObserver(publish::handleSignature, publish::handleResult))
                        .andThen(interceptors.interceptOwnPublish(observer));
            }

            @Override
            public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                return anonymityMonitor.observePool(interceptors.interceptPool(pool, directChannel));
            }
        };
    }

    /** Other routers follow the floodfills within a poll, and are too many to record. */
    @Override
    public void observeMembership(Membership membership) {
        membership.addListener(() -> {
            FloodfillTable table = membership.getTable();
            if (!table.equals(observedTable) && membership.getState() == FloodfillState.ESTABLISHED) {
                long[] positions = observedTable.findMissingIn(table).stream()
                        .mapToLong(Floodfill::getPosition)
                        .toArray();
                removalLog.addRemovals(routerIndex, clockMicros.getAsLong(), positions);
                observedTable = table;
            }
        });
    }

    @Override
    public PathTracer getTracer() {
        return tracer;
    }

    @Override
    public void recordReceived(Endpoint source, byte[] datagram) {
        trafficMonitor.handleReceived(source, datagram);
        anonymityMonitor.handleReceived(datagram);
    }

    /** Records the start of a lookup, and returns the callback that records its result. */
    public Consumer<OperationResult> beginLookup(KeyId key, long scheduledMicros) {
        PendingOperation lookup = beginOperation(lookups, key, scheduledMicros);
        lookup.startTrace(tracer);
        return anonymityMonitor.expectTunnelRequest(key).andThen(result -> recordResult(lookup, result));
    }

    /**
     * Runs and records {@code publish}, which takes the callbacks for its versions and for its result.
     * Lookups must return {@code body} exactly, so its entry points need explicit expiries.
     */
    public void recordPublish(
            KeyId key,
            long scheduledMicros,
            RecordBody body,
            BiConsumer<VersionListener, Consumer<OperationResult>> publish) {
        PendingOperation operation = beginOperation(publishes, key, scheduledMicros);
        operation.startTrace(tracer);
        operation.setBody(body.encode());
        publish.accept(
                (rank, expiresAtMillis) -> recordVersion(operation, rank, expiresAtMillis),
                anonymityMonitor.expectTunnelRequest(key).andThen(result -> recordResult(operation, result)));
    }

    /** Records the start of a publish of {@code body}, as {@link #recordPublish} does, and returns the observer that records the rest. */
    public PublishObserver beginPublish(KeyId key, long scheduledMicros, RecordBody body) {
        AtomicReference<PublishObserver> observer = new AtomicReference<>();
        recordPublish(
                key,
                scheduledMicros,
                body,
                (versionListener, callback) -> observer.set(new PublishObserver(
                        term -> versionListener.handleVersion(term, 0), versionListener::handleSignature, callback)));
        return attributeSaveToOwnRecord(Objects.requireNonNull(observer.get()));
    }

    /**
     * A result may have the record of a later publish, whereas the history pairs each version with its body. So {@code observer} gets
     * the publish's own last record as the served one: lookups must return that version or a newer one. A call that has joined a later one has no record of its own.
     */
    public static PublishObserver attributeSaveToOwnRecord(PublishObserver observer) {
        AtomicReference<SignedRecord> ownRecord = new AtomicReference<>();
        return new PublishObserver(
                observer.claimListener(), observer.signatureListener().andThen(ownRecord::set), result -> {
                    OperationResult ownResult = result;
                    if (result instanceof OperationResult.Saved saved) {
                        ownResult = new OperationResult.Saved(
                                Objects.requireNonNullElse(ownRecord.get(), saved.record()), saved.confirmed());
                    } else if (result instanceof OperationResult.Unavailable unavailable
                            && unavailable.heldBySeniors() != null
                            && ownRecord.get() != null) {
                        ownResult = new OperationResult.Unavailable(unavailable.message(), null, ownRecord.get());
                    }
                    observer.callback().accept(ownResult);
                });
    }

    public void recordSnapshot(Map<RoutingKey, SignedRecord> records) {
        replicaLog.addSnapshot(records, clockMicros.getAsLong(), wallClockMillis.getAsLong());
    }

    /** Records that this floodfill has told a peer that {@code version} is on its disk. */
    public void recordAcknowledgment(RoutingKey routingKey, long version) {
        replicaLog.addAcknowledgment(routingKey.position(), version, clockMicros.getAsLong());
    }

    /** Records that the router has crashed or quit, which abandons its pending operations. */
    @Override
    public void recordStop() {
        endPendingOperations(Outcome.ABANDONED);
    }

    public int getRouterIndex() {
        return routerIndex;
    }

    /** Visits the lookups in the order in which they ended. */
    public void forEachLookup(Consumer<Operation> visitor) {
        lookups.forEach(visitor);
    }

    public ReplicaLog getReplicaLog() {
        return replicaLog;
    }

    RemovalLog getRemovalLog() {
        return removalLog;
    }

    public List<Leak> getLeaks() {
        return anonymityMonitor.getLeaks();
    }

    public TrafficLog getTrafficLog() {
        return trafficLog;
    }

    public void forEachPublish(Consumer<Operation> visitor) {
        publishes.forEach(visitor);
    }

    /** Returns everything recorded since the previous call, for {@link HostHistory#importIncrement}. */
    public byte[] exportIncrement() {
        trafficLog.flush();
        Increment increment = new Increment(
                routerIndex,
                !exported,
                lookups.exportOperations(),
                publishes.exportOperations(),
                replicaLog.getEntries().exportBytes(),
                removalLog.getEntries().exportBytes(),
                trafficLog.getEntries().exportBytes(),
                new Increment.OpenState(copyPendingOperations(lookups), copyPendingOperations(publishes), getLeaks()));
        exported = true;
        return increment.encode();
    }

    void importIncrement(Increment increment) {
        if (increment.first()) {
            closeImportedState();
        }
        increment.lookups().forEach(lookups::append);
        increment.publishes().forEach(publishes::append);
        replicaLog.getEntries().importBytes(increment.replicaEntries());
        removalLog.getEntries().importBytes(increment.removalEntries());
        trafficLog.getEntries().importBytes(increment.trafficEntries());
        importedState = increment.openState();
    }

    void finishRecording() {
        closeImportedState();
        endPendingOperations(Outcome.UNFINISHED);
        trafficLog.flush();
    }

    /** Returns the pending operations of {@code log} as they would count if the process were killed now. */
    private List<Operation> copyPendingOperations(OperationLog log) {
        long nowMicros = clockMicros.getAsLong();
        return pendingOperations.keySet().stream()
                .filter(operation -> log.equals(pendingOperations.get(operation)))
                .map(operation -> completeOperation(
                        operation, operation.isOverdue(nowMicros) ? Outcome.UNFINISHED : Outcome.ABANDONED))
                .toList();
    }

    private void closeImportedState() {
        importedState.lookups().forEach(lookups::append);
        importedState.publishes().forEach(publishes::append);
        importedState.leaks().forEach(anonymityMonitor::addLeak);
        importedState = Increment.OpenState.EMPTY;
    }

    /** A publish of the router's own record, which enters the history with its first signature. */
    private final class OwnPublish {
        private @Nullable PendingOperation operation;

        void handleSignature(SignedRecord record) {
            if (operation == null) {
                operation = beginOperation(publishes, KeyId.ofRouter(routerIndex), clockMicros.getAsLong());
                operation.setRecord(record);
                operation.setBody(record.getBody());
            } else {
                recordVersion(
                        operation, record.getHeader().rank(), record.getHeader().expiresAtMillis());
            }
        }

        void handleResult(OperationResult result) {
            if (operation != null) {
                recordResult(operation, result);
            }
        }
    }

    /** Replicas may hold every version that a publish has signed (R1), so each but the last is recorded as abandoned. */
    private void recordVersion(PendingOperation publish, Rank rank, long expiresAtMillis) {
        if (publish.hasVersion()) {
            if (rank.isClaim()) {
                // The signed record stays the version of the publish.
                return;
            }
            publishes.append(completeOperation(publish, Outcome.ABANDONED));
        }
        publish.setVersion(rank, expiresAtMillis);
    }

    private PendingOperation beginOperation(OperationLog log, KeyId key, long scheduledMicros) {
        PendingOperation operation = new PendingOperation(routerIndex, key, scheduledMicros, clockMicros.getAsLong());
        pendingOperations.put(operation, log);
        return operation;
    }

    private void recordResult(PendingOperation operation, OperationResult result) {
        OperationLog log = pendingOperations.remove(operation);
        if (log == null) {
            // A router that is stopping may still fail the operations that recordStop has abandoned.
            return;
        }
        OperationResult.Found found = findRecord(result);
        SignedRecord served = result.getServedRecord();
        if (found != null) {
            operation.setRecord(found.record());
            operation.setBody(found.body().encode());
        } else if (served != null) {
            operation.setRecord(served);
        } else if (result instanceof OperationResult.Unavailable unavailable && messageCount++ < MAX_MESSAGE_COUNT) {
            operation.setMessage(unavailable.message());
        } else if (result instanceof OperationResult.Rejected rejected && messageCount++ < MAX_MESSAGE_COUNT) {
            operation.setMessage(rejected.reason().name());
        }
        log.append(completeOperation(operation, Outcome.of(result)));
    }

    private static OperationResult.@Nullable Found findRecord(OperationResult result) {
        if (result instanceof OperationResult.Unavailable unavailable) {
            return unavailable.lastKnown();
        }
        return result instanceof OperationResult.Found found ? found : null;
    }

    private void endPendingOperations(Outcome outcome) {
        pendingOperations.forEach((operation, log) -> log.append(completeOperation(operation, outcome)));
        pendingOperations.clear();
    }

    private Operation completeOperation(PendingOperation operation, Outcome outcome) {
        long nowMicros = clockMicros.getAsLong();
        return operation.toOperation(outcome, nowMicros, wallClockMillis.getAsLong() - nowMicros / 1000, tracer);
    }
}
