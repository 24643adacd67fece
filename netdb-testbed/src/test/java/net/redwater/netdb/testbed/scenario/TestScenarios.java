package net.redwater.netdb.testbed.scenario;

import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds scenario text for tests. */
public final class TestScenarios {
    private TestScenarios() {}

    /** Returns a scenario of 400 routers, 80 floodfills and 1,000 services. Each event is the inside of an inline table. */
    public static String formatScenario(String networkKeys, String... events) {
        return """
                duration = "120s"
                event = [%s]
                [load]
                lookups_per_second = 1000
                [network]
                routers = 400
                floodfills = 80
                services = 1000
                %s
                """.formatted(
                Stream.of(events).map(event -> "{" + event + "}").collect(Collectors.joining(",")), networkKeys);
    }

    public static Scenario createScenario(String networkKeys, String... events) {
        return ScenarioFile.parse("test.toml", formatScenario(networkKeys, events));
    }
}
