package net.redwater.netdb.testbed.trace;

import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** Microseconds by cause. Immutable. A part may be negative, since timers run up to half a millisecond early and hosts' clocks differ. */
@SuppressWarnings("EnumOrdinal") // The encoding is read only by the build that wrote it.
public final class LatencyParts {
    private static final int PART_COUNT = LatencyPart.ALL.size();

    public static final LatencyParts NONE = new LatencyParts(new int[PART_COUNT]);

    /** The greatest number of values that {@link #write} emits. */
    static final int MAX_VALUE_COUNT = 1 + PART_COUNT;

    private final int[] micros;

    private LatencyParts(int[] micros) {
        this.micros = micros;
    }

    /** Reads the values of {@link #write}. Throws {@link MalformedMessageException} if they name an unknown part. */
    public static LatencyParts read(IntSupplier source) {
        int partMask = source.getAsInt();
        if (partMask >>> PART_COUNT != 0) {
            throw new MalformedMessageException("partMask is " + partMask + ", expected " + PART_COUNT + " bits");
        }
        int[] micros = new int[PART_COUNT];
        for (int mask = partMask; mask != 0; mask &= mask - 1) {
            micros[Integer.numberOfTrailingZeros(mask)] = source.getAsInt();
        }
        return new LatencyParts(micros);
    }

    /** Emits the mask of the parts that are not 0, and then their values. */
    public void write(IntConsumer sink) {
        int partMask = computePartMask();
        sink.accept(partMask);
        for (int mask = partMask; mask != 0; mask &= mask - 1) {
            sink.accept(micros[Integer.numberOfTrailingZeros(mask)]);
        }
    }

    /** Returns the number of values that {@link #write} emits. */
    int countValues() {
        return 1 + Integer.bitCount(computePartMask());
    }

    public long getMicros(LatencyPart part) {
        return micros[part.ordinal()];
    }

    public long getTotalMicros() {
        long totalMicros = 0;
        for (int partMicros : micros) {
            totalMicros += partMicros;
        }
        return totalMicros;
    }

    /** Returns a copy with {@code addedMicros} more in {@code part}. A part saturates at 35 minutes. */
    public LatencyParts addMicros(LatencyPart part, long addedMicros) {
        if (addedMicros == 0) {
            return this;
        }
        int[] sums = micros.clone();
        sums[part.ordinal()] =
                (int) Math.max(Integer.MIN_VALUE, Math.min(Integer.MAX_VALUE, getMicros(part) + addedMicros));
        return new LatencyParts(sums);
    }

    private int computePartMask() {
        int partMask = 0;
        for (int index = 0; index < PART_COUNT; index++) {
            partMask |= micros[index] == 0 ? 0 : 1 << index;
        }
        return partMask;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LatencyParts parts && Arrays.equals(micros, parts.micros);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(micros);
    }

    @Override
    public String toString() {
        return LatencyPart.ALL.stream()
                .filter(part -> getMicros(part) != 0)
                .map(part -> part.getFieldName() + "=" + getMicros(part))
                .collect(Collectors.joining(", ", "{", "}"));
    }
}
