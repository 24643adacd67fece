package net.redwater.netdb.testbed.trace;

import java.util.function.LongSupplier;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Tracer;
import net.redwater.netdb.core.runtime.Wait;
import org.jspecify.annotations.Nullable;

/**
 * Knows the {@link CausalPath} of the task that one router is running. A datagram passes its path to the datagrams that its handler
 * sends. Timers and storage callbacks start without one, because a single one may serve many calls: the core's spans say which call
 * continues, and what it has waited for. Used on the router's thread only.
 */
public final class PathTracer implements Tracer {
    /** A longer path has outlived its call. Dropping it keeps upkeep traffic from inheriting it forever. */
    private static final long MAX_PATH_MICROS = 60_000_000;

    private static final long NO_TIMER = Long.MAX_VALUE;

    private final int routerIndex;
    private final LongSupplier clockMicros;

    private @Nullable CausalPath path;

    /** The time until which {@code path} accounts. The running task has computed since. */
    private long pathEndMicros;

    private long timerDueMicros = NO_TIMER;

    public PathTracer(int routerIndex, LongSupplier clockMicros) {
        this.routerIndex = routerIndex;
        this.clockMicros = clockMicros;
    }

    /** Makes the rest of the running task the beginning of a call, which was due at {@code scheduledMicros}. */
    public void startCall(long scheduledMicros, long startMicros) {
        path = new CausalPath(routerIndex, scheduledMicros, LatencyParts.NONE)
                .addMicros(LatencyPart.LATE_TIMERS, startMicros - scheduledMicros);
        pathEndMicros = startMicros;
    }

    /** Returns the parts of the call that was due at {@code scheduledMicros} and ends at {@code endMicros}, or none if its path is lost. */
    public LatencyParts findParts(long scheduledMicros, long endMicros) {
        return path != null && path.originIndex() == routerIndex && path.startMicros() == scheduledMicros
                ? path.parts().addMicros(LatencyPart.COMPUTATION, endMicros - pathEndMicros)
                : LatencyParts.NONE;
    }

    /** Returns the path of a datagram that the running task sends at {@code nowMicros}, or null if no call has caused the task. */
    public @Nullable CausalPath findPath(long nowMicros) {
        return path == null || path.parts().getTotalMicros() > MAX_PATH_MICROS
                ? null
                : path.addMicros(LatencyPart.COMPUTATION, nowMicros - pathEndMicros);
    }

    /** Runs the handler of a datagram that arrived with {@code arrivalPath} at {@code arrivalMicros}. */
    public void runDatagramHandler(@Nullable CausalPath arrivalPath, long arrivalMicros, Runnable handler) {
        if (arrivalPath == null) {
            runWithoutPath(handler);
            return;
        }
        long nowMicros = clockMicros.getAsLong();
        runTask(arrivalPath.addMicros(LatencyPart.HOST_QUEUE, nowMicros - arrivalMicros), nowMicros, handler);
    }

    /** Runs the task of a timer. A wait that it ends counts as {@link LatencyPart#LATE_TIMERS} from {@code dueMicros} on. */
    public void runTimer(long dueMicros, Runnable task) {
        timerDueMicros = dueMicros;
        try {
            runWithoutPath(task);
        } finally {
            timerDueMicros = NO_TIMER;
        }
    }

    public void runWithoutPath(Runnable task) {
        runTask(null, 0, task);
    }

    @Override
    public Span openSpan() {
        if (path == null) {
            return Span.NONE;
        }
        long nowMicros = clockMicros.getAsLong();
        return new PathSpan(path.addMicros(LatencyPart.COMPUTATION, nowMicros - pathEndMicros), nowMicros);
    }

    private void runTask(@Nullable CausalPath taskPath, long endMicros, Runnable task) {
        CausalPath outerPath = path;
        long outerEndMicros = pathEndMicros;
        path = taskPath;
        pathEndMicros = endMicros;
        try {
            task.run();
        } finally {
            path = outerPath;
            pathEndMicros = outerEndMicros;
        }
    }

    /** Returns the part for time that no path subdivides. */
    private static LatencyPart getPart(Wait wait) {
        return switch (wait) {
            case CALL_START, PERMIT -> LatencyPart.ORIGIN_WAIT;
            case TUNNEL -> LatencyPart.TUNNEL_WAIT;
            case RETRY_AFTER_SILENCE -> LatencyPart.FURTHER_ATTEMPTS_SILENCE;
            case RETRY_AFTER_RESPONSE -> LatencyPart.FURTHER_ATTEMPTS_RESPONSE;
            case RETRY_AFTER_REFUSAL -> LatencyPart.FURTHER_ATTEMPTS_REFUSAL;
            case VERSION_FSYNC -> LatencyPart.VERSION_FSYNC;
            case CELL_REPAIR -> LatencyPart.CELL_REPAIR;
            case TASK_QUEUE -> LatencyPart.HOST_QUEUE;
            // Only its timer advances a fan-out without a datagram.
            case FIRST_REPLY, QUORUM, ATTACHMENT -> LatencyPart.FAN_OUT_TIMEOUT;
            case PROXY_BATCH -> LatencyPart.PROXY_BATCH;
            case PROXY_ATTESTATION -> LatencyPart.PROXY_ATTESTATION;
            case RECORD_TRANSFER -> LatencyPart.RECORD_TRANSFER;
            case RECORD_FSYNC -> LatencyPart.RECORD_FSYNC;
            case COUNTER_ANNOUNCEMENT -> LatencyPart.COUNTER_ANNOUNCEMENT;
            case CALL_RESULT, RESPONSE -> LatencyPart.UNEXPLAINED;
        };
    }

    private final class PathSpan implements Span {
        private CausalPath spanPath;
        private long spanEndMicros;

        PathSpan(CausalPath spanPath, long spanEndMicros) {
            this.spanPath = spanPath;
            this.spanEndMicros = spanEndMicros;
        }

        @Override
        public void resume(Wait wait, Runnable task) {
            long nowMicros = clockMicros.getAsLong();
            long elapsedMicros = nowMicros - spanEndMicros;
            long lateMicros = nowMicros > timerDueMicros ? Math.min(elapsedMicros, nowMicros - timerDueMicros) : 0;
            continueWith(
                    spanPath.addMicros(getPart(wait), elapsedMicros - lateMicros)
                            .addMicros(LatencyPart.LATE_TIMERS, lateMicros),
                    nowMicros,
                    task);
        }

        @Override
        public void join(Wait wait, Runnable task) {
            if (path != null && path.hasSameCall(spanPath)) {
                continueWith(relabelLinkDelay(path, wait), pathEndMicros, task);
            } else if (path != null
                    && (wait == Wait.CALL_START || wait == Wait.CALL_RESULT)
                    && path.originIndex() == routerIndex
                    && path.startMicros() > spanPath.startMicros()) {
                // A later call's operation has answered this call too.
                LatencyParts parts =
                        path.parts().addMicros(LatencyPart.ORIGIN_WAIT, path.startMicros() - spanPath.startMicros());
                continueWith(new CausalPath(routerIndex, spanPath.startMicros(), parts), pathEndMicros, task);
            } else {
                resume(wait, task);
            }
        }

        /** After a fan-out's first reply, further link delay is the price of the quorum or of the record. Queues keep their parts. */
        private CausalPath relabelLinkDelay(CausalPath input, Wait wait) {
            long excessMicros = input.parts().getMicros(LatencyPart.LINK_DELAY)
                    - spanPath.parts().getMicros(LatencyPart.LINK_DELAY);
            return excessMicros > 0 && (wait == Wait.QUORUM || wait == Wait.ATTACHMENT)
                    ? input.addMicros(LatencyPart.LINK_DELAY, -excessMicros)
                            .addMicros(
                                    wait == Wait.QUORUM ? LatencyPart.QUORUM_WAIT : LatencyPart.RECORD_TRANSFER,
                                    excessMicros)
                    : input;
        }

        private void continueWith(CausalPath newPath, long endMicros, Runnable task) {
            spanPath = newPath;
            spanEndMicros = endMicros;
            runTask(newPath, endMicros, task);
        }
    }
}
