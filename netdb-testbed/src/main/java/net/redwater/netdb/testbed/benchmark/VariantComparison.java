package net.redwater.netdb.testbed.benchmark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.redwater.netdb.core.runtime.Variants;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testbed.simulator.SimulationOptions;

/** Simulates {@link Variants} in one JVM, and adds X25519 operations and thread CPU time per lookup to each summary. */
public final class VariantComparison {
    private static final Pattern LOOKUP_COUNT = Pattern.compile("measuring.* ([0-9]+) lookups");

    private record Sample(long lookupCount, long x25519Count, long cpuNanos) {}

    private VariantComparison() {}

    /** Takes a thread count, then one {@code SCENARIO_FILE,NAME=VALUE,...} per run. */
    public static void main(String[] arguments) {
        ExecutorService executor = Executors.newFixedThreadPool(Integer.parseInt(arguments[0]));
        for (String run : List.of(arguments).subList(1, arguments.length)) {
            executor.execute(() -> {
                try {
                    runVariant(run);
                } catch (IOException exception) {
                    throw new UncheckedIOException(exception);
                }
            });
        }
        executor.shutdown();
    }

    private static void runVariant(String run) throws IOException {
        List<String> fields = List.of(run.split(",", -1));
        Properties properties = new Properties();
        for (String field : fields.subList(1, fields.size())) {
            String[] pair = field.split("=", 2);
            properties.setProperty("netdb.variant." + pair[0], pair[1]);
        }
        Variants.setCurrent(properties);
        List<Sample> samples = new ArrayList<>();
        ScenarioSimulation.Result result = ScenarioSimulation.run(
                ScenarioFile.read(Path.of(fields.get(0))),
                new SimulationOptions(1, fields.contains("realCrypto=1")),
                NodeCustomizer.NONE,
                line -> {
                    Matcher matcher = LOOKUP_COUNT.matcher(line);
                    if (matcher.find()) {
                        samples.add(new Sample(
                                Long.parseLong(matcher.group(1)),
                                Variants.getCurrent().x25519Count,
                                ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()));
                    }
                });
        Sample first = samples.get(0);
        Sample last = samples.get(samples.size() - 1);
        double lookupCount = (double) (last.lookupCount() - first.lookupCount());
        System.out.println(String.format(
                Locale.ROOT,
                "RUN %s x25519 %.2f cpu_us %.0f%n%s",
                run,
                (last.x25519Count() - first.x25519Count()) / lookupCount,
                (last.cpuNanos() - first.cpuNanos()) / lookupCount / 1000,
                result.report().formatSummary()));
    }
}
