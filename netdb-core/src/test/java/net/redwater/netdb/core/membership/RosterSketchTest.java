package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.roster.RosterSketch;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RosterSketchTest {
    private final MembershipCluster cluster = new MembershipCluster(3);
    private final CryptoSuite crypto = cluster.getNetwork().getCrypto();
    private final List<Floodfill> floodfills = cluster.createUnreachableFloodfills(2000);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5, 10})
    void sketchRevealsListingsRemovalsAndReplacements(int countPerKind) {
        Roster source = createRoster(floodfills.subList(0, 1000));
        List<Floodfill> changed = new ArrayList<>(floodfills.subList(countPerKind, 1000 + countPerKind));
        changed.subList(0, countPerKind).replaceAll(floodfill -> new Floodfill(floodfill.contact(), -1));
        Roster target = createRoster(changed);
        byte[] encoding = source.getSketch().write(new ByteWriter()).toByteArray();

        RosterDelta delta = RosterSketch.read(new ByteReader(encoding)).findDelta(crypto, target);

        assertThat(delta).isEqualTo(RosterDelta.compute(source, target));
        assertThat(delta.changes()).hasSize(3 * countPerKind);
    }

    @Test
    void tooManyDifferencesGiveNoDelta() {
        RosterSketch sketch = createRoster(floodfills.subList(100, 2000)).getSketch();

        assertThat(sketch.findDelta(crypto, createRoster(floodfills))).isNull();
    }

    @ParameterizedTest
    @CsvSource({"30, false", "100, true"})
    void routerWhoseRosterNoVoterKnowsDownloadsPagesOnlyIfTheSketchFails(int missingCount, boolean pagesExpected) {
        List<IncomingRequest> pageRequests = new ArrayList<>();
        for (MembershipRouter seed : cluster.getRouters(0, 3)) {
            seed.start(membership -> membership.importTable(FloodfillTable.of(floodfills), true));
            seed.observeRequests(pageRequests::add, MembershipMessage.GET_PAGE);
        }
        FloodfillTable share = FloodfillTable.of(floodfills.subList(missingCount, 2000));

        MembershipRouter router = cluster.addRouter().start(membership -> membership.importTable(share, false));
        cluster.waitUntil(router.getMembership()::isReady, 3000);

        assertThat(router.getFloodfills()).isEqualTo(cluster.getRouter(0).getFloodfills());
        assertThat(!pageRequests.isEmpty()).isEqualTo(pagesExpected);
    }

    /** The router's roster is 20 entries away from a version of the seeds, whose 300 later changes take several parts. */
    @Test
    void routerWhoseRosterIsNearAnEarlierVersionDownloadsNoPage() {
        List<IncomingRequest> pageRequests = new ArrayList<>();
        FloodfillTable initialTable = FloodfillTable.of(floodfills.subList(0, 1700));
        for (MembershipRouter seed : cluster.getRouters(0, 3)) {
            seed.start(membership -> membership.importTable(initialTable, true));
            seed.getMembership().importFloodfills(floodfills.subList(1700, 2000), 0);
            seed.observeRequests(pageRequests::add, MembershipMessage.GET_PAGE);
        }
        FloodfillTable share = FloodfillTable.of(floodfills.subList(20, 1700));

        MembershipRouter router = cluster.addRouter().start(membership -> membership.importTable(share, false));
        cluster.waitUntil(router.getMembership()::isReady, 3000);

        assertThat(router.getFloodfills())
                .isEqualTo(floodfills.stream()
                        .sorted(Comparator.comparing(Floodfill::getPosition, Long::compareUnsigned))
                        .toList());
        assertThat(pageRequests).isEmpty();
    }

    private Roster createRoster(List<Floodfill> members) {
        return cluster.getCache().getTrustedRoster(crypto, List.copyOf(members));
    }
}
