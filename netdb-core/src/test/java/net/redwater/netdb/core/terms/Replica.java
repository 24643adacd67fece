package net.redwater.netdb.core.terms;

import net.redwater.netdb.core.record.Rank;

/**
 * What one floodfill stores under one routing key. The deadlines are ticks of its running time.
 *
 * @param fence the highest term of any claim or record that it has stored
 * @param gapTermNumber the highest term number that a clock gave when the gap opened
 */
record Replica(
        Header record,
        int recordDeadline,
        Rank fence,
        int fenceDeadline,
        Readiness readiness,
        long gapTermNumber,
        int gapTick) {
    enum Readiness {
        READY,
        /** Scheduled to join. It acknowledges, because saves still count in the previous table too. */
        JOINING,
        IN_GAP,
        /** In a gap, after a repair read. */
        REPAIRABLE,
        /** Ready only by a repair. Searches without {@link Scenario.Feature#LIAR_IN_REPAIR} take this for {@link #READY}. */
        REPAIRED
    }

    static final Replica EMPTY = new Replica(Header.NONE, 0, Rank.NONE, 0, Readiness.READY, 0, 0);

    boolean isReady() {
        return readiness == Readiness.READY || readiness == Readiness.REPAIRED;
    }

    /** Returns whether its answers and acknowledgments depend on a repair read. */
    boolean dependsOnRepair() {
        return readiness == Readiness.REPAIRABLE || readiness == Readiness.REPAIRED;
    }

    boolean hasGap() {
        return readiness == Readiness.IN_GAP || readiness == Readiness.REPAIRABLE;
    }

    Replica withRecord(Header newRecord, int deadline) {
        return new Replica(newRecord, deadline, fence, fenceDeadline, readiness, gapTermNumber, gapTick);
    }

    Replica withFence(Rank newFence, int deadline) {
        return new Replica(record, recordDeadline, newFence, deadline, readiness, gapTermNumber, gapTick);
    }

    Replica withReadiness(Readiness newReadiness) {
        return newReadiness == Readiness.READY
                ? new Replica(record, recordDeadline, fence, fenceDeadline, newReadiness, 0, 0)
                : new Replica(record, recordDeadline, fence, fenceDeadline, newReadiness, gapTermNumber, gapTick);
    }

    Replica openGap(long termNumber, int tick) {
        return new Replica(record, recordDeadline, fence, fenceDeadline, Readiness.IN_GAP, termNumber, tick);
    }

    @SuppressWarnings("EnumOrdinal") // Fingerprints are not stored.
    long computeFingerprint() {
        return Fingerprints.combine(
                record.fingerprint(),
                Fingerprints.computeFingerprint(fence),
                gapTermNumber << 32 | gapTick << 24 | recordDeadline << 16 | fenceDeadline << 8 | readiness.ordinal());
    }
}
