package net.redwater.netdb.core.terms;

import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.terms.Header.Origin;
import net.redwater.netdb.core.terms.Host.Phase;
import net.redwater.netdb.core.terms.ModelState.TablePhase;
import net.redwater.netdb.core.terms.Scenario.Feature;
import net.redwater.netdb.core.terms.Scenario.HostSetup;
import org.jspecify.annotations.Nullable;

/** A host's call: an optional lookup, a claim unless it holds the term, and a store. Each phase ends at its quorum. */
final class HostModel {
    /** The bits that each host has in a set of calls. Bit 0 is the call of the initial record. */
    static final int CALL_BITS_PER_HOST = 15;

    /** That of the initial record, so that a host which knows nothing can claim a lower term. */
    static final int MAX_NONCE = 64 * 64;

    private final Scenario scenario;
    private final Set<Rule> rules;
    private final ReplicaModel replicaModel;

    HostModel(Scenario scenario, Set<Rule> rules, ReplicaModel replicaModel) {
        this.scenario = scenario;
        this.rules = rules;
        this.replicaModel = replicaModel;
    }

    boolean holdsTerm(Host host, int now) {
        return host.leaseStart != Host.NO_LEASE
                && (TermRules.isLeaseValid(host.leaseStart, now, Scenario.LIFETIME)
                        || !rules.contains(Rule.LAPSE_ENDS_THE_TERM));
    }

    /** Later claims get lower nonces, so a claim can be below an earlier one with the same number. A higher number is above it. */
    long chooseNonce(ModelState state, int hostIndex) {
        return rules.contains(Rule.TERM_HAS_A_RANDOM_NONCE) ? MAX_NONCE - 64L * (1 + state.callCount) : hostIndex * 64L;
    }

    void beginCall(ModelState state, int hostIndex, Operation operation) {
        Host host = state.editHost(hostIndex);
        state.callCount++;
        host.callCount++;
        host.operation = operation;
        host.earlierCalls = state.endedCalls;
        learnRecord(host, host.newest, state.now);
        host.readers = operation.computeReaders(host.readers);
        if (operation != Operation.RETRY) {
            host.wideningCall = operation.isWidening() ? getCall(host, hostIndex) : 0;
            host.pinned = Header.NONE;
            host.wideningTick = operation.isWidening() ? state.now : 0;
        }
    }

    /** Continues a call of the term's holder (T5, T6). */
    void continueTerm(ModelState state, int hostIndex, boolean hasNewPlaintext) {
        Host host = state.hosts[hostIndex];
        boolean isUnchanged =
                !hasNewPlaintext && !host.newest.origin().operation().isWithdrawal();
        boolean staysPublic = (host.readers & host.newest.readers()) == Operation.EVERYONE;
        boolean addsReaders = !Operation.keepsRestriction(host.readers, host.newest.readers());
        if (findNextTerm(host) == null) {
            // The call claims instead, which is another step.
            endCall(state, hostIndex);
        } else if (!host.operation.isWithdrawal()
                && rules.contains(Rule.NEW_PRIVATE_PLAINTEXT_NEEDS_A_LOOKUP)
                && TermRules.needsLookup(staysPublic, isUnchanged, addsReaders)) {
            host.startPhase(Phase.RENEWAL_LOOKUP, Header.NONE, state.tablePhase);
        } else {
            long callsBeforePlaintext = isUnchanged ? host.newest.origin().callsBeforePlaintext() : host.earlierCalls;
            // Plaintext that was sent in a public record cannot be disclosed again.
            boolean wasPublic = isUnchanged && host.newest.readers() == Operation.EVERYONE;
            signRecord(state, hostIndex, findNextTerm(host), wasPublic ? 0 : callsBeforePlaintext);
        }
    }

    /** Returns the term of the holder's next record with the sequence of its last one, or null if it needs a claim. */
    private @Nullable Rank findNextTerm(Host host) {
        boolean isChange = host.readers != host.newest.readers()
                || host.operation.isWithdrawal()
                        != host.newest.origin().operation().isWithdrawal();
        Rank term = TermRules.continueTerm(
                host.newest.rank().getTerm(),
                isChange && (host.isResumed || rules.contains(Rule.CHANGE_TAKES_THE_NEXT_NONCE)),
                host.isResumed && rules.contains(Rule.RESUMED_TERM_CHANGES_NOTHING));
        return term == null ? null : term.withSequence(host.newest.rank().sequence());
    }

    /** Continues a call with a claim of {@code term}, or with the lookup before it. */
    void beginClaim(ModelState state, int hostIndex, Rank term) {
        Host host = state.hosts[hostIndex];
        host.endTerm();
        Header claim = Header.create(
                term,
                scenario.hosts.get(hostIndex).hasMasterKey(),
                state.now,
                0,
                new Origin(host.operation.isTheft() ? host.operation : Operation.RENEW, 0, 0, 0, 0));
        host.startPhase(Phase.GENERATION_LOOKUP, claim, state.tablePhase);
        boolean isNeverRejected = host.operation.isWidening() || host.operation.isWithdrawal();
        if (host.operation.isTheft()
                || isNeverRejected
                || !TermRules.raisesGeneration(term, host.newest.rank())
                || !rules.contains(Rule.NEW_GENERATION_NEEDS_A_LOOKUP)) {
            sendClaim(state, host);
        }
    }

    private void sendClaim(ModelState state, Host host) {
        Header newest = Header.NONE;
        for (Header header : state.headers) {
            newest = !header.isClaim() && replicaModel.isNewer(header, newest) ? header : newest;
        }
        // One replica suffices to make the claim a retirement, so it counts from its signature. A key that the host
        // knows to be retired works only after an eviction.
        state.hasRejectedCallRetiredKey |= state.isSaved(newest)
                && newest.isLive(state.now)
                && (host.earlierCalls & newest.origin().call()) != 0
                && !newest.isMasterKey()
                && !TermRules.isRetired(newest.rank().generation(), host.newest.rank())
                && TermRules.isRetired(newest.rank().generation(), host.pending.rank())
                && host.wideningCall == 0
                && !host.operation.isTheft()
                && !host.operation.isWithdrawal()
                && !Operation.keepsRestriction(host.readers, newest.readers());
        state.addHeader(host.pending);
        host.startPhase(Phase.CLAIM, host.pending, state.tablePhase);
    }

    void beginTheft(ModelState state, int hostIndex) {
        Host host = state.hosts[hostIndex];
        Rank term = new Rank(scenario.hosts.get(hostIndex).generation(), Scenario.MAX_TERM_NUMBER, host.callCount, 0);
        if (host.operation == Operation.STEAL_TERM) {
            beginClaim(state, hostIndex, term);
            return;
        }
        long call = getCall(host, hostIndex);
        Origin origin = new Origin(host.operation, call, host.earlierCalls, 0, call);
        sendRecord(state, host, Header.create(term.withSequence(1), false, state.now, host.readers, origin));
    }

    /** Returns the replicas whose reply the current phase still lacks, and would count. */
    int getRespondingMask(ModelState state, Host host) {
        int memberMask = 0;
        for (Quorums quorums : listQuorums(state, host)) {
            memberMask |= quorums.memberMask();
        }
        int mask = 0;
        for (int index = 0; index < state.replicas.length; index++) {
            if (((memberMask & ~host.replyMask) >>> index & 1) != 0) {
                Replica replica = state.replicas[index];
                boolean counts = isLookup(host)
                        ? replica.isReady()
                        : replicaModel.acknowledges(replica, host.pending, state.now);
                mask |= counts || replicaModel.isLiar(index) ? 1 << index : 0;
            }
        }
        return mask;
    }

    /** A liar stores nothing and shows nothing here. {@link #learnRecord} lets it show any signed record. */
    void handleReply(ModelState state, int hostIndex, int replicaIndex) {
        Host host = state.editHost(hostIndex);
        host.replyMask |= 1 << replicaIndex;
        if (!replicaModel.isLiar(replicaIndex)) {
            Replica replica = state.replicas[replicaIndex];
            if (isLookup(host) || (host.phase == Phase.CLAIM && rules.contains(Rule.GRANT_SHOWS_THE_RECORD))) {
                learnRecord(host, replica.record(), state.now);
            }
            if (host.phase == Phase.STORE
                    && scenario.has(Feature.LIAR_IN_REPAIR)
                    && rules.contains(Rule.REPAIRED_ACKNOWLEDGMENT_CONFIRMS_NOTHING)
                    && replica.dependsOnRepair()) {
                host.repairedReplyMask |= 1 << replicaIndex;
            }
            if (!isLookup(host)) {
                state.replicas[replicaIndex] = replicaModel.storeHeader(replica, host.pending, state.now);
            }
        }
        if (hasQuorum(state, host)) {
            completePhase(state, hostIndex);
        }
    }

    void learnRecord(Host host, Header record, int now) {
        // Before the first expiry, this field would only multiply the states.
        if (now >= Scenario.LIFETIME && record.isLive(now) && replicaModel.isNewer(record, host.newestLive)) {
            host.newestLive = record;
        }
        if (replicaModel.isNewer(record, host.newest)) {
            host.newest = record;
            host.endTerm();
        }
    }

    void endCall(ModelState state, int hostIndex) {
        Host host = state.hosts[hostIndex];
        state.endedCalls |= getCall(host, hostIndex);
        if (host.operation.isWidening() && host.wideningCall != 0) {
            host.pinned = host.newest;
        }
        host.startPhase(Phase.IDLE, Header.NONE, TablePhase.PREVIOUS);
        host.operation = Operation.RENEW;
        host.earlierCalls = 0;
        host.newestLive = Header.NONE;
    }

    /** Restarts a host with an empty disk, or with that of tick 0. */
    void restoreHost(ModelState state, int hostIndex, Host backup) {
        Host host = backup.copy();
        host.callCount = state.hosts[hostIndex].callCount;
        host.isResumed = host.leaseStart != Host.NO_LEASE;
        state.hosts[hostIndex] = host;
        state.hasRestoredHost = true;
    }

    private static boolean isLookup(Host host) {
        return host.phase == Phase.RENEWAL_LOOKUP || host.phase == Phase.GENERATION_LOOKUP;
    }

    private List<Quorums> listQuorums(ModelState state, Host host) {
        if (isLookup(host)) {
            TablePhase phase = state.tablePhase == TablePhase.NEXT ? TablePhase.NEXT : TablePhase.PREVIOUS;
            return replicaModel.listQuorums(state.now, state.now, phase, phase);
        }
        return replicaModel.listQuorums(host.pending, host.firstTablePhase, state.tablePhase);
    }

    private boolean hasQuorum(ModelState state, Host host) {
        if (host.phase == Phase.CLAIM && !rules.contains(Rule.CLAIM_NEEDS_A_SAVE)) {
            return true;
        }
        for (Quorums quorums : listQuorums(state, host)) {
            boolean isMet = isLookup(host)
                    ? replicaModel.getReadQuorum(quorums).test(host.replyMask)
                    : (host.phase == Phase.CLAIM
                                            ? replicaModel.getClaimQuorum(quorums)
                                            : replicaModel.getSaveQuorum(quorums))
                                    .test(host.replyMask)
                            && (!needsWideSave(host, quorums)
                                    || quorums.wideSave().test(host.replyMask));
            if (!isMet) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the record of {@code host} has the quorums of a save, and awaits only a wide one (T10). */
    boolean hasNarrowSave(ModelState state, Host host) {
        return host.phase == Phase.STORE
                && listQuorums(state, host).stream()
                        .map(quorums -> scenario.has(Feature.LIAR_IN_REPAIR)
                                ? quorums.save()
                                : replicaModel.getSaveQuorum(quorums))
                        .allMatch(quorum -> quorum.test(host.replyMask));
    }

    int computeSettledMask(Header savedRecord) {
        if (!scenario.has(Feature.REPAIR)) {
            return 0;
        }
        return rules.contains(Rule.EACH_EPOCH_NEEDS_A_WIDE_SAVE)
                ? replicaModel.getPlacementMask(
                        savedRecord, scenario.nextTable == null ? TablePhase.PREVIOUS : TablePhase.BOTH)
                : Integer.MAX_VALUE;
    }

    private boolean needsWideSave(Host host, Quorums quorums) {
        if (!scenario.has(Feature.REPAIR) || host.operation.isTheft()) {
            return false;
        }
        return host.phase == Phase.CLAIM
                ? rules.contains(Rule.NEW_GENERATION_NEEDS_A_WIDE_SAVE)
                        && TermRules.raisesGeneration(host.pending.rank(), host.newest.rank())
                : TermRules.needsWideSave(
                        rules.contains(Rule.FIRST_RECORD_OF_A_GENERATION_NEEDS_A_WIDE_SAVE)
                                ? host.pending.rank()
                                : Rank.NONE,
                        host.pending.readers() != Operation.EVERYONE,
                        (quorums.memberMask() & ~host.settledMask) == 0);
    }

    private void completePhase(ModelState state, int hostIndex) {
        Host host = state.hosts[hostIndex];
        switch (host.phase) {
            case RENEWAL_LOOKUP -> {
                if (holdsTerm(host, state.now)) {
                    signRecord(state, hostIndex, findNextTerm(host), host.earlierCalls);
                } else {
                    endCall(state, hostIndex);
                }
            }
            case GENERATION_LOOKUP -> {
                if (isPermitted(state, host)) {
                    sendClaim(state, host);
                } else {
                    endCall(state, hostIndex);
                }
            }
            case CLAIM -> completeClaim(state, hostIndex);
            case STORE -> {
                state.savedCalls |=
                        isSaveChecked(state, host) ? host.pending.origin().call() : 0;
                host.settledMask = computeSettledMask(host.pending);
                completeStore(state, hostIndex);
            }
            case IDLE -> throw new IllegalStateException("host " + hostIndex + " has no call");
        }
    }

    private boolean isSaveChecked(ModelState state, Host host) {
        return !scenario.has(Feature.LIAR_IN_REPAIR)
                || listQuorums(state, host).stream()
                        .allMatch(quorums -> quorums.confirmedSave().test(host.replyMask & ~host.repairedReplyMask));
    }

    /** A narrow save has these effects on its host too. Only its caller is promised nothing. */
    void completeStore(ModelState state, int hostIndex) {
        Host host = state.hosts[hostIndex];
        host.leaseStart = host.operation.isTheft() ? Host.NO_LEASE : host.pending.date();
        host.wideningCall = 0;
        host.pinned = Header.NONE;
        endCall(state, hostIndex);
    }

    private void completeClaim(ModelState state, int hostIndex) {
        Host host = state.hosts[hostIndex];
        Rank term = host.pending.rank();
        if (host.operation.isTheft() || host.newest.rank().getTerm().compareTo(term) > 0) {
            endCall(state, hostIndex);
            return;
        }
        if (isPermitted(state, host)) {
            host.leaseStart = state.now;
            if (!rules.contains(Rule.FIRST_PRIVATE_RECORD_OF_A_TERM_NEEDS_A_WIDE_SAVE)
                    && state.isSaved(host.newest)
                    && host.readers == host.newest.readers()) {
                host.settledMask = computeSettledMask(host.newest);
            }
        }
        boolean isSameTerm = host.newest.rank().getTerm().equals(term);
        signRecord(state, hostIndex, isSameTerm ? host.newest.rank() : term, host.earlierCalls);
    }

    /** T4: returns whether the call may sign above the newest record that its host knows. */
    private boolean isPermitted(ModelState state, Host host) {
        if (host.operation.isWithdrawal()) {
            return true;
        }
        if (host.operation == Operation.TAKE_OVER
                && rules.contains(Rule.STANDBY_CHECKS_THE_RECORD_OF_THE_GRANT)
                && host.newest.date() == state.now
                && !TermRules.raisesGeneration(host.pending.rank(), host.newest.rank())) {
            return false;
        }
        if (scenario.has(Feature.PRIVATE_KEY_FILE)
                && rules.contains(Rule.PRIVATE_KEY_FILE_SIGNS_NO_PUBLIC_RECORD)
                && host.readers == Operation.EVERYONE) {
            return false;
        }
        return mayWiden(state, host)
                || Operation.keepsRestriction(host.readers, getPermittedReaders(state, host))
                || !rules.contains(Rule.READERS_ARE_CHECKED);
    }

    private int getPermittedReaders(ModelState state, Host host) {
        return host.newest.readers() & getOutrankedLiveRecord(state, host).readers();
    }

    /** An expired record of an evicted generation outranks the live records of older keys, which may carry a later removal. */
    private Header getOutrankedLiveRecord(ModelState state, Host host) {
        return host.newest.isLive(state.now) || !rules.contains(Rule.LIVE_RECORD_BINDS_BELOW_AN_EXPIRED_ONE)
                ? Header.NONE
                : host.newestLive;
    }

    private boolean mayWiden(ModelState state, Host host) {
        boolean isPinned = (host.newest.isSame(host.pinned) || host.newest.date() < host.wideningTick)
                && getOutrankedLiveRecord(state, host).isSame(Header.NONE);
        return host.operation.isWidening()
                || (host.operation == Operation.RETRY
                        && (isPinned || !rules.contains(Rule.RETRY_WIDENS_ONLY_THE_PINNED_RECORD)));
    }

    private void signRecord(ModelState state, int hostIndex, Rank previousRank, long callsBeforePlaintext) {
        Host host = state.hosts[hostIndex];
        if (!isPermitted(state, host)) {
            endCall(state, hostIndex);
            return;
        }
        int readers = host.readers;
        if (host.operation.isWithdrawal()) {
            readers = rules.contains(Rule.WITHDRAWAL_CARRIES_THE_READERS)
                    ? getPermittedReaders(state, host)
                    : Operation.EVERYONE;
        }
        if (host.phase != Phase.CLAIM
                && !previousRank.getTerm().equals(host.newest.rank().getTerm())
                && rules.contains(Rule.NARROWING_NEEDS_A_WIDE_SAVE)) {
            host.settledMask = 0;
        }
        if (!rules.contains(Rule.ONLY_A_SAVE_EXTENDS_THE_LEASE)) {
            host.leaseStart = state.now;
        }
        HostSetup setup = scenario.hosts.get(hostIndex);
        Origin origin = new Origin(
                host.operation,
                getCall(host, hostIndex),
                host.earlierCalls,
                host.operation.isWithdrawal() ? 0 : callsBeforePlaintext,
                mayWiden(state, host) ? host.wideningCall : 0,
                ActiveHostsModel.computeEntryPoints(scenario, rules, state, host, getCall(host, hostIndex)));
        long sequence = previousRank.sequence();
        for (Header header : state.headers) {
            // Two processes share a term only through a disk. The clock orders their records (T12).
            if (header.rank().getTerm().equals(previousRank.getTerm())
                    && rules.contains(Rule.TERM_HAS_A_RANDOM_NONCE)
                    && rules.contains(Rule.SEQUENCE_FOLLOWS_THE_CLOCK)) {
                sequence = Math.max(sequence, header.rank().sequence());
            }
        }
        Rank rank = previousRank.withSequence(sequence + 1);
        state.resumedCalls |= host.isResumed ? origin.call() : 0;
        host.newest = Header.create(rank, setup.hasMasterKey(), state.now, readers, origin);
        sendRecord(state, host, host.newest);
    }

    private static void sendRecord(ModelState state, Host host, Header record) {
        state.addHeader(record);
        host.newestLive = Header.NONE;
        host.startPhase(Phase.STORE, record, state.tablePhase);
    }

    private static long getCall(Host host, int hostIndex) {
        return 1L << (hostIndex * CALL_BITS_PER_HOST + host.callCount);
    }
}
