package net.redwater.netdb.testbed.engine;

/**
 * A sequential participant of a simulation. Its methods may be called from its own events, or by the engine's caller
 * between runs. Processes must share no mutable state; they interact through {@link #sendEvent} only.
 */
public final class LogicalProcess {
    static final int INDEX_BITS = 24;

    private final int index;
    private final Shard shard;
    private final long lookaheadMicros;
    private long createdEventCount;

    LogicalProcess(int index, Shard shard, long lookaheadMicros) {
        this.index = index;
        this.shard = shard;
        this.lookaheadMicros = lookaheadMicros;
    }

    /** Returns the virtual time. */
    public long getNowMicros() {
        return shard.getNowMicros();
    }

    /** Processes with equal shard indexes never run concurrently, so they may share scratch buffers. */
    public int getShardIndex() {
        return shard.getIndex();
    }

    /** Runs {@code event} on this process after the delay, at least 0. Events of equal time run in call order. */
    public void scheduleEvent(long delayMicros, Event event) {
        enqueueEvent(index, Math.max(0, delayMicros), event);
    }

    /**
     * Runs {@code event} on the process at {@code destinationIndex} after the delay.
     *
     * @throws IllegalArgumentException if the delay is below the engine's lookahead
     */
    public void sendEvent(int destinationIndex, long delayMicros, Event event) {
        if (delayMicros < lookaheadMicros) {
            throw new IllegalArgumentException(
                    "delayMicros=" + delayMicros + " must be at least lookaheadMicros=" + lookaheadMicros);
        }
        enqueueEvent(destinationIndex, delayMicros, event);
    }

    private void enqueueEvent(int destinationIndex, long delayMicros, Event event) {
        long nowMicros = shard.getNowMicros();
        event.timeMicros = nowMicros + Math.min(delayMicros, Long.MAX_VALUE - nowMicros);
        event.tieBreaker = (createdEventCount++ << INDEX_BITS) | index;
        shard.sendEvent(destinationIndex, event);
    }
}
