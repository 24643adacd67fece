package net.redwater.netdb.router.monitoring;

import java.util.List;
import java.util.function.Supplier;
import net.redwater.netdb.core.runtime.Scheduler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Logs each change of a router's problems. Used only on its loop. */
public final class HealthLogger {
    static final long CHECK_INTERVAL_MILLIS = 5000;

    /** Every router has problems while it joins. */
    static final int START_CHECK_COUNT = 3;

    private final Scheduler scheduler;
    private final Supplier<List<String>> problemSource;
    private final Logger logger;
    private int checkCount;

    /** Without their digits, since a problem's measurements change continuously. */
    private @Nullable List<String> loggedProblems;

    public HealthLogger(Scheduler scheduler, Supplier<List<String>> problemSource, Logger logger) {
        this.scheduler = scheduler;
        this.problemSource = problemSource;
        this.logger = logger;
    }

    public void start() {
        scheduler.schedule(CHECK_INTERVAL_MILLIS, () -> {
            start();
            logChange(problemSource.get());
        });
    }

    private void logChange(List<String> problems) {
        boolean joining = loggedProblems == null && ++checkCount < START_CHECK_COUNT && !problems.isEmpty();
        List<String> problemKinds =
                problems.stream().map(problem -> problem.replaceAll("\\d+", "")).toList();
        if (joining || problemKinds.equals(loggedProblems)) {
            return;
        }
        loggedProblems = problemKinds;
        if (problems.isEmpty()) {
            logger.info("The router is healthy");
        } else {
            logger.warn("The router is not healthy. {}", String.join(" ", problems));
        }
    }
}
