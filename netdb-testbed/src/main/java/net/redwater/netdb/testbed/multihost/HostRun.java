package net.redwater.netdb.testbed.multihost;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.testbed.checker.HistoryChecker;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.driver.RunTimeline;
import net.redwater.netdb.testbed.driver.ScenarioDriver;
import net.redwater.netdb.testbed.history.HostHistory;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.ProcessorSample;
import net.redwater.netdb.testbed.history.PublishHistory;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.report.HostProfile;
import net.redwater.netdb.testbed.report.PartialReport;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.socket.SocketHost;
import net.redwater.netdb.testbed.telemetry.HostTelemetry;
import org.jspecify.annotations.Nullable;

/** One host's share of a run. Its databases and history are in a data directory, where they outlive the process. */
public final class HostRun {
    // The first byte of each frame after the RunIdentity.
    private static final int INCREMENT_FRAME = 1;
    private static final int CPU_TIME_FRAME = 2;
    private static final int TELEMETRY_FRAME = 3;

    private final Scenario scenario;
    private final List<Long> sybilNonces;
    private final Path dataDirectory;
    private final Path historyFile;

    /** {@code scenario} must have a fixed setup time, since no host can tell when the others' services are saved. */
    public HostRun(Scenario scenario, List<Long> sybilNonces, Path dataDirectory) {
        if (scenario.setupMillis() == 0) {
            throw new IllegalArgumentException("setupMillis is 0, expected a fixed setup time");
        }
        this.scenario = scenario;
        this.sybilNonces = sybilNonces;
        this.dataDirectory = dataDirectory;
        historyFile = dataDirectory.resolve("history.log");
    }

    /**
     * Runs the local routers from {@code startTime}, or from now if that has passed, until the end of the scenario.
     *
     * @return the publishes of this host, including those of its earlier processes
     */
    public PublishHistory runRouters(HostsFile hosts, Instant startTime, int eventLoopCount, Consumer<String> progress)
            throws IOException {
        RunIdentity identity = new RunIdentity(
                scenario.computeFingerprint(),
                startTime.toEpochMilli(),
                hosts.localIndex(),
                hosts.firstEndpoints().size());
        Files.createDirectories(dataDirectory);
        // The sockets are bound first: that fails if the previous process is still running and writing the history.
        try (SocketHost host = new SocketHost(scenario, sybilNonces, hosts, eventLoopCount, dataDirectory);
                FrameLog log = new FrameLog(historyFile)) {
            host.setStartTime(startTime);
            host.enableDatagramBatching();
            RunTimeline timeline = RunTimeline.ofFixedSetup(host.getPlan());
            boolean over = host.getTimeMicros() >= timeline.getRunEndMicros();
            List<byte[]> frames = FrameLog.readFrames(historyFile);
            if (frames.isEmpty()) {
                // Routers that start after the setup count as restarted, and with empty disks they would overload the
                // seeds.
                if (host.getTimeMicros() >= timeline.getWarmupStartMicros()) {
                    throw new IllegalArgumentException(
                            "start time is " + startTime
                                    + ", so the setup is already over; expected a later start time or a data directory of this run");
                }
                log.appendFrames(List.of(identity.encode()));
            } else if (!Arrays.equals(frames.get(0), identity.encode())) {
                throw new IllegalArgumentException("data directory " + dataDirectory
                        + " belongs to a run with another scenario, start time or host index");
            }
            if (!over) {
                progress.accept("host " + hosts.localIndex() + " is ready; the start time is " + startTime);
                driveRouters(host, log, progress);
            }
        }
        PublishHistory history = importHistory(FrameLog.readFrames(historyFile)).getPublishes();
        // Other hosts have no use for the latency parts, which would double the size of the file.
        return new PublishHistory(
                history.publishes().stream().map(Operation::withoutLatencyParts).toList(), history.removals());
    }

    /**
     * Checks the history of a finished run.
     *
     * @param publishes the merged publishes of all hosts
     * @param faultsFile the faults that were applied from outside, if any
     * @param clockAllowance the largest difference between two hosts' clocks
     */
    public PartialReport checkHistory(PublishHistory publishes, @Nullable Path faultsFile, Duration clockAllowance)
            throws IOException {
        List<byte[]> frames = FrameLog.readFrames(historyFile);
        RunIdentity identity = frames.isEmpty() ? null : RunIdentity.decode(frames.get(0));
        if (identity == null || identity.scenarioFingerprint() != scenario.computeFingerprint()) {
            throw new IllegalArgumentException(
                    historyFile + " was not recorded with this scenario, seed and setup time");
        }
        Plan plan = Plan.createWithoutEndpoints(scenario, sybilNonces);
        if (faultsFile != null) {
            ExternalFaultsFile.read(faultsFile, plan, identity).forEach(plan::declareExternalEvent);
        }
        deriveAllKeys(plan);
        HostHistory history = importHistory(frames);
        PartialReport part = HistoryChecker.checkHistory(
                plan,
                RunTimeline.ofFixedSetup(plan).measuredStartMicros(),
                history,
                publishes,
                clockAllowance.toMillis() * 1000);
        HostProfile.addToReport(part, identity.hostIndex(), plan, history, importTelemetry(frames));
        return part;
    }

    /** Fills the plan's caches on all cores. On the checker's thread, these derivations would take half of its time. */
    private static void deriveAllKeys(Plan plan) {
        IntStream.range(0, plan.getRouters().size()).parallel().forEach(plan::getRouterKey);
        IntStream.range(0, plan.getScenario().network().serviceCount())
                .parallel()
                .forEach(plan::getServiceAddress);
    }

    private void driveRouters(SocketHost host, FrameLog log, Consumer<String> progress) throws IOException {
        ScenarioDriver driver = new ScenarioDriver(host.getPlan(), host, NodeCustomizer.NONE, progress);
        CounterLog counterLog = new CounterLog(
                dataDirectory.resolve("counters.log"), driver.getMetricsByRouterIndex(), host::getExecutor);
        driver.setCheckpoint(current -> {
            saveIncrements(current, host.drainTelemetry(), host::getExecutor, log);
            counterLog.appendIfDue((host.getTimeMicros() - Plan.START_MICROS) / 1_000_000);
        });
        HostHistory history = driver.run().history();
        history.finishRecording();
        saveIncrements(history, host.drainTelemetry(), routerIndex -> Runnable::run, log);
        ByteWriter frame = new ByteWriter()
                .writeU8(CPU_TIME_FRAME)
                .writeLong(history.getCpuMicros())
                .writeLong(history.getProcessorSamples().size());
        history.getProcessorSamples().forEach(sample -> sample.encode(frame));
        log.appendFrames(List.of(frame.toByteArray()));
    }

    private static void saveIncrements(
            HostHistory history, HostTelemetry telemetry, IntFunction<Executor> routerThreads, FrameLog log) {
        List<CompletableFuture<byte[]>> increments = history.getRecorders().stream()
                .map(recorder -> CompletableFuture.supplyAsync(
                        recorder::exportIncrement, routerThreads.apply(recorder.getRouterIndex())))
                .toList();
        ByteWriter telemetryFrame = new ByteWriter().writeU8(TELEMETRY_FRAME);
        telemetry.encode(telemetryFrame);
        List<byte[]> frames = new ArrayList<>(List.of(telemetryFrame.toByteArray()));
        increments.forEach(increment -> frames.add(new ByteWriter()
                .writeU8(INCREMENT_FRAME)
                .writeBytes(increment.join())
                .toByteArray()));
        try {
            log.appendFrames(frames);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static HostHistory importHistory(List<byte[]> frames) {
        HostHistory history = new HostHistory(() -> 0);
        streamFrames(frames, INCREMENT_FRAME).forEach(reader -> history.importIncrement(reader.readRemainingBytes()));
        streamFrames(frames, CPU_TIME_FRAME).forEach(reader -> {
            history.setCpuMicros(reader.readLong());
            for (long count = reader.readLong(); count > 0; count--) {
                history.addProcessorSample(ProcessorSample.decode(reader));
            }
        });
        return history;
    }

    private static HostTelemetry importTelemetry(List<byte[]> frames) {
        return HostTelemetry.merge(
                streamFrames(frames, TELEMETRY_FRAME).map(HostTelemetry::decode).toList());
    }

    /** Returns a reader, positioned after the first byte, for each frame of {@code frameType}. */
    private static Stream<ByteReader> streamFrames(List<byte[]> frames, int frameType) {
        return frames.stream()
                .skip(1)
                .filter(frame -> frame[0] == frameType)
                .map(frame -> new ByteReader(frame).skip(1));
    }
}
