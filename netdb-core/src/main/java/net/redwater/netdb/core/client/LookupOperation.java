package net.redwater.netdb.core.client;

import java.util.Optional;
import java.util.function.Consumer;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** One lookup: asks replicas until the tally allows a result, then saves the version before returning it (R2). */
final class LookupOperation implements AttemptScheduler.Operation {
    private static final long RESULT_TIMEOUT_MILLIS = 9700;

    private final ClientContext context;
    private final LookupTarget target;
    private final VersionMemory.Slot versionSlot;
    private final Consumer<OperationResult> callback;
    private final RoutingKey routingKey;
    private final ReplicaStates states = new ReplicaStates();
    private final ReadTally tally;
    private final ReplicaAttempts replicaAttempts;
    private final ProxyAttempts proxyAttempts;
    private final AttemptScheduler scheduler;
    private final long startMillis;
    private Cancellable saveTimer = Cancellable.NONE;

    /** Whether a quorum has answered with an older version than the identity has seen. */
    private boolean rolledBack;

    private boolean confirmed;
    private boolean finished;

    LookupOperation(
            ClientContext context,
            LookupTarget target,
            VersionMemory.Slot versionSlot,
            Consumer<OperationResult> callback) {
        this.context = context;
        this.target = target;
        this.versionSlot = versionSlot;
        this.callback = callback;
        Environment environment = context.environment();
        routingKey = context.network()
                .getRoutingKeyAt(
                        environment.crypto(),
                        target.getKey(),
                        environment.clock().getWallTimeMillis());
        tally = new ReadTally(context, target.getKey(), states);
        startMillis = context.getMonotonicMillis();
        replicaAttempts =
                new ReplicaAttempts(routingKey, states, tally, startMillis + AttemptScheduler.OPERATION_TIMEOUT_MILLIS);
        proxyAttempts = new ProxyAttempts(context, target.getKey(), routingKey, states, tally);
        scheduler = new AttemptScheduler(context, this);
    }

    void start() {
        context.retainedRecords().beginLookup(target.getKey());
        scheduler.start(startMillis + AttemptScheduler.OPERATION_TIMEOUT_MILLIS);
    }

    @Override
    public boolean isTableUsable() {
        return context.membership().isReadable();
    }

    @Override
    public @Nullable Request createRequest(Attempt attempt) {
        ReplicaGroups groups = getGroups();
        Request claimRequest = proxyAttempts.isActive() ? replicaAttempts.createClaimRequest(attempt, groups) : null;
        if (claimRequest != null) {
            return claimRequest;
        }
        Request proxyRequest = proxyAttempts.createRequest(attempt, groups);
        if (proxyRequest != null) {
            return proxyRequest;
        }
        return attempt.index() == 0 || scheduler.isBlockedByOverload()
                ? replicaAttempts.createFirstRequest(attempt, groups)
                : replicaAttempts.createRetryRequest(attempt, groups, scheduler.getResponseCount(), rolledBack);
    }

    @Override
    public long getHedgeDelayMillis(Attempt attempt) {
        return proxyAttempts.containsAttempt(attempt)
                ? proxyAttempts.getHedgeDelayMillis(attempt)
                : replicaAttempts.getHedgeDelayMillis(attempt);
    }

    @Override
    public boolean allowsFastHedging() {
        return !context.hotKeys().getReferral(target.getKey()).isHot() && !states.areOverloaded(getGroups());
    }

    @Override
    public long getEarliestAttemptMillis() {
        return proxyAttempts.getEarliestAttemptMillis();
    }

    @Override
    public long handleResponse(Attempt attempt, Request request, Response response) {
        ReplicaGroups groups = getGroups();
        if (proxyAttempts.containsAttempt(attempt)) {
            proxyAttempts.recordResponse(attempt, response, groups);
        } else {
            tally.recordResponse(attempt, request, response);
            proxyAttempts.observeDirectResponse(attempt, response, groups);
        }
        if (finishIfComplete(groups, false)) {
            return 0;
        }
        if (proxyAttempts.isActive()) {
            return proxyAttempts.getRetryDelayMillis();
        }
        // The retry_after of a few, which may be Sybils, must not delay the replicas that have yet to be heard.
        boolean isUrgent = attempt.index() == 0 || tally.hasPendingReplica(groups);
        return isUrgent && !states.areOverloaded(groups) ? 0 : states.getRetryDelayMillis();
    }

    @Override
    public Optional<OperationResult> findOverloadResult() {
        if (proxyAttempts.isActive()) {
            return Optional.empty();
        }
        return states.areOverloaded(getGroups()) ? states.findBusyResult() : proxyAttempts.findBusyResult();
    }

    @Override
    public void handleTimeout() {
        if (finishIfComplete(getGroups(), true)) {
            return;
        }
        finish(
                rolledBack
                        ? new OperationResult.Rejected(RejectionReason.ROLLED_BACK)
                        : states.findBusyResult()
                                .or(proxyAttempts::findBusyResult)
                                .or(() -> states.findRejectedResult(getGroups().senior()))
                                .orElseGet(scheduler::describeTimeout));
    }

    private ReplicaGroups getGroups() {
        return context.membership().getTable().getReplicas(routingKey);
    }

    private boolean finishIfComplete(ReplicaGroups groups, boolean timedOut) {
        ReadTally.Verdict verdict = tally.getVerdict(groups, timedOut);
        if (verdict == ReadTally.Verdict.INCOMPLETE) {
            return false;
        }
        VersionMemory.SeenVersion seenVersion = versionSlot.getHighestVersion();
        rolledBack = seenVersion.stamp().isNewerThan(tally.getNewestStamp());
        confirmed = verdict == ReadTally.Verdict.CONFIRMED;
        SignedRecord record = rolledBack ? findRetainedRecord(seenVersion.stamp()) : tally.getNewestRecord();
        if (record == null && seenVersion.isLive(context.environment().clock())) {
            return false; // An earlier lookup saw a store in progress, which a retry will find on more replicas.
        }

        if (record == null) {
            finish(new OperationResult.NotFound(confirmed));
            return true;
        }
        scheduler.stop();
        context.retainedRecords().updateRecord(record, !rolledBack && tally.isNewestRecordReplicated(groups));
        versionSlot.saveVersion(record, durable -> finish(durable ? createResult(record) : createDiskFailure()));
        if (!finished) {
            saveTimer = context.schedule(
                    startMillis + RESULT_TIMEOUT_MILLIS - context.getMonotonicMillis(),
                    () -> finish(createDiskFailure()));
        }
        return true;
    }

    /** The copy replaces only an older live record. Replicas that have none are no evidence that it is the newest. */
    private @Nullable SignedRecord findRetainedRecord(VersionStamp stamp) {
        return tally.hasLiveRecord() ? context.retainedRecords().findRecord(target.getKey(), stamp) : null;
    }

    private OperationResult createResult(SignedRecord record) {
        if (!VersionMemory.SeenVersion.of(record).isLive(context.environment().clock())) {
            return new OperationResult.NotFound(confirmed);
        }
        try {
            return new OperationResult.Found(
                    record, BodyCodec.decode(context.environment().crypto(), target, record), confirmed);
        } catch (MalformedMessageException exception) {
            return new OperationResult.Rejected(RejectionReason.MALFORMED);
        }
    }

    private static OperationResult createDiskFailure() {
        return new OperationResult.Unavailable("this router could not save the record's version to its disk");
    }

    @Override
    public void finish(OperationResult result) {
        if (!finished) {
            finished = true;
            context.retainedRecords().endLookup(target.getKey());
            scheduler.stop();
            saveTimer.cancel();
            callback.accept(result);
        }
    }
}
