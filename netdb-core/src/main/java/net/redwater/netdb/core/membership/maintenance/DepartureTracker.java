package net.redwater.netdb.core.membership.maintenance;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.routing.FloodfillTable;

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
    private static final int MAX_NETWORK_PROBES_PER_SECOND = 100;

    private static final int MAX_PROBES_PER_TICK = 64;

    /** A removal needs a probe that was sent in the two ticks from this long before its slot, and so has timed out by then. */
    private static final long FINAL_PROBE_LEAD_MILLIS = 4000;

    /** Two ticks cover the 1,000 silent members up to which removals are allowed. */
    private static final int MAX_FINAL_PROBES_PER_TICK = 512;

    private static final long INDIRECT_PROBE_INTERVAL_MILLIS = 20_000;

    /** Many reports at once spread and are verified more slowly, so this many silent members add a slot to the delay. */
    private static final int SILENT_COUNT_PER_EXTRA_SLOT = 100;

    /** For this long after a reply, reports about a member are taken as outdated or false. */
    private static final long REPORT_SUPPRESSION_MILLIS = 30_000;

    /** Times are monotonic, except {@code removalSlotMillis} and {@code firstFailureRunningMillis}. */
    private static final class Suspect {
        final Member member;
        long removalSlotMillis;
        long probeMillis;
        long firstFailureMillis;
        long firstFailureRunningMillis;
        long lastFailedProbeMillis = Long.MIN_VALUE / 2;
        long nextIndirectProbeMillis = Long.MIN_VALUE;
        int failureCount;

        /**
         * Whether other floodfills have found it silent too. Only then does a report make every floodfill probe it (O4).
         * A missing link is then unlikely, so the next indirect probe waits until the removal is near.
         */
        boolean corroborated;

        /** Whether it has answered the latest probe by asking to be removed, which shows that no partition separates it. */
        boolean optedOut;

        boolean cleared;

        Suspect(Member member, long removalSlotMillis, long probeMillis) {
            this.member = member;
            this.removalSlotMillis = removalSlotMillis;
            this.probeMillis = probeMillis;
        }

        boolean isSilent() {
            return failureCount > 0 && !cleared;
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
        gossip.departures().stream()
                .filter(report -> report.corroborated() || hasOwnFailure)
                .forEach(report -> handleReport(report, isSenderBehind ? Long.MAX_VALUE : report.removalMillis()));
    }

    private void handleReport(Gossip.DepartureReport report, long removalMillis) {
        if (!suspects.containsKey(report.position())) {
            addSuspect(report.position(), getRemovalSlotMillis(Long.MAX_VALUE));
        }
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

    /** Sends the probes that are due. The final probes are sent only if {@code removalAllowed}. */
    void probeSuspects(boolean removalAllowed) {
        restartDelaysAfterClockJump();
        long nowMillis = context.getMonotonicMillis();
        suspects.values()
                .removeIf(suspect -> suspect.cleared && nowMillis - suspect.probeMillis > REPORT_SUPPRESSION_MILLIS);
        List<Suspect> dueSuspects = new ArrayList<>();
        long slotClockMillis = context.getSlotClockMillis();
        long slotLeftMillis = SlotSchedule.roundUpToSlot(slotClockMillis) - slotClockMillis;
        boolean isFinalTick = removalAllowed
                && slotLeftMillis > MembershipContext.TIMEOUT_MILLIS
                && slotLeftMillis <= FINAL_PROBE_LEAD_MILLIS;
        long suspectCount =
                suspects.values().stream().filter(suspect -> !suspect.cleared).count();
        for (Suspect suspect : suspects.values()) {
            boolean isFinal = isFinalTick && isRemovalNear(suspect);
            if (!suspect.cleared
                    && (isFinal
                            ? suspect.probeMillis < nowMillis + slotLeftMillis - FINAL_PROBE_LEAD_MILLIS
                            : nowMillis - suspect.probeMillis >= getProbeIntervalMillis(suspect, suspectCount))
                    && dueSuspects.size() < (isFinal ? MAX_FINAL_PROBES_PER_TICK : MAX_PROBES_PER_TICK)) {
                suspect.probeMillis = nowMillis;
                dueSuspects.add(suspect);
            }
        }
        prober.probeEach(
                dueSuspects,
                suspect -> suspect.member.getContact(),
                (suspect, result) -> recordProbe(suspect, result, nowMillis));
    }

    /** Probes the suspects without waiting for their intervals, because a partition may have ended. */
    void expediteProbes() {
        long nowMillis = context.getMonotonicMillis();
        int probeCount = 0;
        for (Suspect suspect : suspects.values()) {
            if (!suspect.cleared && probeCount++ < MAX_PROBES_PER_TICK) {
                suspect.probeMillis = nowMillis;
                // A batch would end only at the timeout of the members that are still silent.
                prober.probeEach(
                        List.of(suspect),
                        probed -> probed.member.getContact(),
                        (probed, result) -> recordProbe(probed, result, nowMillis));
            } else if (!suspect.cleared) {
                suspect.probeMillis = nowMillis - MAX_PROBE_INTERVAL_MILLIS;
            }
        }
    }

    /** Returns the positions of the silent members for which an indirect probe is due, and notes that it is being sent. */
    List<Long> takeIndirectProbeTargets(boolean removalAllowed, int maxCount) {
        long nowMillis = context.getMonotonicMillis();
        List<Long> targets = new ArrayList<>();
        for (Suspect suspect : suspects.values()) {
            if (suspect.isSilent()
                    && nowMillis >= suspect.nextIndirectProbeMillis
                    && (!suspect.corroborated || (removalAllowed && isRemovalNear(suspect)))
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
        return suspect != null && !suspect.cleared;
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

    boolean isOptedOut(long position) {
        Suspect suspect = suspects.get(position);
        return suspect != null && suspect.isSilent() && suspect.optedOut;
    }

    int countOptedOutMembers() {
        return (int) suspects.keySet().stream().filter(this::isOptedOut).count();
    }

    TableReachability getReachability(FloodfillTable table) {
        return new TableReachability(table.size(), (int) suspects.values().stream()
                .filter(suspect -> suspect.isSilent()
                        && !suspect.optedOut
                        && table.findFloodfill(suspect.member.getPosition()) != null)
                .count());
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
     * Returns the members to remove in the slot at {@code slotMillis}. Silence before {@code connectedSinceMillis} does
     * not count, because it may have been this floodfill's fault. Nor does that before {@code heldMillis}, until which an
     * unreachable member may not have been cut off.
     */
    List<Member> getDueMembers(long slotMillis, long connectedSinceMillis, long heldMillis) {
        long nowMillis = context.getMonotonicMillis();
        long silentCount = suspects.values().stream().filter(Suspect::isSilent).count();
        long extraMillis = silentCount / SILENT_COUNT_PER_EXTRA_SLOT * SlotSchedule.SLOT_MILLIS;
        return findMembers(suspect -> suspect.removalSlotMillis + extraMillis <= slotMillis
                && nowMillis - Math.max(suspect.firstFailureMillis, connectedSinceMillis) >= MIN_SILENCE_MILLIS
                && (suspect.optedOut || nowMillis - heldMillis >= MIN_SILENCE_MILLIS)
                && nowMillis - suspect.lastFailedProbeMillis <= SlotSchedule.MAX_REMOVAL_EVIDENCE_AGE_MILLIS);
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

    private boolean isRemovalNear(Suspect suspect) {
        return suspect.removalSlotMillis <= context.getSlotClockMillis() + SlotSchedule.SLOT_MILLIS;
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
            suspect.cleared = true;
            suspect.probeMillis = context.getMonotonicMillis();
        }
    }

    private void recordProbe(Suspect suspect, Prober.Result result, long sendMillis) {
        long position = suspect.member.getPosition();
        if (result.isServing(position)) {
            handleDirectReply(position);
        } else if (result.isAbsent(position)) {
            suspect.optedOut = result.hasReplied(position);
            suspect.lastFailedProbeMillis = Math.max(suspect.lastFailedProbeMillis, sendMillis);
            if (suspect.failureCount++ == 0) {
                suspect.firstFailureMillis = context.getMonotonicMillis();
                suspect.firstFailureRunningMillis = context.clock().getRunningMillis();
            }
        }
    }
}
