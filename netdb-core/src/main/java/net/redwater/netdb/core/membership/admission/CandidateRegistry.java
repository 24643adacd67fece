package net.redwater.netdb.core.membership.admission;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.roster.Announcement;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipStore;
import net.redwater.netdb.core.membership.state.QueryClass;
import org.jspecify.annotations.Nullable;

/** The verified announcements that wait for their time to be listed: probations, returns and address changes. */
public final class CandidateRegistry {
    private static final int MAX_COUNT = Roster.MAX_MEMBER_COUNT;

    /** How long an admission is gossiped, and the least time between two announcements of one router. */
    private static final long GOSSIP_DURATION_MILLIS = 2 * SlotSchedule.GOSSIP_MILLIS;

    private static final long MAX_LISTING_SILENCE_MILLIS = 60_000;
    private static final long LISTING_PROBE_LEAD_MILLIS = 2 * SlotSchedule.SLOT_MILLIS;
    private static final long MIN_ROUTINE_PROBE_INTERVAL_MILLIS =
            Duration.ofMinutes(30).toMillis();

    /** The interval grows with the number of candidates, so that their routine probes take at most 4 queries a second. */
    private static final long ROUTINE_PROBE_SPACING_MILLIS = 250;

    private static final int MAX_ROUTINE_FAILURE_COUNT = 3;
    private static final int MAX_WAITING_PROBE_COUNT = 256;

    private enum State {
        /** It waits for its slot, or for a later announcement if it has missed or lost that slot. */
        WAITING,
        /** The roster has had it. It is kept only to be gossiped. */
        LISTED
    }

    /** Times are monotonic. */
    private static final class Candidate {
        final Announcement announcement;
        final long admissionMillis;

        /** Whether it was admitted as {@link CandidateRegistry#isFirstReturn a first return}, so that it is gossiped without a slot. */
        final boolean firstReturn;

        long replyMillis;
        long probeMillis;
        int failureCount;
        State state = State.WAITING;

        Candidate(Announcement announcement, long admissionMillis, boolean firstReturn) {
            this.firstReturn = firstReturn;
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
    private final LocalRoster local;
    private final FormerMembers formerMembers;
    private final MembershipStore store;
    private final Prober prober;
    private final SlotLottery lottery = new SlotLottery();
    private final PrefixQuota quota = new PrefixQuota();
    private final Map<Long, Candidate> byPosition = new LinkedHashMap<>();

    /** The candidates that are still gossiped, by member ID. */
    private final Map<Long, Candidate> recentCandidates = new LinkedHashMap<>();

    /** The roster whose members {@code quota} has counted in this slot, or null. */
    private @Nullable Roster countedRoster;

    public CandidateRegistry(
            MembershipContext context,
            LocalRoster local,
            FormerMembers formerMembers,
            MembershipStore store,
            Prober prober) {
        this.context = context;
        this.local = local;
        this.formerMembers = formerMembers;
        this.store = store;
        this.prober = prober;
    }

    public void load() {
        long admissionMillis = context.getMonotonicMillis() - MAX_LISTING_SILENCE_MILLIS;
        for (Announcement announcement : store.load(
                MembershipStore.RowKind.CANDIDATE, bytes -> Announcement.decode(context.getCrypto(), bytes))) {
            indexCandidate(new Candidate(announcement, admissionMillis, false));
        }
    }

    /** A full registry refuses newcomers instead of evicting, or a flood could reset every honest probation. */
    boolean hasCapacityFor(Member member) {
        Candidate previous = byPosition.get(member.getPosition());
        if (previous == null) {
            return byPosition.size() < MAX_COUNT;
        }
        return !isRecent(previous)
                || (previous.firstReturn
                        && !holdsSlot(previous.getMember())
                        && member.activationMillis() > previous.getMember().activationMillis());
    }

    boolean hasPrefixCapacityFor(Member member) {
        if (!context.getParameters().addressPrefixRules()) {
            return true;
        }
        if (!local.getRoster().equals(countedRoster)) {
            countedRoster = local.getRoster();
            quota.setMembers(Stream.of(
                            countedRoster.getMembers().stream(),
                            formerMembers.streamMembers(),
                            context.getFounders().getMembers().stream()
                                    .filter(founder -> local.getRoster().findMember(founder.getKey()) == null))
                    .flatMap(members -> members));
        }
        return quota.hasCapacityFor(member, local.getTable().size());
    }

    /** Returns whether {@code member} has won the slot of its activation so far, or needs none. */
    boolean holdsSlot(Member member) {
        return isListed(member) || lottery.isWinner(member.activationMillis(), member.getPosition());
    }

    /** Returns whether the lottery defers {@code member} before its probe. Gossip is exempt from the prediction, on which floodfills may differ. */
    boolean isDeferred(Member member, boolean usePrediction) {
        if (holdsSlot(member) || isFirstReturn(member)) {
            return false;
        }
        SlotLottery.Ticket ticket = createTicket(member);
        return (usePrediction && !lottery.isLikelyToWin(ticket)) || !lottery.canWin(ticket);
    }

    /**
     * Returns whether {@code member} was removed, claims its former age, and is not yet a candidate. Its successors may need its records
     * (R7), so only its listing waits for a slot. That costs one probe per removal.
     */
    private boolean isFirstReturn(Member member) {
        Member former = formerMembers.findMember(member.getPosition());
        return former != null
                && former.getKey().equals(member.getKey())
                && former.getOptInMillis() == member.getOptInMillis()
                && !AdmissionPolicy.isOptInRecent(context, member)
                && !byPosition.containsKey(member.getPosition())
                && local.getRoster().findMember(member.getKey()) == null;
    }

    void addCandidate(Announcement verified) {
        Announcement announcement = context.cache().internAnnouncement(context.getCrypto(), verified);
        Candidate candidate =
                new Candidate(announcement, context.getMonotonicMillis(), isFirstReturn(announcement.member()));
        indexCandidate(candidate);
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
                .filter(candidate -> isRecent(candidate) && (candidate.firstReturn || holdsSlot(candidate.getMember())))
                .map(candidate -> candidate.announcement.memberId())
                .toList();
    }

    public List<Member> getMembers() {
        return byPosition.values().stream().map(Candidate::getMember).toList();
    }

    /** Returns the entries to list in the slot at {@code slotMillis}, each only once; only address changes unless {@code admitsMembers}. */
    public List<Member> takeDueMembers(Roster roster, long slotMillis, boolean admitsMembers) {
        List<Member> members = new ArrayList<>();
        for (Candidate candidate : byPosition.values()) {
            Member member = candidate.getMember();
            if (isListable(candidate, slotMillis)
                    && (admitsMembers || isListed(member))
                    && !context.documents().isDenied(member.getContact())
                    && context.getMonotonicMillis() - candidate.replyMillis < MAX_LISTING_SILENCE_MILLIS
                    && roster.size() + members.size() < Roster.MAX_MEMBER_COUNT) {
                candidate.state = State.LISTED;
                members.add(member);
            }
        }
        return members;
    }

    /** Drops the candidates that are listed, long silent or displaced at once, and probes those that are due. Runs once per slot. */
    public void reviewCandidates(Roster roster, long slotMillis) {
        long nowMillis = context.getMonotonicMillis();
        long routineIntervalMillis =
                Math.max(MIN_ROUTINE_PROBE_INTERVAL_MILLIS, byPosition.size() * ROUTINE_PROBE_SPACING_MILLIS);
        countedRoster = null;
        lottery.removeSlotsBefore(slotMillis - SlotSchedule.MAX_READ_LAG_MILLIS);
        List<Candidate> dueCandidates = new ArrayList<>();
        for (Iterator<Candidate> iterator = byPosition.values().iterator(); iterator.hasNext(); ) {
            Candidate candidate = iterator.next();
            long position = candidate.getMember().getPosition();
            if (candidate.getMember().equals(roster.findMember(position))) {
                candidate.state = State.LISTED;
            } else if (candidate.getMember().activationMillis() > slotMillis && !holdsSlot(candidate.getMember())) {
                // A clock that was ahead has removed the slot.
                lottery.addTicket(createTicket(candidate.getMember()));
            }
            boolean listingNear = isListable(candidate, slotMillis + LISTING_PROBE_LEAD_MILLIS);
            boolean probeDue = listingNear
                    ? nowMillis - candidate.replyMillis >= MAX_LISTING_SILENCE_MILLIS / 2
                    : nowMillis - candidate.probeMillis >= routineIntervalMillis;
            if (isObsolete(candidate)) {
                iterator.remove();
                quota.removeCandidate(candidate.getMember());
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

    private void indexCandidate(Candidate candidate) {
        Member member = candidate.getMember();
        Candidate previous = byPosition.put(member.getPosition(), candidate);
        if (previous != null) {
            quota.removeCandidate(previous.getMember());
        }
        if (context.getParameters().addressPrefixRules()) {
            quota.addCandidate(member);
        }
        if (!isListed(member)) {
            lottery.addTicket(createTicket(member));
        }
    }

    /** Without prefix rules, every key counts as a prefix of its own. */
    private SlotLottery.Ticket createTicket(Member member) {
        long prefix =
                context.getParameters().addressPrefixRules() ? PrefixQuota.getPrefix(member) : member.getPosition();
        return SlotLottery.Ticket.create(context.getCrypto(), member.activationMillis(), prefix, member.getPosition());
    }

    /** Returns whether the roster has {@code member}, perhaps with another address or other extensions. */
    private boolean isListed(Member member) {
        return member.hasSameTimes(local.getRoster().findMember(member.getKey()));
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
    private boolean isListable(Candidate candidate, long slotMillis) {
        Member member = candidate.getMember();
        return candidate.state == State.WAITING
                && member.activationMillis() - SlotSchedule.LISTING_LEAD_MILLIS <= slotMillis
                && ((slotMillis <= member.activationMillis() - SlotSchedule.MIN_LISTING_LEAD_MILLIS
                                && holdsSlot(member))
                        || isListed(member));
    }

    /** A candidate that loses its slot later stays, because it has an age to keep. */
    private boolean isObsolete(Candidate candidate) {
        Member member = candidate.getMember();
        return switch (candidate.state) {
            case WAITING ->
                isAbandoned(candidate) || (AdmissionPolicy.isOptInRecent(context, member) && !holdsSlot(member));
            case LISTED -> !isRecent(candidate);
        };
    }

    private boolean isAbandoned(Candidate candidate) {
        return candidate.failureCount >= MAX_ROUTINE_FAILURE_COUNT
                && context.getMonotonicMillis() - candidate.replyMillis
                        >= MAX_ROUTINE_FAILURE_COUNT * MIN_ROUTINE_PROBE_INTERVAL_MILLIS;
    }

    private boolean isRecent(Candidate candidate) {
        return context.getMonotonicMillis() - candidate.admissionMillis < GOSSIP_DURATION_MILLIS;
    }
}
