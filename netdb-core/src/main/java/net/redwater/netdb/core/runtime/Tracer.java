package net.redwater.netdb.core.runtime;

/**
 * The host's sink for what a router's work waits for. An event has a {@link Wait} and nothing else, so it cannot reveal a key, a
 * peer or an identity (R11, R12). A tracer must not change what the router does.
 */
@FunctionalInterface
public interface Tracer {
    Tracer NONE = () -> Span.NONE;

    /** Opens a span for the work that the running task is doing. A span needs no closing. */
    Span openSpan();
}
