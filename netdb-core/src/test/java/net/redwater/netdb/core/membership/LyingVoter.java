package net.redwater.netdb.core.membership;

import java.util.List;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.membership.poll.Vote;
import net.redwater.netdb.core.membership.roster.Digest;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.PeerTime;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.runtime.ClockJump;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.RequestType;

/** Votes for a false roster, claims that it is fresh, and serves its manifest and pages. */
final class LyingVoter implements RequestHandler {
    private final MembershipCluster cluster;
    private final Roster roster;

    LyingVoter(MembershipCluster cluster, List<Floodfill> floodfills) {
        this.cluster = cluster;
        roster = new MembershipCache().getTrustedRoster(cluster.getNetwork().getCrypto(), floodfills);
    }

    static void install(MembershipCluster cluster, MembershipRouter router, List<Floodfill> floodfills) {
        router.overrideHandler(
                new LyingVoter(cluster, floodfills),
                MembershipMessage.POLL,
                MembershipMessage.GET_MANIFEST,
                MembershipMessage.GET_PAGE);
    }

    static byte[] encodeVote(MembershipCluster cluster, Digest rosterDigest, int pageCount) {
        PeerTime time = new PeerTime(cluster.getWallMillis(), true, ClockJump.NONE);
        return new Vote(Vote.Freshness.FRESH, false, false, time, rosterDigest, pageCount, 0, HotKeyList.EMPTY)
                .encode();
    }

    @Override
    public void handleRequest(IncomingRequest request) {
        ByteReader reader = RequestType.createReader(request.getPayload());
        switch (MembershipMessage.read(reader)) {
            case POLL -> request.reply(encodeVote(cluster, roster.getDigest(), roster.getPageCount()), null);
            case GET_MANIFEST -> request.reply(MembershipMessage.EMPTY_PAYLOAD, roster.getManifest());
            default ->
                request.reply(MembershipMessage.EMPTY_PAYLOAD, Roster.findPage(List.of(roster), Digest.read(reader)));
        }
    }
}
