package net.redwater.netdb.router.monitoring;

/**
 * A router's rates per second, averaged over the last 10 to 20 s.
 *
 * @param lookupsPerSecond lookups by this router's own clients
 * @param answersPerSecond lookup queries that it answered as a floodfill
 * @param busyRepliesPerSecond queries that it refused as a floodfill
 */
public record Load(
        double sentBytesPerSecond,
        double receivedBytesPerSecond,
        double lookupsPerSecond,
        double answersPerSecond,
        double busyRepliesPerSecond) {}
