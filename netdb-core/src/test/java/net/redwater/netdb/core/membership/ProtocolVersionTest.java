package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.core.wire.UnsupportedMessageException;
import net.redwater.netdb.core.wire.VersionRange;
import org.junit.jupiter.api.Test;

/** Networks of several releases. */
class ProtocolVersionTest {
    /** With the largest unknown field that an entry may have. */
    private static final Extensions SECOND_RELEASE =
            new VersionRange(1, 2).toExtensions().withField(200, new byte[Extensions.MAX_STORED_BYTES - 6]);

    private static final Extensions THIRD_RELEASE = new VersionRange(2, 3).toExtensions();
    private static final long SPREAD_MILLIS = 90_000;

    @Test
    void versionIsActiveWhileThreeQuartersHaveReachedIt() {
        MembershipCluster cluster = MembershipCluster.start(12, 2);
        Membership oldRouter = cluster.getRouter(13).getMembership();
        FloodfillTable table = oldRouter.getTable();
        MembershipRouter observer = cluster.getRouter(12);
        observer.restartAs(SECOND_RELEASE);

        restartAs(cluster, 0, 8, SECOND_RELEASE);
        cluster.assertThroughout(
                SPREAD_MILLIS,
                router -> assertThat(router.getMembership().getActiveVersion()).isEqualTo(1));
        restartAs(cluster, 8, 9, SECOND_RELEASE);
        cluster.waitUntil(() -> observer.getMembership().getActiveVersion() == 2, SPREAD_MILLIS);
        cluster.assertThroughout(
                SPREAD_MILLIS, router -> assertThat(router.isOperational()).isTrue());
        assertThat(oldRouter.getActiveVersion()).isEqualTo(1);
        restartAs(cluster, 0, 1, Extensions.NONE);
        cluster.waitUntil(() -> observer.getMembership().getActiveVersion() == 1, SPREAD_MILLIS);

        assertThat(oldRouter.getWriteTables())
                .as("tables since the start")
                .singleElement()
                .isSameAs(table);
    }

    /** The roster returns to that of the network file, for which floodfills with erased disks vote too. */
    @Test
    void routersFollowTheDowngradeOfAllFounders() {
        MembershipCluster cluster = MembershipCluster.start(5, 1);
        MembershipRouter observer = cluster.getRouter(5);
        restartAs(cluster, 0, 6, SECOND_RELEASE);
        cluster.waitUntil(() -> observer.getMembership().getActiveVersion() == 2, SPREAD_MILLIS);

        restartAs(cluster, 0, 5, Extensions.NONE);

        cluster.assertThroughout(
                2 * SPREAD_MILLIS,
                router -> assertThat(router.getMembership().isWritable()).isTrue());
        assertThat(observer.getMembership().getActiveVersion()).isEqualTo(1);
    }

    @Test
    void simultaneousUpgradeOfALargeTableCausesNoPageDownload() {
        MembershipCluster cluster = MembershipCluster.start(150, 1);
        Extensions release = new VersionRange(1, 2).toExtensions();
        MembershipRouter observer = cluster.getRouter(150);
        observer.restartAs(release);
        List<IncomingRequest> pageRequests = new ArrayList<>();
        cluster.getRouters(0, 150)
                .forEach(router -> router.observeRequests(pageRequests::add, MembershipMessage.GET_PAGE));

        for (MembershipRouter router : cluster.getRouters(0, 150)) {
            router.restartAs(release);
            cluster.advanceTime(100);
        }
        cluster.waitUntil(() -> observer.getMembership().getActiveVersion() == 2, 300_000 + SPREAD_MILLIS);

        assertThat(pageRequests.size()).as("page requests").isZero();
    }

    @Test
    void olderFloodfillsStoreAndServeUnknownFieldsInPagesThatFit() {
        MembershipCluster cluster = MembershipCluster.start(90, 0);
        for (int index = 3; index < 90; index++) {
            restartAs(cluster, index, index + 1, SECOND_RELEASE);
        }
        cluster.advanceTime(SPREAD_MILLIS);
        restartAs(cluster, 0, 3, Extensions.NONE);
        // Only the seeds, which are older, serve this router.
        MembershipRouter joiner = cluster.addRouter();
        cluster.dropRequests(MembershipMessage.GET_PAGE, List.of(joiner));
        cluster.getRouters(0, 3).forEach(MembershipRouter::restoreHandler);

        joiner.start(membership -> membership.setOwnExtensions(SECOND_RELEASE));
        cluster.waitUntil(joiner::isOperational, SPREAD_MILLIS);

        assertThat(joiner.getMembership().getActiveVersion()).isEqualTo(2);
        cluster.advanceTime(SPREAD_MILLIS);
        byte[] storedRoster = cluster.getRouter(0).getStoredRows().entrySet().stream()
                .filter(row -> row.getKey()[0] == 'r')
                .findFirst()
                .orElseThrow()
                .getValue();
        assertThat(Roster.decodeMembers(storedRoster))
                .filteredOn(member -> member.extensions().equals(SECOND_RELEASE))
                .hasSize(87);
    }

    @Test
    void volunteersWithTheLargestEntriesFitIntoGossipAndBackups() {
        MembershipCluster cluster = MembershipCluster.start(3, 0);
        for (int index = 0; index < 60; index++) {
            cluster.addRouter()
                    .start(membership -> membership.setOwnExtensions(SECOND_RELEASE))
                    .optIn();
        }

        cluster.getRunningRouters().forEach(MembershipRouter::authenticateQueries);
        cluster.waitForAgreement(63, MembershipCluster.ESTABLISHMENT_MILLIS + SPREAD_MILLIS);
        cluster.advanceTime(SPREAD_MILLIS);

        assertThat(cluster.getRouters(3, 63))
                .anyMatch(router -> router.getStoredRows().keySet().stream().anyMatch(key -> key[0] == 'b'));
    }

    @Test
    void releaseIsTooOldWhileMostFloodfillsHaveDroppedItsVersion() {
        MembershipCluster cluster = MembershipCluster.start(8, 1);
        Membership oldRouter = cluster.getRouter(8).getMembership();
        restartAs(cluster, 0, 7, SECOND_RELEASE);
        restartAs(cluster, 0, 4, THIRD_RELEASE);
        cluster.assertThroughout(
                SPREAD_MILLIS,
                router ->
                        assertThat(router.getMembership().findIncompatibility()).isNull());

        restartAs(cluster, 4, 5, THIRD_RELEASE);
        cluster.waitUntil(() -> oldRouter.findIncompatibility() != null, SPREAD_MILLIS);

        assertThat(oldRouter.findIncompatibility()).contains("upgrade required", "version 2 or later");
        assertThat(oldRouter.isReadable()).isFalse();
        cluster.waitUntil(() -> cluster.getRouter(0).getFloodfills().size() == 7, 2 * SPREAD_MILLIS);
        for (int second = 0; second < 200; second++) {
            cluster.advanceTime(1000);
            assertThat(cluster.getRouter(0).findEntry(cluster.getRouter(7))).isNull();
            assertThat(cluster.getRouter(7).isServing()).isFalse();
        }

        restartAs(cluster, 0, 5, SECOND_RELEASE);
        cluster.waitForAgreement(8, 3 * SPREAD_MILLIS);
    }

    @Test
    void routersThatCannotPollLearnOfTheRequiredVersionFromRefusals() {
        MembershipCluster cluster = MembershipCluster.start(20, 1);
        restartAs(cluster, 0, 20, SECOND_RELEASE);
        refusePolls(cluster, 0, 20);
        List<MembershipRouter> oldRouters =
                List.of(cluster.getRouter(20), cluster.addRouter().start());

        cluster.waitUntil(
                () -> oldRouters.stream()
                        .allMatch(router ->
                                router.getMembership().getProtocolStatus().isUpgradeRequired()),
                40_000);

        assertThat(oldRouters).noneMatch(router -> router.getMembership().isReadable());
    }

    @Test
    void minorityThatAloneRepliesRequiresNoUpgrade() {
        MembershipCluster cluster = MembershipCluster.start(20, 1);
        MembershipRouter router = cluster.getRouter(20);
        // One of the three seeds, and a quarter of the table.
        refusePolls(cluster, 2, 7);
        cluster.advanceTime(SPREAD_MILLIS);
        cluster.partition(Stream.concat(cluster.getRouters(2, 7).stream(), Stream.of(router))
                .toList());

        cluster.assertThroughout(
                600_000,
                any -> assertThat(router.getMembership().findIncompatibility()).isNull());
    }

    @Test
    void floodfillsThatDoNotSupportProbesStayListed() {
        MembershipCluster cluster = MembershipCluster.start(12, 0);
        cluster.getRouters(0, 2)
                .forEach(router ->
                        router.overrideHandler(ProtocolVersionTest::refuseAsUnsupported, MembershipMessage.PROBE));

        cluster.assertThroughout(
                300_000, router -> assertThat(router.getFloodfills()).hasSize(12));
    }

    @Test
    void unknownMembershipMessageIsUnsupported() {
        MembershipCluster cluster = MembershipCluster.start(3, 0);
        byte[] payload = RequestType.MEMBERSHIP.createWriter().writeU8(200).toByteArray();
        List<Response> responses = new ArrayList<>();

        cluster.getRouter(0)
                .getChannel()
                .send(Request.createSingle(cluster.getRouter(1).getContact(), payload, 2000), responses::add);
        cluster.advanceTime(300);

        assertThat(responses.get(0).refusals()).singleElement().matches(Response.Refusal::isUnsupported);
    }

    private static void restartAs(MembershipCluster cluster, int startIndex, int endIndex, Extensions release) {
        for (MembershipRouter router : cluster.getRouters(startIndex, endIndex)) {
            router.restartAs(release);
            cluster.waitUntil(router::isOperational, SPREAD_MILLIS);
        }
    }

    private static void refusePolls(MembershipCluster cluster, int startIndex, int endIndex) {
        for (MembershipRouter router : cluster.getRouters(startIndex, endIndex)) {
            router.overrideHandler(ProtocolVersionTest::refuseAsUnsupported, MembershipMessage.POLL);
            router.restartAs(THIRD_RELEASE);
        }
    }

    private static void refuseAsUnsupported(IncomingRequest request) {
        throw new UnsupportedMessageException("retired message");
    }
}
