package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.hotkey.HotKeyNotice;
import net.redwater.netdb.core.membership.hotkey.HotKeyPush;
import net.redwater.netdb.core.membership.poll.Vote;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.testing.Datagram;
import net.redwater.netdb.core.wire.DatagramType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sudden crowd reaches the routers between their polls, and false reports or pushes cost a bounded amount (O6). */
class HotKeyPushTest {
    private static final int FOUNDER_COUNT = 60;
    private static final int CROWD_PROXY_COUNT = 128;
    private static final long POLL_MILLIS = 28_000;
    private static final RoutingKey KEY = new RoutingKey(0x1234_5678_0000_0000L, 1);

    private final MembershipCluster cluster = MembershipCluster.start(FOUNDER_COUNT, 10);
    private final List<MembershipRouter> founders = cluster.getRouters(0, FOUNDER_COUNT);
    private final List<MembershipRouter> plainRouters = cluster.getRouters(FOUNDER_COUNT, FOUNDER_COUNT + 10);
    private final MembershipRouter router = plainRouters.get(0);
    private final List<Datagram> pushes = new ArrayList<>();
    private boolean dropsPushes;

    @BeforeEach
    void capturePushesAfterAPoll() {
        cluster.advanceTime(POLL_MILLIS);
        cluster.getNetwork().setFilter(datagram -> {
            boolean isPush = DatagramType.find(datagram.bytes()) == DatagramType.HOT_KEY_PUSH;
            if (isPush) {
                pushes.add(datagram);
            }
            return !(isPush && dropsPushes);
        });
    }

    @Test
    void crowdReachesRoutersWithinASecondAndExpiresWithoutAWitness() {
        founders.get(0).getMembership().reportCrowd(KEY);
        cluster.advanceTime(1000);
        assertThat(countRoutersThatList(CROWD_PROXY_COUNT)).isGreaterThanOrEqualTo(9);

        cluster.advanceTime(30_000 + POLL_MILLIS);
        assertThat(countRoutersThatList(0)).isEqualTo(10);
    }

    @Test
    void witnessCorrectsTheAssumedLevelAndALateReportDoesNotRestoreIt() {
        List<Contact> witnesses =
                router.getMembership().getTable().getReplicas(KEY).getWitnesses();
        Membership witness = founders.stream()
                .filter(founder -> witnesses.contains(founder.getContact()))
                .findFirst()
                .orElseThrow()
                .getMembership();
        founders.get(0).getMembership().reportCrowd(KEY);
        cluster.advanceTime(1000);
        witness.reportHotKey(KEY, 3);
        cluster.advanceTime(4000);
        assertThat(countRoutersThatList(CROWD_PROXY_COUNT)).isGreaterThanOrEqualTo(9);

        witness.reportHotKey(KEY, 7);
        cluster.advanceTime(1000);
        sendCrowdNotice(founders.get(1), KEY);
        cluster.advanceTime(1000);

        assertThat(countRoutersThatList(8)).isGreaterThanOrEqualTo(9);
    }

    @Test
    void reportByARouterThatIsNoFloodfillIsIgnored() {
        sendCrowdNotice(router, KEY);
        cluster.advanceTime(1000);

        assertThat(pushes).isEmpty();
    }

    @Test
    void falseReportsOfAllFloodfillsCauseAtMostOnePushIn20Seconds() {
        for (int second = 0; second < 100; second++) {
            sendCrowdNotice(founders.get(second % FOUNDER_COUNT), new RoutingKey((long) second << 40, 1));
            cluster.advanceTime(1000);
        }

        assertThat(founders)
                .extracting(founder -> founder.getHost().getCounterValue("hot_key_crowds"))
                .allSatisfy(crowdCount -> assertThat(crowdCount).isBetween(6L, 3L + 100 / 20));
    }

    @Test
    void pushesOfThreeVotersOrWithoutTheirSecretsListNoKey() {
        dropsPushes = true;
        founders.get(0).getMembership().reportCrowd(KEY);
        cluster.advanceTime(1000);
        MembershipRouter target = plainRouters.stream()
                .filter(candidate -> getProxyCount(candidate) == 0)
                .findFirst()
                .orElseThrow();
        List<Datagram> authenticPushes = pushes.stream()
                .filter(push -> push.destination().equals(target.getContact().endpoint()))
                .toList();
        int entry = HotKeyPush.decode(authenticPushes.get(0).bytes()).entry();

        for (MembershipRouter founder : founders) {
            LongStream.range(0, 4)
                    .mapToObj(secret -> HotKeyPush.create(cluster.getNetwork().getCrypto(), secret, entry))
                    .forEach(push -> target.getMembership()
                            .handleHotKeyPush(founder.getContact().endpoint(), push.encode()));
            target.getMembership()
                    .handleHotKeyPush(
                            founder.getContact().endpoint(),
                            authenticPushes.get(0).bytes());
        }
        authenticPushes
                .subList(0, 3)
                .forEach(push -> target.getMembership().handleHotKeyPush(push.source(), push.bytes()));
        assertThat(getProxyCount(target)).isZero();

        authenticPushes.forEach(push -> target.getMembership().handleHotKeyPush(push.source(), push.bytes()));
        assertThat(getProxyCount(target)).isEqualTo(CROWD_PROXY_COUNT);
    }

    /** Bug 730. A request through the router's channel has its source and a new session key, as an observer's spoofed one does. */
    @Test
    void pollWithARoutersSourceNeitherRevealsNorInvalidatesItsSecret() {
        Map<Contact, Long> secretsByVoter = new LinkedHashMap<>();
        captureNextPoll()
                .forEach((voter, payload) -> router.getChannel()
                        .send(
                                Request.createSingle(voter, payload, 1000),
                                response -> secretsByVoter.put(
                                        voter,
                                        Vote.decode(response.replies().get(0).payload())
                                                .pushSecret())));
        cluster.advanceTime(300);
        assertThat(secretsByVoter).hasSizeGreaterThanOrEqualTo(5);

        int entry = (int) (KEY.position() >>> Integer.SIZE);
        secretsByVoter.forEach((voter, secret) -> router.getMembership()
                .handleHotKeyPush(
                        voter.endpoint(),
                        HotKeyPush.create(cluster.getNetwork().getCrypto(), secret, entry)
                                .encode()));
        assertThat(getProxyCount(router)).isZero();

        founders.forEach(founder -> founder.getMembership().reportCrowd(KEY));
        cluster.advanceTime(300);
        assertThat(getProxyCount(router)).isEqualTo(CROWD_PROXY_COUNT);
    }

    /** Bug 731. The time of the notice rises until the voters accept it, when it is too old for the peers to which they send it. */
    @Test
    void reportThatExpiresAtOneRoutersVotersStillReachesTheOtherRouters() {
        Set<Contact> voters = captureNextPoll().keySet();
        long maxAgeMillis = MembershipCluster.PARAMETERS.maxClockSkewMillis() + 60_000;

        for (long ageMillis = maxAgeMillis; pushes.isEmpty() && ageMillis > maxAgeMillis - 100; ageMillis--) {
            sendCrowdNotice(founders.get(0), KEY, cluster.getWallMillis() - ageMillis, voters);
            cluster.advanceTime(100);
        }
        cluster.advanceTime(1000);

        assertThat(countRoutersThatList(CROWD_PROXY_COUNT)).isGreaterThanOrEqualTo(9);
    }

    /** Advances to just after the next poll of {@link #router}, and returns its payloads by voter. */
    private Map<Contact, byte[]> captureNextPoll() {
        Map<Contact, byte[]> payloadsByVoter = new LinkedHashMap<>();
        founders.forEach(founder -> founder.observeRequests(
                poll -> {
                    if (poll.getSource().equals(router.getContact().endpoint())) {
                        payloadsByVoter.put(founder.getContact(), poll.getPayload());
                    }
                },
                MembershipMessage.POLL));
        for (long elapsedMillis = 0; payloadsByVoter.isEmpty() && elapsedMillis < POLL_MILLIS; elapsedMillis += 100) {
            cluster.advanceTime(100);
        }
        cluster.advanceTime(1000);
        founders.forEach(MembershipRouter::restoreHandler);
        return payloadsByVoter;
    }

    private long countRoutersThatList(int proxyCount) {
        return plainRouters.stream()
                .filter(plainRouter -> getProxyCount(plainRouter) == proxyCount)
                .count();
    }

    private static int getProxyCount(MembershipRouter plainRouter) {
        return plainRouter.getMembership().getHotKeys().getProxyCount(KEY);
    }

    private void sendCrowdNotice(MembershipRouter signer, RoutingKey key) {
        sendCrowdNotice(
                signer,
                key,
                cluster.getWallMillis(),
                founders.stream().map(MembershipRouter::getContact).toList());
    }

    private void sendCrowdNotice(
            MembershipRouter signer, RoutingKey key, long wallMillis, Collection<Contact> targets) {
        HotKeyNotice notice = HotKeyNotice.sign(
                cluster.getNetwork().getCrypto(),
                MembershipCluster.PARAMETERS.networkId(),
                signer.getIdentity().signingKeyPair(),
                key.position(),
                HotKeyNotice.CROWD,
                wallMillis);
        for (Contact target : targets) {
            router.getChannel().send(Request.createSingle(target, notice.encode(), 1000), response -> {});
        }
    }
}
