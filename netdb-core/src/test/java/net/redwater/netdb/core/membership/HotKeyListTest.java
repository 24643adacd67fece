package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.membership.hotkey.HotKeyNotice;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.RoutingKey;
import org.junit.jupiter.api.Test;

/** A key that a witness reports as hot becomes known to routers that have never asked for it (O6). */
class HotKeyListTest {
    private static final int FOUNDER_COUNT = 60;
    private static final long POLL_MILLIS = 28_000;
    private static final RoutingKey KEY = new RoutingKey(0x1234_5678_0000_0000L, 1);

    private final MembershipCluster cluster = MembershipCluster.start(FOUNDER_COUNT, 5);
    private final List<MembershipRouter> plainRouters = cluster.getRouters(FOUNDER_COUNT, FOUNDER_COUNT + 5);
    private final List<Contact> witnesses =
            cluster.getRouter(0).getMembership().getTable().getReplicas(KEY).getWitnesses();
    private final MembershipRouter witness = findFounder(router -> witnesses.contains(router.getContact()));

    @Test
    void reportReachesEveryRouterByItsNextPollAndExpires() {
        witness.getMembership().reportHotKey(KEY, 3);
        cluster.advanceTime(POLL_MILLIS);
        assertListedProxyCount(KEY, 4);

        witness.getMembership().reportHotKey(KEY, 17);
        cluster.advanceTime(POLL_MILLIS);
        assertListedProxyCount(KEY, 32);

        cluster.advanceTime(150_000);
        assertListedProxyCount(KEY, 0);
    }

    @Test
    void floodfillsNameANewKeyInTheirAnswersUntilEveryRouterHasPolled() {
        witness.getMembership().reportHotKey(KEY, 3);
        cluster.advanceTime(1000);
        assertThat(cluster.getRouters(0, FOUNDER_COUNT))
                .filteredOn(router -> router.getMembership().getNewHotKeys().getProxyCount(KEY) == 4)
                .hasSizeGreaterThan(FOUNDER_COUNT - 3);

        cluster.advanceTime(30_000);
        assertThat(cluster.getRunningRouters())
                .allMatch(router -> router.getMembership().getNewHotKeys().equals(HotKeyList.EMPTY));
    }

    @Test
    void keyThatStaysHotCostsOneNoticeAMinute() {
        AtomicInteger noticeCount = new AtomicInteger();
        cluster.getRunningRouters()
                .forEach(router ->
                        router.observeRequests(request -> noticeCount.incrementAndGet(), MembershipMessage.HOT_KEY));

        for (int second = 0; second < 170; second++) {
            witness.getMembership().reportHotKey(KEY, 3);
            cluster.advanceTime(1000);
        }

        assertListedProxyCount(KEY, 4);
        assertThat(noticeCount.get()).isBetween(3 * 4 * FOUNDER_COUNT, 3 * 5 * FOUNDER_COUNT);
    }

    @Test
    void noticeThatIsForgedOutdatedOrNotByAWitnessIsIgnored() {
        MembershipRouter other = findFounder(router -> !witnesses.contains(router.getContact()));
        HotKeyNotice valid = signNotice(witness, cluster.getWallMillis());

        sendToAllFounders(signNotice(other, cluster.getWallMillis()));
        sendToAllFounders(signNotice(witness, cluster.getWallMillis() - 200_000));
        sendToAllFounders(
                new HotKeyNotice(valid.position(), 3, valid.wallMillis(), valid.publicKey(), valid.signature()));
        cluster.advanceTime(POLL_MILLIS);
        assertListedProxyCount(KEY, 0);

        sendToAllFounders(valid);
        cluster.advanceTime(POLL_MILLIS);
        assertListedProxyCount(KEY, 2);
    }

    @Test
    void oneWitnessListsAtMostTwoKeys() {
        List<RoutingKey> keys = LongStream.range(0, 3)
                .mapToObj(index -> new RoutingKey(KEY.position() + (index << 35), 1))
                .toList();

        keys.forEach(key -> witness.getMembership().reportHotKey(key, 3));
        cluster.advanceTime(POLL_MILLIS);

        assertListedProxyCount(keys.get(1), 4);
        assertListedProxyCount(keys.get(2), 0);
    }

    @Test
    void threeOfFiveVotesListNoKey() {
        HotKeyList listing = new HotKeyList(Map.of(0x1234_5678, 0));
        HotKeyList empty = HotKeyList.EMPTY;

        assertThat(empty.applyVotes(List.of(listing, listing, listing, empty, empty)))
                .isEqualTo(empty);
        assertThat(empty.applyVotes(List.of(listing, listing, listing, listing, empty)))
                .isEqualTo(listing);
        assertThat(listing.applyVotes(List.of(empty, empty, empty))).isEqualTo(listing);
    }

    private void assertListedProxyCount(RoutingKey key, int expectedCount) {
        assertThat(plainRouters)
                .extracting(router -> router.getMembership().getHotKeys().getProxyCount(key))
                .containsOnly(expectedCount);
    }

    private MembershipRouter findFounder(Predicate<MembershipRouter> condition) {
        return cluster.getRouters(0, FOUNDER_COUNT).stream()
                .filter(condition)
                .findFirst()
                .orElseThrow();
    }

    private HotKeyNotice signNotice(MembershipRouter signer, long wallMillis) {
        return HotKeyNotice.sign(
                cluster.getNetwork().getCrypto(),
                MembershipCluster.PARAMETERS.networkId(),
                signer.getIdentity().signingKeyPair(),
                KEY.position(),
                0,
                wallMillis);
    }

    private void sendToAllFounders(HotKeyNotice notice) {
        for (MembershipRouter founder : cluster.getRouters(0, FOUNDER_COUNT)) {
            plainRouters
                    .get(0)
                    .getChannel()
                    .send(Request.createSingle(founder.getContact(), notice.encode(), 1000), response -> {});
        }
    }
}
