package net.redwater.netdb.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import net.redwater.netdb.cli.api.TargetReader.Line;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.core.record.AuthorizedAddress;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.router.LookupOptions;
import org.jspecify.annotations.Nullable;

/** Looks up the targets of an input concurrently, and prints one result for each, in their order and as soon as that allows. */
final class LookupStream {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** The last of these that any line has is the command's. */
    private static final List<Integer> EXIT_CODE_ORDER =
            List.of(ExitCodes.SUCCESS, ExitCodes.NEGATIVE_RESULT, ExitCodes.UNAVAILABLE, ExitCodes.BAD_INPUT);

    /** What the printing thread does next. */
    private interface Step {
        /** Returns the next line's result, or null at the end of the input. */
        @Nullable
        JsonNode awaitResult();
    }

    private final ApiClient api;
    private final @Nullable String clientName;
    private final LookupOptions options;
    private final Output output;
    private final LookupWindow window = new LookupWindow(System::nanoTime);

    /** The window bounds it. */
    private final BlockingQueue<Step> steps = new LinkedBlockingQueue<>();

    LookupStream(ApiClient api, @Nullable String clientName, LookupOptions options, Output output) {
        this.api = api;
        this.clientName = clientName;
        this.options = options;
        this.output = output;
    }

    /** Returns the exit code. If the router stops answering, it throws after the results of all earlier lines. */
    int lookupTargets(TargetReader targets) throws IOException, InterruptedException {
        int severity = 0;
        try (ApiPipeline pipeline = api.createPipeline()) {
            Thread sender = new Thread(() -> sendRequests(targets, pipeline), "netdb-input");
            // It may be blocked on the input when the output fails.
            sender.setDaemon(true);
            sender.start();
            for (JsonNode result = steps.take().awaitResult();
                    result != null;
                    result = steps.take().awaitResult()) {
                output.printResult(result, formatResult(result));
                int exitCode = result.path("status").asText().equals("REJECTED")
                        ? ExitCodes.BAD_INPUT
                        : ResultPrinter.getExitCode(result);
                severity = Math.max(severity, EXIT_CODE_ORDER.indexOf(exitCode));
                window.releasePermit(exitCode == ExitCodes.SUCCESS || exitCode == ExitCodes.NEGATIVE_RESULT);
            }
        }
        return EXIT_CODE_ORDER.get(severity);
    }

    private void sendRequests(TargetReader targets, ApiPipeline pipeline) {
        try {
            for (Line line = targets.readLine(); line != null; line = targets.readLine()) {
                window.acquirePermit();
                steps.add(
                        line instanceof Line.Valid valid
                                ? sendRequest(valid, pipeline)
                                : rejectLine((Line.Invalid) line));
            }
            steps.add(() -> null);
        } catch (IOException exception) {
            addFailure(new UncheckedIOException(exception));
        } catch (InterruptedException exception) {
            addFailure(new IllegalStateException("the thread that reads stdin was interrupted", exception));
        } catch (RuntimeException exception) {
            addFailure(exception);
        }
    }

    private void addFailure(RuntimeException failure) {
        steps.add(() -> {
            throw failure;
        });
    }

    private Step sendRequest(Line.Valid line, ApiPipeline pipeline) {
        ApiPipeline.PendingResponse response;
        try {
            response = pipeline.sendRequest(ApiClient.formatLookupPath(line.target(), clientName, options));
        } catch (IOException exception) {
            throw api.createUnavailableException(exception);
        }
        // A client's private key is not printed.
        LookupTarget target =
                line.target() instanceof AuthorizedAddress authorized ? authorized.address() : line.target();
        return () -> {
            try {
                return createResult(line)
                        .put("target", target.toString())
                        .setAll(MAPPER.readValue(response.readBody(), ObjectNode.class));
            } catch (IOException exception) {
                throw api.createUnavailableException(exception);
            }
        };
    }

    private static Step rejectLine(Line.Invalid line) {
        return () -> createResult(line)
                .put("status", "REJECTED")
                .put("confirmed", false)
                .put("message", line.message());
    }

    private static ObjectNode createResult(Line line) {
        return MAPPER.createObjectNode().put("line", line.number());
    }

    private static String formatResult(JsonNode result) {
        return "line " + result.path("line")
                + (result.has("target") ? ", " + result.path("target").asText() : "") + ": "
                + ResultPrinter.formatResult(result);
    }
}
