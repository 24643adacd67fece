package net.redwater.netdb.core.terms;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.terms.ModelState.TablePhase;
import net.redwater.netdb.core.terms.Replica.Readiness;
import net.redwater.netdb.core.terms.Scenario.Feature;

/** What replicas store, acknowledge, delete and copy, and which of them make a quorum. */
final class ReplicaModel {
    private final Scenario scenario;
    private final Set<Rule> rules;

    ReplicaModel(Scenario scenario, Set<Rule> rules) {
        this.scenario = scenario;
        this.rules = rules;
    }

    boolean isNewer(Header record, Header other) {
        int order = record.rank().compareTo(other.rank());
        if (order == 0) {
            // The hash decides. In the worst case it favors the earlier call.
            return (other.origin().earlierCalls() & record.origin().call()) != 0;
        }
        return order > 0 ? !isResumedAfter(other, record) : isResumedAfter(record, other);
    }

    private boolean isResumedAfter(Header record, Header earlier) {
        return rules.contains(Rule.EXPIRED_RECORD_YIELDS_TO_A_LATER_DATE)
                && TermRules.isResumedAfter(
                        record.rank(),
                        record.date(),
                        record.isMasterKey() || !rules.contains(Rule.RETIRED_KEY_CANNOT_RESUME),
                        earlier.rank(),
                        earlier.date() + Scenario.LIFETIME);
    }

    /** Returns the quorums of each epoch from {@code firstTick} to {@code lastTick}, in each table since {@code firstPhase}. */
    List<Quorums> listQuorums(int firstTick, int lastTick, TablePhase firstPhase, TablePhase phase) {
        List<Quorums> quorums = new ArrayList<>(3);
        if (firstTick < scenario.rotationTick) {
            if (firstPhase != TablePhase.NEXT) {
                quorums.add(scenario.table);
            }
            if (phase != TablePhase.PREVIOUS) {
                quorums.add(scenario.nextTable);
            }
        }
        if (lastTick >= scenario.rotationTick) {
            quorums.add(scenario.nextEpoch);
        }
        return quorums;
    }

    /** Returns the quorums that must acknowledge {@code header} (R3, R8, T8). */
    List<Quorums> listQuorums(Header header, TablePhase firstPhase, TablePhase phase) {
        int firstTick = header.date();
        int lastTick = header.date() + Scenario.LIFETIME - 1;
        if (header.isClaim()) {
            firstTick -= rules.contains(Rule.CLAIM_REACHES_THE_PREVIOUS_EPOCH) ? Scenario.FENCE_RETENTION - 1 : 0;
            lastTick = rules.contains(Rule.CLAIM_REACHES_THE_NEXT_EPOCH) ? lastTick : header.date();
            if (!rules.contains(Rule.CLAIM_COUNTS_IN_EVERY_TABLE) && phase == TablePhase.BOTH) {
                return listQuorums(firstTick, lastTick, TablePhase.NEXT, phase);
            }
        }
        return listQuorums(firstTick, lastTick, firstPhase, phase);
    }

    /** Returns the replicas under whose routing key {@code header} is valid. */
    int getPlacementMask(Header header, TablePhase phase) {
        int mask = 0;
        for (Quorums quorums : listQuorums(header, TablePhase.PREVIOUS, phase)) {
            mask |= quorums.memberMask();
        }
        return mask;
    }

    IntPredicate getSaveQuorum(Quorums quorums) {
        return needsConfirmation() ? quorums.confirmedSave() : quorums.save();
    }

    IntPredicate getClaimQuorum(Quorums quorums) {
        return needsConfirmation() && !scenario.has(Feature.LIAR_IN_REPAIR) ? quorums.confirmedClaim() : quorums.save();
    }

    IntPredicate getReadQuorum(Quorums quorums) {
        return needsConfirmation() ? quorums.confirmedRead() : quorums.read();
    }

    private boolean needsConfirmation() {
        return scenario.liarMask != 0 && rules.contains(Rule.LIARS_NEED_CONFIRMED_QUORUMS);
    }

    boolean isLiar(int replicaIndex) {
        return (scenario.liarMask >>> replicaIndex & 1) != 0;
    }

    /** Returns whether {@code replica} acknowledges {@code header} to its publisher (T3). */
    boolean acknowledges(Replica replica, Header header, int now) {
        if (replica.hasGap()
                && !isRepairTerm(replica, header)
                && !isFreshInOldGap(replica, header, now)
                && rules.contains(header.isClaim() ? Rule.GAP_REFUSES_CLAIMS : Rule.GAP_REFUSES_STORES)) {
            return false;
        }
        boolean passesFence = passesFence(header.rank(), replica.fence());
        if (header.isClaim()) {
            return passesFence || !rules.contains(Rule.CLAIM_BELOW_THE_FENCE_IS_REFUSED);
        }
        if (replica.record().isSame(header)) {
            return passesFence
                    || !rules.contains(Rule.HELD_RECORD_BELOW_THE_FENCE_IS_REFUSED)
                    || !rules.contains(Rule.STORE_BELOW_THE_FENCE_IS_REFUSED);
        }
        return isNewer(header, replica.record())
                && (passesFence || !rules.contains(Rule.STORE_BELOW_THE_FENCE_IS_REFUSED));
    }

    private boolean passesFence(Rank rank, Rank fence) {
        return rules.contains(Rule.FENCE_COMPARES_THE_GENERATION_FIRST)
                ? TermRules.passesFence(rank, fence)
                : TermRules.passesFence(new Rank(fence.generation(), rank.termNumber(), rank.nonce(), 0), fence);
    }

    private boolean isRepairTerm(Replica replica, Header header) {
        return replica.readiness() == Readiness.REPAIRABLE
                && (TermRules.isClaimedAfterGap(header.rank(), replica.gapTermNumber())
                        || !rules.contains(Rule.REPAIR_NEEDS_A_FRESH_TERM));
    }

    /** T9: the records that the gap may lack have expired, and a fresh term exceeds the fences of its generation that it may lack. */
    private boolean isFreshInOldGap(Replica replica, Header header, int now) {
        return scenario.has(Feature.EVICTED_RETIREMENTS)
                && now >= replica.gapTick() + Scenario.LIFETIME
                && TermRules.isClaimedAfterGap(header.rank(), replica.gapTermNumber());
    }

    /** Returns {@code replica} after it has received {@code header} from anyone. */
    Replica storeHeader(Replica replica, Header header, int now) {
        boolean isValid = header.isLive(now) || (header.isClaim() && !rules.contains(Rule.EXPIRED_CLAIM_IS_REFUSED));
        if (!isValid) {
            return replica;
        }
        Replica result = replica;
        if (!header.isClaim() && isNewer(header, replica.record())) {
            result = result.withRecord(header, now + Scenario.LIFETIME);
            if (replica.fence().equals(replica.record().rank().getTerm())
                    && replica.fence().isAbove(header.rank())) {
                // The record's row is the fence of its term, so a resumption with a lower term replaces both.
                result = result.withFence(header.rank().getTerm(), now + getFenceRetention());
            }
        }
        if (passesFence(header.rank(), replica.fence())
                && (header.isClaim() || rules.contains(Rule.STORE_RENEWS_THE_FENCE))) {
            result = result.withFence(header.rank().getTerm(), now + getFenceRetention());
        }
        return repairGap(result, rules.contains(Rule.REPAIR_NEEDS_A_RECORD) ? result.record() : header);
    }

    /** T11: it does not matter who has sent the record, or when. */
    private Replica repairGap(Replica replica, Header heldHeader) {
        return !heldHeader.isSame(Header.NONE) && isRepairTerm(replica, heldHeader)
                ? replica.withReadiness(scenario.has(Feature.LIAR_IN_REPAIR) ? Readiness.REPAIRED : Readiness.READY)
                : replica;
    }

    private int getFenceRetention() {
        return rules.contains(Rule.FENCE_OUTLASTS_THE_RECORD) ? Scenario.FENCE_RETENTION : Scenario.LIFETIME;
    }

    void advanceTime(ModelState state) {
        state.now++;
        for (int index = 0; index < state.replicas.length; index++) {
            if ((scenario.getFirstEpochMask() >>> index & 1) != 0) {
                handOverRetirements(state, state.replicas[index]);
            }
            Replica replica = deleteExpired(state.replicas[index], state.now);
            int gapDuration = rules.contains(Rule.GAP_OUTLASTS_THE_FENCE) ? getFenceRetention() : Scenario.LIFETIME;
            // With retirements this would lose those that no survivor holds, which is the limit of any bounded wait.
            boolean closesGap = scenario.has(Feature.EVICTED_RETIREMENTS)
                    && replica.hasGap()
                    && state.now >= replica.gapTick() + gapDuration;
            boolean endsRepair = replica.readiness() == Readiness.REPAIRED
                    && (state.now >= replica.gapTick() + Scenario.LIFETIME
                            || !rules.contains(Rule.REPAIR_IS_STATED_FOR_THE_RETENTION));
            state.replicas[index] = closesGap || endsRepair ? replica.withReadiness(Readiness.READY) : replica;
        }
    }

    /** Returns {@code replica} without what it deletes at {@code tick} (T7). What remains after its deadline is a retirement. */
    Replica deleteExpired(Replica replica, int tick) {
        Replica result = replica;
        if (replica.recordDeadline() <= tick) {
            result = result.withRecord(isRetained(replica.record()) ? replica.record() : Header.NONE, 0);
        }
        if (replica.fenceDeadline() <= tick && rules.contains(Rule.FENCE_IS_DELETED)) {
            result = result.withFence(getRetainedFence(replica), 0);
        }
        return result;
    }

    private boolean isRetained(Header record) {
        return !scenario.has(Feature.EVICTED_RETIREMENTS)
                && rules.contains(Rule.RETIREMENT_KEEPS_THE_RECORD)
                && TermRules.isRetained(record.rank(), record.readers() != Operation.EVERYONE);
    }

    private Rank getRetainedFence(Replica replica) {
        return scenario.has(Feature.EVICTED_RETIREMENTS)
                        || !rules.contains(Rule.RETIREMENT_KEEPS_THE_CLAIMED_GENERATION)
                ? Rank.NONE
                : new Rank(replica.fence().generation(), 0, 0, 0);
    }

    /** The offers of retirements to the next epoch's replicas are assumed to succeed within a tick. */
    private void handOverRetirements(ModelState state, Replica source) {
        boolean isRecordOffered = !source.record().isLive(state.now) && isRetained(source.record());
        Replica offer = Replica.EMPTY
                .withRecord(isRecordOffered ? source.record() : Header.NONE, 0)
                .withFence(getRetainedFence(source), 0);
        for (int index = 0; index < state.replicas.length; index++) {
            if ((scenario.getNextEpochMask() >>> index & 1) != 0) {
                state.replicas[index] = copyFence(copyRecord(state.replicas[index], offer), offer);
            }
        }
    }

    private Replica copyRecord(Replica replica, Replica source) {
        return isNewer(source.record(), replica.record())
                ? replica.withRecord(source.record(), source.recordDeadline())
                : replica;
    }

    private static Replica copyFence(Replica replica, Replica source) {
        int order = source.fence().compareTo(replica.fence());
        if (order < 0) {
            return replica;
        }
        // A fence also stands for the lower one that it replaces, so the later deadline counts.
        return replica.withFence(source.fence(), Math.max(source.fenceDeadline(), replica.fenceDeadline()));
    }

    void loseDisk(ModelState state, int replicaIndex) {
        state.lossCount++;
        state.replicas[replicaIndex] = Replica.EMPTY.openGap(state.getMaxClockTermNumber(), state.now);
    }

    void changeTable(ModelState state) {
        state.tablePhase = state.tablePhase == TablePhase.PREVIOUS ? TablePhase.BOTH : TablePhase.NEXT;
        for (int index = 0; index < state.replicas.length; index++) {
            if (state.tablePhase == TablePhase.NEXT && state.replicas[index].readiness() == Readiness.JOINING) {
                state.replicas[index] = state.replicas[index].openGap(state.getMaxClockTermNumber(), state.now);
            }
        }
    }

    /** Returns the readiness that a replica with a gap gets by copying the ready replicas in {@code sourceMask} (R7, T9, T11). */
    Readiness evaluateCatchUp(ModelState state, int replicaIndex, int sourceMask) {
        boolean isNextEpoch = (scenario.getNextEpochMask() >>> replicaIndex & 1) != 0;
        int tick = isNextEpoch ? scenario.rotationTick : 0;
        // The previous table is a source until the replicas that succeed its members have caught up.
        boolean hasChanged = state.tablePhase == TablePhase.NEXT;
        boolean isSuccessor = (scenario.table.memberMask() >>> replicaIndex & 1) == 0;
        if (isAwaitingPublishers(state, replicaIndex)) {
            return Readiness.IN_GAP;
        }
        TablePhase phase = hasChanged ? TablePhase.NEXT : TablePhase.PREVIOUS;
        Readiness result = Readiness.IN_GAP;
        boolean hasFirstGap = isSuccessor && state.lossCount == 0;
        for (Quorums quorums : listQuorums(tick, tick, hasFirstGap ? TablePhase.PREVIOUS : phase, phase)) {
            if (quorums.read().test(sourceMask)) {
                return Readiness.READY;
            }
            if (scenario.has(Feature.REPAIR)
                    && rules.contains(Rule.FRESH_TERM_REPAIRS_A_GAP)
                    && (quorums.repairRead().test(sourceMask) || !rules.contains(Rule.REPAIR_NEEDS_A_REPAIR_READ))) {
                result = Readiness.REPAIRABLE;
            }
        }
        return result;
    }

    /** The waits of R7 and R8: no publisher counts an acknowledgment of the lost disk, or only the previous table. */
    private boolean isAwaitingPublishers(ModelState state, int replicaIndex) {
        for (Host host : state.hosts) {
            boolean isCounted = (host.replyMask >>> replicaIndex & 1) != 0
                    && (host.phase != Host.Phase.CLAIM || rules.contains(Rule.CATCH_UP_AWAITS_LOST_GRANTS));
            if (isCounted) {
                return true;
            }
        }
        return false;
    }

    void catchUp(ModelState state, int replicaIndex, int sourceMask, Readiness readiness) {
        Replica replica = state.replicas[replicaIndex];
        boolean copiesRetirements = rules.contains(Rule.CATCH_UP_COPIES_RETIREMENTS);
        for (int index = 0; index < state.replicas.length; index++) {
            if ((sourceMask >>> index & 1) != 0 && !isLiar(index)) {
                Replica source = state.replicas[index];
                if (copiesRetirements || source.recordDeadline() > 0) {
                    replica = copyRecord(replica, source);
                }
                if (rules.contains(Rule.CATCH_UP_COPIES_THE_FENCE)
                        && (copiesRetirements || source.fenceDeadline() > 0)) {
                    replica = copyFence(replica, source);
                }
            }
        }
        state.replicas[replicaIndex] = repairGap(replica.withReadiness(readiness), replica.record());
    }

    /** Returns the ready replicas under the routing key of {@code replicaIndex}. */
    int getSourceMask(ModelState state, int replicaIndex) {
        int nextEpochMask = scenario.getNextEpochMask();
        int sourceMask =
                state.getReadyMask() & ((nextEpochMask >>> replicaIndex & 1) != 0 ? nextEpochMask : ~nextEpochMask);
        for (int index = 0; index < state.replicas.length; index++) {
            if (state.replicas[index].dependsOnRepair()
                    && (index == replicaIndex || rules.contains(Rule.REPAIRED_REPLICA_IS_NO_SOURCE))) {
                sourceMask &= ~(1 << index);
            }
        }
        return sourceMask;
    }
}
