package net.redwater.netdb.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Enumerates every set of replicas, as a mask in which bit i is the replica at position i. */
class QuorumPolicyTest {
    /** Two groups of {@code groupSize} that share {@code overlap} members. Shared seniors are the closest seniors. */
    record Layout(int groupSize, int overlap) {
        ReplicaGroups createGroups() {
            return new ReplicaGroups(createGroup(0), createGroup(groupSize - overlap));
        }

        int getClosestMask() {
            return (1 << groupSize) - 1;
        }

        int getSeniorMask() {
            return getClosestMask() << (groupSize - overlap);
        }

        /** Returns the minimal sets that satisfy {@code rule}, having checked that every superset satisfies it too. */
        int[] findMinimalSets(BiPredicate<ReplicaGroups, Predicate<Contact>> rule) {
            ReplicaGroups groups = createGroups();
            int memberCount = 2 * groupSize - overlap;
            boolean[] results = new boolean[1 << memberCount];
            for (int mask = 0; mask < results.length; mask++) {
                results[mask] = rule.test(groups, createPredicate(mask));
            }
            IntPredicate hasSufficientSubset = mask -> IntStream.range(0, memberCount)
                    .anyMatch(index -> (mask >> index & 1) == 1 && results[mask ^ 1 << index]);
            assertThat(IntStream.range(0, results.length)
                            .filter(mask -> !results[mask] && hasSufficientSubset.test(mask)))
                    .isEmpty();
            int[] minimalSets = IntStream.range(0, results.length)
                    .filter(mask -> results[mask] && !hasSufficientSubset.test(mask))
                    .toArray();
            assertThat(minimalSets).isNotEmpty();
            return minimalSets;
        }

        private List<Contact> createGroup(int firstPosition) {
            return IntStream.range(firstPosition, firstPosition + groupSize)
                    .mapToObj(position ->
                            new Contact(new RecordKey(position, 0, 0, 0), new byte[32], Endpoint.ofIpv4(1, 1)))
                    .toList();
        }
    }

    /** Every overlap of two full groups, and the networks of 3 to 7 floodfills, in which both groups are all of them. */
    static Stream<Layout> listLayouts() {
        return Stream.concat(
                IntStream.rangeClosed(0, 8).mapToObj(overlap -> new Layout(8, overlap)),
                IntStream.rangeClosed(3, 7).mapToObj(size -> new Layout(size, size)));
    }

    @ParameterizedTest
    @MethodSource("listLayouts")
    void everyReadIntersectsEverySave(Layout layout) {
        int[] saves = layout.findMinimalSets(QuorumPolicy::isSave);
        int[] reads = layout.findMinimalSets(QuorumPolicy::isRead);

        assertThat(findMinSharedCount(saves, reads, -1)).isEqualTo(1);
        assertThat(findMinSharedCount(saves, saves, -1)).as("two saves").isPositive();
        assertThat(IntStream.of(saves).map(Integer::bitCount).min().orElseThrow())
                .isGreaterThanOrEqualTo(3);
    }

    @ParameterizedTest
    @MethodSource("listLayouts")
    void confirmedQuorumsAreQuorumsAndShareAnHonestMemberAndAWitness(Layout layout) {
        ReplicaGroups groups = layout.createGroups();
        int[] saves = layout.findMinimalSets(QuorumPolicy::isConfirmedSave);
        int[] reads = layout.findMinimalSets(QuorumPolicy::isConfirmedRead);

        assertThat(IntStream.of(saves)).allMatch(mask -> QuorumPolicy.isSave(groups, createPredicate(mask)));
        assertThat(IntStream.of(reads)).allMatch(mask -> QuorumPolicy.isRead(groups, createPredicate(mask)));
        assertThat(findMinSharedCount(saves, reads, layout.getClosestMask()))
                .isGreaterThan((layout.groupSize() - 1) / 3);
        assertThat(findMinSharedCount(saves, reads, layout.getSeniorMask())).isPositive();
    }

    @ParameterizedTest
    @MethodSource("listLayouts")
    void seniorQuorumIsAReadAndSharesAnHonestMemberWithEveryConfirmedSave(Layout layout) {
        int[] reads = layout.findMinimalSets((groups, answered) ->
                QuorumPolicy.getGroupReadQuorum(groups.senior()).isMet(answered));
        int[] saves = layout.findMinimalSets(QuorumPolicy::isConfirmedSave);

        assertThat(IntStream.of(reads))
                .allMatch(mask -> QuorumPolicy.isRead(layout.createGroups(), createPredicate(mask)));
        assertThat(findMinSharedCount(saves, reads, -1)).isGreaterThan((layout.groupSize() - 1) / 3);
    }

    @ParameterizedTest
    @MethodSource("listLayouts")
    void everyRepairReadIntersectsEveryWideSave(Layout layout) {
        int[] saves = layout.findMinimalSets((groups, acknowledged) ->
                QuorumPolicy.isSave(groups, acknowledged) && QuorumPolicy.isWide(groups, acknowledged));
        int[] reads = layout.findMinimalSets(QuorumPolicy::isRepairRead);

        assertThat(findMinSharedCount(saves, reads, -1)).isPositive();
    }

    @ParameterizedTest
    @MethodSource("listLayouts")
    void confirmedSavesAndSavesWithToleratedFaultsAreWide(Layout layout) {
        ReplicaGroups groups = layout.createGroups();
        int minCorrectCount = layout.groupSize() - (layout.groupSize() - 1) / 3;
        int[] correctSets = layout.findMinimalSets((unused, isCorrect) -> Stream.of(groups.closest(), groups.senior())
                .allMatch(group -> group.stream().filter(isCorrect).count() >= minCorrectCount));
        int[] confirmedSaves = layout.findMinimalSets(QuorumPolicy::isConfirmedSave);

        assertThat(IntStream.concat(IntStream.of(correctSets), IntStream.of(confirmedSaves)))
                .allMatch(mask -> QuorumPolicy.isWide(groups, createPredicate(mask)));
    }

    @Test
    void majorityOfOneGroupIsAReadOnlyIfItIsReadyInThatGroup() {
        ReplicaGroups groups = new Layout(8, 8).createGroups();

        for (int groupMask : List.of(ReplicaGroups.CLOSEST_GROUP, ReplicaGroups.SENIOR_GROUP)) {
            assertThat(QuorumPolicy.isSingleGroupRead(groups, member -> member.getPosition() < 5 ? groupMask : 0))
                    .isTrue();
            assertThat(QuorumPolicy.isSingleGroupRead(groups, member -> member.getPosition() < 4 ? groupMask : 0))
                    .isFalse();
        }
        assertThat(QuorumPolicy.isSingleGroupRead(
                        groups,
                        member -> member.getPosition() < 4 ? ReplicaGroups.CLOSEST_GROUP : ReplicaGroups.SENIOR_GROUP))
                .isFalse();
    }

    @Test
    void tableOfFewerThanThreeSavesNothingAndIsReadOnlyFromAllMembers() {
        ReplicaGroups pair = new Layout(2, 2).createGroups();

        assertThat(QuorumPolicy.isSave(pair, member -> true)).isFalse();
        assertThat(QuorumPolicy.isRead(pair, createPredicate(0b01))).isFalse();
        assertThat(QuorumPolicy.isRead(pair, createPredicate(0b11))).isTrue();
        assertThat(QuorumPolicy.isRead(new Layout(0, 0).createGroups(), member -> true))
                .isFalse();
    }

    private static Predicate<Contact> createPredicate(int mask) {
        return member -> (mask >> member.getPosition() & 1) == 1;
    }

    private static int findMinSharedCount(int[] firstSets, int[] secondSets, int countedMask) {
        int minCount = Integer.MAX_VALUE;
        for (int first : firstSets) {
            for (int second : secondSets) {
                minCount = Math.min(minCount, Integer.bitCount(first & second & countedMask));
            }
        }
        return minCount;
    }
}
