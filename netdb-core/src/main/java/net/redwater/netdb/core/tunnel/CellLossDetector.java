package net.redwater.netdb.core.tunnel;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.link.DeadlineTimer;

/**
 * Detects a relay that discards some cells, from lasting gaps in the last relay's sequence numbers. Links repair
 * ordinary loss. Such a tunnel answers often enough to seem responsive, but completes no response of several cells.
 */
final class CellLossDetector {
    /** One loss in this many cells is tolerated. */
    private static final int CELLS_PER_LOSS = 16;

    /** The oldest of more gaps than this has left the link's receive window, so its cells are lost. */
    private static final int MAX_GAP_COUNT = 256;

    private final Clock clock;
    private final LongSupplier timeoutMillis;
    private final Runnable listener;
    private final DeadlineTimer timer;
    private final Deque<Gap> gaps = new ArrayDeque<>(0);

    /** Its time is the sequence number. */
    private final LeakyBucket recentLosses = new LeakyBucket(1.0 / CELLS_PER_LOSS, 0);

    private int highestSequence;

    /** The cells between two that arrived in succession. Those still missing at {@code deadlineMillis} are lost. */
    private static final class Gap {
        final int previousSequence;
        final int nextSequence;
        final long deadlineMillis;
        int missingCount;

        Gap(int previousSequence, int nextSequence, long deadlineMillis) {
            this.previousSequence = previousSequence;
            this.nextSequence = nextSequence;
            this.deadlineMillis = deadlineMillis;
            missingCount = nextSequence - previousSequence - 1;
        }
    }

    /** {@code listener} runs when too many cells have been missing for {@code timeoutMillis}. */
    CellLossDetector(Environment environment, LongSupplier timeoutMillis, Runnable listener) {
        this.timeoutMillis = timeoutMillis;
        this.listener = listener;
        clock = environment.clock();
        timer = new DeadlineTimer(environment, this::countLosses);
    }

    /** Called at most once per {@code sequence}, for authentic cells. */
    void recordCell(int sequence) {
        int previousSequence = highestSequence;
        highestSequence = Math.max(highestSequence, sequence);
        if (sequence > previousSequence + 1) {
            gaps.add(new Gap(previousSequence, sequence, clock.getMonotonicMillis() + timeoutMillis.getAsLong()));
            countLosses();
        } else if (sequence < previousSequence) {
            for (Gap gap : gaps) {
                if (gap.previousSequence < sequence && sequence < gap.nextSequence) {
                    gap.missingCount--;
                }
            }
        }
    }

    void stop() {
        timer.cancel();
    }

    private void countLosses() {
        while (!gaps.isEmpty()) {
            Gap gap = gaps.element();
            if (gap.deadlineMillis > clock.getMonotonicMillis() && gaps.size() <= MAX_GAP_COUNT) {
                timer.setDeadline(gap.deadlineMillis);
                return;
            }
            gaps.remove();
            // A busy tunnel carries many cells per timeout, and may lose its share of them.
            double toleratedCount = 1 + (double) (highestSequence - gap.nextSequence) / CELLS_PER_LOSS;
            if (gap.missingCount > 0
                    && !recentLosses.addWithinCapacity(gap.missingCount, toleratedCount, gap.nextSequence)) {
                listener.run();
                return;
            }
        }
    }
}
