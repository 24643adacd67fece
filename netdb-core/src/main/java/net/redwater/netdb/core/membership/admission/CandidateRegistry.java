package net.redwater.netdb.core.membership.admission;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.roster.Announcement;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipStore;
import net.redwater.netdb.core.membership.state.QueryClass;
import org.jspecify.annotations.Nullable;

/** The verified announcements that wait for their time to be listed: probations, returns and address changes. */
public final class CandidateRegistry {
    private static final int MAX_COUNT = 8192;
    private static final int MAX_COUNT_PER_PREFIX = 8;

    /** How long an admission is gossiped, and the least time between two announcements of one router. */
    private static final long GOSSIP_DURATION_MILLIS = 2 * SlotSchedule.GOSSIP_MILLIS;

    private static final long MAX_LISTING_SILENCE_MILLIS = 60_000;
    private static final long LISTING_PROBE_LEAD_MILLIS = 2 * SlotSchedule.SLOT_MILLIS;
    private static final long ROUTINE_PROBE_INTERVAL_MILLIS =
            Duration.ofMinutes(30).toMillis();
    private static final int MAX_ROUTINE_FAILURE_COUNT = 3;
    private static final int MAX_WAITING_PROBE_COUNT = 256;

    /** Times are monotonic. */
    private static final class Candidate {
        final Announcement announcement;
        final long admissionMillis;
        long replyMillis;
        long probeMillis;
        int failureCount;
        boolean listed;

        Candidate(Announcement announcement, long admissionMillis) {
            this.announcement = announcement;
            this.admissionMillis = admissionMillis;
            replyMillis = admissionMillis;
            probeMillis = admissionMillis;
        }

        Member getMember() {
            return announcement.member();
        }
    }

    private final MembershipContext context;
    private final MembershipStore store;
    private final Prober prober;
    private final Map<Long, Candidate> byPosition = new LinkedHashMap<>();

    /** The candidates that are still gossiped, by member ID. */
    private final Map<Long, Candidate> recentCandidates = new LinkedHashMap<>();

    public CandidateRegistry(MembershipContext context, MembershipStore store, Prober prober) {
        this.context = context;
        this.store = store;
        this.prober = prober;
    }

    public void load() {
        long admissionMillis = context.getMonotonicMillis() - MAX_LISTING_SILENCE_MILLIS;
        for (Announcement announcement : store.load(
                MembershipStore.RowKind.CANDIDATE, bytes -> Announcement.decode(context.getCrypto(), bytes))) {
            byPosition.put(announcement.member().getPosition(), new Candidate(announcement, admissionMillis));
        }
    }

    /** A full registry refuses newcomers instead of evicting, or a flood could reset every honest probation. */
    boolean hasCapacityFor(Member member) {
        Candidate previous = byPosition.get(member.getPosition());
        if (previous == null ? byPosition.size() >= MAX_COUNT : isRecent(previous)) {
            return false;
        }
        if (!context.getParameters().addressPrefixRules()) {
            return true;
        }
        long prefix = member.getContact().endpoint().getAddressPrefix();
        long prefixCount = byPosition.values().stream()
                .map(candidate -> candidate.getMember().getContact())
                .filter(other -> other.getPosition() != member.getPosition()
                        && other.endpoint().getAddressPrefix() == prefix)
                .count();
        return prefixCount < MAX_COUNT_PER_PREFIX;
    }

    void addCandidate(Announcement verified) {
        Announcement announcement = context.cache().internAnnouncement(context.getCrypto(), verified);
        Candidate candidate = new Candidate(announcement, context.getMonotonicMillis());
        byPosition.put(announcement.member().getPosition(), candidate);
        recentCandidates.put(announcement.memberId(), candidate);
        store.put(MembershipStore.RowKind.CANDIDATE, announcement.member().getPosition(), announcement.encoding());
    }

    @Nullable
    Member findMember(long position) {
        Candidate candidate = byPosition.get(position);
        return candidate == null ? null : candidate.getMember();
    }

    public @Nullable Announcement findRecentAnnouncement(long memberId) {
        Candidate candidate = recentCandidates.get(memberId);
        return candidate == null ? null : candidate.announcement;
    }

    /** Returns the IDs to gossip. They stay known for twice as long, so that slower peers' gossip is not fetched again. */
    public List<Long> getRecentMemberIds() {
        long nowMillis = context.getMonotonicMillis();
        recentCandidates
                .values()
                .removeIf(candidate -> nowMillis - candidate.admissionMillis > 2 * GOSSIP_DURATION_MILLIS);
        return recentCandidates.values().stream()
                .filter(this::isRecent)
                .map(candidate -> candidate.announcement.memberId())
                .toList();
    }

    public List<Long> getPositions() {
        return List.copyOf(byPosition.keySet());
    }

    /** Returns the entries to list in the slot at {@code slotMillis}, each only once; only address changes unless {@code admitsMembers}. */
    public List<Member> takeDueMembers(Roster roster, long slotMillis, boolean admitsMembers) {
        List<Member> members = new ArrayList<>();
        for (Candidate candidate : byPosition.values()) {
            Member member = candidate.getMember();
            if (isListable(candidate, roster, slotMillis)
                    && (admitsMembers || member.hasSameTimes(roster.findMember(member.getKey())))
                    && context.getMonotonicMillis() - candidate.replyMillis < MAX_LISTING_SILENCE_MILLIS
                    && roster.size() + members.size() < Roster.MAX_MEMBER_COUNT) {
                candidate.listed = true;
                members.add(member);
            }
        }
        return members;
    }

    /** Drops the candidates that are listed or long silent, and probes those that are due. Runs once per slot. */
    public void reviewCandidates(Roster roster, long slotMillis) {
        long nowMillis = context.getMonotonicMillis();
        List<Candidate> dueCandidates = new ArrayList<>();
        for (Iterator<Candidate> iterator = byPosition.values().iterator(); iterator.hasNext(); ) {
            Candidate candidate = iterator.next();
            long position = candidate.getMember().getPosition();
            candidate.listed |= candidate.getMember().equals(roster.findMember(position));
            boolean listingNear = isListable(candidate, roster, slotMillis + LISTING_PROBE_LEAD_MILLIS);
            boolean probeDue = listingNear
                    ? nowMillis - candidate.replyMillis >= MAX_LISTING_SILENCE_MILLIS / 2
                    : nowMillis - candidate.probeMillis >= ROUTINE_PROBE_INTERVAL_MILLIS;
            if (candidate.listed ? !isRecent(candidate) : isAbandoned(candidate)) {
                iterator.remove();
                store.delete(MembershipStore.RowKind.CANDIDATE, position);
            } else if (probeDue
                    && dueCandidates.size() + context.channel().countWaitingQueries(QueryClass.CANDIDATE)
                            < MAX_WAITING_PROBE_COUNT) {
                candidate.probeMillis = nowMillis;
                dueCandidates.add(candidate);
            }
        }
        prober.probeEach(
                QueryClass.CANDIDATE,
                dueCandidates,
                candidate -> candidate.getMember().getContact(),
                this::recordProbe);
    }

    private void recordProbe(Candidate candidate, Prober.Result result) {
        if (result.confirmsEntry(candidate.announcement)) {
            candidate.replyMillis = context.getMonotonicMillis();
            candidate.failureCount = 0;
        } else if (!result.stalled()) {
            candidate.failureCount++;
        }
    }

    /** A candidate that has missed its listing must sign a new activation time, because routers need notice of it (R8, R15). */
    private boolean isListable(Candidate candidate, Roster roster, long slotMillis) {
        Member member = candidate.getMember();
        return !candidate.listed
                && member.activationMillis() - SlotSchedule.LISTING_LEAD_MILLIS <= slotMillis
                && (slotMillis <= member.activationMillis() - SlotSchedule.MIN_LISTING_LEAD_MILLIS
                        || member.hasSameTimes(roster.findMember(member.getKey())));
    }

    private boolean isAbandoned(Candidate candidate) {
        return candidate.failureCount >= MAX_ROUTINE_FAILURE_COUNT
                && context.getMonotonicMillis() - candidate.replyMillis
                        >= MAX_ROUTINE_FAILURE_COUNT * ROUTINE_PROBE_INTERVAL_MILLIS;
    }

    private boolean isRecent(Candidate candidate) {
        return context.getMonotonicMillis() - candidate.admissionMillis < GOSSIP_DURATION_MILLIS;
    }
}
