package net.redwater.netdb.core.collection;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Uniform sampling without replacement. */
public final class RandomSelection {
    private RandomSelection() {}

    /** Returns up to {@code maxCount} elements in random order. */
    public static <T> List<T> selectElements(RandomGenerator random, List<T> elements, int maxCount) {
        return selectElements(random, elements, maxCount, element -> true);
    }

    /** Returns up to {@code maxCount} elements that {@code filter} accepts, in random order, testing each at most once. */
    public static <T> List<T> selectElements(
            RandomGenerator random, List<T> elements, int maxCount, Predicate<T> filter) {
        // A Fisher-Yates shuffle that records its swaps, so that a table of thousands is not copied to select a few.
        Map<Integer, T> swappedByIndex = new HashMap<>();
        List<T> selection = new ArrayList<>();
        for (int firstIndex = 0; firstIndex < elements.size() && selection.size() < maxCount; firstIndex++) {
            int index = random.nextInt(firstIndex, elements.size());
            T element = swappedByIndex.getOrDefault(index, elements.get(index));
            swappedByIndex.put(index, swappedByIndex.getOrDefault(firstIndex, elements.get(firstIndex)));
            if (filter.test(element)) {
                selection.add(element);
            }
        }
        return selection;
    }
}
