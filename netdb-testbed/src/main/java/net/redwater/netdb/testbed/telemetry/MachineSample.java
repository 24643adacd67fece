package net.redwater.netdb.testbed.telemetry;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** The counters of the interval before {@code endMicros}. Those that the operating system does not provide are absent. */
public record MachineSample(long endMicros, Map<MachineCounter, Long> values) {
    private static final List<MachineCounter> COUNTERS = List.of(MachineCounter.values());

    public long getMidpointMicros() {
        return endMicros - values.getOrDefault(MachineCounter.ELAPSED_MICROS, 0L) / 2;
    }

    static MachineSample decode(ByteReader reader) {
        long endMicros = reader.readLong();
        Map<MachineCounter, Long> values = new EnumMap<>(MachineCounter.class);
        for (int remainingCount = reader.readU8(); remainingCount > 0; remainingCount--) {
            values.put(COUNTERS.get(reader.readBoundedU8("machine counter", COUNTERS.size() - 1)), reader.readLong());
        }
        return new MachineSample(endMicros, values);
    }

    void encode(ByteWriter writer) {
        writer.writeLong(endMicros).writeU8(values.size());
        values.forEach(
                (counter, value) -> writer.writeU8(COUNTERS.indexOf(counter)).writeLong(value));
    }
}
