package net.redwater.netdb.core.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import net.redwater.netdb.core.overload.AttemptQueue;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** One client identity, with its own tunnels and its own memory of versions (R12). */
public final class DirectoryClient {
    private final ClientContext context;
    private final Function<RecordKey, VersionMemory.Slot> slotFactory;
    private final Consumer<SignedRecord> recordObserver;
    private final OperationTracker operations;
    private final OperationGuard guard;
    private final SharedLookups lookups;
    private final RecentAnswers recentAnswers;

    /** The operations without a result, by their sequence number. */
    private final Map<Long, LookupOperation> pendingOperations = new LinkedHashMap<>();

    private long operationCount;

    /** Creates an application's client, whose share of {@code versionMemory} is limited. */
    DirectoryClient(ClientContext context, VersionMemory versionMemory, byte[] identitySecret, ClientLimits limits) {
        this(context, key -> versionMemory.getLimitedSlot(identitySecret, key), record -> {}, limits);
    }

    /**
     * Creates a client for one of the router's own keys. {@code recordObserver} gets each lookup's newest record before its result, also
     * one that is expired or unreadable.
     */
    public DirectoryClient(
            ClientContext context,
            VersionMemory versionMemory,
            byte[] identitySecret,
            Consumer<SignedRecord> recordObserver) {
        this(context, key -> versionMemory.getSlot(identitySecret, key), recordObserver, ClientLimits.DEFAULT);
    }

    private DirectoryClient(
            ClientContext context,
            Function<RecordKey, VersionMemory.Slot> slotFactory,
            Consumer<SignedRecord> recordObserver,
            ClientLimits limits) {
        this.recordObserver = recordObserver;
        this.context = context;
        this.slotFactory = slotFactory;
        operations = new OperationTracker(context, limits);
        guard = new OperationGuard(context);
        lookups = new SharedLookups(context, this::startGuardedLookup);
        recentAnswers = new RecentAnswers(context, limits.getMaxRecentAnswerBytes());
    }

    /** Asks the replicas of {@code target}; nothing is cached (R10). {@code callback} runs once, within 10 s, unless the lookup is cancelled, which frees its capacity at once. */
    public Cancellable lookup(LookupTarget target, Consumer<OperationResult> callback) {
        return lookup(new LookupRequest(target, false), callback);
    }

    /** Like {@link #lookup(LookupTarget, Consumer)}, with the options of {@code request}. */
    public Cancellable lookup(LookupRequest request, Consumer<OperationResult> callback) {
        return operations.startCall(callback, trackedCallback -> lookups.addCall(request, trackedCallback));
    }

    /** Like {@link #lookup(LookupRequest, Consumer)}, and keeps the answer for {@link #findRecentAnswer}. */
    public Cancellable lookupAndKeepAnswer(LookupRequest request, Consumer<OperationResult> callback) {
        return lookup(
                request, recentAnswers.createRecorder(request.target().getKey()).andThen(callback));
    }

    /** Returns the kept answer of a lookup that began less than {@code maxAgeMillis} ago, if it is still valid (R2), or null. */
    public @Nullable OperationResult findRecentAnswer(LookupTarget target, long maxAgeMillis) {
        return isClosed() ? null : recentAnswers.findAnswer(target, maxAgeMillis, slotFactory.apply(target.getKey()));
    }

    /** Runs a {@link VerifyOperation} once the clock is verified. {@code callback} runs once, unless that is cancelled or the disk stalls. */
    public Cancellable verifyRecord(LookupTarget target, byte[] recordBytes, Consumer<OperationResult> callback) {
        OperationGuard.Starter starter = (waitMillis, guardedCallback) -> {
            new VerifyOperation(context, target, slotFactory.apply(target.getKey()))
                    .start(recordBytes, guardedCallback);
            return Cancellable.NONE;
        };
        return operations.startCall(callback, trackedCallback -> guard.runLookup(0, starter, trackedCallback));
    }

    private Cancellable startGuardedLookup(
            LookupRequest request, AttemptQueue.Ticket ticket, long waitMillis, Consumer<OperationResult> callback) {
        return guard.runLookup(
                waitMillis,
                (totalWaitMillis, guardedCallback) -> startLookup(request, ticket, totalWaitMillis, guardedCallback),
                callback);
    }

    private Cancellable startLookup(
            LookupRequest request, AttemptQueue.Ticket ticket, long waitMillis, Consumer<OperationResult> callback) {
        VersionMemory.Slot versionSlot = slotFactory.apply(request.target().getKey());
        ResultTimeCheck timeCheck = new ResultTimeCheck(context, request.target(), versionSlot);
        long sequenceNumber = operationCount++;
        LookupOperation operation = new LookupOperation(
                context,
                request,
                versionSlot,
                ticket,
                context.getMonotonicMillis() - waitMillis,
                recordObserver,
                result -> {
                    pendingOperations.remove(sequenceNumber);
                    callback.accept(timeCheck.checkResult(result));
                });
        pendingOperations.put(sequenceNumber, operation);
        operation.start();
        // The guard discards this result.
        return () -> operation.finish(new OperationResult.Unavailable("the lookup was cancelled"));
    }

    /** Applies {@link LookupOperation#endSearch} to the lookups in progress. */
    public void endSearches() {
        List.copyOf(pendingOperations.values()).forEach(LookupOperation::endSearch);
    }

    /** Returns whether a lookup would be sent at once. An earlier one waits for a table and a tunnel. */
    public boolean isReady() {
        return context.membership().isReady() && !context.tunnels().getTunnels().isEmpty();
    }

    public boolean isClosed() {
        return operations.isClosed();
    }

    /** Releases the tunnels once the lookups in progress have ended. */
    public void close() {
        operations.close();
    }
}
