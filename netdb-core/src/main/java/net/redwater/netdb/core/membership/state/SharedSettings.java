package net.redwater.netdb.core.membership.state;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Checksums;

/**
 * The settings of the network file that decide where records are stored and which are valid. Routers that differ in one of them
 * would give wrong answers, so every poll compares them.
 */
public record SharedSettings(List<Long> values) {
    private static final String PREFIX_RULES_NAME = "address_prefix_rules";
    private static final List<String> NAMES = List.of(
            "probation",
            "service_lifetime",
            "router_lifetime",
            "max_clock_skew",
            "rotation_period",
            "rotation_spread",
            PREFIX_RULES_NAME);

    private static final List<String> ROUTING_NAMES = List.of("max_clock_skew", "rotation_period", "rotation_spread");

    public static final int BYTES = NAMES.size() * Long.BYTES;

    public static SharedSettings of(NetworkDefinition network) {
        NetworkParameters parameters = network.parameters().getInitial();
        // Only test networks have other schedules, which no network file can express.
        EpochSchedule.Periodic rotation =
                EpochSchedule.getInitial(network.epochSchedule()) instanceof EpochSchedule.Periodic periodic
                        ? periodic
                        : EpochSchedule.DEFAULT;
        return new SharedSettings(List.of(
                parameters.probationMillis(),
                parameters.serviceLifetimeMillis(),
                parameters.routerLifetimeMillis(),
                parameters.maxClockSkewMillis(),
                rotation.periodMillis(),
                rotation.spreadMillis(),
                parameters.addressPrefixRules() ? 1L : 0L));
    }

    public static SharedSettings decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        List<Long> values = NAMES.stream().map(name -> reader.readLong()).toList();
        reader.requireEnd();
        return new SharedSettings(values);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter(BYTES);
        values.forEach(writer::writeLong);
        return writer.toByteArray();
    }

    public int computeChecksum() {
        return Checksums.computeCrc32c(encode());
    }

    /** Returns whether a record that was signed under {@code other} needs no further routing key under these settings (R3). */
    public boolean hasSameRoutingKeys(SharedSettings other) {
        return ROUTING_NAMES.stream()
                .map(NAMES::indexOf)
                .allMatch(index -> NAMES.get(index).equals("max_clock_skew")
                        ? values.get(index) <= other.values.get(index)
                        : values.get(index).equals(other.values.get(index)));
    }

    /** Returns a clause that names each setting in which {@code peerSettings} differ, with both values. */
    public String describeMismatch(SharedSettings peerSettings) {
        return IntStream.range(0, NAMES.size())
                .filter(index -> !values.get(index).equals(peerSettings.values.get(index)))
                .mapToObj(index -> NAMES.get(index) + " is " + formatValue(index) + ", expected "
                        + peerSettings.formatValue(index))
                .collect(Collectors.joining("; ", "this router's network file differs from the floodfills': ", ""));
    }

    private String formatValue(int index) {
        long value = values.get(index);
        if (NAMES.get(index).equals(PREFIX_RULES_NAME)) {
            return String.valueOf(value != 0);
        }
        return value % 1000 == 0 ? value / 1000 + "s" : value + "ms";
    }
}
