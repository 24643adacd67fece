package net.redwater.netdb.router.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.redwater.netdb.router.monitoring.KeySpaceClusters.Cluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySpaceClustersTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 8, 250, 2500})
    void findsNoClusterAmongUniformPositions(int floodfillCount) {
        for (int trial = 0; trial < 50; trial++) {
            assertThat(KeySpaceClusters.findClusters(
                            generatePositions(floodfillCount, 0), generatePositions(floodfillCount / 10, 0)))
                    .isEmpty();
        }
    }

    @Test
    void findsFreshAndEstablishedSybilsLargestFirst() {
        List<Long> floodfills = new ArrayList<>(generatePositions(2500, 0));
        floodfills.addAll(generatePositions(8, 16));
        List<Long> candidates = new ArrayList<>(generatePositions(100, 0));
        candidates.addAll(generatePositions(60, 16));

        assertThat(KeySpaceClusters.findClusters(floodfills, candidates))
                .extracting(Cluster::memberCount, Cluster::candidateCount, Cluster::prefixBits)
                .containsExactly(tuple(60, 60, 16), tuple(8, 0, 16));
    }

    @Test
    void countsRepeatedPositionOnce() {
        assertThat(KeySpaceClusters.findClusters(List.of(5L), List.of(5L, 5L))).isEmpty();
    }

    private List<Long> generatePositions(int count, int sharedPrefixBits) {
        long target = random.nextLong();
        return random.longs(count)
                .map(bits -> target ^ (bits >>> sharedPrefixBits))
                .boxed()
                .toList();
    }
}
