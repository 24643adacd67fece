package net.redwater.netdb.core.membership.maintenance;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.redwater.netdb.core.membership.maintenance.Suspect.State;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.QueryBudget;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.membership.state.RemovalSchedule;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.routing.FloodfillTable;

/** Probes the members that were found or reported silent, until they prove reachable or are due for removal. */
final class DepartureTracker {

    private static final long MIN_SILENCE_MILLIS = RemovalSchedule.MIN_SILENCE_MILLIS;

    /** A return between two probes joins two short outages into a removal, so the interval is short while suspects are few. */
    private static final long MIN_PROBE_INTERVAL_MILLIS = 4000;

    private static final long PROBE_INTERVAL_MILLIS_PER_SUSPECT = 200;
    private static final long MAX_PROBE_INTERVAL_MILLIS = 40_000;
    /** Bounds what all floodfills together send to one suspect, which may only be saturated (O4). */
    private static final int MAX_NETWORK_PROBES_PER_SECOND = 25;

    /** Per {@link QueryClass}. */
    private static final int MAX_WAITING_PROBE_COUNT = 64;

    /** Leaves most of a burst to the polls and counts that follow the end of a partition. */
    private static final int MAX_EXPEDITED_PROBE_COUNT = 24;

    /** One reply suffices there, because the {@link Census} then samples the suspects. */
    private static final int LARGE_TABLE_EXPEDITED_PROBE_COUNT = 4;

    /** A removal needs a probe that was sent in the two ticks from this long before its slot, and so has timed out by then. */
    private static final long FINAL_PROBE_LEAD_MILLIS = 4000;

    /** Unverified reports are left out of the census, so liars must not be able to make most of a large table suspects (R14). */
    private static final int MAX_UNVERIFIED_DIVISOR = 4;

    private static final long INDIRECT_PROBE_INTERVAL_MILLIS = 20_000;

    /** For this long after a reply, reports about a member are taken as outdated or false. */
    private static final long REPORT_SUPPRESSION_MILLIS = 30_000;

    /** The suspects that the budget lets a floodfill probe in 2 s. More are a mass departure, whose members get fewer probes. */
    private static final int MAX_ROUTINE_SUSPECT_COUNT =
            (int) (MembershipContext.TIMEOUT_MILLIS * QueryBudget.QUERIES_PER_MILLISECOND);

    /** Probes fail to count while this floodfill is overloaded, and a batch waits for so many of a member. */
    private static final int MAX_AWAITED_FINAL_PROBE_COUNT = 3;

    private final MembershipContext context;
    private final LocalRoster local;
    private final Prober prober;

    /** Holds members of the roster only, which bounds it. */
    private final SuspectSet suspects = new SuspectSet();

    private final LossDiscovery lossDiscovery = new LossDiscovery();

    /** The members whose latest reply was indirect. Their silence is no news, so it is not gossiped. */
    private final Set<Long> unlinkedPositions = new HashSet<>();

    /** The slot clock minus the running time, at the latest tick. */
    private long slotClockOriginMillis;

    /** The slot that follows the latest jump of the slot clock by the removal delay. Earlier ones are of the former time. */
    private long minRemovalSlotMillis = Long.MIN_VALUE;

    DepartureTracker(MembershipContext context, LocalRoster local, Prober prober) {
        this.context = context;
        this.local = local;
        this.prober = prober;
        slotClockOriginMillis = getSlotClockOriginMillis();
    }

    void handleHeartbeat(long position, Prober.Result result) {
        if (result.isServing(position)) {
            handleDirectReply(position);
        } else if (result.isAbsent(position) && !isSuspected(position)) {
            // The earliest proposal wins, so a slot clock that may be behind must not shorten the others' probing.
            addSuspects(
                    List.of(position),
                    getRemovalSlotMillis(context.clockOffsets().getUncertaintyMillis()));
        }
    }

    /**
     * One floodfill's word counts only while this one has failures of its own. A partition is then likely, which must be found without
     * the delay of indirect probes (R8).
     */
    void handleReports(Gossip gossip) {
        boolean hasOwnFailure = !suspects.findAll(suspect -> suspect.isSilent() && !suspect.corroborated, 1)
                .isEmpty();
        // The earliest removal time wins, so that of a clock which is behind would cut the removal delay short (R8).
        boolean isSenderBehind = context.getSlotClockMillis() - gossip.slotClockMillis() > SlotSchedule.SLOT_MILLIS;
        int vacancyCount = isTableSmall()
                ? Integer.MAX_VALUE
                : local.getTable().size() / MAX_UNVERIFIED_DIVISOR - suspects.count(State.UNVERIFIED);
        List<Gossip.DepartureReport> reports = gossip.departures().stream()
                .filter(report -> report.corroborated() || hasOwnFailure)
                .toList();
        List<Long> unknownPositions = reports.stream()
                .map(Gossip.DepartureReport::position)
                .filter(position -> suspects.find(position) == null)
                .distinct()
                .toList();
        addSuspects(context.drawSample(unknownPositions, vacancyCount), getRemovalSlotMillis(Long.MAX_VALUE));
        reports.forEach(report -> handleReport(report, isSenderBehind ? Long.MAX_VALUE : report.removalMillis()));
    }

    private void handleReport(Gossip.DepartureReport report, long removalMillis) {
        Suspect suspect = suspects.find(report.position());
        if (suspect != null) {
            suspect.removalSlotMillis =
                    Math.min(suspect.removalSlotMillis, Math.max(minRemovalSlotMillis, removalMillis));
            suspect.corroborated |= report.corroborated() && !isUnlinked(report.position());
        }
    }

    /** Forgets the suspects whose entries {@code delta} has removed from the roster or replaced. */
    void handleRosterChange(RosterDelta delta) {
        if (delta.changes().isEmpty()) {
            return;
        }
        suspects.clearTableCounts();
        suspects.removeAll(delta.changes().stream()
                .map(change -> suspects.find(change.position()))
                .filter(Objects::nonNull)
                .filter(suspect -> !suspect.member.equals(local.getRoster().findMember(suspect.position)))
                .toList());
        delta.changes().stream()
                .filter(change -> change.member() == null)
                .forEach(change -> unlinkedPositions.remove(change.position()));
    }

    /** Sends the probes that are due, apart from the {@link #sendFinalProbes final ones} of a large table. A small one's need {@code removalAllowed}. */
    void probeSuspects(boolean removalAllowed) {
        restartDelaysAfterClockJump();
        long nowMillis = context.getMonotonicMillis();
        long slotClockMillis = context.getSlotClockMillis();
        long slotLeftMillis = SlotSchedule.roundUpToSlot(slotClockMillis) - slotClockMillis;
        boolean sendsFinalProbes = removalAllowed
                && isTableSmall()
                && slotLeftMillis > MembershipContext.TIMEOUT_MILLIS
                && slotLeftMillis <= FINAL_PROBE_LEAD_MILLIS;
        boolean defersSecondProbes = removalAllowed && isDepartureMassive();
        long secondIntervalMillis = getProbeIntervalMillis(0);
        long intervalMillis = getProbeIntervalMillis(countSuspectedMembers());
        List<Suspect> expiredSuspects = new ArrayList<>();
        Map<QueryClass, List<Suspect>> dueSuspects = new EnumMap<>(QueryClass.class);
        int recentSilenceCount = 0;
        for (Suspect suspect : suspects.getAll()) {
            long idleMillis = nowMillis - suspect.probeMillis;
            QueryClass queryClass = null;
            if (suspect.isCleared()) {
                if (idleMillis > REPORT_SUPPRESSION_MILLIS) {
                    expiredSuspects.add(suspect);
                }
            } else if (sendsFinalProbes && isRemovalNear(suspect, slotClockMillis)) {
                queryClass = idleMillis > FINAL_PROBE_LEAD_MILLIS - slotLeftMillis ? QueryClass.FINAL_PROBE : null;
            } else if (suspect.failureCount == 1) {
                // Under heavy loss or overload, a late second probe would let each false report cause several others.
                // It also detects a return between two outages, so the final probe replaces only a late one.
                boolean deferred = defersSecondProbes && idleMillis >= MIN_SILENCE_MILLIS;
                queryClass = idleMillis >= secondIntervalMillis && !deferred ? QueryClass.SUSPECT : null;
            } else if (idleMillis >= intervalMillis) {
                queryClass = suspect.failureCount == 0 ? QueryClass.SUSPECT : QueryClass.RECHECK;
            }
            if (queryClass != null) {
                dueSuspects
                        .computeIfAbsent(queryClass, key -> new ArrayList<>())
                        .add(suspect);
            }
            recentSilenceCount += suspect.isSilent() && !isSilenceLongEnough(suspect, nowMillis) ? 1 : 0;
        }
        suspects.removeAll(expiredSuspects);
        lossDiscovery.handleTick(nowMillis, recentSilenceCount, local.getTable().size());
        dueSuspects.forEach(
                (queryClass, due) -> sendProbes(queryClass, selectLongestIdle(due, getVacancyCount(queryClass))));
    }

    /**
     * Returns the first {@code maxCount} silent members, by position, that one more failed probe makes due and that {@code isExcluded} does
     * not accept. Floodfills that need minutes for all of them then prepare and remove the same ones first.
     */
    List<Suspect> getRemovalQueue(Predicate<Member> isExcluded, int maxCount) {
        long nowMillis = context.getMonotonicMillis();
        long maxSlotMillis = context.getSlotClockMillis() + MembershipContext.TIMEOUT_MILLIS;
        return suspects.findAll(
                suspect -> suspect.isSilent()
                        && suspect.removalSlotMillis <= maxSlotMillis
                        && isSilenceLongEnough(suspect, nowMillis)
                        && !isExcluded.test(suspect.member),
                maxCount);
    }

    /** Probes those silent {@code members} of a large table that have had no final probe for a slot, in this order. */
    void sendFinalProbes(Stream<Member> members) {
        long maxProbeMillis = context.getMonotonicMillis() - SlotSchedule.SLOT_MILLIS;
        sendProbes(
                QueryClass.FINAL_PROBE,
                members.map(member -> suspects.find(member.getPosition()))
                        .filter(suspect ->
                                suspect != null && suspect.isSilent() && suspect.finalProbeMillis <= maxProbeMillis)
                        .distinct()
                        .limit(getVacancyCount(QueryClass.FINAL_PROBE))
                        .toList());
    }

    /** Returns whether the result of a final probe of {@code suspect} is worth waiting for. */
    static boolean expectsFinalProbe(Suspect suspect) {
        return suspect.endedFinalProbeCount < MAX_AWAITED_FINAL_PROBE_COUNT;
    }

    boolean isDiscoveringLoss() {
        return lossDiscovery.delaysRemovals();
    }

    boolean isDepartureMassive() {
        return !isTableSmall() && countSuspectedMembers() > MAX_ROUTINE_SUSPECT_COUNT;
    }

    /** Probes some suspects without waiting for their intervals, because a partition may have ended. A reply makes the others due, and runs {@code returnListener}. */
    void expediteProbes(Runnable returnListener) {
        // In a large table, unverified reports fill the queue of the suspects' probes for minutes.
        boolean small = isTableSmall();
        QueryClass queryClass = small ? QueryClass.SUSPECT : QueryClass.COUNT;
        int vacancyCount = Math.min(
                small ? MAX_EXPEDITED_PROBE_COUNT : LARGE_TABLE_EXPEDITED_PROBE_COUNT, getVacancyCount(queryClass));
        List<Suspect> uncleared =
                suspects.findAll(suspect -> small ? !suspect.isCleared() : suspect.isSilent(), Integer.MAX_VALUE);
        // A batch would end only at the timeout of the members that are still silent.
        for (Suspect suspect : context.drawSample(uncleared, vacancyCount)) {
            prober.probePeers(queryClass, List.of(suspect.member.getContact()), 1, result -> {
                if (suspect.isSilent() && result.isServing(suspect.position)) {
                    long dueMillis = context.getMonotonicMillis() - MAX_PROBE_INTERVAL_MILLIS;
                    uncleared.stream().filter(Suspect::isSilent).forEach(other -> other.probeMillis = dueMillis);
                    returnListener.run();
                }
                recordProbe(suspect, result);
            });
        }
    }

    /** Returns the positions of the silent members for which an indirect probe is due, and notes that it is being sent. */
    List<Long> takeIndirectProbeTargets(LongPredicate needsCheck, int maxCount) {
        long nowMillis = context.getMonotonicMillis();
        long slotClockMillis = context.getSlotClockMillis();
        List<Suspect> targets = suspects.findAll(
                suspect -> suspect.isSilent()
                        && nowMillis >= suspect.nextIndirectProbeMillis
                        && (!suspect.corroborated
                                || (isRemovalNear(suspect, slotClockMillis) && needsCheck.test(suspect.position))),
                maxCount);
        targets.forEach(suspect -> suspect.nextIndirectProbeMillis = nowMillis + INDIRECT_PROBE_INTERVAL_MILLIS);
        return targets.stream().map(suspect -> suspect.position).toList();
    }

    /** Takes the news that other floodfills reach a member like a reply of its own. */
    void handleIndirectReply(long position) {
        if (isSuspected(position)) {
            unlinkedPositions.add(position);
            clearSuspicion(position);
        }
    }

    /** Records that none of the floodfills that were asked reaches a member. */
    void handleIndirectSilence(long position) {
        Suspect suspect = suspects.find(position);
        if (suspect != null) {
            suspect.corroborated = !isUnlinked(position);
        }
    }

    void repeatIndirectProbe(long position) {
        Suspect suspect = suspects.find(position);
        if (suspect != null) {
            suspect.corroborated = false;
            suspect.nextIndirectProbeMillis = Long.MIN_VALUE;
        }
    }

    boolean isUnlinked(long position) {
        return unlinkedPositions.contains(position);
    }

    boolean isSuspected(long position) {
        Suspect suspect = suspects.find(position);
        return suspect != null && !suspect.isCleared();
    }

    boolean isSilent(long position) {
        Suspect suspect = suspects.find(position);
        return suspect != null && suspect.isSilent();
    }

    /** Returns whether the member at {@code position} has failed every probe for {@code minSilenceMillis} of running time. */
    boolean isSilentFor(long position, long minSilenceMillis) {
        Suspect suspect = suspects.find(position);
        return suspect != null
                && suspect.isSilent()
                && context.clock().getRunningMillis() - suspect.firstFailureRunningMillis >= minSilenceMillis;
    }

    boolean isUnreachable(long position) {
        return isUnreachableSince(position, Long.MIN_VALUE);
    }

    /** Returns whether the member at {@code position} is unreachable, by a probe sent at the monotonic time {@code sinceMillis} or later. */
    boolean isUnreachableSince(long position, long sinceMillis) {
        Suspect suspect = suspects.find(position);
        return suspect != null && suspect.isUnreachableSince(sinceMillis);
    }

    boolean isOptedOut(long position) {
        Suspect suspect = suspects.find(position);
        return suspect != null && suspect.state == State.OPTED_OUT;
    }

    int countOptedOutMembers() {
        return suspects.count(State.OPTED_OUT);
    }

    TableReachability getReachability(FloodfillTable table) {
        return new TableReachability(table.size(), suspects.count(table, State.UNREACHABLE));
    }

    /** Counts a member as silent only if it has failed a probe that was sent at the monotonic time {@code sinceMillis} or later. */
    TableReachability getReachabilitySince(FloodfillTable table, long sinceMillis) {
        return sinceMillis == Long.MIN_VALUE
                ? getReachability(table)
                : new TableReachability(
                        table.size(),
                        suspects.count(suspect -> suspect.isUnreachableSince(sinceMillis)
                                && table.findFloodfill(suspect.position) != null));
    }

    /** Returns the number of members that are probed as suspects. */
    int countSuspectedMembers() {
        return suspects.getAll().size() - suspects.count(State.CLEARED);
    }

    int countSuspectedMembers(FloodfillTable table) {
        return suspects.count(table, State.UNVERIFIED)
                + suspects.count(table, State.UNREACHABLE)
                + suspects.count(table, State.OPTED_OUT);
    }

    /** Returns the number of silent members whose removal time is {@code slotMillis} or earlier. */
    int countSilentMembersDueBy(long slotMillis) {
        return suspects.count(suspect -> suspect.isSilent() && suspect.removalSlotMillis <= slotMillis);
    }

    /**
     * Returns a report for each member that has failed this floodfill's own probes, unless a link to it is missing. If there are more than
     * {@code maxCount}, they are those that follow a random one.
     */
    List<Gossip.DepartureReport> getReports(int maxCount) {
        Predicate<Suspect> isReported = suspect -> suspect.isSilent() && !isUnlinked(suspect.position);
        List<Suspect> all = suspects.getAll();
        long startPosition = all.size() <= maxCount
                ? Long.MIN_VALUE
                : all.get(context.environment().random().nextInt(all.size())).position;
        List<Suspect> reported =
                suspects.findAll(suspect -> suspect.position >= startPosition && isReported.test(suspect), maxCount);
        reported.addAll(suspects.findAll(
                suspect -> suspect.position < startPosition && isReported.test(suspect), maxCount - reported.size()));
        return reported.stream()
                .map(suspect ->
                        new Gossip.DepartureReport(suspect.position, suspect.removalSlotMillis, suspect.corroborated))
                .toList();
    }

    /**
     * Returns the silent members whose removal is prepared by the slot at {@code slotMillis}. Silence before {@code connectedSinceMillis}
     * does not count, because it may have been this floodfill's fault. Nor does that before {@code heldMillis}, until which an
     * unreachable member may not have been cut off.
     */
    List<Member> getDueMembers(long slotMillis, long connectedSinceMillis, long heldMillis) {
        long nowMillis = context.getMonotonicMillis();
        return findMembers(suspect -> suspect.removalSlotMillis <= slotMillis
                && nowMillis - Math.max(suspect.silenceStartMillis, connectedSinceMillis) >= MIN_SILENCE_MILLIS
                && (suspect.state == State.OPTED_OUT || nowMillis - heldMillis >= MIN_SILENCE_MILLIS));
    }

    /** Returns whether {@code member} has failed a probe that was sent within the last {@code maxAgeMillis}. */
    boolean hasFailedProbeWithin(Member member, long maxAgeMillis) {
        Suspect suspect = suspects.find(member.getPosition());
        return suspect != null && context.getMonotonicMillis() - suspect.lastFailedProbeMillis <= maxAgeMillis;
    }

    /** Returns the members that have failed every probe for {@code minSilenceMillis} of running time. */
    List<Member> getSilentMembers(long minSilenceMillis) {
        return findMembers(suspect -> isSilentFor(suspect.position, minSilenceMillis));
    }

    /** The time by which the slot clock jumps is no silence, even if it passes for a suspend: nothing was probed in it (R8). */
    private void restartDelaysAfterClockJump() {
        long originMillis = getSlotClockOriginMillis();
        if (Math.abs(originMillis - slotClockOriginMillis) > SlotSchedule.SLOT_MILLIS) {
            minRemovalSlotMillis = getRemovalSlotMillis(0);
            suspects.getAll().forEach(suspect -> suspect.removalSlotMillis = minRemovalSlotMillis);
        }
        slotClockOriginMillis = originMillis;
    }

    private long getSlotClockOriginMillis() {
        return context.getSlotClockMillis() - context.clock().getRunningMillis();
    }

    private long getProbeIntervalMillis(long suspectCount) {
        long intervalMillis = Math.max(MIN_PROBE_INTERVAL_MILLIS, suspectCount * PROBE_INTERVAL_MILLIS_PER_SUSPECT);
        long boundMillis = 1000L * local.getTable().size() / MAX_NETWORK_PROBES_PER_SECOND;
        return Math.min(MAX_PROBE_INTERVAL_MILLIS, Math.max(boundMillis, intervalMillis));
    }

    /** Takes time in proportion to {@code due}, which a sort would not. */
    private static List<Suspect> selectLongestIdle(List<Suspect> due, int maxCount) {
        Comparator<Suspect> byProbeTime = Comparator.comparingLong(suspect -> suspect.probeMillis);
        Queue<Suspect> selected = new PriorityQueue<>(byProbeTime.reversed());
        for (Suspect suspect : due) {
            if (selected.size() < maxCount) {
                selected.add(suspect);
            } else if (maxCount > 0 && suspect.probeMillis < selected.element().probeMillis) {
                selected.remove();
                selected.add(suspect);
            }
        }
        return selected.stream().sorted(byProbeTime).toList();
    }

    /** Returns whether a probe that is sent at {@code nowMillis} and fails completes the minimum silence. */
    private static boolean isSilenceLongEnough(Suspect suspect, long nowMillis) {
        return nowMillis - suspect.silenceStartMillis >= MIN_SILENCE_MILLIS - MembershipContext.TIMEOUT_MILLIS;
    }

    private int getVacancyCount(QueryClass queryClass) {
        return Math.max(0, MAX_WAITING_PROBE_COUNT - context.channel().countWaitingQueries(queryClass));
    }

    private void sendProbes(QueryClass queryClass, List<Suspect> targets) {
        for (Suspect suspect : targets) {
            suspect.probeMillis = context.getMonotonicMillis();
            if (queryClass == QueryClass.FINAL_PROBE) {
                suspect.finalProbeMillis = Long.MAX_VALUE;
            }
        }
        prober.probeEach(queryClass, targets, suspect -> suspect.member.getContact(), (suspect, result) -> {
            if (queryClass == QueryClass.FINAL_PROBE) {
                suspect.finalProbeMillis = result.sendMillis();
                suspect.endedFinalProbeCount++;
            }
            recordProbe(suspect, result);
        });
    }

    private static boolean isRemovalNear(Suspect suspect, long slotClockMillis) {
        return suspect.removalSlotMillis <= slotClockMillis + SlotSchedule.SLOT_MILLIS;
    }

    private boolean isTableSmall() {
        return RemovalSchedule.of(local.getTable()) == RemovalSchedule.SMALL;
    }

    private List<Member> findMembers(Predicate<Suspect> condition) {
        int minFailureCount = RemovalSchedule.of(local.getTable()).getMinFailureCount();
        return suspects
                .findAll(
                        suspect -> suspect.failureCount >= minFailureCount
                                && suspect.isSilent()
                                && condition.test(suspect),
                        Integer.MAX_VALUE)
                .stream()
                .map(suspect -> suspect.member)
                .toList();
    }

    /** Returns the removal time of a member that falls silent now. {@code marginMillis} is capped at the clock skew. */
    private long getRemovalSlotMillis(long marginMillis) {
        long delayMillis = SlotSchedule.REMOVAL_DELAY_MILLIS
                + Math.min(marginMillis, context.getParameters().maxClockSkewMillis());
        return SlotSchedule.roundUpToSlot(context.getSlotClockMillis() + delayMillis);
    }

    private void addSuspects(List<Long> positions, long removalSlotMillis) {
        long probeMillis = context.getMonotonicMillis() - MAX_PROBE_INTERVAL_MILLIS;
        // Only verified reports spread, so floodfills must not all probe the same ones first.
        RandomGenerator random = context.environment().random();
        suspects.putAll(positions.stream()
                .filter(position -> position != context.getOwnPosition())
                .map(local.getRoster()::findMember)
                .filter(Objects::nonNull)
                .map(member ->
                        new Suspect(member, removalSlotMillis, probeMillis - random.nextLong(SlotSchedule.SLOT_MILLIS)))
                .toList());
    }

    private void handleDirectReply(long position) {
        unlinkedPositions.remove(position);
        clearSuspicion(position);
    }

    private void clearSuspicion(long position) {
        Suspect suspect = suspects.find(position);
        if (suspect != null) {
            suspects.setState(suspect, State.CLEARED);
            suspect.probeMillis = context.getMonotonicMillis();
        }
    }

    private void recordProbe(Suspect suspect, Prober.Result result) {
        long position = suspect.position;
        if (result.isServing(position)) {
            handleDirectReply(position);
        } else if (result.isAbsent(position) && !suspect.isCleared()) {
            suspects.setState(suspect, result.hasReplied(position) ? State.OPTED_OUT : State.UNREACHABLE);
            if (!RemovalSchedule.continuesSilence(
                    result.sendMillis() - suspect.lastFailedProbeMillis,
                    local.getTable().size())) {
                suspect.silenceStartMillis = context.getMonotonicMillis();
            }
            suspect.lastFailedProbeMillis = Math.max(suspect.lastFailedProbeMillis, result.sendMillis());
            if (suspect.failureCount++ == 0) {
                suspect.firstFailureRunningMillis = context.clock().getRunningMillis();
            }
        }
    }
}
