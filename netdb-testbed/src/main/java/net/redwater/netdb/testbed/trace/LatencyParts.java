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

    public static final LatencyParts NONE = new LatencyParts(0, new int[0]);

    /** The greatest number of values that {@link #write} emits. */
    static final int MAX_VALUE_COUNT = 1 + PART_COUNT;

    /** The bits of the parts that are not 0. Most paths have about 5. */
    private final int partMask;

    /** The values of those parts, in their order. */
    private final int[] micros;

    private LatencyParts(int partMask, int[] micros) {
        this.partMask = partMask;
        this.micros = micros;
    }

    /** Reads the values of {@link #write}. Throws {@link MalformedMessageException} if they name an unknown part. */
    public static LatencyParts read(IntSupplier source) {
        int partMask = source.getAsInt();
        if (partMask >>> PART_COUNT != 0) {
            throw new MalformedMessageException("partMask is " + partMask + ", expected " + PART_COUNT + " bits");
        }
        int[] micros = new int[Integer.bitCount(partMask)];
        for (int index = 0; index < micros.length; index++) {
            micros[index] = source.getAsInt();
            if (micros[index] == 0) {
                throw new MalformedMessageException("value " + index + " of partMask " + partMask + " is 0");
            }
        }
        return new LatencyParts(partMask, micros);
    }

    /** Emits the mask of the parts that are not 0, and then their values. */
    public void write(IntConsumer sink) {
        sink.accept(partMask);
        for (int partMicros : micros) {
            sink.accept(partMicros);
        }
    }

    /** Returns the number of values that {@link #write} emits. */
    int countValues() {
        return 1 + micros.length;
    }

    public long getMicros(LatencyPart part) {
        return (partMask & getBit(part)) == 0 ? 0 : micros[getIndex(part)];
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
        int sum = (int) Math.max(Integer.MIN_VALUE, Math.min(Integer.MAX_VALUE, getMicros(part) + addedMicros));
        int newMask = sum == 0 ? partMask & ~getBit(part) : partMask | getBit(part);
        int[] sums = new int[Integer.bitCount(newMask)];
        int partIndex = getIndex(part);
        for (int index = 0; index < partIndex; index++) {
            sums[index] = micros[index];
        }
        if (sum != 0) {
            sums[partIndex] = sum;
        }
        for (int offset = Integer.bitCount(partMask >>> (part.ordinal() + 1)); offset > 0; offset--) {
            sums[sums.length - offset] = micros[micros.length - offset];
        }
        return new LatencyParts(newMask, sums);
    }

    private int getIndex(LatencyPart part) {
        return Integer.bitCount(partMask & (getBit(part) - 1));
    }

    private static int getBit(LatencyPart part) {
        return 1 << part.ordinal();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LatencyParts parts && partMask == parts.partMask && Arrays.equals(micros, parts.micros);
    }

    @Override
    public int hashCode() {
        return 31 * partMask + Arrays.hashCode(micros);
    }

    @Override
    public String toString() {
        return LatencyPart.ALL.stream()
                .filter(part -> getMicros(part) != 0)
                .map(part -> part.getFieldName() + "=" + getMicros(part))
                .collect(Collectors.joining(", ", "{", "}"));
    }
}
