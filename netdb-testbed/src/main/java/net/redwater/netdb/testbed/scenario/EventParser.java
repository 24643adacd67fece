package net.redwater.netdb.testbed.scenario;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.router.toml.TomlSection;
import net.redwater.netdb.router.toml.TomlValue;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;

/** Parses {@code [[event]]} tables. Each kind asks for its own keys only, so that any other key is refused. */
final class EventParser {
    private static final double MAX_LOAD_FACTOR = 1000;
    private static final long MAX_SYBIL_AGE_MILLIS = Duration.ofDays(3650).toMillis();

    private enum Kind {
        CRASH,
        PAUSE,
        SUSPEND,
        CLOCK_STEP,
        PARTITION,
        OPT_OUT,
        MISBEHAVE,
        SYBIL,
        JOIN,
        CHURN,
        ROTATE,
        CHANGE_PARAMETERS,
        FLASH_CROWD,
        LOAD,
        RETIRE,
        DELEGATE,
        RETIRED_KEY
    }

    private final long durationMillis;
    private final int serviceCount;

    EventParser(long durationMillis, int serviceCount) {
        this.durationMillis = durationMillis;
        this.serviceCount = serviceCount;
    }

    ScenarioEvent parseEvent(TomlSection section) {
        Kind kind = section.get("kind").asEnum(Kind.class);
        Interval interval = parseInterval(section, kind);
        return switch (kind) {
            case CRASH -> parseCrash(section, interval);
            case PAUSE -> new ScenarioEvent.Pause(interval, parseSelection(section));
            case SUSPEND -> new ScenarioEvent.Suspend(interval, parseHostOrSelection(section));
            case CLOCK_STEP -> new ScenarioEvent.ClockStep(interval, parseHostOrSelection(section), parseStep(section));
            case PARTITION -> new ScenarioEvent.Partition(interval, parseSelection(section));
            case OPT_OUT -> parseOptOut(section, interval);
            case MISBEHAVE -> new ScenarioEvent.Misbehave(interval, parseSelection(section), parseMode(section));
            case SYBIL -> parseSybil(section, interval);
            case JOIN -> new ScenarioEvent.Join(interval, parseRole(section), parseCount(section.get("count")));
            case CHURN ->
                new ScenarioEvent.Churn(
                        interval,
                        parseRole(section),
                        section.get("percent_per_minute").asDouble(0, 1000));
            case ROTATE -> new ScenarioEvent.Rotate(interval);
            case CHANGE_PARAMETERS ->
                new ScenarioEvent.ChangeParameters(
                        interval,
                        section.get("effective_at").asDurationMillis(interval.fromMillis(), durationMillis),
                        section.get("lifetime")
                                .asDurationMillis(
                                        ParameterChange.MIN_DURATION_MILLIS, ScenarioFile.MAX_DURATION_MILLIS),
                        ScenarioFile.parseRotation(section));
            case FLASH_CROWD ->
                new ScenarioEvent.FlashCrowd(
                        interval,
                        parseRank(section.get("target")),
                        section.get("percent").asDouble(0, 100));
            case LOAD ->
                new ScenarioEvent.Load(
                        interval,
                        section.getDouble("lookup_factor", 0, MAX_LOAD_FACTOR, 1),
                        section.getDouble("publish_factor", 0, MAX_LOAD_FACTOR, 1));
            case RETIRE -> parseRetire(section, interval);
            case DELEGATE -> new ScenarioEvent.Delegate(interval, parseRanks(section.get("targets")));
            case RETIRED_KEY ->
                new ScenarioEvent.RetiredKey(interval, parseSelection(section), parseRank(section.get("target")));
        };
    }

    private Interval parseInterval(TomlSection section, Kind kind) {
        long fromMillis = section.get("at").asDurationMillis(0, durationMillis);
        // Epochs and versions never decrease, so neither a rotation nor a delegation can be undone.
        Optional<TomlValue> duration = kind == Kind.ROTATE || kind == Kind.CHANGE_PARAMETERS || kind == Kind.DELEGATE
                ? Optional.empty()
                : section.find("duration");
        return new Interval(
                fromMillis,
                duration.map(value -> fromMillis + value.asDurationMillis(1, ScenarioFile.MAX_DURATION_MILLIS))
                        .orElse(Interval.NEVER));
    }

    private ScenarioEvent parseCrash(TomlSection section, Interval interval) {
        DiskState disk = section.getEnum("disk", DiskState.KEPT);
        Optional<TomlValue> backupTime = section.find("backup_at");
        if (backupTime.isPresent() && disk != DiskState.OLD) {
            throw section.createError("backup_at", "expected only with disk = \"old\"");
        }
        return new ScenarioEvent.Crash(
                interval,
                parseSelection(section),
                disk,
                backupTime
                        .map(value -> value.asDurationMillis(0, interval.fromMillis()))
                        .orElse(ScenarioEvent.Crash.BACKUP_AT_WARMUP));
    }

    private ScenarioEvent parseOptOut(TomlSection section, Interval interval) {
        Selection selection = parseSelection(section);
        if (selection.role() != Role.FLOODFILL) {
            throw section.createError("role", "expected \"floodfill\" for an opt_out event");
        }
        return new ScenarioEvent.OptOut(interval, selection);
    }

    private Selection parseSelection(TomlSection section) {
        requireExactlyOne(section, "count", "percent");
        int closestToRank = section.find("closest_to").map(this::parseRank).orElse(0);
        for (String key : List.of("group", "skip")) {
            if (closestToRank == 0 && section.find(key).isPresent()) {
                throw section.createError(key, "expected only with closest_to");
            }
        }
        return new Selection(
                parseRole(section),
                section.find("count").map(EventParser::parseCount).orElse(0),
                section.getDouble("percent", 0, 100, 0),
                closestToRank,
                section.getEnum("group", Selection.ReplicaGroup.ALL),
                section.find("skip").map(EventParser::parseCount).orElse(0),
                0);
    }

    private Selection parseHostOrSelection(TomlSection section) {
        return section.find("host_of")
                .map(this::parseRank)
                .map(Selection::ofHost)
                .orElseGet(() -> parseSelection(section));
    }

    private static long parseStep(TomlSection section) {
        requireExactlyOne(section, "forward", "backward");
        return section.getDurationMillis("forward", 1, ScenarioFile.MAX_DURATION_MILLIS, 0)
                - section.getDurationMillis("backward", 1, ScenarioFile.MAX_DURATION_MILLIS, 0);
    }

    private ScenarioEvent parseSybil(TomlSection section, Interval interval) {
        List<Integer> targetRanks = parseRanks(section.get("targets"));
        boolean aged = section.getBoolean("aged", false);
        Optional<TomlValue> age = section.find("age");
        if (age.isPresent() && !aged) {
            throw section.createError("age", "expected only with aged = true");
        }
        return new ScenarioEvent.Sybil(
                interval,
                section.get("count").asInt(targetRanks.size(), ScenarioFile.MAX_ROUTER_COUNT),
                targetRanks,
                parseMode(section),
                aged,
                age.map(value -> value.asDurationMillis(0, MAX_SYBIL_AGE_MILLIS))
                        .orElse(0L),
                section.find("routing_key_at")
                        .map(value -> value.asDurationMillis(0, durationMillis))
                        .orElse(interval.fromMillis()));
    }

    private ScenarioEvent parseRetire(TomlSection section, Interval interval) {
        requireExactlyOne(section, "targets", "percent");
        return new ScenarioEvent.Retire(
                interval,
                section.find("targets").map(this::parseRanks).orElse(List.of()),
                section.getDouble("percent", 0, 100, 0));
    }

    private List<Integer> parseRanks(TomlValue value) {
        List<Integer> ranks = value.asList().stream().map(this::parseRank).toList();
        if (ranks.isEmpty() || Set.copyOf(ranks).size() < ranks.size()) {
            throw value.createError("expected one or more distinct ranks, got " + ranks);
        }
        return ranks;
    }

    private int parseRank(TomlValue value) {
        return value.asInt(1, serviceCount);
    }

    private static int parseCount(TomlValue value) {
        return value.asInt(0, ScenarioFile.MAX_ROUTER_COUNT);
    }

    private static Role parseRole(TomlSection section) {
        return section.get("role").asEnum(Role.class);
    }

    private static MisbehaviorMode parseMode(TomlSection section) {
        return section.get("mode").asEnum(MisbehaviorMode.class);
    }

    private static void requireExactlyOne(TomlSection section, String firstKey, String secondKey) {
        if (section.find(firstKey).isPresent() == section.find(secondKey).isPresent()) {
            throw section.createError(firstKey, "expected exactly one of " + firstKey + " and " + secondKey);
        }
    }
}
