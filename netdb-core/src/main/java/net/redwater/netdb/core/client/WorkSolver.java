package net.redwater.netdb.core.client;

import net.redwater.netdb.core.directory.ProofOfWork;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;

/** Finds the proof of work of one store in short slices, between which the router's thread does its other work. */
final class WorkSolver {
    /** About 0.1 ms with SHA instructions, and 1 ms without. */
    private static final int HASHES_PER_SLICE = 1024;

    private static final long SLICE_INTERVAL_MILLIS = 1;

    /** Solving for this many bits takes 256 slices on average. More would take longer than the attempt that a margin can save. */
    static final int MAX_OVERPAID_BITS = 18;

    private final Environment environment;
    private final Runnable solutionListener;
    private StoreQuery query;
    private int solvedBits;
    private int targetBits;
    private int marginBits = 1;
    private long lastNonce;
    private Cancellable timer = Cancellable.NONE;

    WorkSolver(Environment environment, StoreQuery query, Runnable solutionListener) {
        this.environment = environment;
        this.query = query;
        this.solutionListener = solutionListener;
    }

    /** Returns the query with the best solution so far. */
    StoreQuery getQuery() {
        return query;
    }

    /**
     * Unless {@code priceBits} is already paid, searches for more, because the price may rise until the next attempt arrives. The
     * margin doubles whenever the price has overtaken a solution, up to a total of {@link #MAX_OVERPAID_BITS}. Overloaded replicas omit
     * most refusals, so up to that total a paid attempt that has failed counts as overtaken too.
     */
    void solvePrice(int priceBits) {
        boolean mayBeOvertaken = priceBits > 0 && !isSolving() && solvedBits < MAX_OVERPAID_BITS;
        if (priceBits > solvedBits || mayBeOvertaken) {
            marginBits *= solvedBits > 0 && !isSolving() ? 2 : 1;
            int baseBits = Math.max(priceBits, solvedBits);
            int offeredBits = Math.max(baseBits + 1, Math.min(baseBits + marginBits, MAX_OVERPAID_BITS));
            solveBits(Math.min(offeredBits, ProofOfWork.MAX_BITS));
        }
    }

    /** Searches for a solution of at least {@code bits}, without a margin. */
    void solveBits(int bits) {
        targetBits = bits;
        scheduleSlice();
    }

    int getTargetBits() {
        return targetBits;
    }

    boolean isSolving() {
        return solvedBits < targetBits;
    }

    void stop() {
        timer.cancel();
    }

    private void scheduleSlice() {
        timer.cancel();
        timer = environment.scheduler().schedule(SLICE_INTERVAL_MILLIS, this::runSlice);
    }

    private void runSlice() {
        ProofOfWork work = new ProofOfWork(environment.crypto(), query.routingKey(), query.stamp());
        for (int count = 0; count < HASHES_PER_SLICE && isSolving(); count++) {
            int bits = work.countBits(++lastNonce);
            if (bits > solvedBits) {
                solvedBits = bits;
                query = new StoreQuery(query.routingKey(), query.stamp(), lastNonce);
            }
        }
        if (isSolving()) {
            scheduleSlice();
        } else {
            solutionListener.run();
        }
    }
}
