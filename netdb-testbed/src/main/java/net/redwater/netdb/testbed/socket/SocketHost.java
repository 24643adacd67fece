package net.redwater.netdb.testbed.socket;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.runtime.EventLoops;
import net.redwater.netdb.router.runtime.RouterLoop;
import net.redwater.netdb.router.runtime.UdpSocket;
import net.redwater.netdb.router.storage.SqliteDatabase;
import net.redwater.netdb.testbed.driver.RouterHost;
import net.redwater.netdb.testbed.driver.ScenarioHost;
import net.redwater.netdb.testbed.history.ProcessorSample;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.telemetry.HostTelemetry;
import net.redwater.netdb.testbed.telemetry.MachineSampler;

/** The event loops, sockets and databases of one process. */
public final class SocketHost implements ScenarioHost, AutoCloseable {
    /** Each database has one writer thread. The value must not depend on options, which a restart may change. */
    private static final int ROUTERS_PER_DATABASE = 1024;

    private final HostLayout layout;
    private final Path dataDirectory;
    private final HostClock clock = new HostClock();
    private final CompletableFuture<Optional<Throwable>> firstError = new CompletableFuture<>();
    private final LoadMonitor loadMonitor = new LoadMonitor();
    private final MachineSampler machineSampler = new MachineSampler();
    private final List<HostTelemetry> telemetry = new ArrayList<>();
    private final EchoProbe echoProbe;
    private final EventLoops loops;
    private final Map<Integer, Binding> bindings = new HashMap<>();
    private final List<SqliteDatabase> databases = new ArrayList<>();
    private final Plan plan;

    private record Binding(RouterLoop loop, UdpSocket socket, SqliteDatabase database) {}

    /**
     * Derives the plan of {@code scenario} and opens the sockets and databases of its local routers. The run starts when
     * this returns, unless {@link #setStartTime} is called.
     *
     * @param sybilNonces the result of earlier grinding, or empty to grind now
     * @param dataDirectory an existing directory; routers start with the databases that it already holds
     */
    public SocketHost(
            Scenario scenario, List<Long> sybilNonces, HostLayout layout, int eventLoopCount, Path dataDirectory)
            throws IOException {
        this.layout = layout;
        this.dataDirectory = dataDirectory;
        echoProbe = new EchoProbe(scenario);
        loops = new EventLoops(eventLoopCount, error -> firstError.complete(Optional.of(error)));
        try {
            plan = Plan.create(scenario, StandardCryptoSuite::new, this::allocateEndpoint, sybilNonces);
        } catch (RuntimeException exception) {
            stop();
            if (exception instanceof UncheckedIOException unchecked) {
                throw unchecked.getCause();
            }
            throw exception;
        }
        IntStream.range(0, eventLoopCount).mapToObj(loops::getLoop).forEach(loadMonitor::watchLoop);
        setStartTime(Instant.now());
    }

    public Plan getPlan() {
        return plan;
    }

    /** Sets the real time at which the run starts or has started. Must precede the creation of the driver. */
    public void setStartTime(Instant startTime) {
        clock.setStartTime(startTime);
    }

    /**
     * Sends delayed datagrams in batches, since a timer for each costs a small virtual machine more than the datagram does. A
     * single router is left alone: it stands for a deployed one, whose datagrams do not arrive in batches.
     */
    public void enableDatagramBatching() {
        if (bindings.size() > 1) {
            clock.enableDatagramBatching();
        }
    }

    /** Returns what this host has measured about its machine since the previous call. For the driver's thread. */
    public HostTelemetry drainTelemetry() {
        telemetry.add(new HostTelemetry(List.of(), echoProbe.drainSamples(getTimeMicros())));
        HostTelemetry drained = HostTelemetry.merge(telemetry);
        telemetry.clear();
        return drained;
    }

    /** Returns the thread of a local router. */
    public Executor getExecutor(int routerIndex) {
        return getBinding(routerIndex).loop();
    }

    @Override
    public long getTimeMicros() {
        return clock.getTimeMicros();
    }

    @Override
    public long getCpuMicros() {
        return MachineSampler.getProcessCpuMicros();
    }

    @Override
    public List<ProcessorSample.Load> sampleProcessors() {
        long nowMicros = getTimeMicros();
        telemetry.add(new HostTelemetry(
                List.of(machineSampler.takeSample(nowMicros, loadMonitor.drainLoopValues())),
                echoProbe.drainSamples(nowMicros)));
        return List.of(loadMonitor.sampleLoad());
    }

    @Override
    public Optional<String> describeLoad() {
        return Optional.of(loadMonitor.describeLoad());
    }

    @Override
    public boolean isLocal(int routerIndex) {
        return layout.isLocal(routerIndex);
    }

    @Override
    public RouterHost createRouterHost(int routerIndex) {
        Binding binding = getBinding(routerIndex);
        return new SocketRouterHost(
                plan, routerIndex, clock, binding.loop(), binding.socket(), binding.database(), echoProbe);
    }

    @Override
    public void runUntil(long timeMicros) {
        Optional<Throwable> error = firstError
                .copy()
                .completeOnTimeout(Optional.empty(), timeMicros - getTimeMicros(), TimeUnit.MICROSECONDS)
                .join();
        if (error.isPresent()) {
            throw new IllegalStateException("a router has thrown " + error.get(), error.get());
        }
    }

    @Override
    public void stop() {
        loops.close();
        databases.forEach(SqliteDatabase::close);
        databases.clear();
    }

    @Override
    public void close() {
        stop();
    }

    private Binding getBinding(int routerIndex) {
        return Objects.requireNonNull(bindings.get(routerIndex), "routerIndex is not local");
    }

    private Endpoint allocateEndpoint(int routerIndex) {
        Endpoint endpoint = layout.getEndpoint(routerIndex);
        if (!isLocal(routerIndex)) {
            return endpoint;
        }
        try {
            if (bindings.size() % ROUTERS_PER_DATABASE == 0) {
                databases.add(SqliteDatabase.open(dataDirectory.resolve("routers-" + databases.size() + ".db")));
            }
            RouterLoop loop = loops.getLoop(bindings.size());
            UdpSocket socket = loop.bind(endpoint);
            bindings.put(routerIndex, new Binding(loop, socket, databases.get(databases.size() - 1)));
            return socket.getLocalEndpoint();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
