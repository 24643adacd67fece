package net.redwater.netdb.core.membership.maintenance;

import java.util.List;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.admission.AdmissionControl;
import net.redwater.netdb.core.membership.admission.CandidateRegistry;
import net.redwater.netdb.core.membership.eviction.AuditSuspects;
import net.redwater.netdb.core.membership.roster.Announcement;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * Spreads announcements and departure reports. Gossip is pulled, from the random floodfill that answered a heartbeat, so
 * nobody can send a floodfill more of it than that.
 */
public final class GossipExchange {

    /** This many announcements with IPv6 addresses fit in an attachment. */
    private static final int MAX_FETCH_COUNT = 30;

    private final MembershipContext context;
    private final CandidateRegistry candidates;
    private final AdmissionControl admission;
    private final DepartureTracker departures;
    private final AuditSuspects auditSuspects;
    private Gossip gossip = Gossip.EMPTY;
    private long checksum;
    private long ownMemberId;

    GossipExchange(
            MembershipContext context,
            CandidateRegistry candidates,
            AdmissionControl admission,
            DepartureTracker departures,
            AuditSuspects auditSuspects) {
        this.context = context;
        this.candidates = candidates;
        this.admission = admission;
        this.departures = departures;
        this.auditSuspects = auditSuspects;
    }

    /** Sets what this floodfill tells its peers until the next call. */
    void setGossip(Gossip currentGossip) {
        gossip = currentGossip;
        checksum = gossip.computeChecksum();
    }

    public long getChecksum() {
        return checksum;
    }

    void pullIfDifferent(Contact peer, long peerChecksum) {
        if (peerChecksum == 0 || peerChecksum == checksum) {
            return;
        }
        byte[] payload = MembershipMessage.GET_GOSSIP.createWriter().toByteArray();
        context.fetchAttachment(List.of(peer), payload, Priority.UPKEEP, bytes -> {
            Gossip received = bytes.length == 0 ? null : context.decodeOrNull(() -> Gossip.decode(bytes));
            if (received != null) {
                departures.handleReports(received);
                auditSuspects.handleReports(received.auditReports());
                fetchAnnouncements(peer, received.memberIds());
            }
        });
    }

    public void handleGossipRequest(IncomingRequest request) {
        Gossip share = new Gossip(
                context.drawSample(gossip.memberIds(), Gossip.MAX_ITEM_COUNT),
                gossip.departures(),
                gossip.slotClockMillis(),
                context.drawSample(gossip.auditReports(), Gossip.MAX_AUDIT_REPORT_COUNT));
        request.reply(MembershipMessage.EMPTY_PAYLOAD, share.encode());
    }

    public void handleAnnouncementsRequest(IncomingRequest request, ByteReader reader) {
        ByteWriter writer = new ByteWriter();
        for (int count = reader.readBoundedU8("member ID count", MAX_FETCH_COUNT); count > 0; count--) {
            Announcement announcement = candidates.findRecentAnnouncement(reader.readLong());
            // The requester fetches an omitted one with the next gossip.
            if (announcement != null
                    && writer.getLength() + Short.BYTES + announcement.encoding().length <= Request.MAX_BLOB_BYTES) {
                writer.writeSizedBytes(announcement.encoding());
            }
        }
        reader.requireEnd();
        request.reply(MembershipMessage.EMPTY_PAYLOAD, writer.getLength() == 0 ? null : writer.toByteArray());
    }

    private void fetchAnnouncements(Contact peer, List<Long> memberIds) {
        List<Long> unknownIds = memberIds.stream()
                .filter(memberId -> memberId != ownMemberId && !admission.isKnown(memberId))
                .limit(MAX_FETCH_COUNT)
                .toList();
        if (unknownIds.isEmpty()) {
            return;
        }
        ByteWriter payload = MembershipMessage.GET_ANNOUNCEMENTS.createWriter().writeU8(unknownIds.size());
        unknownIds.forEach(payload::writeLong);
        context.fetchAttachment(List.of(peer), payload.toByteArray(), Priority.UPKEEP, bytes -> {
            List<Announcement> announcements =
                    context.decodeOrNull(() -> Announcement.decodeList(context.getCrypto(), bytes));
            if (announcements != null) {
                announcements.forEach(this::handleAnnouncement);
            }
        });
    }

    private void handleAnnouncement(Announcement announcement) {
        // A router never lists itself: only a poll can tell it that the majority has.
        if (announcement.member().getPosition() == context.getOwnPosition()) {
            ownMemberId = announcement.memberId();
        } else {
            admission.handleAnnouncement(announcement, null);
        }
    }
}
