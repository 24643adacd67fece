package net.redwater.netdb.core.attestation;

import java.util.function.DoubleSupplier;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.runtime.Environment;

/** A replica's side of attestation: signs its answers, and divides its rate of attestations among the proxies that ask. */
public final class Attester {
    /** A proxy learns of a new interval a batch and a round trip late, so a higher gain would oscillate. */
    private static final double BACKLOG_GAIN = 0.5;

    /** A congested uplink or processor has less to spare than the fixed rate. */
    private static final double QUEUE_DELAY_GAIN = 4;

    private final Environment environment;
    private final long networkId;
    private final SigningKeyPair keyPair;
    private final KeyCapacity capacity;
    private final DoubleSupplier queueDelayMillis;

    /** The time by which the replies so far exceed the rate. */
    private final LeakyBucket backlog;

    public Attester(
            Environment environment,
            long networkId,
            SigningKeyPair keyPair,
            KeyCapacity capacity,
            DoubleSupplier queueDelayMillis) {
        this.queueDelayMillis = queueDelayMillis;
        this.environment = environment;
        this.networkId = networkId;
        this.keyPair = keyPair;
        this.capacity = capacity;
        backlog = new LeakyBucket(1, environment.clock().getMonotonicMillis());
    }

    /** Returns the reply payload that attests to {@code answer}, which must have been read after the challenge arrived. */
    public byte[] createReply(Challenge challenge, DirectoryReply.Answer answer) {
        return new AttestReply(
                        Attestation.sign(
                                environment.crypto(),
                                networkId,
                                keyPair,
                                challenge,
                                answer,
                                environment.clock().getWallTimeMillis()),
                        reserveIntervalMillis(answer.referral().proxyCount()))
                .encode();
    }

    /**
     * The key's planned proxies set a minimum before they have all begun to ask. The backlog grows until the interval also
     * allows for other keys' proxies and for those that only retries reach.
     */
    private int reserveIntervalMillis(int proxyCount) {
        long nowMillis = environment.clock().getMonotonicMillis();
        backlog.addWithinCapacity(
                Math.min(BatchWindow.MAX_MILLIS, 1000 / capacity.getAttestationRate()),
                BatchWindow.MAX_MILLIS / BACKLOG_GAIN
                        + Math.min(BatchWindow.MAX_MILLIS, 1000 / capacity.getAttestationRate()),
                nowMillis);
        return BatchWindow.clampMillis((long) Math.max(
                proxyCount * Math.min(BatchWindow.MAX_MILLIS, 1000 / capacity.getAttestationRate()),
                backlog.getLevel(nowMillis) * BACKLOG_GAIN + queueDelayMillis.getAsDouble() * QUEUE_DELAY_GAIN));
    }
}
