package net.redwater.netdb.cli.devnet;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.Optional;
import net.redwater.netdb.cli.api.ApiClient;
import net.redwater.netdb.cli.api.ResultPrinter;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.UnavailableException;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.router.CallTimeout;
import org.jspecify.annotations.Nullable;

/** Waits until a router that is starting is healthy and, unless {@code peerKey} is null, finds that router's record. */
public record ReadinessProbe(ApiClient api, @Nullable RecordKey peerKey) {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final long POLL_INTERVAL_MILLIS = 100;

    /** Polls the router. {@code abortCheck} runs after each failed attempt, and throws to abort the wait. */
    public void waitUntilReady(Runnable abortCheck) throws InterruptedException {
        long startNanos = System.nanoTime();
        for (Optional<String> problem = findProblem(); problem.isPresent(); problem = findProblem()) {
            abortCheck.run();
            if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                throw new UnavailableException("the router at " + api.getBaseUrl() + " is not ready after "
                        + TIMEOUT.toSeconds() + " s: " + problem.get());
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    private Optional<String> findProblem() {
        try {
            JsonNode status = api.getStatus();
            if (!status.path("healthy").asBoolean()) {
                return Optional.of(status.path("problems").toString());
            }
            if (peerKey == null) {
                return Optional.empty();
            }
            JsonNode result = api.lookupRecord(peerKey, null, CallTimeout.DEFAULT);
            return ResultPrinter.getExitCode(result) == ExitCodes.SUCCESS
                    ? Optional.empty()
                    : Optional.of("lookup of router " + peerKey + ": " + ResultPrinter.formatSummary(result));
        } catch (UnavailableException exception) {
            return Optional.of(String.valueOf(exception.getMessage()));
        }
    }
}
