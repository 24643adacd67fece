package net.redwater.netdb.core.membership;

import static net.redwater.netdb.core.membership.MembershipCluster.ESTABLISHMENT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class JoinTest {

    private final MembershipCluster cluster = MembershipCluster.start(8, 3);
    private final MembershipRouter observer = cluster.getRouter(8);

    @Test
    void candidateLearnsOfItsListingWithoutWaitingForSilentFloodfills() {
        MembershipCluster cluster = MembershipCluster.start(12, 6);
        List<MembershipRouter> candidates = cluster.getRouters(12, 18);
        candidates.forEach(MembershipRouter::optIn);
        cluster.advanceTime(MembershipCluster.PROBATION_MILLIS - SlotSchedule.LISTING_LEAD_MILLIS - 5000);
        cluster.getRouters(10, 12).forEach(MembershipRouter::crash);
        cluster.waitUntil(
                () -> cluster.getRouter(0).getMembership().getWriteTables().size() > 1, 20_000);

        cluster.advanceTime(3500);

        assertThat(candidates)
                .allMatch(candidate -> candidate.getMembership().getWriteTables().stream()
                        .anyMatch(
                                table -> table.contains(candidate.getIdentity().key())));
    }

    @Test
    void lastRelayLearnsOfAnUnknownTargetWithoutWaitingForSilentFloodfills() {
        MembershipCluster cluster = MembershipCluster.start(12, 10);
        cluster.getRouters(10, 12).forEach(MembershipRouter::crash);
        List<Floodfill> listed = cluster.createUnreachableFloodfills(1);
        long activationMillis = cluster.getWallMillis() + 60_000;
        cluster.getRouters(0, 10).forEach(router -> router.getMembership().importFloodfills(listed, activationMillis));
        Predicate<MembershipRouter> resolvesTarget = relay ->
                relay.getMembership().resolveRelayedTarget(listed.get(0).getPosition()) != null;

        assertThat(cluster.getRouters(12, 22)).noneMatch(resolvesTarget);
        cluster.advanceTime(1000);

        assertThat(cluster.getRouters(12, 22)).allMatch(resolvesTarget);
    }

    @Test
    void candidateIsInNoTableUntilItsProbationEnds() {
        MembershipRouter candidate = cluster.addRouter().start().optIn();

        cluster.assertThroughout(
                MembershipCluster.PROBATION_MILLIS,
                router -> assertThat(router.findEntry(candidate)).isNull());

        MembershipStatus status = candidate.getMembership().getStatus();
        assertThat(status.state()).isEqualTo(FloodfillState.CANDIDATE);
        assertThat(status.probationLeftMillis()).isBetween(1L, 11_000L);
        assertThat(observer.getMembership().getStatus().candidatePositions())
                .containsExactly(candidate.getContact().getPosition());
        cluster.waitForAgreement(9, status.probationLeftMillis());
        assertThat(candidate.getMembership().getState()).isEqualTo(FloodfillState.ESTABLISHED);
    }

    @Test
    void everyReadersTableIsAmongEveryWritersTablesDespiteClockSkew() {
        List<MembershipRouter> routers = cluster.getRunningRouters();
        for (int index = 0; index < routers.size(); index++) {
            routers.get(index).getHost().setClockOffsetMillis((index % 5 - 2) * 10_000L);
        }
        cluster.addRouter().start().optIn();
        cluster.advanceTime(15_000);
        cluster.addRouter().start().optIn();

        cluster.assertThroughout(
                ESTABLISHMENT_MILLIS + 90_000,
                writer -> routers.forEach(
                        reader -> assertThat(writer.getMembership().getWriteTables())
                                .contains(reader.getMembership().getTable())));

        cluster.waitForAgreement(10, 0);
        assertThat(observer.getMembership().getWriteTables()).hasSize(1);
    }

    @Test
    void joinersAgreeOnAges() {
        long optInMillis = cluster.getWallMillis();
        MembershipRouter first = cluster.getRouter(9).optIn();
        cluster.advanceTime(100_000);
        MembershipRouter second = cluster.getRouter(10).optIn();
        cluster.waitForAgreement(10, ESTABLISHMENT_MILLIS);

        MembershipRouter joiner = cluster.addRouter().start();

        cluster.waitForAgreement(10, 2000);
        assertThat(joiner.findEntry(first).optInTimeMillis()).isEqualTo(optInMillis);
        assertThat(joiner.findEntry(second).optInTimeMillis()).isEqualTo(optInMillis + 100_000);
    }

    @Test
    void probationSurvivesARestartOfEveryRouter() {
        long optInMillis = cluster.getWallMillis();
        MembershipRouter candidate = cluster.getRouter(9).optIn();
        cluster.advanceTime(40_000);
        List<MembershipRouter> routers = cluster.getRunningRouters();
        routers.forEach(MembershipRouter::crash);
        cluster.advanceTime(600_000);

        routers.forEach(MembershipRouter::start);

        cluster.waitForAgreement(9, MembershipCluster.RETURN_MILLIS);
        assertThat(observer.findEntry(candidate).optInTimeMillis()).isEqualTo(optInMillis);
    }

    @Test
    void addressChangeKeepsTheAgeAndTheMembership() {
        MembershipRouter floodfill = establishFloodfill();
        long optInMillis = observer.findEntry(floodfill).optInTimeMillis();

        floodfill.moveToNewHost();
        cluster.advanceTime(10_000);
        floodfill.start().optIn();

        cluster.assertThroughout(
                120_000, router -> assertThat(router.findEntry(floodfill)).isNotNull());
        cluster.waitForAgreement(9, 0);
        assertThat(observer.findEntry(floodfill)).isEqualTo(new Floodfill(floodfill.getContact(), optInMillis));
    }

    @Test
    void restartWithAnEmptyDiskKeepsTheAge() {
        MembershipRouter floodfill = establishFloodfill();
        Floodfill expected = observer.findEntry(floodfill);
        floodfill.crash();
        floodfill.getHost().getStorage().eraseTables();
        cluster.advanceTime(40_000);

        floodfill.start().optIn();

        cluster.waitForAgreement(9, 2000);
        cluster.assertThroughout(
                120_000, router -> assertThat(router.findEntry(floodfill)).isEqualTo(expected));
    }

    @Test
    void removedFloodfillReturnsWithItsAgeAfterOneViewLag() {
        MembershipRouter floodfill = establishFloodfill();
        Floodfill expected = observer.findEntry(floodfill);
        floodfill.crash();
        cluster.waitForAgreement(8, 110_000);

        floodfill.start();

        cluster.waitForAgreement(8, 2000);
        cluster.assertThroughout(
                SlotSchedule.MAX_VIEW_LAG_MILLIS,
                router -> assertThat(router.findEntry(floodfill)).isNull());
        cluster.waitForAgreement(9, MembershipCluster.RETURN_MILLIS - SlotSchedule.MAX_VIEW_LAG_MILLIS);
        assertThat(observer.findEntry(floodfill)).isEqualTo(expected);
    }

    @Test
    void removedFloodfillReturnsWithItsAgeFromItsIdentityAlone() {
        MembershipRouter floodfill = establishFloodfill();

        assertReturnsWithItsAge(floodfill, () -> floodfill.getStoredRows().clear());
    }

    @Test
    void removedFloodfillReturnsWithItsAgeAfterMostOthersHaveJoined() {
        assertReturnsWithItsAge(establishFloodfill(), () -> {
            IntStream.range(0, 24).forEach(index -> cluster.addRouter().start().optIn());
            cluster.waitForAgreement(32, ESTABLISHMENT_MILLIS + 10_000);
        });
    }

    @Test
    void removedFloodfillReturnsWithItsAgeFromItsIdentityAloneAfterTwoWavesOfVolunteers() {
        MembershipRouter floodfill = establishFloodfill();
        assertReturnsWithItsAge(floodfill, () -> {
            floodfill.getStoredRows().clear();
            for (int tableSize : List.of(24, 40)) {
                IntStream.range(0, 16)
                        .forEach(index -> cluster.addRouter().start().optIn());
                cluster.waitForAgreement(tableSize, ESTABLISHMENT_MILLIS + 10_000);
            }
        });
    }

    @Test
    @KnownIssue(bug = "31", failure = "entry after the return")
    void removedFloodfillReturnsWithItsAgeAfterMostOthersHaveLostTheirDisks() {
        assertReturnsWithItsAge(establishFloodfill(), () -> {
            for (MembershipRouter founder : cluster.getRouters(0, 6)) {
                founder.crash();
                founder.getHost().getStorage().eraseTables();
                founder.start().optIn();
                cluster.waitForAgreement(8, 60_000);
            }
        });
    }

    @Test
    void removedFounderReturnsWithItsAgeOnTheDatabaseOfAnotherIdentity() {
        MembershipRouter founder = cluster.getRouter(5);
        Floodfill expected = observer.findEntry(founder);
        founder.crash();
        cluster.waitForAgreement(7, 110_000);
        MembershipRouter other = cluster.getRouter(9).optIn();
        cluster.advanceTime(5000);
        other.crash();
        founder.getStoredRows().clear();
        founder.getStoredRows().putAll(other.getStoredRows());

        founder.start(Membership::recordRestart).optIn();

        cluster.waitForAgreement(8, MembershipCluster.RETURN_MILLIS + 2000);
        assertThat(observer.findEntry(founder)).isEqualTo(expected);
    }

    @Test
    void falseAgeFromAMinorityOfTheOlderFloodfillsIsRefusedAndBlocksNoOne() {
        IntStream.range(0, 16).forEach(index -> cluster.addRouter().start().optIn());
        cluster.waitForAgreement(24, ESTABLISHMENT_MILLIS + 10_000);
        cluster.getRouters(4, 8).forEach(MembershipRouter::crash);
        cluster.waitForAgreement(20, 110_000);
        long wallMillis = cluster.getWallMillis();
        byte[] falseAge = new ByteWriter().writeLong(wallMillis - 1_000_000_000).toByteArray();
        cluster.getRouters(0, 3)
                .forEach(liar ->
                        liar.overrideHandler(request -> request.reply(falseAge, null), MembershipMessage.GET_AGE));

        MembershipRouter volunteer =
                cluster.addRouter().start(Membership::recordRestart).optIn();

        cluster.waitForAgreement(21, ESTABLISHMENT_MILLIS + 70_000);
        assertThat(observer.findEntry(volunteer).optInTimeMillis()).isGreaterThan(wallMillis + 2000);
    }

    @Test
    void removedFloodfillReturnsWithItsAgeIfTheRemovedMembersFillSeveralPages() {
        MembershipRouter floodfill = establishFloodfill();
        assertReturnsWithItsAge(floodfill, () -> {
            for (MembershipRouter founder : cluster.getRouters(0, 8)) {
                founder.crash();
                for (long index = 0; index < 120; index++) {
                    // The first positions, so that the returning floodfill is on the third page.
                    storeFormerMember(founder, createEntryAt(floodfill, index));
                }
                founder.restart();
                cluster.advanceTime(10_000);
            }
            establishVolunteers(24, 32);
        });
    }

    @Test
    void olderFloodfillsThatAreAMinorityOfTheTableGrantNoAge() {
        establishVolunteers(16, 24);
        assertFalseAgeIsRefused(cluster.getRouters(0, 6), 24);
    }

    @Test
    void newFloodfillsTakeNoAgeFromAMinorityOfTheTable() {
        MembershipRouter sybil = cluster.addRouter();
        storeFalseAge(cluster.getRouters(0, 3), sybil);
        establishVolunteers(16, 24);
        assertStartsANewProbation(sybil, 24);
    }

    private void establishVolunteers(int volunteerCount, int tableSize) {
        IntStream.range(0, volunteerCount)
                .forEach(index -> cluster.addRouter().start().optIn());
        cluster.waitForAgreement(tableSize, ESTABLISHMENT_MILLIS + 10_000);
    }

    private void assertFalseAgeIsRefused(List<MembershipRouter> liars, int tableSize) {
        MembershipRouter sybil = cluster.addRouter();
        storeFalseAge(liars, sybil);
        assertStartsANewProbation(sybil, tableSize);
    }

    private void storeFalseAge(List<MembershipRouter> liars, MembershipRouter sybil) {
        long falseMillis = cluster.getWallMillis() - 1_000_000_000;
        for (MembershipRouter liar : liars) {
            liar.crash();
            storeFormerMember(liar, new Member(new Floodfill(sybil.getContact(), falseMillis), falseMillis));
            liar.restart();
            cluster.advanceTime(10_000);
        }
    }

    private void assertStartsANewProbation(MembershipRouter sybil, int tableSize) {
        long startMillis = cluster.getWallMillis();

        sybil.start(Membership::recordRestart).optIn();

        cluster.waitForAgreement(tableSize + 1, ESTABLISHMENT_MILLIS + 70_000);
        assertThat(observer.findEntry(sybil).optInTimeMillis()).isGreaterThanOrEqualTo(startMillis);
    }

    private void storeFormerMember(MembershipRouter router, Member member) {
        router.getStoredRows()
                .put(
                        new ByteWriter()
                                .writeU8('f')
                                .writeLong(member.getPosition())
                                .toByteArray(),
                        member.write(new ByteWriter())
                                .writeLong(cluster.getWallMillis())
                                .toByteArray());
    }

    /** Returns an entry with the contact of {@code router}, except for the first 8 bytes of its key. */
    private static Member createEntryAt(MembershipRouter router, long position) {
        byte[] bytes = new Member(new Floodfill(router.getContact(), 1000), 1000)
                .write(new ByteWriter())
                .toByteArray();
        ByteBuffer.wrap(bytes).putLong(position);
        return Member.read(new ByteReader(bytes));
    }

    private void assertReturnsWithItsAge(MembershipRouter floodfill, Runnable afterRemoval) {
        Floodfill expected = observer.findEntry(floodfill);
        floodfill.crash();
        cluster.waitForAgreement(8, 110_000);
        afterRemoval.run();

        floodfill.start(Membership::recordRestart).optIn();
        cluster.advanceTime(ESTABLISHMENT_MILLIS + 70_000);

        assertThat(observer.findEntry(floodfill)).as("entry after the return").isEqualTo(expected);
    }

    @Test
    void candidateWhoseAnnouncementNeverArrivedStartsANewProbation() {
        MembershipRouter candidate = cluster.getRouter(9);
        cluster.partition(List.of(candidate));
        candidate.optIn();
        cluster.advanceTime(200_000);
        long healMillis = cluster.getWallMillis();

        cluster.healPartition();

        cluster.waitForAgreement(9, ESTABLISHMENT_MILLIS + 70_000);
        assertThat(observer.findEntry(candidate).optInTimeMillis()).isGreaterThan(healMillis);
    }

    @Test
    void candidateThatQuitsIsNeverListed() {
        MembershipRouter candidate = cluster.getRouter(9).optIn();
        cluster.advanceTime(30_000);

        candidate.crash();

        cluster.assertThroughout(
                ESTABLISHMENT_MILLIS,
                router -> assertThat(router.getMembership().getWriteTables()).hasSize(1));
    }

    @Test
    void importedFloodfillsStayEstablished() {
        List<MembershipRouter> sybils = cluster.getRouters(9, 11);
        List<Floodfill> entries = sybils.stream()
                .map(sybil -> new Floodfill(sybil.getContact(), 1000))
                .toList();

        cluster.getRunningRouters()
                .forEach(router -> router.getMembership().importFloodfills(entries, cluster.getWallMillis()));

        assertThat(observer.getMembership().getWriteTables())
                .extracting(FloodfillTable::size)
                .containsExactly(8, 10);
        cluster.assertThroughout(
                120_000, router -> assertThat(router.getFloodfills()).containsAll(entries));
        assertThat(sybils).allMatch(sybil -> sybil.getMembership().getState() == FloodfillState.ESTABLISHED);
    }

    private MembershipRouter establishFloodfill() {
        MembershipRouter floodfill = cluster.getRouter(9).optIn();
        cluster.waitForAgreement(9, ESTABLISHMENT_MILLIS);
        return floodfill;
    }
}
