package net.redwater.netdb.core.exchange;

/** Serves one type of request on a floodfill. A direct query can be replayed, so handling must be idempotent. */
@FunctionalInterface
public interface RequestHandler {
    /** May throw {@code MalformedMessageException}, which drops the request, or {@code UnsupportedMessageException}, which answers UNSUPPORTED. */
    void handleRequest(IncomingRequest request);
}
