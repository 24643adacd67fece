package net.redwater.netdb.core.terms;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.terms.Host.Phase;
import net.redwater.netdb.core.terms.ModelState.TablePhase;
import net.redwater.netdb.core.terms.Replica.Readiness;
import net.redwater.netdb.core.terms.Scenario.Feature;
import net.redwater.netdb.core.terms.Scenario.HostSetup;

/**
 * The steps of claimed terms for one service (journal/claimed-terms.md). Any call may fail after any step, and any reply may be
 * lost, which covers crashes, pauses and partitions. A claim may have any term number above the record that its host knows, so
 * the order depends on no clock. No call spans a tick: its deadline is part of the margins of the retention.
 */
final class TermModel {
    final Scenario scenario;
    final Set<Rule> rules;
    final ReplicaModel replicaModel;
    final HostModel hostModel;
    final ModelState initialState;

    TermModel(Scenario scenario, Set<Rule> rules) {
        this.scenario = scenario;
        this.rules = rules;
        replicaModel = new ReplicaModel(scenario, rules);
        hostModel = new HostModel(scenario, rules, replicaModel);
        initialState = createInitialState();
    }

    private ModelState createInitialState() {
        Header record = Header.create(
                new Rank(scenario.initialGeneration, 1, HostModel.MAX_NONCE, 1),
                scenario.hosts.get(0).hasMasterKey(),
                0,
                scenario.initialReaders,
                new Header.Origin(Operation.RENEW, 1, 0, 0, 0, scenario.has(Feature.ACTIVE_HOSTS) ? 1 : 0));
        ModelState state = new ModelState(new Replica[scenario.getReplicaCount()], new Host[scenario.hosts.size()]);
        state.addHeader(record);
        state.endedCalls = 1;
        state.savedCalls = 1;
        int holderMask = replicaModel.getPlacementMask(record, TablePhase.PREVIOUS) & ~scenario.liarMask;
        int joiningMask = scenario.getFirstEpochMask() & ~scenario.table.memberMask();
        for (int index = 0; index < state.replicas.length; index++) {
            Replica empty =
                    Replica.EMPTY.withReadiness((joiningMask >>> index & 1) != 0 ? Readiness.JOINING : Readiness.READY);
            state.replicas[index] =
                    (holderMask >>> index & 1) != 0 ? replicaModel.storeHeader(empty, record, 0) : empty;
        }
        for (int index = 0; index < state.hosts.length; index++) {
            state.hosts[index] = new Host();
            state.hosts[index].readers = scenario.initialReaders;
        }
        state.hosts[0].newest = record;
        state.hosts[0].leaseStart = 0;
        state.hosts[0].settledMask = hostModel.computeSettledMask(record);
        if (scenario.has(Feature.HOST_COPY)) {
            hostModel.restoreHost(state, 1, state.hosts[0]);
        }
        return state;
    }

    List<Step> listCallSteps(ModelState state) {
        List<Step> steps = new ArrayList<>();
        for (int index = 0; index < state.hosts.length; index++) {
            Host host = state.hosts[index];
            if (host.phase == Phase.IDLE && state.canCall(scenario, index)) {
                for (Operation operation : scenario.hosts.get(index).operations()) {
                    if (operation != Operation.RETRY || host.wideningCall != 0) {
                        addCallSteps(steps, state, index, operation);
                    }
                }
            }
        }
        return steps;
    }

    private void addCallSteps(List<Step> steps, ModelState state, int hostIndex, Operation operation) {
        Host host = state.hosts[hostIndex];
        if (operation.isTheft()) {
            steps.add(new Step(() -> "host " + hostIndex + " calls " + operation, next -> {
                hostModel.beginCall(next, hostIndex, operation);
                hostModel.beginTheft(next, hostIndex);
            }));
            return;
        }
        if (hostModel.holdsTerm(host, state.now) && operation != Operation.RETIRE && operation != Operation.TAKE_OVER) {
            for (boolean hasNewPlaintext : new boolean[] {false, true}) {
                steps.add(new Step(
                        () -> "host " + hostIndex + " calls " + operation + " in its term"
                                + (hasNewPlaintext ? " with new plaintext" : ""),
                        next -> {
                            hostModel.beginCall(next, hostIndex, operation);
                            hostModel.continueTerm(next, hostIndex, hasNewPlaintext);
                        }));
            }
        }
        Rank known = host.newest.rank();
        for (long generation : listGenerations(state, hostIndex, operation)) {
            long minNumber = generation == known.generation() ? known.termNumber() + 1 : 1;
            for (long number = minNumber; number <= state.getMaxClockTermNumber() + 1; number++) {
                Rank term = new Rank(generation, number, hostModel.chooseNonce(state, hostIndex), 0);
                steps.add(createClaimStep(hostIndex, operation, term));
            }
        }
    }

    Step createClaimStep(int hostIndex, Operation operation, Rank term) {
        return new Step(() -> "host " + hostIndex + " calls " + operation + " and claims " + term, next -> {
            hostModel.beginCall(next, hostIndex, operation);
            hostModel.beginClaim(next, hostIndex, term);
        });
    }

    /** Returns the generations that {@link TermRules#chooseTerm} gives for anything that the host knows or may be shown. */
    private SortedSet<Long> listGenerations(ModelState state, int hostIndex, Operation operation) {
        HostSetup setup = scenario.hosts.get(hostIndex);
        long minGeneration = setup.generation();
        if (operation == Operation.RETIRE) {
            minGeneration = scenario.hosts.stream()
                            .mapToInt(HostSetup::generation)
                            .max()
                            .orElseThrow()
                    + 1L;
        }
        Rank known = state.hosts[hostIndex].newest.rank();
        SortedSet<Long> generations = new TreeSet<>();
        for (int index = -1; index < state.headers.length; index++) {
            Rank shown = index < 0 ? known : known.max(state.headers[index].rank());
            Rank term =
                    TermRules.chooseTerm(setup.hasMasterKey(), minGeneration, shown, 1, Scenario.MAX_TERM_NUMBER, 0);
            if (term != null) {
                generations.add(term.generation());
            }
        }
        return generations;
    }

    List<Step> listReplySteps(ModelState state) {
        List<Step> steps = new ArrayList<>();
        for (int index = 0; index < state.hosts.length; index++) {
            int hostIndex = index;
            Host host = state.hosts[index];
            if (host.phase != Phase.IDLE) {
                addForEachReplica(
                        steps,
                        hostModel.getRespondingMask(state, host),
                        replicaIndex -> new Step(
                                () -> getName(replicaIndex) + " replies to the " + host.phase + " of host " + hostIndex,
                                next -> hostModel.handleReply(next, hostIndex, replicaIndex)));
            }
        }
        return steps;
    }

    List<Step> listFailureSteps(ModelState state) {
        List<Step> steps = new ArrayList<>();
        for (int index = 0; index < state.hosts.length; index++) {
            int hostIndex = index;
            if (state.hosts[index].phase != Phase.IDLE) {
                steps.add(new Step(() -> "the call of host " + hostIndex + " fails", next -> {
                    next.editHost(hostIndex);
                    hostModel.endCall(next, hostIndex);
                }));
            }
            if (hostModel.hasNarrowSave(state, state.hosts[index])) {
                steps.add(new Step(() -> "the call of host " + hostIndex + " ends with a narrow save", next -> {
                    next.editHost(hostIndex);
                    hostModel.completeStore(next, hostIndex);
                }));
            }
        }
        return steps;
    }

    /** A host may be shown any signed record: by a liar, in a refusal, or after a flood that the search does not list. */
    List<Step> listShownRecordSteps(ModelState state) {
        List<Step> steps = new ArrayList<>();
        for (int index = 0; index < state.hosts.length; index++) {
            int hostIndex = index;
            Host host = state.hosts[index];
            for (Header header : state.headers) {
                if (host.phase == Phase.CLAIM && !header.isClaim() && replicaModel.isNewer(header, host.newest)) {
                    steps.add(new Step(
                            () -> "host " + hostIndex + " is shown " + header,
                            next -> hostModel.learnRecord(next.editHost(hostIndex), header, next.now)));
                }
            }
        }
        return steps;
    }

    List<Step> listReplaySteps(ModelState state) {
        List<Step> steps = new ArrayList<>();
        if (scenario.has(Feature.REPLAYS)) {
            for (Header header : state.headers) {
                addForEachReplica(
                        steps,
                        replicaModel.getPlacementMask(header, state.tablePhase) & ~scenario.liarMask,
                        index -> new Step(
                                () -> getName(index) + " receives " + header,
                                next -> next.replicas[index] =
                                        replicaModel.storeHeader(next.replicas[index], header, next.now)));
            }
        }
        return steps;
    }

    List<Step> listDiskLossSteps(ModelState state) {
        List<Step> steps = new ArrayList<>();
        if (state.lossCount < scenario.maxLossCount && (state.isIdle() || !scenario.has(Feature.JOINT_LOSS))) {
            addForEachReplica(
                    steps,
                    state.getReadyMask() & ~scenario.liarMask & ~scenario.durableMask,
                    index -> new Step(
                            () -> getName(index) + " loses its disk", next -> replicaModel.loseDisk(next, index)));
        }
        return steps;
    }

    /** {@code listSubsets} gives the subsets of a set of ready replicas that a catch-up may reach. */
    List<Step> listCatchUpSteps(ModelState state, IntFunction<int[]> listSubsets) {
        List<Step> steps = new ArrayList<>();
        for (int index = 0; index < state.replicas.length; index++) {
            int replicaIndex = index;
            if (!state.replicas[index].hasGap() && !state.replicas[index].dependsOnRepair()) {
                continue;
            }
            for (int sourceMask : listSubsets.apply(replicaModel.getSourceMask(state, index))) {
                Readiness readiness = replicaModel.evaluateCatchUp(state, index, sourceMask);
                if (readiness != Readiness.IN_GAP) {
                    steps.add(new Step(
                            () -> getName(replicaIndex) + " copies replica set " + sourceMask + " and is " + readiness,
                            next -> replicaModel.catchUp(next, replicaIndex, sourceMask, readiness)));
                }
            }
        }
        return steps;
    }

    /** Lists ticks, table changes, restores of hosts and clock steps. */
    List<Step> listEnvironmentSteps(ModelState state) {
        List<Step> steps = new ArrayList<>();
        if (state.now < scenario.maxTick && state.isIdle()) {
            steps.add(new Step(() -> "tick " + (state.now + 1), replicaModel::advanceTime));
        }
        if (scenario.nextTable != null && state.tablePhase != TablePhase.NEXT && !isCountingPreviousTable(state)) {
            steps.add(new Step(() -> "the table phase " + state.tablePhase + " ends", replicaModel::changeTable));
        }
        if (scenario.has(Feature.HOST_RESTORE) && !state.hasRestoredHost) {
            for (int index = 0; index < state.hosts.length; index++) {
                int hostIndex = index;
                if (state.hosts[index].phase == Phase.IDLE && state.canCall(scenario, index)) {
                    // The first host's backup has the initial record and its term. That of the others is empty.
                    steps.add(new Step(
                            () -> "host " + hostIndex + " is restored",
                            next -> hostModel.restoreHost(next, hostIndex, initialState.hosts[hostIndex])));
                }
            }
        }
        if (scenario.has(Feature.CLOCK_STEPS) && !rules.contains(Rule.RETENTION_COUNTS_RUNNING_TIME)) {
            addForEachReplica(
                    steps,
                    state.getReadyMask(),
                    index -> new Step(
                            () -> "the clock of " + getName(index) + " steps forward and back",
                            next -> next.replicas[index] = next.replicas[index].withFence(Rank.NONE, 0)));
        }
        return steps;
    }

    /** R8 keeps a table in use for longer than any attempt that began in it. */
    private static boolean isCountingPreviousTable(ModelState state) {
        for (Host host : state.hosts) {
            if (state.tablePhase == TablePhase.BOTH
                    && host.phase != Phase.IDLE
                    && host.firstTablePhase == TablePhase.PREVIOUS) {
                return true;
            }
        }
        return false;
    }

    private static void addForEachReplica(List<Step> steps, int replicaMask, IntFunction<Step> createStep) {
        for (int mask = replicaMask; mask != 0; mask &= mask - 1) {
            steps.add(createStep.apply(Integer.numberOfTrailingZeros(mask)));
        }
    }

    private static char getName(int replicaIndex) {
        return (char) ('A' + replicaIndex);
    }
}
