package net.redwater.netdb.core.presence;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Uniform sampling without replacement. */
final class RandomSelection {
    private RandomSelection() {}

    /** Returns up to {@code maxCount} elements that {@code filter} accepts, in random order, testing each at most once. */
    static <T> List<T> selectElements(RandomGenerator random, List<T> elements, int maxCount, Predicate<T> filter) {
        // A Fisher-Yates shuffle that records its swaps, so that a table of thousands is not copied to select a few.
        Map<Integer, T> swappedByIndex = new HashMap<>();
        List<T> selection = new ArrayList<>();
        for (int lastIndex = elements.size() - 1; lastIndex >= 0 && selection.size() < maxCount; lastIndex--) {
            int index = random.nextInt(lastIndex + 1);
            T element = swappedByIndex.getOrDefault(index, elements.get(index));
            swappedByIndex.put(index, swappedByIndex.getOrDefault(lastIndex, elements.get(lastIndex)));
            if (filter.test(element)) {
                selection.add(element);
            }
        }
        return selection;
    }
}
