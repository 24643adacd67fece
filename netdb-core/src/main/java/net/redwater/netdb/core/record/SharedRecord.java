package net.redwater.netdb.core.record;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A service's record as its active hosts see it: the signer's entry points, and those that it carries for other hosts (T13).
 *
 * @param record has the signer's entry points, and the options and readers of the whole record
 * @param label identifies the signer among the service's hosts, or is {@link #NO_LABEL}
 */
public record SharedRecord(ServiceRecord record, int label, List<HostEntries> otherHosts) {
    /** The label of a single publish, whose entry points no other host carries. */
    public static final int NO_LABEL = 0;

    /** Set in the label of a primary. The same host signs without it as a standby. */
    public static final int PRIMARY_BIT = 1;

    /** The entry points of the host with {@code label}. Each has an expiry. */
    public record HostEntries(int label, List<EntryPoint> entryPoints) {
        public boolean isPrimary() {
            return (label & PRIMARY_BIT) != 0;
        }

        /** Returns whether one of the entry points has the gateway and the tunnel ID of one of {@code others}. */
        public boolean overlaps(List<EntryPoint> others) {
            return entryPoints.stream().anyMatch(entryPoint -> containsTunnel(others, entryPoint));
        }

        public long getLastExpiryMillis() {
            return entryPoints.stream()
                    .mapToLong(EntryPoint::expiresAtMillis)
                    .max()
                    .orElse(0);
        }
    }

    /**
     * T13: returns whether a record carries the other hosts of the newest one. Another key may be stolen, and a host has given its entry points
     * only for the readers of that record.
     */
    public static boolean carriesOtherHosts(boolean isSameKey, boolean addsReaders) {
        return isSameKey && !addsReaders;
    }

    /**
     * Returns {@code record} with the live entry points of the other {@code hosts}. If they exceed the limits of a record, each host gets one in
     * turn: the signer first, then those that expire last.
     *
     * @param maxBytes the limit of {@link ServiceRecord#getSignedSize}
     */
    public static SharedRecord merge(
            ServiceRecord record, int label, List<HostEntries> hosts, long wallTimeMillis, int maxBytes) {
        List<HostEntries> candidates = Stream.concat(
                        Stream.of(new HostEntries(label, record.entryPoints())),
                        hosts.stream()
                                .map(host -> new HostEntries(
                                        host.label,
                                        host.entryPoints.stream()
                                                .filter(entryPoint -> wallTimeMillis < entryPoint.expiresAtMillis()
                                                        && !containsTunnel(record.entryPoints(), entryPoint))
                                                .toList()))
                                .sorted(Comparator.comparingLong(HostEntries::getLastExpiryMillis)
                                        .reversed()))
                .toList();
        int[] counts = allocateEntryPoints(
                candidates,
                maxBytes - record.getSignedSize() + record.entryPoints().size() * EntryPoint.BYTES);
        return new SharedRecord(
                new ServiceRecord(
                        record.entryPoints().subList(0, counts[0]), record.options(), record.authorizedClients()),
                label,
                IntStream.range(1, counts.length)
                        .filter(index -> counts[index] > 0)
                        .mapToObj(index -> new HostEntries(
                                candidates.get(index).label,
                                List.copyOf(candidates.get(index).entryPoints.subList(0, counts[index]))))
                        .toList());
    }

    /** Returns the entry points of all hosts, in the order of the encoding. */
    List<EntryPoint> getAllEntryPoints() {
        List<EntryPoint> entryPoints = new ArrayList<>(record.entryPoints());
        otherHosts.forEach(host -> entryPoints.addAll(host.entryPoints));
        return entryPoints;
    }

    /** Returns how many entry points each of {@code hosts} keeps. The first is the signer, which needs no row in the list of hosts. */
    private static int[] allocateEntryPoints(List<HostEntries> hosts, int availableBytes) {
        int[] counts = new int[hosts.size()];
        int totalCount = 0;
        int otherHostCount = 0;
        for (int round = 0; round < ServiceRecord.MAX_ENTRY_POINTS; round++) {
            for (int index = 0; index < counts.length && totalCount < ServiceRecord.MAX_ENTRY_POINTS; index++) {
                int newHostCount = otherHostCount + (index > 0 && counts[index] == 0 ? 1 : 0);
                if (counts[index] < hosts.get(index).entryPoints.size()
                        && (totalCount + 1) * EntryPoint.BYTES + SharedRecordCodec.getOverheadBytes(newHostCount)
                                <= availableBytes) {
                    counts[index]++;
                    totalCount++;
                    otherHostCount = newHostCount;
                }
            }
        }
        return counts;
    }

    private static boolean containsTunnel(List<EntryPoint> entryPoints, EntryPoint entryPoint) {
        return entryPoints.stream()
                .anyMatch(other ->
                        other.gateway().equals(entryPoint.gateway()) && other.tunnelId() == entryPoint.tunnelId());
    }
}
