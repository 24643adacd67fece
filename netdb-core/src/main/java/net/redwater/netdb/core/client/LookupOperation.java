package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import net.redwater.netdb.core.directory.CompletionRules;
import net.redwater.netdb.core.directory.LookupQuery;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** One lookup: asks replicas until the tally allows a result, then saves the version before returning it (R2). */
final class LookupOperation implements AttemptScheduler.Operation {
    private static final int FIRST_CLOSEST_COUNT = 7;
    private static final int FIRST_WITNESS_COUNT = 3;
    private static final long MIN_HEDGE_DELAY_MILLIS = 350;
    private static final long MIN_FAN_OUT_TIMEOUT_MILLIS = 800;
    private static final long RESULT_TIMEOUT_MILLIS = 9700;

    /** A silent replica may be saturated by this key, so only every fourth attempt asks it again. */
    private static final int SILENT_REPLICA_ATTEMPT_INTERVAL = 4;

    private final ClientContext context;
    private final LookupTarget target;
    private final VersionMemory.Slot versionSlot;
    private final Consumer<OperationResult> callback;
    private final RoutingKey routingKey;
    private final ReplicaStates states = new ReplicaStates();
    private final ReadTally tally;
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
        proxyAttempts = new ProxyAttempts(context, target.getKey(), routingKey, states, tally);
        scheduler = new AttemptScheduler(context, this);
        startMillis = context.getMonotonicMillis();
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
        Request proxyRequest = proxyAttempts.createRequest(attempt, groups);
        if (proxyRequest != null) {
            return proxyRequest;
        }
        return attempt.index() == 0 || scheduler.isBlockedByOverload()
                ? createFirstRequest(attempt, groups)
                : createRetryRequest(attempt, groups);
    }

    @Override
    public long getHedgeDelayMillis(Attempt attempt) {
        return proxyAttempts.containsAttempt(attempt)
                ? proxyAttempts.getHedgeDelayMillis(attempt)
                : Math.max(MIN_HEDGE_DELAY_MILLIS, attempt.hedgeRoundTripMillis() * 3 / 4);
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
        if (proxyAttempts.hasFreeAttempts()) {
            return proxyAttempts.getRetryDelayMillis();
        }
        // The retry_after of a few, which may be Sybils, must not delay the replicas that have yet to be heard.
        boolean isUrgent = attempt.index() == 0 || tally.hasPendingReplica(groups);
        return isUrgent && !states.areOverloaded(groups) ? 0 : states.getRetryDelayMillis();
    }

    @Override
    public Optional<OperationResult> findOverloadResult() {
        if (proxyAttempts.hasFreeAttempts()) {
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

    /** Asks 3 witnesses and 7 of the closest, overlapping as far as possible; the others of both are spares. */
    private @Nullable Request createFirstRequest(Attempt attempt, ReplicaGroups groups) {
        List<Contact> witnesses = groups.getWitnesses();
        List<Contact> targets = new ArrayList<>(witnesses);
        for (Contact member : groups.closest()) {
            if (!witnesses.contains(member)) {
                targets.add(member);
            }
        }
        targets.removeIf(member -> !attempt.canReach(member));
        List<Contact> spares = new ArrayList<>(2);
        int closestCount = 0;
        int witnessCount = 0;
        for (Contact member : targets) {
            boolean isClosest = groups.closest().contains(member);
            boolean neededAsClosest = isClosest && closestCount++ < FIRST_CLOSEST_COUNT;
            boolean neededAsWitness = witnesses.contains(member) && witnessCount++ < FIRST_WITNESS_COUNT;
            if (!neededAsClosest && !neededAsWitness) {
                spares.add(member);
            }
        }
        return createQueries(
                attempt, targets, spares, CompletionRules.create(targets, groups.getReadQuorums(), member -> false), 1);
    }

    /** Asks every replica whose answer is missing, and waits for one holder of each version that is only claimed. */
    private @Nullable Request createRetryRequest(Attempt attempt, ReplicaGroups groups) {
        Predicate<Contact> isCounted = member -> !rolledBack && tally.hasFirmAnswer(member);
        List<Contact> targets = selectRetryCandidates(attempt, groups).stream()
                .filter(member -> attempt.canReach(member) && !isCounted.test(member) && !tally.isProvenFaulty(member))
                .filter(member ->
                        attempt.index() % SILENT_REPLICA_ATTEMPT_INTERVAL == 0 || !tally.isProvenSilent(member))
                .toList();
        Map<VersionStamp, List<Contact>> claimants = new TreeMap<>();
        for (Contact member : targets) {
            VersionStamp claim = tally.findUnbackedClaim(member);
            if (claim != null) {
                claimants.computeIfAbsent(claim, unused -> new ArrayList<>()).add(member);
            }
        }
        List<Quorum> quorums = new ArrayList<>(groups.getReadQuorums());
        if (tally.isClosestGroupSuspect(groups)) {
            quorums.add(ReplicaGroups.getReadQuorum(groups.senior()));
        }
        claimants.values().forEach(members -> quorums.add(new Quorum(members, 1)));
        int attachmentLimit = selectAttachmentLimit(groups, claimants.size());
        // Useless replies can satisfy the rules, so later attempts wait for every target, which also reveals silence.
        boolean awaitsAll = rolledBack || scheduler.getResponseCount() >= 2;
        return createQueries(
                attempt,
                targets,
                selectRetrySpares(targets, groups),
                awaitsAll ? List.of() : CompletionRules.create(targets, quorums, isCounted),
                attachmentLimit);
    }

    /**
     * Seniors are the busiest replicas, and hedges are most frequent in an overload. So a hedge asks the seniors that no
     * read quorum needs only if the others are late.
     */
    private List<Contact> selectRetrySpares(List<Contact> targets, ReplicaGroups groups) {
        return scheduler.getResponseCount() > 0
                ? List.of()
                : targets.stream()
                        .filter(member -> !groups.closest().contains(member)
                                && !groups.getWitnesses().contains(member))
                        .toList();
    }

    /**
     * Several copies of the record defeat replicas that send useless ones, but displace answers under overload. One busy
     * senior may be hostile, so it limits only the attempts before the second response.
     */
    private int selectAttachmentLimit(ReplicaGroups groups, int claimedVersionCount) {
        int responseCount = scheduler.getResponseCount();
        boolean overloaded = states.areOverloaded(groups) || (responseCount == 1 && states.isAnyBusy(groups.senior()));
        return responseCount == 0 || (overloaded && claimedVersionCount <= 1) ? 1 : Request.MAX_ATTACHMENTS;
    }

    /**
     * A last relay fetches only the first few attachments that are offered, so Sybils that reply quickly can displace the
     * record. While an honest senior's claim is unbacked, every second attempt therefore asks the seniors alone.
     */
    private List<Contact> selectRetryCandidates(Attempt attempt, ReplicaGroups groups) {
        boolean isRecordMissing =
                ReplicaGroups.getWeakQuorum(groups.senior()).isMet(member -> tally.findUnbackedClaim(member) != null);
        return isRecordMissing && attempt.index() % 2 == 0 ? groups.senior() : groups.getMembers();
    }

    private @Nullable Request createQueries(
            Attempt attempt,
            List<Contact> targets,
            List<Contact> spares,
            List<Request.CompletionRule> rules,
            int attachmentLimit) {
        byte[] payload = new LookupQuery(routingKey, tally.getNewestStamp()).encode();
        List<Request.Target> queries = new ArrayList<>(targets.size());
        targets.forEach(member -> queries.add(new Request.Target(member, payload, spares.contains(member))));
        long timeoutMillis = Math.min(
                Math.max(MIN_FAN_OUT_TIMEOUT_MILLIS, attempt.tunnel().getRoundTripMillis() * 3 / 2),
                Request.MAX_TIMEOUT_MILLIS);
        return queries.isEmpty()
                ? null
                : new Request(queries, rules, attachmentLimit, null, false, (int) timeoutMillis);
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
