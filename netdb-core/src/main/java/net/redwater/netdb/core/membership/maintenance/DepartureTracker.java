package net.redwater.netdb.core.membership.maintenance;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.membership.state.RemovalSchedule;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.routing.FloodfillTable;
import org.jspecify.annotations.Nullable;

/** Probes the members that were found or reported silent, until they prove reachable or are due for removal. */
final class DepartureTracker {

    /** A report can bring a removal forward, so that floodfills agree on its slot, but never below this much silence. */
    private static final long MIN_SILENCE_MILLIS = 30_000;

    private static final int MIN_FAILURE_COUNT = 3;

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

    /** What the latest probe of a suspect has shown. */
    private enum State {
        /** No probe has ended since the heartbeat or the report that raised the suspicion. */
        UNVERIFIED,
        UNREACHABLE,
        /** It has asked to be removed, which shows that no partition separates it. */
        OPTED_OUT,
        /** It has replied, directly or to other floodfills. */
        CLEARED
    }

    /** Times are monotonic, except {@code removalSlotMillis} and {@code firstFailureRunningMillis}. */
    private static final class Suspect {
        final Member member;
        long removalSlotMillis;
        long probeMillis;
        long firstFailureMillis;
        long firstFailureRunningMillis;
        long lastFailedProbeMillis = Long.MIN_VALUE / 2;

        /** When the latest final probe was sent, or {@link Long#MAX_VALUE} until it has ended. */
        long finalProbeMillis = Long.MIN_VALUE / 2;

        long nextIndirectProbeMillis = Long.MIN_VALUE;
        int failureCount;

        /**
         * Whether other floodfills have found it silent too. Only then does a report make every floodfill probe it (O4).
         * A missing link is then unlikely, so the next indirect probe waits until the removal is near.
         */
        boolean corroborated;

        State state = State.UNVERIFIED;

        Suspect(Member member, long removalSlotMillis, long probeMillis) {
            this.member = member;
            this.removalSlotMillis = removalSlotMillis;
            this.probeMillis = probeMillis;
        }

        boolean isSilent() {
            return state == State.UNREACHABLE || state == State.OPTED_OUT;
        }

        boolean isUnreachableSince(long sinceMillis) {
            return state == State.UNREACHABLE && lastFailedProbeMillis >= sinceMillis;
        }

        boolean isCleared() {
            return state == State.CLEARED;
        }

        long getPosition() {
            return member.getPosition();
        }
    }

    private final MembershipContext context;
    private final LocalRoster local;
    private final Prober prober;

    /** Holds members of the roster only, which bounds it. */
    private final Map<Long, Suspect> suspects = new LinkedHashMap<>();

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
            addSuspect(position, getRemovalSlotMillis(context.clockOffsets().getUncertaintyMillis()));
        }
    }

    /**
     * One floodfill's word counts only while this one has failures of its own. A partition is then likely, which must be found without
     * the delay of indirect probes (R8).
     */
    void handleReports(Gossip gossip) {
        boolean hasOwnFailure =
                suspects.values().stream().anyMatch(suspect -> suspect.isSilent() && !suspect.corroborated);
        // The earliest removal time wins, so that of a clock which is behind would cut the removal delay short (R8).
        boolean isSenderBehind = context.getSlotClockMillis() - gossip.slotClockMillis() > SlotSchedule.SLOT_MILLIS;
        long vacancyCount = RemovalSchedule.of(local.getTable()) == RemovalSchedule.SMALL
                ? Long.MAX_VALUE
                : local.getTable().size() / MAX_UNVERIFIED_DIVISOR
                        - countSuspects(suspect -> suspect.state == State.UNVERIFIED);
        for (Gossip.DepartureReport report : gossip.departures()) {
            if (report.corroborated() || hasOwnFailure) {
                if (!suspects.containsKey(report.position()) && vacancyCount-- > 0) {
                    addSuspect(report.position(), getRemovalSlotMillis(Long.MAX_VALUE));
                }
                handleReport(report, isSenderBehind ? Long.MAX_VALUE : report.removalMillis());
            }
        }
    }

    private void handleReport(Gossip.DepartureReport report, long removalMillis) {
        Suspect suspect = suspects.get(report.position());
        if (suspect != null) {
            suspect.removalSlotMillis =
                    Math.min(suspect.removalSlotMillis, Math.max(minRemovalSlotMillis, removalMillis));
            suspect.corroborated |= report.corroborated() && !isUnlinked(report.position());
        }
    }

    /** Forgets the suspects whose entries the roster no longer has. */
    void handleRosterChange() {
        Roster roster = local.getRoster();
        suspects.values().removeIf(suspect -> !suspect.member.equals(roster.findMember(suspect.member.getPosition())));
        unlinkedPositions.removeIf(position -> roster.findMember(position) == null);
    }

    /**
     * Sends the probes that are due. The final probes are sent only if {@code removalAllowed}, and in a large table only to the members whose
     * positions {@code needsEvidence} accepts.
     */
    void probeSuspects(boolean removalAllowed, LongPredicate needsEvidence) {
        restartDelaysAfterClockJump();
        long nowMillis = context.getMonotonicMillis();
        suspects.values()
                .removeIf(
                        suspect -> suspect.isCleared() && nowMillis - suspect.probeMillis > REPORT_SUPPRESSION_MILLIS);
        long suspectCount = countSuspects(suspect -> !suspect.isCleared());
        Map<QueryClass, List<Suspect>> dueSuspects = new EnumMap<>(QueryClass.class);
        for (Suspect suspect : suspects.values()) {
            QueryClass queryClass =
                    suspect.isCleared() ? null : findDueProbe(suspect, removalAllowed, needsEvidence, suspectCount);
            if (queryClass != null) {
                dueSuspects
                        .computeIfAbsent(queryClass, key -> new ArrayList<>())
                        .add(suspect);
            }
        }
        dueSuspects.forEach((queryClass, due) -> {
            // Floodfills that cannot send all final probes in time prepare the same removals.
            due.sort(Comparator.comparingLong(
                    queryClass == QueryClass.FINAL_PROBE ? Suspect::getPosition : suspect -> suspect.probeMillis));
            sendProbes(queryClass, due.subList(0, Math.min(due.size(), getVacancyCount(queryClass))));
        });
    }

    /** Probes some suspects without waiting for their intervals, because a partition may have ended. A reply makes the others due, and runs {@code returnListener}. */
    void expediteProbes(Runnable returnListener) {
        // In a large table, unverified reports fill the queue of the suspects' probes for minutes.
        boolean small = RemovalSchedule.of(local.getTable()) == RemovalSchedule.SMALL;
        QueryClass queryClass = small ? QueryClass.SUSPECT : QueryClass.COUNT;
        int vacancyCount = Math.min(
                small ? MAX_EXPEDITED_PROBE_COUNT : LARGE_TABLE_EXPEDITED_PROBE_COUNT, getVacancyCount(queryClass));
        List<Suspect> uncleared = suspects.values().stream()
                .filter(suspect -> small ? !suspect.isCleared() : suspect.isSilent())
                .toList();

        // A batch would end only at the timeout of the members that are still silent.
        for (Suspect suspect : context.drawSample(uncleared, vacancyCount)) {
            prober.probePeers(queryClass, List.of(suspect.member.getContact()), 1, result -> {
                if (suspect.isSilent() && result.isServing(suspect.getPosition())) {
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
        List<Long> targets = new ArrayList<>();
        for (Suspect suspect : suspects.values()) {
            if (suspect.isSilent()
                    && nowMillis >= suspect.nextIndirectProbeMillis
                    && (!suspect.corroborated || (needsCheck.test(suspect.getPosition()) && isRemovalNear(suspect)))
                    && targets.size() < maxCount) {
                suspect.nextIndirectProbeMillis = nowMillis + INDIRECT_PROBE_INTERVAL_MILLIS;
                targets.add(suspect.member.getPosition());
            }
        }
        return targets;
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
        Suspect suspect = suspects.get(position);
        if (suspect != null) {
            suspect.corroborated = !isUnlinked(position);
        }
    }

    void repeatIndirectProbe(long position) {
        Suspect suspect = suspects.get(position);
        if (suspect != null) {
            suspect.corroborated = false;
            suspect.nextIndirectProbeMillis = Long.MIN_VALUE;
        }
    }

    boolean isUnlinked(long position) {
        return unlinkedPositions.contains(position);
    }

    boolean isSuspected(long position) {
        Suspect suspect = suspects.get(position);
        return suspect != null && !suspect.isCleared();
    }

    boolean isSilent(long position) {
        Suspect suspect = suspects.get(position);
        return suspect != null && suspect.isSilent();
    }

    /** Returns whether the member at {@code position} has failed every probe for {@code minSilenceMillis} of running time. */
    boolean isSilentFor(long position, long minSilenceMillis) {
        Suspect suspect = suspects.get(position);
        return suspect != null
                && suspect.isSilent()
                && context.clock().getRunningMillis() - suspect.firstFailureRunningMillis >= minSilenceMillis;
    }

    boolean isUnreachable(long position) {
        return isUnreachableSince(position, Long.MIN_VALUE);
    }

    /** Returns whether the member at {@code position} is unreachable, by a probe sent at the monotonic time {@code sinceMillis} or later. */
    boolean isUnreachableSince(long position, long sinceMillis) {
        Suspect suspect = suspects.get(position);
        return suspect != null && suspect.isUnreachableSince(sinceMillis);
    }

    boolean isOptedOut(long position) {
        Suspect suspect = suspects.get(position);
        return suspect != null && suspect.state == State.OPTED_OUT;
    }

    int countOptedOutMembers() {
        return (int) suspects.keySet().stream().filter(this::isOptedOut).count();
    }

    TableReachability getReachability(FloodfillTable table) {
        return getReachabilitySince(table, Long.MIN_VALUE);
    }

    /** Counts a member as silent only if it has failed a probe that was sent at the monotonic time {@code sinceMillis} or later. */
    TableReachability getReachabilitySince(FloodfillTable table, long sinceMillis) {
        return new TableReachability(table.size(), (int) countSuspects(suspect ->
                suspect.isUnreachableSince(sinceMillis) && table.findFloodfill(suspect.getPosition()) != null));
    }

    /** Returns the positions of the members that are probed as suspects. */
    List<Long> getSuspectedPositions() {
        return suspects.keySet().stream().filter(this::isSuspected).toList();
    }

    /** Returns a report for each member that has failed this floodfill's own probes, unless a link to it is missing. */
    List<Gossip.DepartureReport> getReports() {
        return suspects.values().stream()
                .filter(suspect -> suspect.isSilent() && !isUnlinked(suspect.member.getPosition()))
                .map(suspect -> new Gossip.DepartureReport(
                        suspect.member.getPosition(), suspect.removalSlotMillis, suspect.corroborated))
                .toList();
    }

    /**
     * Returns the silent members whose removal is prepared by the slot at {@code slotMillis}. Silence before {@code connectedSinceMillis}
     * does not count, because it may have been this floodfill's fault. Nor does that before {@code heldMillis}, until which an
     * unreachable member may not have been cut off.
     */
    List<Member> getDueMembers(long slotMillis, long connectedSinceMillis, long heldMillis) {
        long nowMillis = context.getMonotonicMillis();
        return findMembers(suspect -> getPreparationMillis(suspect) <= slotMillis
                && nowMillis - Math.max(suspect.firstFailureMillis, connectedSinceMillis) >= MIN_SILENCE_MILLIS
                && (suspect.state == State.OPTED_OUT || nowMillis - heldMillis >= MIN_SILENCE_MILLIS));
    }

    /** Returns the number of silent members whose positions {@code needsEvidence} accepts, while final probes wait for the budget. */
    long countFinalProbeBacklog(LongPredicate needsEvidence) {
        return context.channel().countWaitingQueries(QueryClass.FINAL_PROBE) == 0
                ? 0
                : countSuspects(suspect ->
                        suspect.isSilent() && isRemovalNear(suspect) && needsEvidence.test(suspect.getPosition()));
    }

    /** Returns whether {@code member} has failed a probe that was sent within the last {@code maxAgeMillis}. */
    boolean hasFailedProbeWithin(Member member, long maxAgeMillis) {
        Suspect suspect = suspects.get(member.getPosition());
        return suspect != null && context.getMonotonicMillis() - suspect.lastFailedProbeMillis <= maxAgeMillis;
    }

    /** Returns the members that have failed every probe for {@code minSilenceMillis} of running time. */
    List<Member> getSilentMembers(long minSilenceMillis) {
        return findMembers(suspect -> isSilentFor(suspect.member.getPosition(), minSilenceMillis));
    }

    /** The time by which the slot clock jumps is no silence, even if it passes for a suspend: nothing was probed in it (R8). */
    private void restartDelaysAfterClockJump() {
        long originMillis = getSlotClockOriginMillis();
        if (Math.abs(originMillis - slotClockOriginMillis) > SlotSchedule.SLOT_MILLIS) {
            minRemovalSlotMillis = getRemovalSlotMillis(0);
            suspects.values().forEach(suspect -> suspect.removalSlotMillis = minRemovalSlotMillis);
        }
        slotClockOriginMillis = originMillis;
    }

    private long getSlotClockOriginMillis() {
        return context.getSlotClockMillis() - context.clock().getRunningMillis();
    }

    private long getProbeIntervalMillis(Suspect suspect, long suspectCount) {
        // Under heavy loss or overload, a late second probe would let each false report cause several others.
        long intervalMillis = Math.max(
                MIN_PROBE_INTERVAL_MILLIS,
                suspect.failureCount == 1 ? 0 : suspectCount * PROBE_INTERVAL_MILLIS_PER_SUSPECT);
        long boundMillis = 1000L * local.getTable().size() / MAX_NETWORK_PROBES_PER_SECOND;
        return Math.min(MAX_PROBE_INTERVAL_MILLIS, Math.max(boundMillis, intervalMillis));
    }

    private @Nullable QueryClass findDueProbe(
            Suspect suspect, boolean removalAllowed, LongPredicate needsEvidence, long suspectCount) {
        long idleMillis = context.getMonotonicMillis() - suspect.probeMillis;
        if (removalAllowed && isRemovalNear(suspect)) {
            long slotClockMillis = context.getSlotClockMillis();
            if (RemovalSchedule.of(local.getTable()) == RemovalSchedule.SMALL) {
                long slotLeftMillis = SlotSchedule.roundUpToSlot(slotClockMillis) - slotClockMillis;
                if (slotLeftMillis > MembershipContext.TIMEOUT_MILLIS && slotLeftMillis <= FINAL_PROBE_LEAD_MILLIS) {
                    return idleMillis > FINAL_PROBE_LEAD_MILLIS - slotLeftMillis ? QueryClass.FINAL_PROBE : null;
                }
            } else if (slotClockMillis >= getPreparationMillis(suspect) - MembershipContext.TIMEOUT_MILLIS
                    && needsEvidence.test(suspect.getPosition())
                    && isFinalProbeUseful(suspect)) {
                return QueryClass.FINAL_PROBE;
            }
        }
        if (idleMillis < getProbeIntervalMillis(suspect, suspectCount)) {
            return null;
        }
        return suspect.failureCount < MIN_FAILURE_COUNT - 1 ? QueryClass.SUSPECT : QueryClass.RECHECK;
    }

    /** Returns whether one more failure can make {@code suspect} due, and no final probe of it is pending. */
    private boolean isFinalProbeUseful(Suspect suspect) {
        long nowMillis = context.getMonotonicMillis();
        return suspect.failureCount > 0
                && nowMillis - suspect.firstFailureMillis >= MIN_SILENCE_MILLIS - MembershipContext.TIMEOUT_MILLIS
                && suspect.finalProbeMillis <= nowMillis - SlotSchedule.SLOT_MILLIS;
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
            }
            recordProbe(suspect, result);
        });
    }

    private long getPreparationMillis(Suspect suspect) {
        return RemovalSchedule.of(local.getTable()).getPreparationMillis(suspect.removalSlotMillis);
    }

    private boolean isRemovalNear(Suspect suspect) {
        return getPreparationMillis(suspect) <= context.getSlotClockMillis() + SlotSchedule.SLOT_MILLIS;
    }

    private long countSuspects(Predicate<Suspect> condition) {
        return suspects.values().stream().filter(condition).count();
    }

    private List<Member> findMembers(Predicate<Suspect> condition) {
        return suspects.values().stream()
                .filter(suspect -> suspect.isSilent() && suspect.failureCount >= MIN_FAILURE_COUNT)
                .filter(condition)
                .map(suspect -> suspect.member)
                .toList();
    }

    /** Returns the removal time of a member that falls silent now. {@code marginMillis} is capped at the clock skew. */
    private long getRemovalSlotMillis(long marginMillis) {
        long delayMillis = SlotSchedule.REMOVAL_DELAY_MILLIS
                + Math.min(marginMillis, context.getParameters().maxClockSkewMillis());
        return SlotSchedule.roundUpToSlot(context.getSlotClockMillis() + delayMillis);
    }

    private void addSuspect(long position, long removalSlotMillis) {
        Member member = local.getRoster().findMember(position);
        if (member != null && position != context.getOwnPosition()) {
            long probeMillis = context.getMonotonicMillis() - MAX_PROBE_INTERVAL_MILLIS;
            suspects.put(position, new Suspect(member, removalSlotMillis, probeMillis));
        }
    }

    private void handleDirectReply(long position) {
        unlinkedPositions.remove(position);
        clearSuspicion(position);
    }

    private void clearSuspicion(long position) {
        Suspect suspect = suspects.get(position);
        if (suspect != null) {
            suspect.state = State.CLEARED;
            suspect.probeMillis = context.getMonotonicMillis();
        }
    }

    private void recordProbe(Suspect suspect, Prober.Result result) {
        long position = suspect.member.getPosition();
        if (result.isServing(position)) {
            handleDirectReply(position);
        } else if (result.isAbsent(position) && !suspect.isCleared()) {
            suspect.state = result.hasReplied(position) ? State.OPTED_OUT : State.UNREACHABLE;
            suspect.lastFailedProbeMillis = Math.max(suspect.lastFailedProbeMillis, result.sendMillis());
            if (suspect.failureCount++ == 0) {
                suspect.firstFailureMillis = context.getMonotonicMillis();
                suspect.firstFailureRunningMillis = context.clock().getRunningMillis();
            }
        }
    }
}
