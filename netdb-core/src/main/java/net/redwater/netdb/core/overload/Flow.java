package net.redwater.netdb.core.overload;

import net.redwater.netdb.core.wire.Endpoint;

/** The account within a {@link Share} of one key, such as a routing key or a tunnel, and one source. */
public final class Flow {
    /** The rank of a request that involves no other router's admission. */
    public static final double DEFAULT_RANK = 0.5;

    private final Share share;
    private final long key;
    private final long sourceId;
    private final Endpoint source;

    Flow(Share share, long key, long sourceId, Endpoint source) {
        this.share = share;
        this.key = key;
        this.sourceId = sourceId;
        this.source = source;
    }

    /**
     * Returns whether new work may start. Among equal users, a lower {@code rank}, from 0 to 1, is preferred. All targets
     * of a request see the same rank, so they tend to admit the same requests, and their answers add up to quorums.
     */
    public boolean admitRequest(double rank) {
        return share.admitRequest(key, sourceId, rank);
    }

    /** Returns whether this flow's key has filled the share, so that it gets nothing but refusals and what it is owed. */
    public boolean isExhausted() {
        return share.isExhaustedBy(key, 1);
    }

    /** Returns whether even those must be dropped. Refusing a key that obeys refusals keeps it from getting there. */
    public boolean isOverdrawn() {
        return share.isExhaustedBy(key, FairAdmission.MAX_PRESSURE * 2);
    }

    /** Returns whether the share has a queue, although it may still admit every request. */
    public boolean isCongested() {
        return share.isCongested();
    }

    /** Accounts for a datagram that is no blob fragment. */
    public void chargeDatagram(int payloadBytes) {
        share.chargeBytes(key, sourceId, source.getWireBytes(payloadBytes));
    }

    /** Accounts for uploads that are being sent or will be. */
    public void chargeUploads(int uploadBytes, int copyCount) {
        share.chargeBlob(key, sourceId, (double) copyCount * source.getWireBytes(uploadBytes));
    }

    /** Accounts for the expected cost of offering an attachment; most offers are never pulled. */
    public void chargeOffer(int attachmentBytes) {
        share.chargeBlob(key, sourceId, share.recordOffer() * source.getWireBytes(attachmentBytes));
    }

    public void recordPull() {
        share.recordPull();
    }

    /** Adds the expected response to a relayed request to the uplink's backlog. It is sent too late to steer admission. */
    public void reserveResponse() {
        share.reserveResponse();
    }

    /** Follows the sending of a response's datagram, which {@link #reserveResponse} has already counted. */
    public void releaseResponse(int payloadBytes) {
        share.releaseResponse(source.getWireBytes(payloadBytes));
    }
}
