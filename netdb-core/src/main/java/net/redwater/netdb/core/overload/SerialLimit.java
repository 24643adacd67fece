package net.redwater.netdb.core.overload;

/**
 * Runs one kind of a router's own work one unit at a time while the router has a standing queue (O3). Each identity has few
 * builds, but all of them start together after a restart or an outage. See journal/cold-start.md.
 */
public final class SerialLimit {
    private final Admission admission;
    private int runningCount;

    public SerialLimit(Admission admission) {
        this.admission = admission;
    }

    public boolean mayStart() {
        return runningCount == 0 || !admission.hasStandingQueue();
    }

    public void recordStart() {
        runningCount++;
    }

    public void recordEnd(int count) {
        runningCount -= count;
        assert runningCount >= 0;
    }
}
