package net.redwater.netdb.core.attestation;

import java.util.function.DoubleSupplier;

/**
 * The rates that a floodfill devotes to hot keys. Each is the lower of what its uplink allows, and what takes about an eighth of a
 * small machine's core. A processor shows its limit only once it is saturated, which is too late (O6), so that part is not measured.
 *
 * @param bytesPerSecond the uplink's current rate
 */
public record KeyCapacity(DoubleSupplier bytesPerSecond) {
    private static final double MAX_DIRECT_RATE = 250;

    private static final double MAX_ATTESTATION_RATE = 300;

    /** A proxy admits more than is planned, while the referrals catch up with a growing crowd. */
    private static final double MAX_ADMITTED_PROXY_RATE = 600;

    /** A reply, and a seventh of a typical record, since one of the replicas that are asked sends it. */
    private static final int DIRECT_ANSWER_WIRE_BYTES = 175;

    /** With the exchange, UDP and IPv4 headers. */
    private static final int ATTESTATION_WIRE_BYTES = AttestReply.BYTES + 58;

    /** The usual 6 attestations, a path, and the headers of the reply and the attachment. */
    static final int PROOF_WIRE_BYTES = 6 * Attestation.BYTES + 220;

    /** Returns the lookups per second above which a key is hot. It leaves room for clients that have yet to learn that. */
    public int getDirectRate() {
        return (int) getRate(0.25, DIRECT_ANSWER_WIRE_BYTES, MAX_DIRECT_RATE);
    }

    /**
     * Returns the lookups per second to plan for each proxy, assuming that it resembles this floodfill. It admits
     * more, because arrivals are random, and a few failed batches multiply them.
     */
    public double getPlannedProxyRate(int recordBytes) {
        return getRate(0.5, PROOF_WIRE_BYTES + recordBytes, MAX_DIRECT_RATE / 2);
    }

    /** Returns the answers per second that a proxy admits, over all keys. */
    double getAdmittedProxyRate(int recordBytes) {
        return getRate(0.7, PROOF_WIRE_BYTES + recordBytes, MAX_ADMITTED_PROXY_RATE);
    }

    /** Returns the attestations per second that a replica divides among proxies, over all keys. */
    double getAttestationRate() {
        return getRate(0.4, ATTESTATION_WIRE_BYTES, MAX_ATTESTATION_RATE);
    }

    private double getRate(double bandwidthFraction, int wireBytes, double maxRate) {
        return Math.min(bandwidthFraction * bytesPerSecond.getAsDouble() / wireBytes, maxRate);
    }
}
