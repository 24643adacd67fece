package net.redwater.netdb.testbed.multihost;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioEvent;

/** The nonces of a scenario's Sybils, one per line after a line that identifies the scenario. Saves each host the grinding. */
public final class SybilFile {
    private SybilFile() {}

    /** Grinds the Sybils of {@code scenario}, writes them to {@code file} and returns their number. */
    public static int create(Path file, Scenario scenario) throws IOException {
        List<Long> nonces = Plan.createWithoutEndpoints(scenario, List.of()).getSybilNonces();
        Files.write(
                file,
                Stream.concat(Stream.of(formatHeader(scenario)), nonces.stream().map(String::valueOf))
                        .toList());
        return nonces.size();
    }

    /** Returns the nonces, or throws {@link IllegalArgumentException} if they are not those of {@code scenario}. */
    public static List<Long> read(Path file, Scenario scenario) throws IOException {
        List<String> lines = Files.readAllLines(file);
        int sybilCount = scenario.getEvents(ScenarioEvent.Sybil.class).stream()
                .mapToInt(ScenarioEvent.Sybil::count)
                .sum();
        if (lines.size() != sybilCount + 1
                || !lines.get(0).equals(formatHeader(scenario))
                || !lines.stream().skip(1).allMatch(line -> line.matches("[0-9]{1,18}"))) {
            throw new IllegalArgumentException(
                    file + " does not hold the " + sybilCount + " Sybils of this scenario, seed and setup time");
        }
        return lines.stream().skip(1).map(Long::valueOf).toList();
    }

    private static String formatHeader(Scenario scenario) {
        return "netdb sybils " + scenario.computeFingerprint();
    }
}
