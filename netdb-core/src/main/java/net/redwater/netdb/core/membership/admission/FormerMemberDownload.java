package net.redwater.netdb.core.membership.admission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.admission.FormerMembers.FormerMember;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.routing.Contact;

/**
 * Gives a new floodfill the members that were removed before it opted in. Like the roster, they come from the majority of a random
 * sample of the current table. No announcement causes a download, so an announcer cannot select the sample.
 */
public final class FormerMemberDownload {
    private static final int SAMPLE_SIZE = 15;

    /** Longer than the request's timeout, so at most one is pending. */
    private static final long PAGE_INTERVAL_MILLIS = 10_000;

    private final MembershipContext context;
    private final LocalRoster local;
    private final FormerMembers formerMembers;
    private final Enrollment enrollment;

    /** The same for all pages, because each draw may give a sample with a majority of liars. */
    private List<Contact> peers = List.of();

    private long startPosition;
    private long nextRequestMillis = Long.MIN_VALUE;
    private boolean complete;

    public FormerMemberDownload(
            MembershipContext context, LocalRoster local, FormerMembers formerMembers, Enrollment enrollment) {
        this.context = context;
        this.local = local;
        this.formerMembers = formerMembers;
        this.enrollment = enrollment;
    }

    /** Requests the next page, if that is due. */
    public void handleTick() {
        if (complete || context.getMonotonicMillis() < nextRequestMillis || !local.isFresh() || !isNewFloodfill()) {
            return;
        }
        nextRequestMillis = context.getMonotonicMillis() + PAGE_INTERVAL_MILLIS;
        if (peers.isEmpty()) {
            peers = local.getTable()
                    .drawContacts(
                            context.environment().random(),
                            SAMPLE_SIZE,
                            peer -> peer.getPosition() != context.getOwnPosition());
        }
        byte[] payload = MembershipMessage.GET_FORMER_MEMBERS
                .createWriter()
                .writeLong(startPosition)
                .toByteArray();
        List<Request.Target> targets = Request.Target.createAll(peers, payload);
        if (!targets.isEmpty()) {
            context.channel()
                    .send(
                            new Request(
                                    targets, List.of(), targets.size(), null, false, MembershipContext.TIMEOUT_MILLIS),
                            this::handleResponse);
        }
    }

    private boolean isNewFloodfill() {
        Member ownEntry = enrollment.getEntry();
        return ownEntry != null
                && context.getWallMillis() - ownEntry.getOptInMillis() < FormerMembers.RETENTION_MILLIS
                && !context.isFounder(ownEntry.getPosition());
    }

    private void handleResponse(Response response) {
        int majorityCount = Math.max(2, peers.size() / 2 + 1);
        List<List<FormerMember>> pages = new ArrayList<>();
        for (Response.Reply reply : response.replies()) {
            List<FormerMember> page = context.decodeOrNull(() -> FormerMembers.decodePage(reply));
            if (page != null) {
                pages.add(page);
            }
        }
        if (pages.size() < majorityCount) {
            peers = List.of();
            return;
        }
        List<FormerMember> confirmed = selectConfirmed(pages, majorityCount);
        confirmed.forEach(formerMembers::addIfAbsent);
        long nextPosition = confirmed.stream()
                .map(former -> former.member().getPosition() + 1)
                .max(Long::compareUnsigned)
                .orElse(0L);
        complete = Long.compareUnsigned(nextPosition, startPosition) <= 0;
        startPosition = nextPosition;
    }

    /** Returns the entries that are in {@code majorityCount} pages, each with the latest removal time that so many of them allow. */
    private static List<FormerMember> selectConfirmed(List<List<FormerMember>> pages, int majorityCount) {
        Map<Member, List<FormerMember>> reportsByMember = new LinkedHashMap<>();
        for (List<FormerMember> page : pages) {
            Set<Member> counted = new HashSet<>();
            page.stream()
                    .filter(former -> counted.add(former.member()))
                    .forEach(former -> reportsByMember
                            .computeIfAbsent(former.member(), member -> new ArrayList<>())
                            .add(former));
        }
        return reportsByMember.values().stream()
                .flatMap(reports -> reports.stream()
                        .sorted(Comparator.comparingLong(FormerMember::removalWallMillis)
                                .reversed())
                        .skip(majorityCount - 1)
                        .limit(1))
                .toList();
    }
}
