package net.redwater.netdb.core.membership.maintenance;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.redwater.netdb.core.membership.probe.QuorumProbe;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.PreparedRemovals;
import net.redwater.netdb.core.membership.state.QueryBudget;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.membership.state.RemovalSchedule;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * The second phase of a removal: it takes effect once over two thirds of the table have {@link PreparedRemovals prepared} it (R15).
 * Those that still vouch for the member are then under a third, whenever they stop and whatever they reach.
 */
final class RemovalAgreement {
    /** A count covers one batch, while the final probes prepare the next. */
    private static final int PROBED_QUEUE_LENGTH = 2 * QuorumProbe.MAX_QUESTION_COUNT;

    /** The time by which the floodfills' slot clocks, and so their preparations, usually differ at most. */
    private static final long MIN_REPEAT_MILLIS = 6000;

    /** The counts of one kind, which run one after the other. */
    private static final class CountQueue {
        final Queue<Member> waitingMembers = new ArrayDeque<>();
        List<Member> countedMembers = List.of();
    }

    /** What the counts so far have shown about a member that is still silent. */
    private enum Failure {
        /** Too few of a sample have confirmed that was bounded, or has ended for other members. Others may only have been late. */
        UNPROVED,
        REFUSED
    }

    private final MembershipContext context;
    private final LocalRoster local;
    private final PreparedRemovals preparedRemovals;
    private final DepartureTracker departures;
    private final UnaryOperator<FloodfillTable> tableReducer;
    private final Consumer<List<Member>> removalListener;
    private final CountQueue firstCounts = new CountQueue();

    /** A repeated count can take minutes, and must not delay the removal of other members. */
    private final CountQueue repeatedCounts = new CountQueue();

    private final Map<Member, Failure> failures = new LinkedHashMap<>();

    /** The confirmed removals that wait for a recent probe, with the monotonic times until which their confirmations bind. */
    private final Map<Member, Long> confirmationEndMillis = new LinkedHashMap<>();

    /** In a large table, the latest removal time that the current round counts. */
    private long roundSlotMillis = Long.MIN_VALUE;

    private boolean withdrawalPending;

    /** {@code tableReducer} returns the subset of a table in which those that do not confirm a removal must be too few to serve. */
    RemovalAgreement(
            MembershipContext context,
            LocalRoster local,
            PreparedRemovals preparedRemovals,
            DepartureTracker departures,
            UnaryOperator<FloodfillTable> tableReducer,
            Consumer<List<Member>> removalListener) {
        this.context = context;
        this.local = local;
        this.preparedRemovals = preparedRemovals;
        this.departures = departures;
        this.tableReducer = tableReducer;
        this.removalListener = removalListener;
    }

    /** Returns whether too few members have confirmed a removal that is still due. */
    boolean isRefused() {
        return failures.containsValue(Failure.REFUSED);
    }

    /** Returns whether too few members have confirmed the removal of the member at {@code position} in a repeated count. */
    boolean isRefused(long position) {
        return !failures.isEmpty() && failures.get(local.getRoster().findMember(position)) == Failure.REFUSED;
    }

    /** Forgets the counts of members that have returned or are gone, and completes the confirmed removals. */
    void handleTick() {
        failures.keySet().removeIf(member -> !departures.isSilent(member.getPosition()));
        completeRemovals();
    }

    /**
     * Asks the table to confirm the removals that this floodfill has prepared, if a round starts at {@code slotMillis}. {@code dueMembers}
     * returns the members that are due by a slot.
     */
    void handleSlot(long slotMillis, LongFunction<List<Member>> dueMembers) {
        RemovalSchedule schedule = RemovalSchedule.of(local.getTable());
        if (schedule == RemovalSchedule.SMALL) {
            List<Member> members = dueMembers.apply(slotMillis);
            proposeRemovals(firstCounts, members);
            proposeRemovals(repeatedCounts, members);
            return;
        }
        long previousSlotMillis = slotMillis - SlotSchedule.SLOT_MILLIS;
        if (departures.countSilentMembersDueBy(slotMillis) >= QuorumProbe.MAX_QUESTION_COUNT) {
            roundSlotMillis = slotMillis;
        } else if (schedule.isRoundStart(slotMillis)
                || RemovalSchedule.startsEarlyRound(
                        departures.countSilentMembersDueBy(previousSlotMillis),
                        local.getTable().size())) {
            roundSlotMillis = previousSlotMillis;
        }
        if (schedule.isRoundStart(slotMillis) && !departures.isDiscoveringLoss()) {
            proposeRemovals(repeatedCounts, dueMembers.apply(roundSlotMillis));
        }
    }

    /**
     * Sends the final probes of a large table, and starts a first count once its batch is prepared. A member's final probe then precedes its
     * removal so closely that it is the recent probe which that needs.
     */
    void advanceQueue(LongFunction<List<Member>> dueMembers) {
        List<Suspect> queue = departures.isDiscoveringLoss()
                ? List.of()
                : departures.getRemovalQueue(failures::containsKey, PROBED_QUEUE_LENGTH);
        departures.sendFinalProbes(Stream.concat(
                confirmationEndMillis.keySet().stream(),
                queue.stream()
                        .filter(suspect -> !preparedRemovals.isConfirmed(suspect.position))
                        .map(suspect -> suspect.member)));
        if (!firstCounts.countedMembers.isEmpty()) {
            return;
        }
        List<Suspect> batch = queue.stream()
                .filter(suspect -> suspect.removalSlotMillis <= roundSlotMillis
                        && !confirmationEndMillis.containsKey(suspect.member))
                .limit(QuorumProbe.MAX_QUESTION_COUNT)
                .toList();
        if (!batch.isEmpty()
                && batch.stream()
                        .noneMatch(suspect -> DepartureTracker.expectsFinalProbe(suspect)
                                && !preparedRemovals.isPending(suspect.position))) {
            Set<Member> members = batch.stream().map(suspect -> suspect.member).collect(Collectors.toSet());
            proposeRemovals(
                    firstCounts,
                    dueMembers.apply(roundSlotMillis).stream()
                            .filter(members::contains)
                            .toList());
        }
    }

    private void proposeRemovals(CountQueue queue, List<Member> dueMembers) {
        queue.waitingMembers.clear();
        dueMembers.stream()
                .filter(member -> failures.containsKey(member) == queue.equals(repeatedCounts)
                        && !firstCounts.countedMembers.contains(member)
                        && !repeatedCounts.countedMembers.contains(member)
                        && !confirmationEndMillis.containsKey(member))
                .forEach(queue.waitingMembers::add);
        startCount(queue);
    }

    /** Floodfills that work through many removals drift apart by a part of the time that their probes take. */
    private long getRepeatMillis(FloodfillTable table) {
        long probeMillis =
                (long) (departures.getReachability(table).silentCount() / QueryBudget.QUERIES_PER_MILLISECOND);
        return Math.min(MIN_REPEAT_MILLIS + probeMillis, RemovalSchedule.getCountTimeoutMillis(table.size()) / 2);
    }

    private void startCount(CountQueue queue) {
        if (!queue.countedMembers.isEmpty()) {
            return;
        }
        List<Member> batch = new ArrayList<>();
        while (batch.size() < QuorumProbe.MAX_QUESTION_COUNT && !queue.waitingMembers.isEmpty()) {
            Member member = queue.waitingMembers.remove();
            if (preparedRemovals.isPending(member.getPosition())) {
                batch.add(member);
            }
        }
        if (batch.isEmpty()) {
            return;
        }
        queue.countedMembers = batch;
        FloodfillTable table = local.getTable();
        QuorumProbe.Effort effort = RemovalSchedule.of(table) == RemovalSchedule.SMALL
                ? QuorumProbe.Effort.REPEATING
                : queue.equals(firstCounts) ? QuorumProbe.Effort.BOUNDED : QuorumProbe.Effort.BOUNDED_AFTER_A_PROOF;
        long endMillis = context.getMonotonicMillis() + RemovalSchedule.getCountTimeoutMillis(table.size());
        QuorumProbe.Questions questions = QuorumProbe.Questions.create(
                MembershipMessage.CHECK_REMOVAL,
                batch.stream().map(Member::getPosition).toList());
        countConfirmations(
                questions,
                effort,
                endMillis,
                confirmed -> finishCount(
                        queue,
                        confirmed,
                        effort == QuorumProbe.Effort.REPEATING
                                        || (effort == QuorumProbe.Effort.BOUNDED_AFTER_A_PROOF && confirmed.isEmpty())
                                ? Failure.REFUSED
                                : Failure.UNPROVED,
                        endMillis));
    }

    /** Passes the indexes of the {@code questions} that over two thirds confirm by {@code endMillis} to {@code countListener}. */
    void countConfirmations(
            QuorumProbe.Questions questions,
            QuorumProbe.Effort effort,
            long endMillis,
            Consumer<BitSet> countListener) {
        FloodfillTable table = local.getTable();
        QuorumProbe.countInBothTables(
                table,
                tableReducer.apply(table),
                (countedTable, callback) -> new QuorumProbe(
                                context,
                                countedTable,
                                questions,
                                countedTable.size() == table.size()
                                        ? TableReachability::hasOverTwoThirds
                                        : counts -> !counts.maySilentMembersServe(),
                                callback)
                        .skipMembers(departures::isUnreachable)
                        .setQueryClass(QueryClass.REMOVAL_COUNT)
                        .setEffort(effort)
                        .setRepeatMillis(effort == QuorumProbe.Effort.REPEATING ? 0 : getRepeatMillis(table))
                        .setDeadline(endMillis),
                countListener);
    }

    private void finishCount(CountQueue queue, BitSet confirmed, Failure failure, long endMillis) {
        for (int index = 0; index < queue.countedMembers.size(); index++) {
            Member member = queue.countedMembers.get(index);
            if (confirmed.get(index)) {
                failures.remove(member);
                confirmationEndMillis.put(member, endMillis);
            } else {
                failures.put(member, failure);
            }
        }
        queue.countedMembers = List.of();
        completeRemovals();
        startCount(queue);
    }

    private void completeRemovals() {
        confirmationEndMillis
                .entrySet()
                .removeIf(entry -> context.getMonotonicMillis() >= entry.getValue()
                        || !preparedRemovals.isPending(entry.getKey().getPosition()));
        List<Member> members = confirmationEndMillis.keySet().stream()
                .filter(member -> departures.hasFailedProbeWithin(member, RemovalSchedule.MAX_EVIDENCE_AGE_MILLIS))
                .toList();
        members.forEach(confirmationEndMillis::remove);
        removalListener.accept(members);
    }

    /**
     * Withdraws the expired removals that most of the remaining table have not made. Call it only while over two thirds of that
     * table are reachable: any that have made one then follow the majority, or are cut off. Unless {@code includeReachable}, it
     * withdraws only the removals of unreachable members.
     */
    void withdrawExpiredRemovals(boolean includeReachable) {
        List<Long> positions = context.drawSample(
                preparedRemovals.findExpiredPositions().stream()
                        .filter(position -> includeReachable || departures.isUnreachable(position))
                        .toList(),
                QuorumProbe.MAX_QUESTION_COUNT);
        if (positions.isEmpty() || withdrawalPending) {
            return;
        }
        withdrawalPending = true;
        new QuorumProbe(
                        context,
                        preparedRemovals.getRemainingTable(local.getTable()),
                        QuorumProbe.Questions.create(MembershipMessage.CHECK_LISTING, positions),
                        counts -> 2 * counts.silentCount() < counts.memberCount(),
                        listed -> {
                            withdrawalPending = false;
                            listed.stream().mapToObj(positions::get).forEach(preparedRemovals::withdrawRemoval);
                        })
                .skipMembers(departures::isUnreachable)
                .setQueryClass(QueryClass.REMOVAL_COUNT)
                .sendProbes();
    }
}
