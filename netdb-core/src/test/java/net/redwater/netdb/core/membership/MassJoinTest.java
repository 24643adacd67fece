package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.document.DocumentVote;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.membership.poll.Vote;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.PeerTime;
import net.redwater.netdb.core.membership.state.SharedSettings;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.runtime.ClockJump;
import org.junit.jupiter.api.Test;

/** What a new router costs the seeds, which all new routers share. */
class MassJoinTest {
    private static final int SEED_COUNT = 3;

    private final MembershipCluster cluster = new MembershipCluster(SEED_COUNT);
    private final List<MembershipRouter> seeds = cluster.getRouters(0, SEED_COUNT);

    @Test
    void newRouterTakesMostPagesFromOtherFloodfillsAndAcceptsNoFalseOne() {
        IntStream.range(SEED_COUNT, 400).forEach(index -> cluster.addRouter());
        List<MembershipRouter> floodfills = cluster.getRouters(0, 400);
        FloodfillTable table = MembershipCluster.startAsTable(floodfills);
        cluster.waitForAgreement(400, 2000);
        List<IncomingRequest> pageRequests = new ArrayList<>();
        seeds.forEach(seed -> seed.observeRequests(pageRequests::add, MembershipMessage.GET_PAGE));

        cluster.waitUntil(cluster.addRouter().start()::isOperational, 3000);

        assertThat(pageRequests).hasSizeBetween(1, 3);

        cluster.getRouters(SEED_COUNT, 400)
                .forEach(liar -> liar.overrideHandler(
                        request -> request.reply(MembershipMessage.EMPTY_PAYLOAD, new byte[87]),
                        MembershipMessage.GET_PAGE));
        MembershipRouter joiner = cluster.addRouter().start();
        cluster.waitUntil(joiner::isOperational, 3000);

        assertThat(joiner.getFloodfills()).isEqualTo(table.getFloodfills());
    }

    @Test
    void newRouterSendsSilentSeedsUnderTwoDatagramsASecond() {
        MembershipRouter joiner = cluster.addRouter().start();

        cluster.advanceTime(30_000);

        assertThat(countSentDatagrams(joiner)).isBetween(15L, 59L);
        assertThat(joiner.getMembership().isIsolated()).isTrue();
        assertThat(joiner.getMembership().isReadable()).isFalse();
    }

    @Test
    void newRoutersBackOffFromOverloadedSeedsButAreNotKeptOut() {
        List<MembershipRouter> joiners = IntStream.range(0, 20)
                .mapToObj(index -> cluster.addRouter().start())
                .toList();
        cluster.advanceTime(2000);
        Roster roster = cluster.getCache()
                .getTrustedRoster(
                        cluster.getNetwork().getCrypto(),
                        cluster.getDefinition().founders());
        byte[] vote = new Vote(
                        Vote.Freshness.FRESH,
                        true,
                        false,
                        new PeerTime(cluster.getWallMillis(), true, ClockJump.NONE),
                        roster.getDigest(),
                        1,
                        0,
                        HotKeyList.EMPTY)
                .encode();
        seeds.forEach(
                seed -> seed.start().overrideHandler(request -> request.reply(vote, null), MembershipMessage.POLL));

        cluster.advanceTime(5000);

        assertThat(joiners).noneMatch(MembershipRouter::isOperational);
        cluster.waitForAgreement(SEED_COUNT, 240_000);
    }

    @Test
    void seedReportsOverloadOnlyDuringABurstOfPolls() {
        seeds.forEach(MembershipRouter::start);
        cluster.advanceTime(1000);

        assertThat(pollSeed(300)).filteredOn(Vote::overloaded).hasSizeBetween(100, 102);
        assertThat(pollSeed(100)).hasSize(100).noneMatch(Vote::overloaded);
    }

    private List<Vote> pollSeed(int pollCount) {
        byte[] payload = MembershipMessage.POLL
                .createWriter()
                .writeInt(SharedSettings.of(cluster.getDefinition()).computeChecksum())
                .writeBytes(new byte[DocumentVote.POLL_PADDING_BYTES])
                .writeU8(0)
                .toByteArray();
        Request request = Request.createSingle(seeds.get(0).getContact(), payload, 1000);
        List<Vote> votes = new ArrayList<>();
        for (int index = 0; index < pollCount; index++) {
            seeds.get(1)
                    .getChannel()
                    .send(
                            request,
                            response -> response.replies().forEach(reply -> votes.add(Vote.decode(reply.payload()))));
        }
        cluster.advanceTime(1000);
        return votes;
    }

    private long countSentDatagrams(MembershipRouter router) {
        return cluster.getNetwork().getCapturedDatagrams().stream()
                .filter(datagram -> datagram.source().equals(router.getHost().getEndpoint()))
                .count();
    }
}
