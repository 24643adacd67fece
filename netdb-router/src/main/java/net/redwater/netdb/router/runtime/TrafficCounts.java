package net.redwater.netdb.router.runtime;

/**
 * A socket's totals since it was opened. Byte counts include IP and UDP headers, as the bandwidth limit does.
 *
 * @param errorCount datagrams lost to a full send queue or a socket error
 */
public record TrafficCounts(
        long sentBytes, long sentDatagrams, long receivedBytes, long receivedDatagrams, long errorCount) {}
