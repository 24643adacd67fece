package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.wire.ByteWriter;
import org.junit.jupiter.api.Test;

/** Two of 12 floodfills report a false opt-in time of a new identity to the 5 that have joined recently. */
class AgeWitnessTest {
    private final MembershipCluster cluster = MembershipCluster.start(7, 0);

    AgeWitnessTest() {
        IntStream.range(0, 5).forEach(index -> cluster.addRouter().start().optIn());
        cluster.waitForAgreement(12, MembershipCluster.ESTABLISHMENT_MILLIS + 10_000);
    }

    @Test
    void falseAgeIsRefused() {
        assertFalseAgeIsRefused();
    }

    @Test
    void falseAgeIsRefusedAfterHonestWitnessesHaveBeenReadmitted() {
        removeAndReadmit(cluster.getRouters(2, 4));
        removeAndReadmit(cluster.getRouters(4, 6));

        assertFalseAgeIsRefused();
    }

    private void removeAndReadmit(List<MembershipRouter> floodfills) {
        floodfills.forEach(MembershipRouter::crash);
        cluster.waitForAgreement(12 - floodfills.size(), 110_000);
        floodfills.forEach(MembershipRouter::restart);
        cluster.waitForAgreement(12, MembershipCluster.RETURN_MILLIS + 10_000);
    }

    private void assertFalseAgeIsRefused() {
        long startMillis = cluster.getWallMillis();
        long falseMillis = startMillis - Duration.ofDays(400).toMillis();
        MembershipRouter sybil = cluster.addRouter();
        Member falseEntry = new Member(new Floodfill(sybil.getContact(), falseMillis), falseMillis);
        for (MembershipRouter liar : cluster.getRouters(0, 2)) {
            liar.crash();
            insertFormerMember(liar, falseEntry);
            liar.restart();
        }
        cluster.advanceTime(10_000);

        sybil.start(Membership::recordRestart).optIn();
        cluster.waitForAgreement(13, 900_000);

        assertThat(cluster.getRouters(2, 12))
                .allSatisfy(floodfill -> assertThat(floodfill.findEntry(sybil).optInTimeMillis())
                        .as("opt-in time of the new identity")
                        .isGreaterThanOrEqualTo(startMillis));
    }

    private void insertFormerMember(MembershipRouter floodfill, Member member) {
        floodfill
                .getStoredRows()
                .put(
                        new ByteWriter()
                                .writeU8('f')
                                .writeLong(member.getPosition())
                                .toByteArray(),
                        member.write(new ByteWriter())
                                .writeLong(cluster.getWallMillis())
                                .toByteArray());
    }
}
