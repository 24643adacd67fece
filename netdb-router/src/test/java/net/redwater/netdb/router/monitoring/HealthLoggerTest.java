package net.redwater.netdb.router.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import net.redwater.netdb.core.runtime.Cancellable;
import org.junit.jupiter.api.Test;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.SubstituteLogger;

final class HealthLoggerTest {
    private static final List<String> HEALTHY = List.of();

    @Test
    void problemsOfAnOrdinaryStartAreNotLogged() {
        assertThat(logChecks(List.of(List.of("No table."), List.of("No tunnel."), HEALTHY, HEALTHY)))
                .containsExactly("INFO The router is healthy");
    }

    @Test
    void routerThatNeverJoinsLogsItsProblemOnce() {
        List<String> problems = List.of("No route.", "No table.");

        assertThat(logChecks(List.of(problems, problems, problems, problems)))
                .containsExactly("WARN The router is not healthy. No route. No table.");
    }

    @Test
    void eachChangeIsLoggedButNoChangedMeasurement() {
        assertThat(logChecks(List.of(
                        HEALTHY,
                        List.of("Clock 31 s ahead."),
                        List.of("Clock 120 s ahead."),
                        List.of("Cut off."),
                        HEALTHY)))
                .containsExactly(
                        "INFO The router is healthy",
                        "WARN The router is not healthy. Clock 31 s ahead.",
                        "WARN The router is not healthy. Cut off.",
                        "INFO The router is healthy");
    }

    private static List<String> logChecks(List<List<String>> problemsByCheck) {
        Queue<List<String>> remainingProblems = new ArrayDeque<>(problemsByCheck);
        Queue<Runnable> timers = new ArrayDeque<>();
        Queue<SubstituteLoggingEvent> events = new ArrayDeque<>();
        new HealthLogger(
                        (delayMillis, task) -> {
                            timers.add(task);
                            return Cancellable.NONE;
                        },
                        remainingProblems::remove,
                        new SubstituteLogger("test", events, false))
                .start();
        while (!remainingProblems.isEmpty()) {
            timers.remove().run();
        }
        return events.stream()
                .map(event -> event.getLevel() + " "
                        + MessageFormatter.basicArrayFormat(event.getMessage(), event.getArgumentArray()))
                .toList();
    }
}
