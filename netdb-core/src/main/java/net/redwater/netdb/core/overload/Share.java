package net.redwater.netdb.core.overload;

import net.redwater.netdb.core.runtime.Environment;

/** The bandwidth of one {@link TrafficClass}. */
public final class Share {
    /** The burst that a share may send on its reservation, in milliseconds of the whole uplink. */
    private static final int BURST_MILLIS = 400;

    /**
     * At this multiple of its threshold a class loses even its reservation. The bursts of all classes would otherwise add up
     * to a queue in which every reply misses its timeout, and which the reservations keep from draining.
     */
    private static final double MAX_BACKLOG_RATIO = 4;

    private static final double MAX_FAIR_FRACTION = 1.0 / 8;
    private static final int INITIAL_RESPONSE_BYTES = 600;

    private final Environment environment;
    private final Uplink uplink;
    private final TrafficClass trafficClass;

    /** Counts milliseconds of the whole uplink. */
    private final LeakyBucket reservation;

    private final FairAdmission fairAdmission;
    private final YieldEstimator pullsPerOffer = new YieldEstimator(1);
    private final YieldEstimator bytesPerResponse = new YieldEstimator(INITIAL_RESPONSE_BYTES);

    Share(Environment environment, Uplink uplink, TrafficClass trafficClass) {
        this.environment = environment;
        this.uplink = uplink;
        this.trafficClass = trafficClass;
        fairAdmission = new FairAdmission(environment.random());
        reservation = new LeakyBucket(trafficClass.getReservedFraction(), getNowMillis());
    }

    /** Returns 0 for an idle share, and 1 or more if it can neither use its reservation nor borrow. */
    public double getPressure() {
        return getPressure(1);
    }

    /** Like {@link #getPressure()}, for a request that may use {@code burstFactor} times the reservation's burst. Its rate is the same. */
    public double getPressure(int burstFactor) {
        long nowMillis = getNowMillis();
        if (uplink.isSaturated(nowMillis) && trafficClass != TrafficClass.MEMBERSHIP) {
            return FairAdmission.MAX_PRESSURE;
        }
        // The backlog leaves out a burst of blobs. Refusals have no end, so they would keep that burst queued for ever.
        double backlogMillis = trafficClass == TrafficClass.REFUSAL
                ? uplink.getQueueDelayMillis(nowMillis)
                : uplink.getBacklogMillis(nowMillis);
        double backlogRatio = backlogMillis / trafficClass.getBorrowThresholdMillis();
        if (backlogRatio < 1) {
            // Borrowed bytes do not count against the reservation, which must be usable at once when other classes
            // return.
            reservation.limitLevel(BURST_MILLIS * Math.max(backlogRatio, FairAdmission.TARGET_PRESSURE));
        }
        double pressure = Math.min(backlogRatio, reservation.getLevel(nowMillis) / BURST_MILLIS / burstFactor);
        return trafficClass == TrafficClass.REFUSAL ? pressure : Math.max(pressure, backlogRatio / MAX_BACKLOG_RATIO);
    }

    /** Returns whether the share is at the pressure at which it refuses its heaviest users. */
    public boolean isFull() {
        return getPressure() >= FairAdmission.TARGET_PRESSURE;
    }

    boolean isCongested() {
        return getPressure() >= FairAdmission.CONGESTED_PRESSURE;
    }

    /** Returns whether the share is congested and {@code key} takes over an eighth of it. This precedes refusals. */
    boolean isOverFairShare(long key) {
        return fairAdmission.getKeyFraction(key) > MAX_FAIR_FRACTION
                && fairAdmission.getKeyBytes(key) > MAX_FAIR_FRACTION * BURST_MILLIS * uplink.getBytesPerMilli()
                && isCongested();
    }

    boolean admitRequest(long key, long sourceId, double rank) {
        return fairAdmission.admitRequest(key, sourceId, rank, getPressure(), getNowMillis());
    }

    boolean isExhaustedBy(long key, double minPressure) {
        double pressure = getPressure();
        fairAdmission.recordPressure(pressure, getNowMillis());
        return pressure >= minPressure && isOverFairShare(key);
    }

    void chargeBytes(long key, long sourceId, double byteCount) {
        long nowMillis = getNowMillis();
        reservation.addAmount(byteCount / uplink.getBytesPerMilli(), nowMillis);
        fairAdmission.recordUsage(key, sourceId, byteCount, nowMillis);
    }

    void chargeBlob(long key, long sourceId, double byteCount) {
        uplink.commitBlob(byteCount, getNowMillis());
        chargeBytes(key, sourceId, byteCount);
    }

    /** Counts an offered attachment, and returns how many pulls recent offers have had on average. */
    double recordOffer() {
        return pullsPerOffer.recordCause();
    }

    void recordPull() {
        pullsPerOffer.recordYield(1);
    }

    void reserveResponse() {
        commitBytes(bytesPerResponse.recordCause());
    }

    void releaseResponse(int byteCount) {
        bytesPerResponse.recordYield(byteCount);
        commitBytes(-byteCount);
    }

    private void commitBytes(double byteCount) {
        long nowMillis = getNowMillis();
        uplink.commitBlob(byteCount, nowMillis);
        reservation.addAmount(byteCount / uplink.getBytesPerMilli(), nowMillis);
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
