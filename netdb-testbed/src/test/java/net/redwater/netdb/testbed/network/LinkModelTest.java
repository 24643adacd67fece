package net.redwater.netdb.testbed.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinkModelTest {
    private static final long SECOND_MICROS = 1_000_000;

    private final LinkModel idealModel = new LinkModel(1, 0, 0, 0);

    @Test
    void pairwiseDelayIsSymmetricSeededAndUniform() {
        LinkModel model = new LinkModel(7, 20, 200, 0);
        var statistics = IntStream.range(1, 10_000)
                .mapToLong(index -> model.getOneWayDelayMicros(0, index))
                .summaryStatistics();

        assertThat(statistics.getMin()).isBetween(10_000L, 11_000L);
        assertThat(statistics.getMax()).isBetween(99_000L, 100_000L);
        assertThat(statistics.getAverage()).isBetween(54_000.0, 56_000.0);
        assertThat(model.getOneWayDelayMicros(3, 9))
                .isEqualTo(new LinkModel(7, 20, 200, 0).getOneWayDelayMicros(9, 3))
                .isNotEqualTo(new LinkModel(8, 20, 200, 0).getOneWayDelayMicros(3, 9));
    }

    @Test
    void dropsTheConfiguredPercentage() {
        RouterLink link = new LinkModel(1, 0, 0, 2).createLink(0, false, 0);

        long droppedCount = IntStream.range(0, 100_000)
                .filter(index -> link.transmitDatagram(1, 100, index) == RouterLink.DROPPED)
                .count();

        assertThat(droppedCount).isBetween(1_800L, 2_200L);
    }

    @Test
    void missingLinksAreSymmetricAndConcentratedOnAFewRouters() {
        idealModel.setMissingLinks(new MissingLinks(1, 5, 20));

        long[] missingCounts = IntStream.range(0, 1000)
                .mapToLong(index -> IntStream.range(0, 1000)
                        .filter(other ->
                                idealModel.isPartitioned(index, other, 0) && idealModel.isPartitioned(other, index, 0))
                        .count())
                .toArray();

        assertThat(Arrays.stream(missingCounts).filter(count -> count > 30))
                .hasSizeBetween(30, 70)
                .allMatch(count -> count > 150 && count < 250);
    }

    @Test
    void firewalledRouterAcceptsOnlyPeersContactedWithin60Seconds() {
        RouterLink link = idealModel.createLink(0, true, 0);
        link.transmitDatagram(1, 100, 0);

        assertThat(link.acceptsFrom(1, 60 * SECOND_MICROS)).isTrue();
        assertThat(link.acceptsFrom(1, 60 * SECOND_MICROS + 1)).isFalse();
        assertThat(link.acceptsFrom(2, 0)).isFalse();
    }

    @Test
    void uplinkQueuesOneSecondAndDropsTheRest() {
        RouterLink link = idealModel.createLink(0, false, 2_000);

        assertThat(link.transmitDatagram(1, 972, 0)).isEqualTo(SECOND_MICROS / 2);
        assertThat(link.transmitDatagram(1, 972, 0)).isEqualTo(SECOND_MICROS);
        assertThat(link.transmitDatagram(1, 972, 0)).isEqualTo(RouterLink.DROPPED);
        assertThat(link.transmitDatagram(1, 972, SECOND_MICROS / 2)).isEqualTo(SECOND_MICROS);
    }

    @Test
    void partitionSeparatesOnlyTheTwoSidesDuringItsInterval() {
        BitSet members = new BitSet();
        members.set(0, 2);
        idealModel.addPartition(new Partition(members, 10, 20));
        RouterLink member = idealModel.createLink(0, false, 0);

        assertThat(member.transmitDatagram(2, 1, 9)).isZero();
        assertThat(member.transmitDatagram(2, 1, 10)).isEqualTo(RouterLink.DROPPED);
        assertThat(idealModel.createLink(2, false, 0).transmitDatagram(0, 1, 10))
                .isEqualTo(RouterLink.DROPPED);
        assertThat(member.transmitDatagram(1, 1, 10)).isZero();
        assertThat(member.transmitDatagram(2, 1, 20)).isZero();
    }

    @Test
    void rejectsInvalidParameters() {
        assertThatThrownBy(() -> new LinkModel(1, 30, 20, 0)).hasMessageContaining("minRttMillis=30.0");
        assertThatThrownBy(() -> new LinkModel(1, 0, 0, 101)).hasMessageContaining("lossPercent=101.0");
    }
}
