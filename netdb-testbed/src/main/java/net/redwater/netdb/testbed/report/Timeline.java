package net.redwater.netdb.testbed.report;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The measured part as consecutive intervals. Long runs have longer intervals, to bound a partial report's size. */
public record Timeline(int durationSeconds, int intervalSeconds, List<IntervalStatistics> intervals) {
    private static final int WINDOW_SECONDS = 10;
    private static final int PREFERRED_MAX_INTERVALS = 150;

    static Timeline create(int durationSeconds) {
        int intervalSeconds = IntStream.of(1, 2, 5)
                .filter(seconds -> durationSeconds <= seconds * PREFERRED_MAX_INTERVALS)
                .findFirst()
                .orElse(WINDOW_SECONDS);
        int intervalCount = (durationSeconds + intervalSeconds - 1) / intervalSeconds;
        return new Timeline(
                durationSeconds,
                intervalSeconds,
                Stream.generate(IntervalStatistics::new).limit(intervalCount).toList());
    }

    /** Returns the interval that contains {@code second}, counted from the start of the measured part. */
    public IntervalStatistics getInterval(int second) {
        return intervals.get(second / intervalSeconds);
    }

    void addAll(Timeline other) {
        for (int index = 0; index < intervals.size(); index++) {
            intervals.get(index).addAll(other.intervals.get(index));
        }
    }

    Window getTotal() {
        return sumIntervals(0, intervals.size());
    }

    /** Returns one window per interval. */
    List<Window> getSteps() {
        return streamWindows(1).toList();
    }

    /** Returns the 10 s window that starts at each interval; a shorter run is a single window. */
    Stream<Window> streamSlidingWindows() {
        return streamWindows(Math.min(WINDOW_SECONDS / intervalSeconds, intervals.size()));
    }

    Window findWorstWindow(Comparator<Window> severity) {
        return streamSlidingWindows().max(severity).orElseThrow();
    }

    private Stream<Window> streamWindows(int intervalCount) {
        return IntStream.rangeClosed(0, intervals.size() - intervalCount)
                .mapToObj(firstIndex -> sumIntervals(firstIndex, intervalCount));
    }

    private Window sumIntervals(int firstIndex, int intervalCount) {
        IntervalStatistics sum = new IntervalStatistics();
        intervals.subList(firstIndex, firstIndex + intervalCount).forEach(sum::addAll);
        int startSecond = firstIndex * intervalSeconds;
        return new Window(startSecond, Math.min(intervalCount * intervalSeconds, durationSeconds - startSecond), sum);
    }
}
