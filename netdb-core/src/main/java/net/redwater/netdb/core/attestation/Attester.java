package net.redwater.netdb.core.attestation;

import java.util.HashSet;
import java.util.Set;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;

/** A replica's side of attestation: signs its answers, and divides a part of its bandwidth among the proxies that ask. */
public final class Attester {
    private static final double BANDWIDTH_FRACTION = 0.4;

    /** With the exchange, UDP and IPv4 headers. */
    private static final int REPLY_WIRE_BYTES = AttestReply.BYTES + 58;

    /** The signature doubles the processor time of a reply. */
    private static final int QUERIES_PER_ATTESTATION = 2;

    private static final int MAX_BATCHER_COUNT = 4096;

    /** One proxy's sequence of batches for one key. */
    private record Batcher(Endpoint proxy, RoutingKey routingKey) {}

    private final Environment environment;
    private final long networkId;
    private final SigningKeyPair keyPair;
    private final double repliesPerMilli;
    private final Set<Batcher> batchers = new HashSet<>();
    private int previousBatcherCount;
    private long periodIndex;

    public Attester(Environment environment, long networkId, SigningKeyPair keyPair, double bandwidthBytesPerMilli) {
        this.environment = environment;
        this.networkId = networkId;
        this.keyPair = keyPair;
        repliesPerMilli = bandwidthBytesPerMilli * BANDWIDTH_FRACTION / REPLY_WIRE_BYTES;
    }

    /** Returns the bytes per millisecond at which attestations take as much processor time as {@code queriesPerSecond}. */
    public static double computeEquivalentBandwidth(int queriesPerSecond) {
        return queriesPerSecond / 1000.0 / QUERIES_PER_ATTESTATION * REPLY_WIRE_BYTES / BANDWIDTH_FRACTION;
    }

    /** Returns the reply payload that attests to {@code answer}, which must have been read after the challenge arrived. */
    public byte[] createReply(Endpoint proxy, Challenge challenge, DirectoryReply.Answer answer) {
        int batcherCount = countBatchers(new Batcher(proxy, challenge.routingKey()));
        return new AttestReply(
                        Attestation.sign(environment.crypto(), networkId, keyPair, challenge, answer),
                        BatchWindow.clampMillis((long) (batcherCount / repliesPerMilli)))
                .encode();
    }

    /** Every busy batcher asks once per longest window, so unlike a rate, this count does not depend on the interval. */
    private int countBatchers(Batcher batcher) {
        long currentIndex = Math.floorDiv(environment.clock().getMonotonicMillis(), BatchWindow.MAX_MILLIS);
        if (currentIndex != periodIndex) {
            previousBatcherCount = currentIndex == periodIndex + 1 ? batchers.size() : 0;
            periodIndex = currentIndex;
            batchers.clear();
        }
        if (batchers.size() < MAX_BATCHER_COUNT) {
            batchers.add(batcher);
        }
        return Math.max(previousBatcherCount, batchers.size());
    }
}
