package net.redwater.netdb.core.exchange;

import java.util.function.Consumer;
import java.util.function.IntPredicate;
import net.redwater.netdb.core.runtime.Cancellable;

/** The channel that sends from this router's own address. Its user can limit the queries that a request adds to its first ones. */
@FunctionalInterface
public interface DirectChannel extends Channel {
    /** Spares and retransmissions are sent only if {@code extraQueryLimit} accepts their number, in addition to the redundancy budget. */
    Cancellable send(Request request, IntPredicate extraQueryLimit, Consumer<Response> callback);

    @Override
    default Cancellable send(Request request, Consumer<Response> callback) {
        return send(request, queryCount -> true, callback);
    }
}
