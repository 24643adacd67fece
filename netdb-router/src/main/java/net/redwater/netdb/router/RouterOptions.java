package net.redwater.netdb.router;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.directory.RelayRecord;
import net.redwater.netdb.core.record.RecordOptions;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.router.runtime.AsyncLogger;
import net.redwater.netdb.router.storage.MirroredRow;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * The options in this router's public record, with which an overlay describes its transports, keys and capabilities. They
 * are kept in the data directory, and published again after a restart.
 */
public final class RouterOptions {
    /** The limit on the UTF-8 bytes of all names and values, plus 4 bytes per option. A larger record would not be sampled. */
    public static final int MAX_BYTES = RelayRecord.MAX_OPTION_BYTES;

    private static final Logger LOG = AsyncLogger.getLogger(RouterOptions.class);
    private static final byte[] STORAGE_KEY = "router-options".getBytes(StandardCharsets.US_ASCII);
    private static final String RESTORED_MESSAGE =
            "state.db has lost a change of the router's options, which is restored from options.changes";
    private static final long CALL_TIMEOUT_MILLIS = 9800;
    private static final Failure NOT_DURABLE = new Failure.Unavailable(
            "the options could not be written to the data directory; the router keeps retrying, but until it is healthy a restart may undo the change");
    private static final Failure DISPUTED = new Failure.Unavailable(
            "state.db and options.changes differ, and the router must read its last record before it writes the change; it keeps retrying, but a restart undoes the change");
    private static final Failure NOT_PUBLISHED = new Failure.Unavailable(
            "the options are set, but the router has not published its record yet; it keeps retrying");

    private final CallDispatcher dispatcher;
    private final Environment environment;
    private final MirroredRow mirror;
    private final BiConsumer<Map<String, String>, Consumer<OperationResult>> publisher;

    // Used only on the loop. Calls are bounded by the dispatcher, and removed by their result or their timeout.
    private final NavigableMap<Long, Consumer<PublishResult>> callsByNumber = new TreeMap<>();
    private long lastCallNumber;
    private long durableCallNumber;
    private boolean writing;
    private Map<String, String> options = Map.of();

    /** Set while it is unknown whether the options in {@code options.changes} are newer than those in {@code state.db}. */
    private @Nullable Dispute dispute;

    /** The options in {@code state.db} at the start, and with the changes since then. */
    private record Dispute(Map<String, String> storedOptions, Map<String, String> changedOptions) {}

    /** Runs on the loop, and passes the stored options to {@code publisher}. */
    RouterOptions(
            CallDispatcher dispatcher,
            Environment environment,
            MirroredRow mirror,
            BiConsumer<Map<String, String>, Consumer<OperationResult>> publisher) {
        this.dispatcher = dispatcher;
        this.environment = environment;
        this.mirror = mirror;
        this.publisher = publisher;
        List<byte[]> storedValues = new ArrayList<>();
        environment.storage().load(Storage.Table.ROUTER_STATE, (key, value) -> {
            if (Arrays.equals(key, STORAGE_KEY)) {
                storedValues.add(value);
            }
        });
        storedValues.forEach(this::loadOptions);
        Map<String, String> databaseOptions = options;
        mirror.findFileValue()
                .filter(value -> mirror.wasRolledBack() || storedValues.isEmpty())
                .ifPresent(value -> {
                    loadOptions(value);
                    if (storedValues.isEmpty() || options.equals(databaseOptions)) {
                        LOG.warn(RESTORED_MESSAGE);
                        writeOptions(Storage.WriteCallback.NONE);
                    } else {
                        dispute = new Dispute(databaseOptions, databaseOptions);
                    }
                });
        publisher.accept(options, result -> {});
    }

    /** Returns whether the router's record in the network must be passed to {@link #handlePreviousRecord} before it is replaced. */
    boolean needsPreviousRecord() {
        return dispute != null;
    }

    /**
     * An earlier release changes only {@code state.db}, which then looks like a backup beside {@code options.changes}. The record that
     * the router published last shows which of them is newer.
     */
    void handlePreviousRecord(OperationResult result) {
        Dispute resolved = dispute;
        dispute = null;
        if (resolved == null) {
            return;
        }
        if (result instanceof OperationResult.Found found
                && found.body() instanceof RouterRecord record
                && record.options().equals(resolved.storedOptions())) {
            options = resolved.changedOptions();
        } else {
            LOG.warn(RESTORED_MESSAGE);
        }
        publisher.accept(options, unused -> {});
        setOptions(options, unused -> {});
    }

    /** Returns the current options, sorted by name. */
    public CompletableFuture<Map<String, String>> get() {
        return dispatcher.submitQuery(() -> RecordOptions.copySorted(options));
    }

    /**
     * Replaces all options, and returns the result of publishing the record. {@link Failure.Rejected} for options over
     * {@link #MAX_BYTES} or with an unpaired surrogate changes nothing.
     * After another failure the options are set, and the router keeps retrying.
     */
    public CompletableFuture<PublishResult> replace(Map<String, String> newOptions) {
        return replace(newOptions, CallTimeout.DEFAULT);
    }

    /** After {@code timeout} the result is {@link Failure.Unavailable}, but the publish continues and may still be saved. */
    public CompletableFuture<PublishResult> replace(Map<String, String> newOptions, CallTimeout timeout) {
        Objects.requireNonNull(timeout, "timeout");
        Map<String, String> copy = Map.copyOf(newOptions);
        return dispatcher.submitPublish(callback -> changeOptions(unused -> copy, callback), timeout);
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
                callback -> changeOptions(
                        current -> {
                            Map<String, String> merged = new HashMap<>(current);
                            merged.keySet().removeAll(removals);
                            merged.putAll(changes);
                            return merged;
                        },
                        callback),
                timeout);
    }

    private void loadOptions(byte[] value) {
        try {
            options = RecordOptions.readStored(new ByteReader(value));
        } catch (MalformedMessageException exception) {
            LOG.error("The router's stored options are damaged, so set them again: {}", exception.getMessage());
        }
    }

    private void changeOptions(UnaryOperator<Map<String, String>> change, Consumer<PublishResult> callback) {
        Map<String, String> newOptions = change.apply(options);
        if (dispute != null && findRejection(newOptions).isEmpty()) {
            dispute = new Dispute(dispute.storedOptions(), change.apply(dispute.changedOptions()));
        }
        setOptions(newOptions, callback);
    }

    private void setOptions(Map<String, String> newOptions, Consumer<PublishResult> callback) {
        findRejection(newOptions).ifPresentOrElse(callback, () -> {
            options = newOptions;
            long callNumber = ++lastCallNumber;
            callsByNumber.put(callNumber, callback);
            environment
                    .scheduler()
                    .schedule(
                            CALL_TIMEOUT_MILLIS,
                            () -> completeCalls(
                                    callNumber,
                                    callNumber,
                                    dispute != null
                                            ? DISPUTED
                                            : callNumber <= durableCallNumber ? NOT_PUBLISHED : NOT_DURABLE));
            // A write would erase the options in state.db, which may still prove to be the newer ones.
            if (!writing && dispute == null) {
                writeAndPublishOptions();
            }
        });
    }

    private static Optional<Failure> findRejection(Map<String, String> newOptions) {
        long byteCount;
        try {
            byteCount = RecordOptions.countBytes(newOptions);
        } catch (IllegalArgumentException exception) {
            return Optional.of(new Failure.Rejected(String.valueOf(exception.getMessage())));
        }
        return byteCount <= MAX_BYTES
                ? Optional.empty()
                : Optional.of(new Failure.Rejected("options would have " + byteCount + " bytes, expected at most "
                        + MAX_BYTES + "; each counts 4 bytes, its name and its value"));
    }

    /** The calls that arrive during one write share the next write and its publish. */
    private void writeAndPublishOptions() {
        long callNumber = lastCallNumber;
        Map<String, String> writtenOptions = options;
        writing = true;
        writeOptions(durable -> {
            writing = false;
            if (durable) {
                durableCallNumber = callNumber;
            } else {
                completeCalls(durableCallNumber + 1, callNumber, NOT_DURABLE);
            }
            // This record also completes the earlier calls, whose publishes it supersedes.
            publisher.accept(
                    writtenOptions, result -> completeCalls(1, callNumber, ResultMapper.toPublishResult(result)));
            if (lastCallNumber > callNumber) {
                writeAndPublishOptions();
            }
        });
    }

    private void writeOptions(Storage.WriteCallback callback) {
        ByteWriter writer = new ByteWriter();
        RecordOptions.write(options, writer);
        byte[] value = writer.toByteArray();
        environment.storage().put(Storage.Table.ROUTER_STATE, STORAGE_KEY, value, Storage.WriteCallback.NONE);
        // Last, because a count that is durable without its options would hide their loss.
        mirror.recordChange(value, callback);
    }

    private void completeCalls(long firstNumber, long lastNumber, PublishResult result) {
        Map<Long, Consumer<PublishResult>> calls = callsByNumber.subMap(firstNumber, true, lastNumber, true);
        calls.values().forEach(callback -> callback.accept(result));
        calls.clear();
    }
}
