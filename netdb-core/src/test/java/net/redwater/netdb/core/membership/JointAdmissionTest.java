package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import org.junit.jupiter.api.Test;

/** Floodfills handle one slot at slightly different times, so a poll can show that most have not listed its candidates yet. */
class JointAdmissionTest {
    private static final int FOUNDER_COUNT = 4;
    private static final int CANDIDATE_COUNT = 6;
    private static final long UNKNOWN_POSITION = 1;

    @Test
    void pollsJustAfterAJointListingDoNotPostponeTheAdmission() {
        MembershipCluster cluster = MembershipCluster.start(FOUNDER_COUNT, CANDIDATE_COUNT);
        cluster.getNetwork().setDelayFunction(datagram -> 1);
        cluster.getRouters(FOUNDER_COUNT, FOUNDER_COUNT + CANDIDATE_COUNT).forEach(MembershipRouter::optIn);
        List<MembershipRouter> pendingFounders = new ArrayList<>(cluster.getRouters(0, FOUNDER_COUNT));
        cluster.advanceTime(MembershipCluster.PROBATION_MILLIS - SlotSchedule.LISTING_LEAD_MILLIS - 5000);

        for (int elapsedMillis = 0; !pendingFounders.isEmpty(); elapsedMillis++) {
            assertThat(elapsedMillis).as("milliseconds until the listing").isLessThan(20_000);
            cluster.advanceTime(1);
            for (MembershipRouter founder : List.copyOf(pendingFounders)) {
                if (founder.getMembership().getWriteTables().size() > 1) {
                    pendingFounders.remove(founder);
                    // An unknown target causes an early poll.
                    founder.getMembership().resolveRelayedTarget(UNKNOWN_POSITION);
                }
            }
        }

        cluster.waitForAgreement(
                FOUNDER_COUNT + CANDIDATE_COUNT, SlotSchedule.LISTING_LEAD_MILLIS + SlotSchedule.SLOT_MILLIS);
    }
}
