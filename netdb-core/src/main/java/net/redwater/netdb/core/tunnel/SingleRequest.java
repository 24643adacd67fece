package net.redwater.netdb.core.tunnel;

import java.util.function.BiConsumer;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** One request through a tunnel of its own, so that each has another last relay and another ephemeral key. It closes its pool. */
public final class SingleRequest {
    private static final long TIMEOUT_MILLIS = 10_000;

    @FunctionalInterface
    public interface RequestFactory {
        /** Returns null if there is nothing to send through {@code tunnel}. */
        @Nullable
        Request createRequest(Tunnel tunnel);
    }

    private enum State {
        AWAITING_TUNNEL,
        AWAITING_RESPONSE,
        FINISHED
    }

    private final TunnelPool pool;
    private final RequestFactory requestFactory;
    private final BiConsumer<Tunnel, Response> responseListener;
    private final Runnable endListener;
    private State state = State.AWAITING_TUNNEL;
    private Cancellable demand = Cancellable.NONE;
    private Cancellable timer = Cancellable.NONE;

    /** {@code responseListener} runs unless the tunnel fails or refuses. {@code endListener} runs once in any case, after it. */
    public SingleRequest(
            TunnelPool pool,
            RequestFactory requestFactory,
            BiConsumer<Tunnel, Response> responseListener,
            Runnable endListener) {
        this.pool = pool;
        this.requestFactory = requestFactory;
        this.responseListener = responseListener;
        this.endListener = endListener;
    }

    public void start(Scheduler scheduler) {
        timer = scheduler.schedule(TIMEOUT_MILLIS, () -> finish(() -> {}));
        demand = pool.addDemand(this::sendRequest);
    }

    private void sendRequest() {
        if (state != State.AWAITING_TUNNEL || pool.getTunnels().isEmpty()) {
            return;
        }
        state = State.AWAITING_RESPONSE;
        Tunnel tunnel = pool.getTunnels().get(0);
        Request request = requestFactory.createRequest(tunnel);
        if (request == null) {
            finish(() -> {});
            return;
        }
        tunnel.send(
                request,
                response -> finish(() -> {
                    if (!response.relayBusy()) {
                        responseListener.accept(tunnel, response);
                    }
                }));
    }

    private void finish(Runnable resultTask) {
        if (state != State.FINISHED) {
            state = State.FINISHED;
            timer.cancel();
            demand.cancel();
            pool.close();
            resultTask.run();
            endListener.run();
        }
    }
}
