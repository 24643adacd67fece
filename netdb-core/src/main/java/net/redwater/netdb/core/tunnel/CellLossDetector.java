package net.redwater.netdb.core.tunnel;

import java.util.function.LongSupplier;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Detects a relay that discards some cells, from lasting gaps in the last relay's sequence numbers. Links repair
 * ordinary loss. Such a tunnel answers often enough to seem responsive, but completes no response of several cells.
 */
final class CellLossDetector {
    /** One loss in this many cells is tolerated. */
    private static final int CELLS_PER_LOSS = 16;

    private final Scheduler scheduler;
    private final LongSupplier timeoutMillis;
    private final Runnable listener;

    /** Its time is the sequence number. */
    private final LeakyBucket recentLosses = new LeakyBucket(1.0 / CELLS_PER_LOSS, 0);

    private @Nullable Cancellable timer;
    private int highestSequence;

    /** Cells up to this number have arrived or were counted as lost. */
    private int settledSequence;

    /** Missing cells up to this number are lost when the timer fires. */
    private int awaitedSequence;

    private int awaitedCount;
    private int laterMissingCount;

    /** {@code listener} runs when too many cells have been missing for {@code timeoutMillis}. */
    CellLossDetector(Scheduler scheduler, LongSupplier timeoutMillis, Runnable listener) {
        this.scheduler = scheduler;
        this.timeoutMillis = timeoutMillis;
        this.listener = listener;
    }

    /** Called at most once per {@code sequence}, for authentic cells. */
    void recordCell(int sequence) {
        if (sequence > highestSequence) {
            laterMissingCount += sequence - highestSequence - 1;
            highestSequence = sequence;
            awaitMissingCells();
        } else if (sequence > awaitedSequence) {
            laterMissingCount--;
        } else if (sequence > settledSequence) {
            awaitedCount--;
        }
    }

    void stop() {
        if (timer != null) {
            timer.cancel();
        }
    }

    private void awaitMissingCells() {
        if (timer == null && laterMissingCount > 0) {
            awaitedSequence = highestSequence;
            awaitedCount = laterMissingCount;
            laterMissingCount = 0;
            timer = scheduler.schedule(timeoutMillis.getAsLong(), this::handleTimeout);
        }
    }

    private void handleTimeout() {
        // A busy tunnel carries many cells per timeout, and may lose its share of them.
        double toleratedCount = 1 + (double) (highestSequence - awaitedSequence) / CELLS_PER_LOSS;
        settledSequence = awaitedSequence;
        if (recentLosses.addWithinCapacity(awaitedCount, toleratedCount, settledSequence)) {
            timer = null;
            awaitMissingCells();
        } else {
            listener.run();
        }
    }
}
