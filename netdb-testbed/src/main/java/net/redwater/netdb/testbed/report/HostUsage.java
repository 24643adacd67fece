package net.redwater.netdb.testbed.report;

/**
 * The resources that one host used during the measured part.
 *
 * @param firstRouterIndex the lowest index of its routers, which identifies the host
 * @param busiestFloodfillBytes the most bytes that one of its floodfills sent
 */
public record HostUsage(int firstRouterIndex, long cpuMicros, long busiestFloodfillBytes) {}
