package net.redwater.netdb.core.terms;

import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.terms.ModelState.TablePhase;
import net.redwater.netdb.core.terms.Scenario.Feature;
import net.redwater.netdb.core.terms.Scenario.HostSetup;
import org.jspecify.annotations.Nullable;

/** Continues a state without calls in progress, and without further faults, but for liars that forge claims and grant none. */
final class ProgressCheck {
    private static final Rank FORGED_CLAIM = new Rank(1000, Scenario.MAX_TERM_NUMBER, 0, 0);

    private final TermModel model;
    private final Scenario scenario;
    private final ReplicaModel replicaModel;

    ProgressCheck(TermModel model) {
        this.model = model;
        scenario = model.scenario;
        replicaModel = model.replicaModel;
    }

    @Nullable
    Violation findViolation(ModelState idleState) {
        ModelState state = idleState.copy();
        while (scenario.nextTable != null && state.tablePhase != TablePhase.NEXT) {
            replicaModel.changeTable(state);
        }
        if (catchUpAll(state)) {
            for (int index = 0; index < state.hosts.length; index++) {
                if (isOwner(state, scenario.hosts.get(index)) && !canPublish(state, index)) {
                    return Violation.NO_PROGRESS;
                }
            }
        }
        return scenario.maxTick > 0 && state.now == scenario.maxTick && !isStorageReleased(state)
                ? Violation.UNBOUNDED_STORAGE
                : null;
    }

    /** Returns whether enough replicas of every epoch have survived. */
    private boolean catchUpAll(ModelState state) {
        int readyMask = state.getReadyMask();
        for (int index = 0; index < state.replicas.length; index++) {
            if (state.replicas[index].hasGap()) {
                int sourceMask = replicaModel.getSourceMask(state, index);
                replicaModel.catchUp(state, index, sourceMask, replicaModel.evaluateCatchUp(state, index, sourceMask));
            }
        }
        return replicaModel.listQuorums(0, scenario.maxTick + 1, state.tablePhase, state.tablePhase).stream()
                .allMatch(quorums ->
                        (scenario.has(Feature.REPAIR) ? quorums.repairRead() : quorums.read()).test(readyMask));
    }

    /** The master key is an owner, and so is a delegated key that is neither retired nor stolen. */
    private static boolean isOwner(ModelState state, HostSetup setup) {
        if (setup.hasMasterKey()) {
            return true;
        }
        for (Header header : state.headers) {
            long generation = header.rank().generation();
            if (generation > setup.generation()
                    || (generation == setup.generation()
                            && header.origin().operation().isTheft())) {
                return false;
            }
        }
        return true;
    }

    /** The refusals of a first claim have shown every fence. The second claim and its store must succeed. */
    private boolean canPublish(ModelState start, int hostIndex) {
        Rank term = chooseTerm(start, hostIndex);
        if (term == null) {
            return false;
        }
        Quorums quorums = replicaModel
                .listQuorums(start.now, start.now, start.tablePhase, start.tablePhase)
                .get(0);
        if (TermRules.raisesGeneration(term, start.hosts[hostIndex].newest.rank())
                && !quorums.read().test(start.getReadyMask())) {
            // The lookup of T2 needs a read, so only a host that knows the generation repairs a key.
            return true;
        }
        ModelState state =
                model.createClaimStep(hostIndex, Operation.REMOVE_ALL, term).applyTo(start);
        while (!state.isIdle()) {
            int mask = model.hostModel.getRespondingMask(state, state.hosts[hostIndex]) & ~scenario.liarMask;
            if (mask == 0) {
                return false;
            }
            model.hostModel.handleReply(state, hostIndex, Integer.numberOfTrailingZeros(mask));
        }
        return state.savedCalls != start.savedCalls && quorums.read().test(state.getReadyMask());
    }

    private @Nullable Rank chooseTerm(ModelState state, int hostIndex) {
        HostSetup setup = scenario.hosts.get(hostIndex);
        Rank shown = state.hosts[hostIndex].newest.rank();
        long clockTerm = 1;
        for (Replica replica : state.replicas) {
            shown = shown.max(replica.fence()).max(replica.record().rank());
            clockTerm = Math.max(clockTerm, replica.gapTermNumber() + 1);
        }
        if (scenario.liarMask != 0 && !model.rules.contains(Rule.SHOWN_CLAIM_IS_VERIFIED)) {
            shown = FORGED_CLAIM;
        }
        Rule masterKeyRule = shown.termNumber() == Scenario.MAX_TERM_NUMBER
                ? Rule.MASTER_KEY_LEAVES_AN_EXHAUSTED_GENERATION
                : Rule.MASTER_KEY_ADOPTS_THE_SHOWN_GENERATION;
        return TermRules.chooseTerm(
                setup.hasMasterKey() && model.rules.contains(masterKeyRule),
                setup.generation(),
                shown,
                clockTerm,
                Scenario.MAX_TERM_NUMBER,
                model.hostModel.chooseNonce(state, hostIndex));
    }

    /** Replays everything at each tick until the last signature has expired and a fence retention has passed. */
    private boolean isStorageReleased(ModelState state) {
        for (int tick = 0; tick < Scenario.LIFETIME + Scenario.FENCE_RETENTION; tick++) {
            for (Header header : state.headers) {
                state.replicas[0] = replicaModel.storeHeader(state.replicas[0], header, state.now);
            }
            replicaModel.advanceTime(state);
        }
        for (Replica replica : state.replicas) {
            if (replica.recordDeadline() != 0 || replica.fenceDeadline() != 0) {
                return false;
            }
        }
        return true;
    }
}
