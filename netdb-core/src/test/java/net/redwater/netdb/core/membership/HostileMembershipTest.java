package net.redwater.netdb.core.membership;

import static net.redwater.netdb.core.membership.MembershipCluster.ESTABLISHMENT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.BridgedDatagrams;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.admission.AdmissionVerdict;
import net.redwater.netdb.core.membership.maintenance.Gossip;
import net.redwater.netdb.core.membership.probe.ProbeReply;
import net.redwater.netdb.core.membership.roster.Announcement;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.PeerTime;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.runtime.ClockJump;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;

class HostileMembershipTest {
    private static final int FOUNDER_COUNT = 10;

    private final MembershipCluster cluster = MembershipCluster.start(FOUNDER_COUNT, 2);
    private final CryptoSuite crypto = cluster.getNetwork().getCrypto();
    private final List<Floodfill> founders = cluster.getRouter(0).getFloodfills();

    @Test
    void falseDepartureReportsRemoveNoOne() {
        Gossip gossip = new Gossip(
                List.of(),
                founders.stream()
                        .map(founder -> new Gossip.DepartureReport(founder.getPosition(), 0, true))
                        .toList(),
                cluster.getWallMillis() + Duration.ofDays(1).toMillis());
        List<Endpoint> recipients = new ArrayList<>();
        RequestHandler liar = request -> {
            boolean probe =
                    MembershipMessage.read(RequestType.createReader(request.getPayload())) == MembershipMessage.PROBE;
            if (!probe) {
                recipients.add(request.getSource());
            }
            request.reply(
                    new ProbeReply(
                                    false,
                                    new PeerTime(cluster.getWallMillis(), true, ClockJump.NONE),
                                    Long.MAX_VALUE,
                                    0,
                                    1)
                            .encode(),
                    probe ? null : gossip.encode());
        };
        cluster.getRouters(0, 3)
                .forEach(router -> router.overrideHandler(liar, MembershipMessage.PROBE, MembershipMessage.GET_GOSSIP));
        cluster.getNetwork().setLossProbability(0.02);

        assertFoundersOnlyThroughout(100_000);
        cluster.getRouter(5).crash();
        assertFoundersOnlyThroughout(20_000);
        cluster.getRouter(5).start();
        assertFoundersOnlyThroughout(100_000);

        assertThat(recipients).contains(cluster.getRouter(9).getHost().getEndpoint());
    }

    @Test
    void liarsThatWinANarrowPollAreOutvotedByTheWidePoll() {
        List<Floodfill> falseTable = cluster.createUnreachableFloodfills(30);
        cluster.getRouters(0, 3).forEach(router -> LyingVoter.install(cluster, router, falseTable));

        assertFoundersOnlyThroughout(600_000);
    }

    @Test
    void liarsThatServeFalseRostersSlowlyExpireNoTable() {
        cluster.getRouters(7, 10)
                .forEach(router -> router.overrideHandler(
                        new SlowVoter(cluster, router.getContact().getPosition()),
                        MembershipMessage.POLL,
                        MembershipMessage.GET_MANIFEST,
                        MembershipMessage.GET_PAGE));

        cluster.assertThroughout(
                200_000,
                router -> assertThat(router.getMembership().isWritable()).isTrue());
    }

    @Test
    void liarsThatWinANarrowPollCannotAddASingleEntry() {
        MembershipCluster largerCluster = MembershipCluster.start(20, 60);
        List<Floodfill> expected = largerCluster.getRouter(0).getFloodfills();
        List<Floodfill> falseTable = new ArrayList<>(expected);
        falseTable.addAll(largerCluster.createUnreachableFloodfills(1));
        // The liars are 3 of the 5 voters in 0.9% of about 1,000 polls.
        largerCluster.getRouters(3, 6).forEach(router -> LyingVoter.install(largerCluster, router, falseTable));

        largerCluster.assertThroughout(
                300_000, router -> assertThat(router.getFloodfills()).isEqualTo(expected));
    }

    @Test
    void liveRouterCanNeitherBackdateItsAgeNorSkipProbation() {
        long nowMillis = cluster.getWallMillis();
        long activationMillis = SlotSchedule.getEarliestActivationMillis(nowMillis);
        MembershipRouter backdater = cluster.getRouter(10);
        MembershipRouter skipper = cluster.getRouter(11);

        assertThat(announceLive(backdater, nowMillis - 1_000_000, activationMillis))
                .isEqualTo(AdmissionVerdict.UNKNOWN_AGE.encode());
        assertThat(announceLive(skipper, nowMillis, activationMillis)).isEqualTo(AdmissionVerdict.INVALID.encode());

        assertFoundersOnlyThroughout(ESTABLISHMENT_MILLIS);
    }

    @Test
    void announcementSignedByAnotherKeyCannotMoveAMember() {
        MembershipRouter attacker = cluster.getRouter(10);
        Floodfill victim = cluster.getDefinition().founders().get(5);
        Contact hijacked = new Contact(
                victim.contact().routerKey(),
                attacker.getContact().encryptionKey(),
                attacker.getHost().getEndpoint());

        byte[] verdict = announceLive(attacker, new Member(victim, 0).withContact(hijacked));

        assertThat(verdict).isEqualTo(AdmissionVerdict.INVALID.encode());
        assertFoundersOnlyThroughout(60_000);
    }

    /** The source of such a query is the bridge's address, so its sender could pass for that floodfill. */
    @Test
    void announcementThroughABridgeGetsNoVerdict() {
        MembershipRouter sender = cluster.getRouter(10);
        byte[] payload = createFalseAnnouncement(0);
        assertThat(sendRequest(sender, payload)).isNotEmpty();

        cluster.getNetwork().setFilter(datagram -> {
            if (datagram.source().equals(sender.getHost().getEndpoint()) && datagram.getType() == DatagramType.QUERY) {
                byte[] query = datagram.bytes();
                byte[] bridgedQuery = BridgedDatagrams.rewriteDatagram(query, BridgedDatagrams.readQueryId(query), 0);
                System.arraycopy(bridgedQuery, 0, query, 0, query.length);
            }
            return true;
        });

        assertThat(sendRequest(sender, payload)).isEmpty();
    }

    @Test
    void candidatesAreCappedPerAddressPrefix() {
        for (int port = 1; port <= 12; port++) {
            Endpoint endpoint = Endpoint.ofIpv4(0xc0a80001, port);
            cluster.addRouter(cluster.getNetwork().addHost(endpoint)).start().optIn();
            cluster.advanceTime(6000);
        }
        MembershipRouter outsider = cluster.getRouter(10).optIn();
        cluster.advanceTime(10_000);

        assertThat(cluster.getRouter(0).getMembership().getStatus().candidatePositions())
                .hasSize(8 + 1)
                .contains(outsider.getContact().getPosition());
    }

    @Test
    void hundredThousandFalseAnnouncementsRemoveNoOneLeaveNoStateAndKeepNoOneOut() {
        List<MembershipRouter> attackers = IntStream.range(0, 41)
                .mapToObj(index -> cluster.addRouter().start())
                .toList();
        MembershipRouter candidate = cluster.getRouter(10);

        for (int index = 0; index < 100_000; index++) {
            byte[] payload = createFalseAnnouncement(index);
            Contact target = cluster.getRouter(index % FOUNDER_COUNT).getContact();
            // Cancelling saves the retransmissions and the decryption of the reply.
            attackers
                    .get(index % attackers.size())
                    .getChannel()
                    .send(Request.createSingle(target, payload, 1000), response -> {})
                    .cancel();
            if (index % 100 == 0) {
                cluster.advanceTime(50);
            }
            if (index == 20_000) {
                candidate.optIn();
            }
        }

        assertThat(cluster.getRouter(0).getHost().getCounterValue("membership_refused_announcements"))
                .isGreaterThan(8000);
        // Every probe in progress has one timer, and nothing else is kept for an unverified announcement.
        assertThat(cluster.getNetwork().getScheduler().getPendingTaskCount()).isLessThan(150 * FOUNDER_COUNT);
        for (MembershipRouter floodfill : cluster.getRouters(0, FOUNDER_COUNT)) {
            assertThat(floodfill.getFloodfills()).isEqualTo(founders);
            assertThat(floodfill.getIsolationEndCount()).isZero();
            assertThat(floodfill.getStoredRows().keySet())
                    .extracting(key -> (char) key[0])
                    .doesNotHaveDuplicates()
                    .isSubsetOf('c', 'e', 'm', 'o', 'v');
            assertThat(floodfill.getMembership().getStatus().candidatePositions())
                    .isSubsetOf(candidate.getContact().getPosition());
        }
        cluster.waitForAgreement(FOUNDER_COUNT + 1, ESTABLISHMENT_MILLIS);
        assertThat(candidate.getFloodfills()).containsAll(founders);
    }

    /** Returns, in turn, an announcement that never answers, that backdates its age, or that claims a founder's address. */
    private byte[] createFalseAnnouncement(int index) {
        RouterIdentity identity = cluster.createIdentity();
        long optInMillis =
                cluster.getWallMillis() - (index % 3 == 1 ? Duration.ofDays(400).toMillis() : 0);
        Endpoint endpoint =
                index % 3 == 2 ? founders.get(index % 7).contact().endpoint() : Endpoint.ofIpv4(index << 12, 1);
        long activationMillis =
                SlotSchedule.roundUpToSlot(cluster.getWallMillis() + MembershipCluster.PROBATION_MILLIS);
        return createAnnouncePayload(
                identity, new Member(new Floodfill(Contact.of(identity, endpoint), optInMillis), activationMillis));
    }

    private byte[] announceLive(MembershipRouter router, long optInMillis, long activationMillis) {
        return announceLive(router, new Member(new Floodfill(router.getContact(), optInMillis), activationMillis));
    }

    /** Makes {@code router} announce {@code member} and confirm it in probes. Returns a floodfill's verdict. */
    private byte[] announceLive(MembershipRouter router, Member member) {
        router.overrideHandler(
                request -> request.reply(
                        new ProbeReply(
                                        false,
                                        new PeerTime(cluster.getWallMillis(), true, ClockJump.NONE),
                                        Long.MAX_VALUE,
                                        member.computeId(crypto),
                                        0)
                                .encode(),
                        null),
                MembershipMessage.PROBE);
        return sendRequest(router, createAnnouncePayload(router.getIdentity(), member));
    }

    private byte[] sendRequest(MembershipRouter router, byte[] payload) {
        List<Response.Reply> replies = new ArrayList<>();
        router.getChannel()
                .send(
                        Request.createSingle(cluster.getRouter(0).getContact(), payload, 1000),
                        response -> replies.addAll(response.replies()));
        cluster.waitUntil(() -> !replies.isEmpty(), 1000);
        return replies.get(0).payload();
    }

    private byte[] createAnnouncePayload(RouterIdentity identity, Member member) {
        Announcement announcement =
                Announcement.sign(crypto, MembershipCluster.PARAMETERS.networkId(), identity, member);
        return MembershipMessage.ANNOUNCE
                .createWriter()
                .writeBytes(announcement.encoding())
                .toByteArray();
    }

    private void assertFoundersOnlyThroughout(long durationMillis) {
        cluster.assertThroughout(
                durationMillis, router -> assertThat(router.getFloodfills()).isEqualTo(founders));
    }
}
