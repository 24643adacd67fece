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

    private final Environment environment;
    private final Runnable solutionListener;
    private StoreQuery query;
    private int solvedBits;

    /** The bits of the solution that the listener has last been told of, and those that it awaits. */
    private int reportedBits;

    private int awaitedBits;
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
     * Unless {@code priceBits} is already paid, reports a solution of one bit more, because the price may rise until the next attempt
     * arrives. The search continues during that attempt, for a margin that doubles whenever the price has overtaken a solution.
     */
    void solvePrice(int priceBits) {
        if (priceBits > reportedBits) {
            marginBits *= reportedBits > 0 && !isSolving() ? 2 : 1;
            awaitedBits = Math.min(priceBits + 1, ProofOfWork.MAX_BITS);
            targetBits = Math.min(priceBits + marginBits, ProofOfWork.MAX_BITS);
            scheduleSlice();
        }
    }

    /** Returns whether the listener awaits a solution. */
    boolean isSolving() {
        return reportedBits < awaitedBits;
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
        for (int count = 0; count < HASHES_PER_SLICE && solvedBits < targetBits; count++) {
            int bits = work.countBits(++lastNonce);
            if (bits > solvedBits) {
                solvedBits = bits;
                query = new StoreQuery(query.routingKey(), query.stamp(), lastNonce);
            }
        }
        if (solvedBits < targetBits) {
            scheduleSlice();
        }
        if (isSolving() && solvedBits >= awaitedBits) {
            reportedBits = solvedBits;
            solutionListener.run();
        }
    }
}
