package net.redwater.netdb.testbed.network;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import net.redwater.netdb.core.runtime.SeededRandom;

/** The network-wide link properties. Thread-safe; per-router state is in {@link RouterLink}. */
public final class LinkModel {
    private static final double ONE_WAY_MICROS_PER_RTT_MILLI = 500;

    private final long delaySeed;
    private final long lossSeed;
    private final long minOneWayDelayMicros;
    private final long maxOneWayDelayMicros;
    private final double lossProbability;
    private final List<Partition> partitions = new CopyOnWriteArrayList<>();
    private volatile MissingLinks missingLinks = MissingLinks.NONE;

    /**
     * Creates a model in which each pair of routers has a fixed round-trip time, uniform in the given range.
     *
     * @throws IllegalArgumentException if the range is negative or inverted, or {@code lossPercent} is outside 0 to 100
     */
    public LinkModel(long seed, double minRttMillis, double maxRttMillis, double lossPercent) {
        if (!(minRttMillis >= 0 && minRttMillis <= maxRttMillis)) {
            throw new IllegalArgumentException(
                    "minRttMillis=" + minRttMillis + " must be between 0 and maxRttMillis=" + maxRttMillis);
        }
        if (!(lossPercent >= 0 && lossPercent <= 100)) {
            throw new IllegalArgumentException("lossPercent=" + lossPercent + " must be between 0 and 100");
        }
        this.delaySeed = SeedMixer.deriveSeed(seed, -1);
        this.lossSeed = SeedMixer.deriveSeed(seed, -2);
        this.minOneWayDelayMicros = toOneWayDelayMicros(minRttMillis);
        this.maxOneWayDelayMicros = toOneWayDelayMicros(maxRttMillis);
        this.lossProbability = lossPercent / 100;
    }

    /** Returns the one-way delay of a link whose round-trip time is {@code rttMillis}. */
    public static long toOneWayDelayMicros(double rttMillis) {
        return Math.round(rttMillis * ONE_WAY_MICROS_PER_RTT_MILLI);
    }

    /** Returns the propagation delay between two routers, which is the same in both directions. */
    public long getOneWayDelayMicros(int firstIndex, int secondIndex) {
        long pair = getPairKey(firstIndex, secondIndex);
        long valueCount = maxOneWayDelayMicros - minOneWayDelayMicros + 1;
        return minOneWayDelayMicros + Math.floorMod(SeedMixer.deriveSeed(delaySeed, pair), valueCount);
    }

    /** Returns the lower bound of {@link #getOneWayDelayMicros}. */
    public long getMinOneWayDelayMicros() {
        return minOneWayDelayMicros;
    }

    public void setMissingLinks(MissingLinks missingLinks) {
        this.missingLinks = missingLinks;
    }

    /** Adds a partition. Partitions may overlap; a datagram is dropped if any of them applies when it is sent. */
    public void addPartition(Partition partition) {
        partitions.add(partition);
    }

    /** Removes all partitions, present and future. */
    public void removePartitions() {
        partitions.clear();
    }

    /**
     * Creates the state of one router's connection.
     *
     * @param firewalled whether the router receives only from peers that it recently sent to
     * @param uplinkBytesPerSecond the uplink cap, or 0 for none
     */
    public RouterLink createLink(int routerIndex, boolean firewalled, long uplinkBytesPerSecond) {
        return new RouterLink(
                this,
                routerIndex,
                SeededRandom.create(SeedMixer.deriveSeed(lossSeed, routerIndex)),
                firewalled ? new NatTable() : null,
                uplinkBytesPerSecond > 0 ? new UplinkQueue(uplinkBytesPerSecond) : null);
    }

    static long getPairKey(int firstIndex, int secondIndex) {
        return ((long) Math.min(firstIndex, secondIndex) << Integer.SIZE) | Math.max(firstIndex, secondIndex);
    }

    double getLossProbability() {
        return lossProbability;
    }

    boolean isPartitioned(int firstIndex, int secondIndex, long nowMicros) {
        for (Partition partition : partitions) {
            if (partition.separates(firstIndex, secondIndex, nowMicros)) {
                return true;
            }
        }
        return missingLinks.separates(firstIndex, secondIndex);
    }
}
