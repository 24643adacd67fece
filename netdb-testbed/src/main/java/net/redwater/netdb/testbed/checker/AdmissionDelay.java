package net.redwater.netdb.testbed.checker;

import java.util.List;

/**
 * Bounds the time from a floodfill's announcement to its admission into all tables.
 *
 * @param probationMicros 0 for a floodfill that returns after its removal
 * @param clockDifferenceMicros how far two routers' clocks can differ
 */
record AdmissionDelay(long probationMicros, long clockDifferenceMicros) {
    /** An admission is announced this long ahead, so that all tables know it before it takes effect (R8). */
    private static final long MIN_DELAY_MICROS = 75_000_000;

    /** Admission times are rounded up to a multiple of this. */
    private static final long SLOT_MICROS = 10_000_000;

    /** Bounds the admission of a floodfill that starts at {@code startMicros}, and may start over after each interruption. */
    Period boundAdmission(long startMicros, List<Period> interruptions) {
        return new Period(
                startMicros + getNominalMicros() - clockDifferenceMicros,
                Period.findEndOfWait(startMicros + FaultInterval.RECOVERY_MICROS, getMaxMicros(), interruptions));
    }

    long getMaxMicros() {
        return getNominalMicros() + SLOT_MICROS + clockDifferenceMicros;
    }

    private long getNominalMicros() {
        return Math.max(probationMicros, MIN_DELAY_MICROS);
    }
}
