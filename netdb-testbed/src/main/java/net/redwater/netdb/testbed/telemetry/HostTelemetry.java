package net.redwater.netdb.testbed.telemetry;

import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** What one host has measured in a run, or in a part of it. */
public record HostTelemetry(List<MachineSample> machineSamples, List<EchoSample> echoes) {
    public static HostTelemetry merge(List<HostTelemetry> parts) {
        return new HostTelemetry(
                parts.stream().flatMap(part -> part.machineSamples.stream()).toList(),
                parts.stream().flatMap(part -> part.echoes.stream()).toList());
    }

    public static HostTelemetry decode(ByteReader reader) {
        return new HostTelemetry(
                Stream.generate(() -> MachineSample.decode(reader))
                        .limit(reader.readU32())
                        .toList(),
                Stream.generate(() -> EchoSample.decode(reader))
                        .limit(reader.readU32())
                        .toList());
    }

    public void encode(ByteWriter writer) {
        writer.writeU32(machineSamples.size());
        machineSamples.forEach(sample -> sample.encode(writer));
        writer.writeU32(echoes.size());
        echoes.forEach(echo -> echo.encode(writer));
    }
}
