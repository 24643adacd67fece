package net.redwater.netdb.core.membership.eviction;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import net.redwater.netdb.core.membership.probe.ProbeReply;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import org.jspecify.annotations.Nullable;

/** The members that have failed a survey or were reported, and what this floodfill's own audits have shown about them (R14). */
public final class AuditSuspects {
    /** Bounds the audits that one liar's gossip can cause. */
    private static final int MAX_REPORT_COUNT_PER_GOSSIP = 8;

    /** All floodfills audit the same members first, so that their evidence is recent at the same time. */
    private static final int MAX_ACTIVE_COUNT = 256;

    private static final long MIN_INTERVAL_MILLIS = 4000;
    private static final long EXCUSED_INTERVAL_MILLIS = 20_000;
    private static final long MAX_INTERVAL_MILLIS = 30_000;

    /** Further audits of a member whose evidence is complete can only acquit it. */
    private static final long COMPLETE_INTERVAL_MILLIS = 90_000;

    /** Bounds what all floodfills together send to one suspect to 100 audits a second (O4), up to 3,000 floodfills. */
    private static final long INTERVAL_MILLIS_PER_MEMBER = 10;

    /** A suspect is forgotten after this time without a result. Until then, reports about one that has passed are ignored. */
    private static final long RETENTION_MILLIS = 300_000;

    private enum State {
        /** Only this floodfill's survey has raised the suspicion. */
        SURVEYED,
        /** This floodfill or another has reported it. */
        REPORTED,
        PASSED
    }

    /** Times are running times. */
    private static final class Suspect {
        final Member member;
        final long position;
        final long startMillis;
        State state;
        AuditEvidence evidence = new AuditEvidence();
        long resultMillis;
        long nextAuditMillis;

        Suspect(Member member, State state, long nowMillis) {
            this.member = member;
            position = member.getPosition();
            this.state = state;
            startMillis = nowMillis;
            resultMillis = nowMillis;
            nextAuditMillis = nowMillis;
        }
    }

    private final MembershipContext context;
    private final LocalRoster local;
    private final Prober prober;
    private final LongPredicate isDeparting;

    /** Holds members of the roster and recently removed ones, which bounds it. */
    private final Map<Long, Suspect> suspectsByPosition = new TreeMap<>();

    /** {@code isDeparting} accepts the members that fail probes or have opted out. Those keep their age, so they are not audited. */
    public AuditSuspects(MembershipContext context, LocalRoster local, Prober prober, LongPredicate isDeparting) {
        this.context = context;
        this.local = local;
        this.prober = prober;
        this.isDeparting = isDeparting;
    }

    /** Returns whether an audit's failure could be blamed on its target: the table is current, and this router is not overloaded (O4). */
    public boolean mayAudit() {
        return EvictionRules.isAudited(local.getTable().size())
                && local.isFresh()
                && !local.isDegraded()
                && !context.admission().hasStandingQueue()
                && !context.admission().isOverloaded();
    }

    /** Runs {@code sender} once the membership budget covers {@code queryCount} queries. */
    public void acquireQueries(int queryCount, Runnable sender) {
        context.channel().acquireQueries(QueryClass.AUDIT, queryCount, sender);
    }

    /** Suspects the member at {@code position}, which has failed a survey. */
    public void addSuspect(long position) {
        if (!isSuspected(position)) {
            putSuspect(position, State.SURVEYED);
        }
    }

    public void handleReports(List<Long> positions) {
        List<Long> unknownPositions = new ArrayList<>();
        for (long position : positions) {
            Suspect suspect = suspectsByPosition.get(position);
            if (suspect == null) {
                unknownPositions.add(position);
            } else if (suspect.state == State.SURVEYED) {
                suspect.state = State.REPORTED;
            }
        }
        if (!unknownPositions.isEmpty()) {
            context.drawSample(unknownPositions, MAX_REPORT_COUNT_PER_GOSSIP)
                    .forEach(position -> putSuspect(position, State.REPORTED));
        }
    }

    /** Forgets old suspects, and returns the positions of those that have failed enough of this floodfill's audits to be gossiped. */
    public List<Long> updateReports() {
        long minResultMillis = getNowMillis() - RETENTION_MILLIS;
        suspectsByPosition.values().removeIf(suspect -> suspect.resultMillis < minResultMillis);
        return findListed(suspect -> suspect.evidence.isReportable()).stream()
                .map(suspect -> suspect.position)
                .toList();
    }

    public boolean isSuspected(long position) {
        Suspect suspect = suspectsByPosition.get(position);
        return suspect != null && suspect.state != State.PASSED;
    }

    public boolean isReported(long position) {
        Suspect suspect = suspectsByPosition.get(position);
        return suspect != null && suspect.state == State.REPORTED;
    }

    /** Returns whether the member at {@code position} is suspected of any fault, so that it is no control of an audit. */
    public boolean isUnreliable(long position) {
        return isSuspected(position) || isDeparting.test(position);
    }

    /** Returns up to {@code maxCount} suspects whose next audit is due and that {@code filter} accepts. False reports take half at most. */
    public List<Contact> findDueSuspects(int maxCount, LongPredicate filter) {
        long nowMillis = getNowMillis();
        Predicate<Suspect> isDue = suspect -> suspect.nextAuditMillis <= nowMillis
                && !isDeparting.test(suspect.position)
                && filter.test(suspect.position);
        Comparator<Suspect> byDueTime = Comparator.comparingLong(suspect -> suspect.nextAuditMillis);
        List<Suspect> failed = findListed(suspect -> suspect.evidence.hasFailures()).stream()
                .sorted(Comparator.comparing(suspect -> suspect.evidence.isExcused()))
                .limit(MAX_ACTIVE_COUNT)
                .filter(isDue)
                .sorted(byDueTime)
                .toList();
        List<Suspect> due = new ArrayList<>(
                findListed(suspect -> suspect.state != State.PASSED && !suspect.evidence.hasFailures()).stream()
                        .filter(isDue)
                        .sorted(byDueTime)
                        .limit(Math.max(maxCount / 2, maxCount - failed.size()))
                        .toList());
        failed.stream().limit(maxCount - due.size()).forEach(due::add);
        return due.stream().map(this::getContact).toList();
    }

    /** Postpones the next audit of the suspect at {@code position}, whatever the result of the one that starts now. */
    public void recordAuditStart(long position) {
        Suspect suspect = suspectsByPosition.get(position);
        if (suspect != null) {
            long minMillis = suspect.evidence.isExcused() || suspect.evidence.isConvicted()
                    ? EXCUSED_INTERVAL_MILLIS
                    : MIN_INTERVAL_MILLIS;
            long intervalMillis = Math.min(
                    MAX_INTERVAL_MILLIS, Math.max(minMillis, local.getTable().size() * INTERVAL_MILLIS_PER_MEMBER));
            suspect.nextAuditMillis =
                    getNowMillis() + (suspect.evidence.isComplete() ? COMPLETE_INTERVAL_MILLIS : intervalMillis);
        }
    }

    /** Discards the failures of the suspect at {@code position}, which has served a request. Unless that was the {@code last}, the next is due. */
    public void recordSuccess(long position, boolean last) {
        Suspect suspect = suspectsByPosition.get(position);
        if (suspect != null) {
            suspect.evidence = new AuditEvidence();
            suspect.resultMillis = getNowMillis();
            suspect.nextAuditMillis = getNowMillis();
            if (last && suspect.state == State.SURVEYED) {
                suspectsByPosition.remove(position);
            } else if (last) {
                suspect.state = State.PASSED;
            }
        }
    }

    /** Probes the suspects that have failed an audit through {@code lastRelayKey}. A failure counts only if its member answers that probe. */
    public void recordFailures(Map<Contact, AuditFailure> failures, RecordKey lastRelayKey) {
        List<Contact> contacts = List.copyOf(failures.keySet());
        if (contacts.isEmpty()) {
            return;
        }
        prober.probePeers(QueryClass.AUDIT, contacts, contacts.size(), result -> {
            List<Suspect> convicted = new ArrayList<>();
            failures.forEach((contact, failure) -> {
                Suspect suspect = suspectsByPosition.get(contact.getPosition());
                if (suspect != null
                        && suspect.state != State.PASSED
                        && addFailure(suspect, failure, lastRelayKey, result)) {
                    convicted.add(suspect);
                }
            });
            sendNotices(convicted);
        });
    }

    /** Returns whether this floodfill has withdrawn its vouch for the member at {@code position}. */
    public boolean isConvicted(long position) {
        Suspect suspect = suspectsByPosition.get(position);
        return suspect != null && suspect.evidence.isConvicted();
    }

    /** Returns whether the member at {@code position}, which has left the roster, was evicted as far as this floodfill can tell. */
    public boolean wasEvicted(long position) {
        Suspect suspect = suspectsByPosition.get(position);
        return suspect != null
                && (suspect.evidence.isConvicted()
                        || (suspect.evidence.hasFailures()
                                && !suspect.evidence.isExcused()
                                && !isDeparting.test(position)));
    }

    boolean isDue(long position) {
        Suspect suspect = suspectsByPosition.get(position);
        return suspect != null && suspect.evidence.isDue(getNowMillis());
    }

    /** Returns the members whose eviction this floodfill may prepare, by signed position. */
    List<Member> getDueMembers() {
        long nowMillis = getNowMillis();
        return findListed(suspect -> suspect.evidence.isDue(nowMillis)).stream()
                .map(suspect -> suspect.member)
                .toList();
    }

    /** Returns whether the failure has counted, and the suspect is convicted. */
    private boolean addFailure(Suspect suspect, AuditFailure failure, RecordKey lastRelayKey, Prober.Result result) {
        if (!result.isServing(suspect.position)) {
            if (suspect.state == State.SURVEYED) {
                suspectsByPosition.remove(suspect.position);
            }
            return false;
        }
        long nowMillis = getNowMillis();
        suspect.resultMillis = nowMillis;
        suspect.evidence.addFailure(
                applyExcuse(failure, result.replies().get(suspect.position), nowMillis - suspect.startMillis),
                lastRelayKey,
                nowMillis,
                context.electorate().getSettledVoters(local.getTable()).size(),
                context.getParameters().getMaxRetentionMillis());
        if (suspect.evidence.isReportable()) {
            suspect.state = State.REPORTED;
        }
        return suspect.evidence.isConvicted();
    }

    /** {@code reply} is null if the probe got {@code BUSY}. A restart within {@code suspicionMillis} may have lost the audit's record. */
    private static AuditFailure applyExcuse(AuditFailure failure, @Nullable ProbeReply reply, long suspicionMillis) {
        ProbeReply.Condition condition = reply == null ? ProbeReply.Condition.OVERLOADED : reply.condition();
        if (condition == ProbeReply.Condition.NOT_READY
                || (reply != null && reply.continuousMillis() < suspicionMillis)) {
            return AuditFailure.NOT_READY;
        }
        return condition == ProbeReply.Condition.OVERLOADED && failure == AuditFailure.NO_REPLY
                ? AuditFailure.OVERLOADED
                : failure;
    }

    private void sendNotices(List<Suspect> convicted) {
        if (convicted.isEmpty()) {
            return;
        }
        List<AuditEvidence> evidence =
                convicted.stream().map(suspect -> suspect.evidence).toList();
        context.sendToAll(
                QueryClass.AUDIT,
                convicted.stream().map(this::getContact).toList(),
                MembershipMessage.NOTIFY_CONVICTION.createWriter().toByteArray(),
                convicted.size(),
                (response, sendMillis) -> {
                    if (!response.relayBusy()) {
                        evidence.forEach(each -> each.recordNotice(getNowMillis()));
                    }
                });
    }

    private void putSuspect(long position, State state) {
        Member member = local.getRoster().findMember(position);
        if (member != null
                && position != context.getOwnPosition()
                && local.getTable().findFloodfill(position) != null
                && !isDeparting.test(position)) {
            suspectsByPosition.put(position, new Suspect(member, state, getNowMillis()));
        }
    }

    private List<Suspect> findListed(Predicate<Suspect> condition) {
        return suspectsByPosition.values().stream()
                .filter(suspect -> condition.test(suspect)
                        && suspect.member.hasSameTimes(local.getRoster().findMember(suspect.position)))
                .toList();
    }

    /** An address change keeps the evidence. */
    private Contact getContact(Suspect suspect) {
        Member listed = local.getRoster().findMember(suspect.position);
        return (listed == null ? suspect.member : listed).getContact();
    }

    private long getNowMillis() {
        return context.clock().getRunningMillis();
    }
}
