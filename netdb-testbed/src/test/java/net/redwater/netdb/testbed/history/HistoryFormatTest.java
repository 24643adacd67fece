package net.redwater.netdb.testbed.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.testbed.trace.LatencyPart;
import net.redwater.netdb.testbed.trace.LatencyParts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFormatTest {
    private static final long VERSION = SyntheticRecords.START_MICROS / 1000;

    private long nowMicros = SyntheticRecords.START_MICROS;

    @Property(tries = 300, seed = "1")
    void operationsSurviveARoundTrip(
            @ForAll int index,
            @ForAll long timeMicros,
            @ForAll long version,
            @ForAll Outcome outcome,
            @ForAll KeyId.Kind kind) {
        List<Operation> operations = List.of(
                new Operation(
                        index,
                        new KeyId(kind, index),
                        timeMicros,
                        timeMicros + 5,
                        version,
                        outcome,
                        version,
                        0,
                        index,
                        -7,
                        "no tunnel",
                        new Rank(index, Rank.MAX_TERM_NUMBER, Rank.MAX_NONCE, 0),
                        LatencyParts.NONE
                                .addMicros(LatencyPart.NETWORK_TRANSIT, index)
                                .addMicros(LatencyPart.UNEXPLAINED, version / 2)),
                new Operation(
                        3, SyntheticRecords.KEY, 1, timeMicros, 2, outcome, 0, timeMicros / 1000, -1, version, ""));
        assertThat(OperationLog.decode(OperationLog.encode(operations))).isEqualTo(operations);
    }

    @Property(tries = 500, seed = "2")
    void arbitraryBytesThrowOnlyMalformedMessageException(@ForAll byte[] bytes) {
        assertThat(Stream.of(
                        catchThrowable(() -> OperationLog.decode(bytes)),
                        catchThrowable(() -> Increment.decode(bytes))))
                .allMatch(thrown -> thrown == null || thrown instanceof MalformedMessageException);
    }

    @Test
    void twoThousandPublishesFitIn64KiBAndATruncatedFileIsRefused(@TempDir Path directory) throws IOException {
        RandomGenerator random = new SplittableRandom(1);
        List<Operation> publishes = new ArrayList<>();
        for (int index = 0; index < 2000; index++) {
            long startMicros = SyntheticRecords.START_MICROS + index % 100 * 8_000_000L + random.nextInt(8_000_000);
            long version = startMicros / 1000 + random.nextInt(20_000);
            publishes.add(new Operation(
                    index / 100,
                    KeyId.ofService(random.nextInt(150_000)),
                    startMicros - random.nextInt(1000),
                    startMicros,
                    startMicros + random.nextInt(3_000_000),
                    Outcome.SAVED,
                    version,
                    version + 660_000,
                    random.nextInt(),
                    12_345,
                    ""));
        }
        Path file = directory.resolve("publishes");
        new PublishHistory(publishes, new RemovalLog()).write(file);
        assertThat(Files.size(file)).isLessThan(64 * 1024);
        assertThat(PublishHistory.read(file).publishes()).isEqualTo(publishes);

        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 1000));
        assertThatThrownBy(() -> PublishHistory.read(file))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(file.toString());
    }

    @Test
    void removalsOfAllHostsReachTheMergedFile(@TempDir Path directory) throws IOException {
        List<PublishHistory> parts = new ArrayList<>();
        for (int routerIndex = 0; routerIndex < 2; routerIndex++) {
            RouterRecorder recorder = createRecorder();
            recorder.getRemovalLog().addRemovals(routerIndex, 5, Long.MIN_VALUE, routerIndex);
            HostHistory imported = new HostHistory(() -> 0);
            imported.importIncrement(recorder.exportIncrement());
            parts.add(imported.getPublishes());
        }
        Path file = directory.resolve("publishes");

        PublishHistory.merge(parts).write(file);

        List<List<Long>> entries = new ArrayList<>();
        PublishHistory.read(file)
                .removals()
                .replay((routerIndex, timeMicros, positions) ->
                        entries.add(List.of((long) routerIndex, timeMicros, positions[0], positions[1])));
        assertThat(entries).containsExactly(List.of(0L, 5L, Long.MIN_VALUE, 0L), List.of(1L, 5L, Long.MIN_VALUE, 1L));
    }

    @Test
    void incrementsOfSuccessiveProcessesGiveEachOperationOnce() {
        HostHistory imported = new HostHistory(() -> 0);
        RouterRecorder firstProcess = createRecorder();
        Consumer<OperationResult> callback = firstProcess.beginLookup(SyntheticRecords.KEY, nowMicros);
        imported.importIncrement(firstProcess.exportIncrement());
        callback.accept(SyntheticRecords.createFound(VERSION, true));
        firstProcess.recordPublish(
                SyntheticRecords.KEY,
                nowMicros,
                SyntheticRecords.createBody(VERSION),
                (versionListener, unused) -> versionListener.handleSignature(SyntheticRecords.createRecord(VERSION)));
        imported.importIncrement(firstProcess.exportIncrement());

        RouterRecorder secondProcess = createRecorder();
        secondProcess.beginLookup(SyntheticRecords.KEY, nowMicros);
        nowMicros += 11_000_000;
        imported.importIncrement(secondProcess.exportIncrement());

        assertThat(imported.getPublishes().publishes())
                .singleElement()
                .returns(VERSION, Operation::version)
                .returns(Outcome.ABANDONED, Operation::outcome);
        List<Operation> lookups = new ArrayList<>();
        imported.getRecorders().get(0).forEachLookup(lookups::add);
        assertThat(lookups).extracting(Operation::outcome).containsExactly(Outcome.FOUND, Outcome.UNFINISHED);
        assertThat(imported.getRecorders().get(0).getLeaks()).isNotEmpty().isEqualTo(firstProcess.getLeaks());
    }

    @Test
    void snapshotOfANewProcessInheritsNoRecordFromThePreviousOne() {
        HostHistory imported = new HostHistory(() -> 0);
        for (long position = 1; position <= 2; position++) {
            RouterRecorder recorder = createRecorder();
            recorder.recordSnapshot(Map.of(new RoutingKey(position, 0), SyntheticRecords.createRecord(VERSION)));
            imported.importIncrement(recorder.exportIncrement());
        }
        List<Map<Long, Long>> snapshots = new ArrayList<>();
        imported.getRecorders().get(0).getReplicaLog().replay(new ReplicaLog.Visitor() {
            @Override
            public void handleAcknowledgment(long position, long version, long timeMicros) {}

            @Override
            public void handleSnapshot(Map<Long, Long> versionsByPosition, long timeMicros, long wallTimeMillis) {
                snapshots.add(Map.copyOf(versionsByPosition));
            }
        });
        assertThat(snapshots).containsExactly(Map.of(1L, VERSION), Map.of(2L, VERSION));
    }

    private RouterRecorder createRecorder() {
        return new HostHistory(() -> nowMicros).createRecorder(5, () -> nowMicros);
    }
}
