package net.redwater.netdb.core.record;

import java.time.Duration;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** The values that replace those of the network file, or of an earlier change, from the Unix time {@code effectiveAtMillis} on. */
public record ParameterChange(
        long effectiveAtMillis,
        long probationMillis,
        long serviceLifetimeMillis,
        long routerLifetimeMillis,
        long rotationPeriodMillis,
        long rotationSpreadMillis) {
    public static final long MIN_DURATION_MILLIS = 1000;
    public static final long MAX_DURATION_MILLIS = Duration.ofDays(365).toMillis();

    /** The year 2100. Votes state times as 32 bits of seconds. */
    private static final long MAX_TIME_MILLIS = 4_102_444_800_000L;

    /** Throws {@link IllegalArgumentException} if a value is out of range. */
    public ParameterChange {
        requireInRange("effective_at", effectiveAtMillis, 0, MAX_TIME_MILLIS);
        requireInRange("probation", probationMillis, 0, MAX_DURATION_MILLIS);
        requireInRange("service_lifetime", serviceLifetimeMillis, MIN_DURATION_MILLIS, MAX_DURATION_MILLIS);
        requireInRange("router_lifetime", routerLifetimeMillis, MIN_DURATION_MILLIS, MAX_DURATION_MILLIS);
        requireInRange("rotation_period", rotationPeriodMillis, MIN_DURATION_MILLIS, MAX_DURATION_MILLIS);
        requireInRange("rotation_spread", rotationSpreadMillis, 0, rotationPeriodMillis);
    }

    public static ParameterChange read(ByteReader reader) {
        return new ParameterChange(
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong());
    }

    public void write(ByteWriter writer) {
        writer.writeLong(effectiveAtMillis)
                .writeLong(probationMillis)
                .writeLong(serviceLifetimeMillis)
                .writeLong(routerLifetimeMillis)
                .writeLong(rotationPeriodMillis)
                .writeLong(rotationSpreadMillis);
    }

    public long getLifetimeMillis(RecordType type) {
        return type == RecordType.SERVICE ? serviceLifetimeMillis : routerLifetimeMillis;
    }

    private static void requireInRange(String name, long millis, long minMillis, long maxMillis) {
        if (millis < minMillis || millis > maxMillis) {
            throw new IllegalArgumentException(
                    name + " is " + millis + " ms, expected " + minMillis + " to " + maxMillis + " ms");
        }
    }
}
