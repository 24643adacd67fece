package net.redwater.netdb.core.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedIndexTest {
    /** With {@code tieCount} values per key, equal keys span several chunks. */
    @ParameterizedTest
    @ValueSource(ints = {1, 500})
    void randomChangesGiveTheContentOfASortedSet(int tieCount) {
        SplittableRandom random = new SplittableRandom(tieCount);
        SortedIndex<Long> index = SortedIndex.createEmpty(value -> value / tieCount, value -> value);
        TreeSet<Long> expected = new TreeSet<>();
        for (int step = 0; step < 400; step++) {
            Set<Long> previous = Set.copyOf(expected);
            List<Long> removed = RandomSelection.selectElements(random, index, random.nextInt(1 << random.nextInt(11)));
            removed.forEach(expected::remove);
            List<Long> added = random.longs(random.nextInt(1 << random.nextInt(11)), -2000, 2000)
                    .filter(expected::add)
                    .boxed()
                    .toList();
            SortedIndex<Long> changed = index.applyChanges(removed, added);

            assertThat(List.copyOf(changed)).isEqualTo(List.copyOf(expected));
            Set<Long> patched = new HashSet<>(previous);
            index.forEachDifference(
                    changed,
                    (own, other) -> assertThat(own == null ? patched.add(other) : other == null && patched.remove(own))
                            .isTrue());
            assertThat(patched).isEqualTo(expected);
            long key = random.nextLong(-2000, 2000) / tieCount;
            int belowCount = (int)
                    expected.stream().filter(value -> value / tieCount < key).count();
            assertThat(changed.countKeysBelow(key)).isEqualTo(belowCount);
            assertThat(changed.find(key))
                    .isEqualTo(changed.countKeysUpTo(key) > belowCount ? changed.get(belowCount) : null);
            index = changed;
        }
    }

    @Test
    void changeAndDifferenceVisitOnlyTheAffectedChunks() {
        AtomicInteger visitCount = new AtomicInteger();
        record Element(long key, AtomicInteger visitCount) {
            @Override
            public boolean equals(Object other) {
                visitCount.incrementAndGet();
                return other instanceof Element element && key == element.key;
            }

            @Override
            public int hashCode() {
                return Long.hashCode(key);
            }
        }
        List<Element> elements = LongStream.range(0, 50_000)
                .mapToObj(key -> new Element(key, visitCount))
                .toList();
        SortedIndex<Element> index = SortedIndex.<Element>createEmpty(
                        element -> {
                            visitCount.incrementAndGet();
                            return element.key();
                        },
                        element -> 0)
                .applyChanges(List.of(), elements);
        visitCount.set(0);

        List<Element> missing = new ArrayList<>();
        index.forEachDifference(
                index.applyChanges(List.of(elements.get(70)), List.of()), (own, other) -> missing.add(own));

        assertThat(visitCount.get()).isLessThan(200);
        assertThat(missing).containsExactly(elements.get(70));
    }

    @Test
    void repeatedKeyIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> SortedIndex.<Long>createEmpty(value -> value, value -> 0)
                        .applyChanges(List.of(), List.of(1L, 2L, 1L)))
                .withMessageContaining("key of 1 is repeated");
    }
}
