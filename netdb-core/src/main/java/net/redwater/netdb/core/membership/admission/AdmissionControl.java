package net.redwater.netdb.core.membership.admission;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.roster.Announcement;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Turns announcements into candidates. Until its probe is answered, an announcement holds one of a few probe slots and
 * nothing else: it is neither stored nor gossiped, and has no effect on the owner of the address that it claims (R14).
 */
public final class AdmissionControl {
    private static final int MAX_PROBE_COUNT = 128;
    private static final int MAX_DIRECT_PROBE_COUNT = 64;
    private static final int MAX_PROBE_COUNT_PER_SOURCE = 2;
    private static final int MAX_UNKNOWN_AGE_COUNT = 256;
    private static final int MAX_DEFERRED_COUNT = 1024;

    private final MembershipContext context;
    private final AdmissionPolicy policy;
    private final CandidateRegistry candidates;
    private final Prober prober;
    private final Set<Long> probedMemberIds = new HashSet<>();

    /** The source of each direct announcement that is being probed. A flood of them leaves slots for gossip. */
    private final List<Endpoint> directSources = new ArrayList<>();

    /** A floodfill that has lost its disk knows no former member's age, but may need its records to catch up (R7). */
    private final Map<Long, Contact> unknownAgeContacts = new BoundedMap<>(MAX_UNKNOWN_AGE_COUNT);

    /** The IDs of gossiped announcements that cannot win their slot, so that they are not fetched again. */
    private final Set<Long> deferredMemberIds = Collections.newSetFromMap(new BoundedMap<>(MAX_DEFERRED_COUNT));

    public AdmissionControl(
            MembershipContext context, AdmissionPolicy policy, CandidateRegistry candidates, Prober prober) {
        this.context = context;
        this.policy = policy;
        this.candidates = candidates;
        this.prober = prober;
    }

    public boolean isKnown(long memberId) {
        return probedMemberIds.contains(memberId)
                || deferredMemberIds.contains(memberId)
                || candidates.findRecentAnnouncement(memberId) != null;
    }

    /** Returns the announced contact at {@code position} that has answered a probe, whether or not it was admitted. */
    public @Nullable Contact findProvenContact(long position) {
        Member candidate = candidates.findMember(position);
        return candidate == null ? unknownAgeContacts.get(position) : candidate.getContact();
    }

    /** {@code source} is the sender of an unsolicited announcement, or null for one that was fetched from a floodfill. */
    public AdmissionVerdict handleAnnouncement(Announcement announcement, @Nullable Endpoint source) {
        if (probedMemberIds.contains(announcement.memberId())) {
            return AdmissionVerdict.PROBING;
        }
        AdmissionVerdict verdict = evaluateAnnouncement(announcement, source);
        if (verdict == AdmissionVerdict.PROBING) {
            probeAnnouncer(announcement, source, () -> addCandidate(announcement));
        } else if (verdict != AdmissionVerdict.ADMITTED) {
            context.incrementCounter(
                    "membership_refused_announcements", "Announcements that were invalid or over a limit.");
        }
        if (verdict == AdmissionVerdict.DEFERRED && source == null) {
            deferredMemberIds.add(announcement.memberId());
        }
        Contact contact = announcement.member().getContact();
        if (verdict == AdmissionVerdict.UNKNOWN_AGE
                && !contact.equals(unknownAgeContacts.get(contact.getPosition()))
                && hasProbeSlot(source)
                && isAuthentic(announcement)) {
            probeAnnouncer(announcement, source, () -> unknownAgeContacts.put(contact.getPosition(), contact));
        }
        return verdict;
    }

    public void handleAgeQuery(IncomingRequest request, ByteReader reader) {
        RecordKey routerKey = RecordKey.read(reader);
        reader.requireEnd();
        AgeQuery.sendReply(
                request,
                policy.findKnownEntries(routerKey).stream()
                        .mapToLong(Member::getOptInMillis)
                        .min());
    }

    private void addCandidate(Announcement announcement) {
        Member member = announcement.member();
        if (!candidates.isDeferred(member, false)
                && candidates.hasCapacityFor(member)
                && candidates.hasPrefixCapacityFor(member)) {
            candidates.addCandidate(announcement);
        }
    }

    private AdmissionVerdict evaluateAnnouncement(Announcement announcement, @Nullable Endpoint source) {
        if (!context.environment()
                .transport()
                .isPermitted(announcement.member().getContact().endpoint())) {
            return AdmissionVerdict.INVALID;
        }
        AdmissionVerdict verdict = policy.evaluateMember(announcement.member());
        if (verdict != AdmissionVerdict.PROBING) {
            return verdict;
        }
        if (candidates.isDeferred(announcement.member(), source != null)) {
            return AdmissionVerdict.DEFERRED;
        }
        if (!hasProbeSlot(source) || !candidates.hasCapacityFor(announcement.member())) {
            return AdmissionVerdict.BUSY;
        }
        if (!candidates.hasPrefixCapacityFor(announcement.member())) {
            return AdmissionVerdict.PREFIX_FULL;
        }
        return isAuthentic(announcement) ? AdmissionVerdict.PROBING : AdmissionVerdict.INVALID;
    }

    private boolean isAuthentic(Announcement announcement) {
        return announcement.isAuthentic(
                context.getCrypto(), context.getParameters().networkId());
    }

    private boolean hasProbeSlot(@Nullable Endpoint source) {
        if (probedMemberIds.size() >= MAX_PROBE_COUNT) {
            return false;
        }
        return source == null
                || (directSources.size() < MAX_DIRECT_PROBE_COUNT
                        && directSources.stream()
                                        .filter(other -> isSameSource(source, other))
                                        .count()
                                < MAX_PROBE_COUNT_PER_SOURCE);
    }

    private boolean isSameSource(Endpoint first, Endpoint second) {
        return context.getParameters().addressPrefixRules()
                ? first.getAddressPrefix() == second.getAddressPrefix()
                : first.equals(second);
    }

    private void probeAnnouncer(Announcement announcement, @Nullable Endpoint source, Runnable confirmationListener) {
        probedMemberIds.add(announcement.memberId());
        if (source != null) {
            directSources.add(source);
        }
        prober.probeEach(QueryClass.CANDIDATE, List.of(announcement.member()), Member::getContact, (member, result) -> {
            probedMemberIds.remove(announcement.memberId());
            directSources.remove(source);
            if (result.confirmsEntry(announcement)) {
                confirmationListener.run();
            }
        });
    }
}
