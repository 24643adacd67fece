package net.redwater.netdb.router;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.directory.RelayRecord;
import net.redwater.netdb.core.record.RecordOptions;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * The options in this router's public record, with which an overlay describes its transports, keys and capabilities. They
 * are kept in the data directory, and published again after a restart.
 */
public final class RouterOptions {
    /** The limit on the UTF-8 bytes of all names and values, plus 4 bytes per option. A larger record would not be sampled. */
    public static final int MAX_BYTES = RelayRecord.MAX_OPTION_BYTES;

    private static final byte[] STORAGE_KEY = "router-options".getBytes(StandardCharsets.US_ASCII);
    private static final long CALL_TIMEOUT_MILLIS = 9800;
    private static final Failure NOT_DURABLE = new Failure.Unavailable(
            "the options could not be written to the data directory, so a restart may undo the change");
    private static final Failure NOT_PUBLISHED = new Failure.Unavailable(
            "the options are set, but the router has not published its record yet; it keeps retrying");

    private final CallDispatcher dispatcher;
    private final Environment environment;
    private final BiConsumer<Map<String, String>, Consumer<OperationResult>> publisher;

    // Used only on the loop. Calls are bounded by the dispatcher, and removed by their result or their timeout.
    private final Set<Consumer<PublishResult>> waitingCalls = new LinkedHashSet<>();
    private Map<String, String> options = Map.of();

    /** Runs on the loop, and passes the stored options to {@code publisher}. */
    RouterOptions(
            CallDispatcher dispatcher,
            Environment environment,
            BiConsumer<Map<String, String>, Consumer<OperationResult>> publisher) {
        this.dispatcher = dispatcher;
        this.environment = environment;
        this.publisher = publisher;
        environment.storage().load(Storage.Table.ROUTER_STATE, (key, value) -> {
            if (Arrays.equals(key, STORAGE_KEY)) {
                options = RecordOptions.read(new ByteReader(value));
            }
        });
        publisher.accept(options, result -> {});
    }

    /** Returns the current options, sorted by name. */
    public CompletableFuture<Map<String, String>> get() {
        return dispatcher.submitQuery(() -> RecordOptions.copySorted(options));
    }

    /**
     * Replaces all options, and returns the result of publishing the record. {@link Failure.Rejected} for options over
     * {@link #MAX_BYTES} changes nothing. After another failure the options are set, and the router keeps retrying.
     */
    public CompletableFuture<PublishResult> replace(Map<String, String> newOptions) {
        return replace(newOptions, CallTimeout.DEFAULT);
    }

    /** After {@code timeout} the result is {@link Failure.Unavailable}, but the publish continues and may still be saved. */
    public CompletableFuture<PublishResult> replace(Map<String, String> newOptions, CallTimeout timeout) {
        Objects.requireNonNull(timeout, "timeout");
        Map<String, String> copy = Map.copyOf(newOptions);
        return dispatcher.submitPublish(callback -> setOptions(copy, callback), timeout);
    }

    /** Like {@link #replace}, but removes {@code removedNames}, sets {@code changedOptions} and keeps the others, as one step. */
    public CompletableFuture<PublishResult> update(Map<String, String> changedOptions, Set<String> removedNames) {
        return update(changedOptions, removedNames, CallTimeout.DEFAULT);
    }

    /** After {@code timeout} the result is {@link Failure.Unavailable}, but the publish continues and may still be saved. */
    public CompletableFuture<PublishResult> update(
            Map<String, String> changedOptions, Set<String> removedNames, CallTimeout timeout) {
        Objects.requireNonNull(timeout, "timeout");
        Map<String, String> changes = Map.copyOf(changedOptions);
        Set<String> removals = Set.copyOf(removedNames);
        return dispatcher.submitPublish(
                callback -> {
                    Map<String, String> merged = new HashMap<>(options);
                    merged.keySet().removeAll(removals);
                    merged.putAll(changes);
                    setOptions(merged, callback);
                },
                timeout);
    }

    private void setOptions(Map<String, String> newOptions, Consumer<PublishResult> callback) {
        long byteCount = RecordOptions.countBytes(newOptions);
        if (byteCount > MAX_BYTES) {
            callback.accept(new Failure.Rejected("options would have " + byteCount + " bytes, expected at most "
                    + MAX_BYTES + "; each counts 4 bytes, its name and its value"));
            return;
        }
        options = newOptions;
        environment
                .scheduler()
                .schedule(
                        CALL_TIMEOUT_MILLIS,
                        () -> callback.accept(waitingCalls.remove(callback) ? NOT_PUBLISHED : NOT_DURABLE));
        ByteWriter writer = new ByteWriter();
        RecordOptions.write(newOptions, writer);
        environment.storage().put(Storage.Table.ROUTER_STATE, STORAGE_KEY, writer.toByteArray(), durable -> {
            if (durable) {
                waitingCalls.add(callback);
            } else {
                callback.accept(NOT_DURABLE);
            }
            publishOptions();
        });
    }

    /** A record with the current options also completes the earlier calls, whose publishes it supersedes. */
    private void publishOptions() {
        List<Consumer<PublishResult>> calls = List.copyOf(waitingCalls);
        publisher.accept(
                options,
                result -> calls.stream()
                        .filter(waitingCalls::remove)
                        .forEach(call -> call.accept(ResultMapper.toPublishResult(result))));
    }
}
