package net.redwater.netdb.testbed.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.toml.ConfigurationException;
import net.redwater.netdb.router.toml.TomlFile;
import net.redwater.netdb.router.toml.TomlSection;
import net.redwater.netdb.router.toml.TomlValue;

/** Parses scenario files. An unknown key or a bad value throws {@link ConfigurationException} with its line. */
public final class ScenarioFile {
    static final int MAX_ROUTER_COUNT = 1_000_000;
    static final long MAX_DURATION_MILLIS = Duration.ofDays(30).toMillis();

    private static final int MAX_SERVICE_COUNT = 10_000_000;
    private static final double MAX_COST_MICROS = 100_000;
    private static final long SECOND_MILLIS = 1000;
    private static final long DEFAULT_REPUBLISH_INTERVAL_MILLIS = 600_000;

    private ScenarioFile() {}

    public static Scenario read(Path file) throws IOException {
        return TomlFile.read(file, ScenarioFile::parseScenario);
    }

    /** Parses {@code text}; error messages name it {@code sourceName}. */
    public static Scenario parse(String sourceName, String text) {
        return TomlFile.parse(sourceName, text, ScenarioFile::parseScenario);
    }

    private static Scenario parseScenario(TomlSection root) {
        long durationMillis = root.get("duration").asDurationMillis(SECOND_MILLIS, MAX_DURATION_MILLIS);
        NetworkSettings network = parseNetwork(root.getSection("network"));
        EventParser eventParser = new EventParser(durationMillis, network.serviceCount());
        return new Scenario(
                root.getLong("seed", Long.MIN_VALUE, Long.MAX_VALUE, 1),
                parseDuration(root, "setup", SECOND_MILLIS, 0),
                parseDuration(root, "warmup", 0, 0),
                durationMillis,
                network,
                parseLoad(root.getSection("load")),
                parseProcessor(root.getSection("processor")),
                root.getSections("event").stream().map(eventParser::parseEvent).toList());
    }

    private static NetworkSettings parseNetwork(TomlSection section) {
        NetworkParameters defaults = NetworkParameters.createDefault(0);
        int routerCount = section.get("routers").asInt(QuorumPolicy.MIN_REPLICA_COUNT, MAX_ROUTER_COUNT);
        TomlSection uplink = section.getSection("uplink_kbytes_per_second");
        TomlSection missingLinks = section.getSection("missing_links");
        return new NetworkSettings(
                routerCount,
                section.get("floodfills").asInt(QuorumPolicy.MIN_REPLICA_COUNT, routerCount),
                section.get("services").asInt(1, MAX_SERVICE_COUNT),
                parseDuration(section, "probation", 0, defaults.probationMillis()),
                parseRange(section, "link_rtt_ms", 0, 60_000),
                section.getDouble("loss_percent", 0, 100, 0),
                missingLinks.getDouble("router_percent", 0, 100, 0),
                missingLinks.getDouble("link_percent", 0, 100, 0),
                parseDuration(section, "clock_skew", 0, 0),
                parseDuration(section, "max_clock_skew", SECOND_MILLIS, defaults.maxClockSkewMillis()),
                section.getDouble("firewalled_percent", 0, 100, 0),
                section.getDouble("known_floodfill_percent", 0, 100, 100),
                parseRange(uplink, "floodfill", 1, 1_000_000),
                parseRange(uplink, "relay", 1, 1_000_000),
                section.getInt(
                        "bandwidth_kbytes_per_second",
                        RouterConfig.MIN_BANDWIDTH_KBYTES_PER_SECOND,
                        Integer.MAX_VALUE,
                        0),
                section.getInt(
                        "max_record_count",
                        RouterConfig.MIN_RECORD_COUNT,
                        Integer.MAX_VALUE,
                        RouterConfig.builder().build().maxRecordCount()),
                parseRotation(section));
    }

    static EpochSchedule.Periodic parseRotation(TomlSection section) {
        long periodMillis =
                parseDuration(section, "rotation_period", SECOND_MILLIS, EpochSchedule.DEFAULT.periodMillis());
        long spreadMillis = section.getDurationMillis("rotation_spread", 0, periodMillis, periodMillis);
        return new EpochSchedule.Periodic(periodMillis, spreadMillis);
    }

    private static LoadSettings parseLoad(TomlSection section) {
        LoadSettings load = new LoadSettings(
                section.get("lookups_per_second").asDouble(0, 1_000_000),
                section.getDouble("zipf_exponent", 0, 10, 1),
                section.getDouble("router_lookup_percent", 0, 100, 0),
                section.getDouble("missing_key_percent", 0, 100, 0),
                parseDuration(section, "republish_interval", SECOND_MILLIS, DEFAULT_REPUBLISH_INTERVAL_MILLIS),
                section.getDouble("early_republish_percent", 0, 100, 0),
                parseRange(section, "record_bytes", 1, SignedRecord.MAX_BYTES),
                section.getDouble("delegated_percent", 0, 100, 0),
                section.getDouble("authorized_percent", 0, 100, 0));
        if (load.routerLookupPercent() + load.missingKeyPercent() > 100) {
            throw section.createError(
                    "missing_key_percent",
                    "expected at most 100 together with router_lookup_percent, got " + load.missingKeyPercent() + " + "
                            + load.routerLookupPercent());
        }
        return load;
    }

    private static ProcessorSettings parseProcessor(TomlSection section) {
        ProcessorSettings defaults = ProcessorSettings.DEFAULT;
        TomlSection steal = section.getSection("steal");
        long periodMillis = parseDuration(steal, "period", 1, defaults.steal().periodMillis());
        return new ProcessorSettings(
                section.getInt("hosts", 1, Integer.MAX_VALUE, defaults.hostCount()),
                section.getDouble("datagram_us", 0, MAX_COST_MICROS, defaults.datagramMicros()),
                section.getDouble("key_agreement_us", 0, MAX_COST_MICROS, defaults.keyAgreementMicros()),
                section.getDouble("speed_ratio", 1, 100, defaults.speedRatio()),
                section.getDouble("cold_factor", 1, 100, defaults.coldFactor()),
                parseDuration(section, "warmup_work", 1, defaults.warmupWorkMillis()),
                section.getBoolean("link_timers", defaults.linkTimers()),
                section.getInt("transit_us", 0, 1_000_000, 0),
                new ProcessorSettings.Steal(
                        periodMillis,
                        steal.getDurationMillis(
                                "duration", 0, periodMillis, defaults.steal().durationMillis()),
                        steal.getDouble("percent", 0, 99, defaults.steal().percent())),
                parseStalls(section.getSection("stalls")),
                parseImpairments(section));
    }

    private static ProcessorSettings.Stalls parseStalls(TomlSection section) {
        ProcessorSettings.Stalls defaults = ProcessorSettings.DEFAULT.stalls();
        double medianPercent = section.getDouble("median_percent", 0, 99, defaults.medianPercent());
        double p90Percent = section.getDouble("p90_percent", medianPercent, medianPercent == 0 ? 0 : 99, medianPercent);
        return new ProcessorSettings.Stalls(
                medianPercent,
                p90Percent,
                section.getDouble("max_percent", p90Percent, 99, Math.max(p90Percent, defaults.maxPercent())),
                parseDuration(section, "duration", 1, defaults.meanDurationMillis()));
    }

    private static ProcessorSettings.Impairments parseImpairments(TomlSection processor) {
        ProcessorSettings.Impairments defaults = ProcessorSettings.DEFAULT.impairments();
        TomlSection slowHosts = processor.getSection("slow_hosts");
        TomlSection missingLinks = processor.getSection("missing_links");
        return new ProcessorSettings.Impairments(
                slowHosts.getDouble("host_percent", 0, 100, defaults.slowHostPercent()),
                slowHosts.getDouble("factor", 1, 100, defaults.slowFactor()),
                missingLinks.getDouble("host_percent", 0, 100, defaults.missingLinkHostPercent()),
                missingLinks.getDouble("link_percent", 0, 100, defaults.missingLinkPercent()));
    }

    private static long parseDuration(TomlSection section, String key, long minMillis, long defaultMillis) {
        return section.getDurationMillis(key, minMillis, MAX_DURATION_MILLIS, defaultMillis);
    }

    private static Range parseRange(TomlSection section, String key, double lowerBound, double upperBound) {
        if (section.find(key).isEmpty()) {
            return Range.NONE;
        }
        List<TomlValue> bounds = section.getList(key);
        if (bounds.size() != 2) {
            throw section.createError(key, "expected [min, max], got an array of length " + bounds.size());
        }
        double min = bounds.get(0).asDouble(lowerBound, upperBound);
        return new Range(min, bounds.get(1).asDouble(min, upperBound));
    }
}
