package net.redwater.netdb.core.membership;

import static net.redwater.netdb.core.membership.MembershipCluster.ESTABLISHMENT_MILLIS;
import static net.redwater.netdb.core.membership.MembershipCluster.RETURN_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.redwater.netdb.core.membership.admission.AdmissionVerdict;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits on admissions per slot and on floodfills per address prefix. */
class AdmissionLimitTest {
    private static final int MAX_COUNT_PER_SLOT = 32;
    private static final int MAX_COUNT_PER_PREFIX = 16;

    @Test
    void massJoinIsSpreadOverSlots() {
        MembershipCluster cluster = MembershipCluster.start(20, 80);
        cluster.getRouters(20, 100).forEach(MembershipRouter::optIn);

        assertEstablishmentIsPaced(cluster, 100);
    }

    private static void assertEstablishmentIsPaced(MembershipCluster cluster, int expectedSize) {
        MembershipRouter observer = cluster.getRouter(0);
        for (int slot = 0, size = observer.getFloodfills().size(); size < expectedSize; slot++) {
            assertThat(slot).as("slots until all are established").isLessThan(35);
            cluster.advanceTime(SlotSchedule.SLOT_MILLIS);
            assertThat(observer.getFloodfills().size() - size).isBetween(0, MAX_COUNT_PER_SLOT);
            size = observer.getFloodfills().size();
        }

        cluster.waitForAgreement(expectedSize, SlotSchedule.MAX_VIEW_LAG_MILLIS);
    }

    @Test
    void volunteerReportsItsDeferralUntilItIsAdmitted() {
        MembershipCluster cluster = MembershipCluster.start(10, 1);
        List<MembershipRouter> founders = cluster.getRouters(0, 10);
        founders.forEach(founder -> founder.overrideHandler(
                request -> request.reply(AdmissionVerdict.DEFERRED.encode(), null), MembershipMessage.ANNOUNCE));
        Membership volunteer = cluster.getRouter(10).optIn().getMembership();

        cluster.advanceTime(90_000);
        assertThat(volunteer.findProblem()).contains("defer this router's admission");

        founders.forEach(MembershipRouter::restoreHandler);
        cluster.waitUntil(() -> volunteer.findProblem() == null, 30_000);
    }

    @Test
    void membersThatReturnTogetherKeepTheirAges() {
        MembershipCluster cluster = MembershipCluster.start(60, 0);
        List<MembershipRouter> volunteers = IntStream.range(0, 40)
                .mapToObj(index -> cluster.addRouter().start().optIn())
                .toList();
        cluster.waitForAgreement(100, 2 * ESTABLISHMENT_MILLIS);
        List<Floodfill> entries = cluster.getRouter(0).getFloodfills();
        volunteers.forEach(volunteer -> volunteer.getMembership().optOut());
        cluster.waitForAgreement(60, 300_000);

        volunteers.forEach(MembershipRouter::optIn);

        cluster.waitForAgreement(100, 3 * RETURN_MILLIS);
        assertThat(cluster.getRouter(0).getFloodfills()).isEqualTo(entries);
    }

    /** Successors copy records from a removed replica only when its contact is proven (bug 720). */
    @Test
    void returnedMembersAreProvenWithoutWaitingForASlot() {
        MembershipCluster cluster = MembershipCluster.start(100, 0);
        List<MembershipRouter> remaining = cluster.getRouters(0, 30);
        List<MembershipRouter> returning = cluster.getRouters(30, 100);
        returning.forEach(router -> router.getMembership().optOut());
        cluster.waitForAgreement(30, 600_000);

        returning.forEach(MembershipRouter::optIn);

        cluster.waitUntil(
                () -> remaining.stream()
                        .allMatch(floodfill -> returning.stream()
                                .map(MembershipRouter::getContact)
                                .allMatch(contact -> contact.equals(
                                        floodfill.getMembership().findCandidate(contact.getPosition())))),
                SlotSchedule.GOSSIP_MILLIS);
        assertEstablishmentIsPaced(cluster, 100);
    }

    @ParameterizedTest(name = "IPv{0}")
    @ValueSource(ints = {4, 6})
    void prefixHoldsABoundedNumberOfFloodfills(int ipVersion) {
        IntFunction<Endpoint> toEndpoint = index -> ipVersion == 4
                ? Endpoint.ofIpv4(0xc0a80001 + (index << Byte.SIZE), 7000)
                : new Endpoint(0x20010db8_00000000L + ((long) index << Short.SIZE), 1, 7000);
        MembershipCluster cluster = MembershipCluster.start(10, 0);
        List<MembershipRouter> volunteers = IntStream.range(0, MAX_COUNT_PER_PREFIX)
                .mapToObj(index -> cluster.addRouter(cluster.getNetwork().addHost(toEndpoint.apply(index))))
                .toList();
        for (int count = 8; count <= MAX_COUNT_PER_PREFIX; count += 8) {
            volunteers
                    .subList(count - 8, count)
                    .forEach(volunteer -> volunteer.start().optIn());
            cluster.waitForAgreement(10 + count, 2 * ESTABLISHMENT_MILLIS);
        }

        // Neither a newcomer nor a founder that moves takes the place of a member that keeps its age.
        volunteers.get(0).crash();
        MembershipRouter newcomer = cluster.addRouter(cluster.getNetwork().addHost(toEndpoint.apply(100)))
                .start()
                .optIn();
        MembershipRouter founder = cluster.getRouter(9);
        founder.moveToHost(cluster.getNetwork().addHost(toEndpoint.apply(101)));
        founder.start().optIn();
        cluster.advanceTime(3 * ESTABLISHMENT_MILLIS);
        cluster.waitForAgreement(8 + MAX_COUNT_PER_PREFIX, 1000);
        assertThat(List.of(newcomer, founder))
                .allSatisfy(router ->
                        assertThat(router.getMembership().findProblem()).contains("address prefix"));

        // The former member returns, and another moves within the prefix.
        volunteers.get(0).restart();
        MembershipRouter mover = volunteers.get(1);
        mover.moveToHost(cluster.getNetwork().addHost(toEndpoint.apply(102)));
        mover.start().optIn();
        cluster.waitForAgreement(9 + MAX_COUNT_PER_PREFIX, 2 * RETURN_MILLIS);
        assertThat(cluster.getRouter(0).getFloodfills())
                .extracting(Floodfill::contact)
                .containsAll(
                        volunteers.stream().map(MembershipRouter::getContact).toList());
        assertThat(volunteers).allMatch(router -> router.getMembership().findProblem() == null);
    }
}
