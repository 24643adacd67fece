package net.redwater.netdb.testbed.multihost;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.redwater.netdb.router.toml.TomlFile;
import net.redwater.netdb.router.toml.TomlSection;
import net.redwater.netdb.testbed.driver.RunTimeline;
import net.redwater.netdb.testbed.plan.Fault;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.scenario.DiskState;
import net.redwater.netdb.testbed.scenario.Interval;

/** Declares to the checker the faults that were applied to whole hosts from outside the program. */
final class ExternalFaultsFile {
    private enum Kind {
        CRASH,
        PAUSE,
        PARTITION
    }

    private ExternalFaultsFile() {}

    /** Returns one list per {@code [[fault]]} table, with a fault for each router on its hosts. */
    static List<List<Fault>> read(Path file, Plan plan, RunIdentity run) throws IOException {
        return TomlFile.read(
                file,
                root -> root.getSections("fault").stream()
                        .map(section -> parseFaults(section, plan, run).toList())
                        .toList());
    }

    private static Stream<Fault> parseFaults(TomlSection section, Plan plan, RunIdentity run) {
        Fault.Kind kind =
                Fault.Kind.valueOf(section.get("kind").asEnum(Kind.class).name());
        DiskState disk = kind == Fault.Kind.CRASH ? section.getEnum("disk", DiskState.KEPT) : DiskState.KEPT;
        Set<Integer> hostIndexes = section.get("hosts").asList().stream()
                .map(value -> value.asInt(0, run.hostCount() - 1))
                .collect(Collectors.toSet());
        RunTimeline timeline = RunTimeline.ofFixedSetup(plan);
        // A time outside the run is more likely in the wrong unit than meant.
        long startSecond = run.startTimeMillis() / 1000;
        long endSecond = startSecond + (timeline.getRunEndMicros() - Plan.START_MICROS) / 1_000_000;
        double fromSecond = section.get("from").asDouble((double) startSecond, (double) endSecond);
        Function<Double, Long> toScenarioMillis = second -> timeline.toScenarioMillis(
                Plan.START_MICROS + (Math.round(second * 1000) - run.startTimeMillis()) * 1000);
        Interval interval = new Interval(
                toScenarioMillis.apply(fromSecond),
                section.find("until")
                        .map(value -> value.asDouble(fromSecond, 2.0 * endSecond))
                        .map(toScenarioMillis)
                        .orElse(Interval.NEVER));
        return plan.getRouters().stream()
                .filter(router -> hostIndexes.contains(HostsFile.getHostIndex(router.index(), run.hostCount())))
                .map(router -> new Fault(router.index(), kind, interval, disk, null));
    }
}
