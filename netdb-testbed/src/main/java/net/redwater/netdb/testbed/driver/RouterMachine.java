package net.redwater.netdb.testbed.driver;

import java.util.function.Consumer;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.exchange.Exchange;
import net.redwater.netdb.core.membership.FloodfillState;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Metrics;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.history.NodeObserver;
import net.redwater.netdb.testbed.hostile.AuditMark;
import net.redwater.netdb.testbed.hostile.Misbehavior;
import net.redwater.netdb.testbed.network.AddressTable;
import net.redwater.netdb.testbed.network.RouterLink;
import net.redwater.netdb.testbed.trace.CausalPath;
import net.redwater.netdb.testbed.trace.LatencyPart;
import net.redwater.netdb.testbed.trace.PathTracer;
import org.jspecify.annotations.Nullable;

/**
 * Starts and kills one router's node, and connects it to its host through the link model. Scenarios and hand-written
 * tests share it, so that a fault has the same effect in both.
 */
public final class RouterMachine {
    /** The inputs of one start. {@code clockOffsetMillis} is the router's wall clock minus true time. */
    public record StartSettings(
            NetworkDefinition network,
            RouterIdentity identity,
            NodeOptions options,
            long clockOffsetMillis,
            int diskIndex) {}

    /** One run of the router, from a start to a crash. */
    public record Instance(VirtualProcess process, RouterNode node, DirectoryClient client) {}

    private static final String CLIENT_IDENTITY_NAME = "default";

    private final int routerIndex;
    private final RouterHost host;
    private final RouterLink link;
    private final AddressTable addresses;
    private final NodeCustomizer customizer;
    private final NodeObserver observer;
    private final PathTracer tracer;
    private final @Nullable Misbehavior misbehavior;
    private final Metrics metrics = new Metrics();
    private @Nullable QueryRateMonitor queryRateMonitor;
    private @Nullable Instance instance;
    private boolean hasStarted;

    /** Creates a machine whose router is stopped. {@code misbehavior} is null for a router that is always honest. */
    public RouterMachine(
            int routerIndex,
            RouterHost host,
            RouterLink link,
            AddressTable addresses,
            NodeCustomizer customizer,
            NodeObserver observer,
            @Nullable Misbehavior misbehavior) {
        this.routerIndex = routerIndex;
        this.host = host;
        this.link = link;
        this.addresses = addresses;
        this.customizer = customizer;
        this.observer = observer;
        tracer = observer.getTracer();
        this.misbehavior = misbehavior;
    }

    /** Returns the counters of all of the router's runs together. */
    public Metrics getMetrics() {
        return metrics;
    }

    /** Returns the current instance, or null if the router is stopped. */
    public @Nullable Instance findInstance() {
        return instance;
    }

    /** Returns the current instance, or null if the router is stopped or paused. */
    public @Nullable Instance findActiveInstance() {
        return instance == null || instance.process().isPaused() ? null : instance;
    }

    /** Declares that this router has had a table, so that its next start is no first one. */
    void markStarted() {
        hasStarted = true;
    }

    /** Starts a node, after killing a running one. {@code initializer} receives the node before it starts. */
    public Instance startInstance(StartSettings settings, Consumer<RouterNode> initializer) {
        killInstance();
        host.recordRouterState(true);
        VirtualProcess process = new VirtualProcess(host, tracer, settings.clockOffsetMillis());
        Environment environment = createEnvironment(process, settings.diskIndex());
        RouterNode node = new RouterNode(
                environment,
                settings.network(),
                settings.identity(),
                customizer.customizeOptions(settings.options()),
                createInterceptors(environment, settings));
        node.decorateAuditPools(AuditMark::markRequests);
        if (misbehavior != null) {
            misbehavior.setNode(node);
        }
        customizer.observeNode(routerIndex, node, host::getTimeMicros);
        if (host.hasVirtualTime()) {
            queryRateMonitor = new QueryRateMonitor(
                    routerIndex,
                    metrics.getCounter(Exchange.MEMBERSHIP_QUERY_COUNTER, ""),
                    process::getMonotonicMillis,
                    () -> node.getMembership().getState() != FloodfillState.NONE);
        }
        observer.observeMembership(node.getMembership());
        initializer.accept(node);
        node.runOnFirstTable(this::markStarted);
        node.start(!hasStarted);
        instance = new Instance(process, node, node.createClient(CLIENT_IDENTITY_NAME));
        return instance;
    }

    /** Crashes the router, if it is running. The node is not notified, and its unsynced writes are lost. */
    public void killInstance() {
        if (instance != null) {
            instance.process().kill();
            instance = null;
            host.discardUnsyncedWrites();
            host.recordRouterState(false);
            observer.recordStop();
        }
    }

    /** The {@link RouterHost.DatagramReceiver} of this machine. */
    public void handleDatagram(int sourceIndex, byte[] datagram, @Nullable CausalPath path) {
        long arrivalMicros = host.getTimeMicros();
        Instance current = instance;
        if (current == null || !link.acceptsFrom(sourceIndex, arrivalMicros)) {
            return;
        }
        Endpoint source = addresses.getSourceEndpoint(sourceIndex, routerIndex);
        current.process()
                .deliverDatagram(() -> tracer.runDatagramHandler(path, arrivalMicros, () -> {
                    if (misbehavior == null) {
                        passToNode(current.node(), source, datagram);
                    } else {
                        misbehavior.filterDatagram(
                                source, datagram, (sender, bytes) -> passToNode(current.node(), sender, bytes));
                    }
                }));
    }

    private void passToNode(RouterNode node, Endpoint source, byte[] datagram) {
        observer.recordReceived(source, datagram);
        node.handleDatagram(source, datagram);
    }

    /** Only the run's own routers can be reached, whatever address a hostile router may have supplied. */
    private void sendDatagram(Endpoint destination, byte[] datagram) {
        if (queryRateMonitor != null) {
            queryRateMonitor.checkRate();
        }
        int destinationIndex = addresses.findDestinationIndex(routerIndex, destination);
        if (destinationIndex < 0) {
            return;
        }
        long nowMicros = host.getTimeMicros();
        long delayMicros = link.transmitDatagram(destinationIndex, datagram.length, nowMicros);
        if (delayMicros == RouterLink.DROPPED) {
            return;
        }
        CausalPath path = tracer.findPath(nowMicros);
        if (path != null) {
            long linkMicros = link.getLinkDelayMicros(destinationIndex);
            path = path.addMicros(LatencyPart.LINK_DELAY, linkMicros)
                    .addMicros(LatencyPart.UPLINK_QUEUE, delayMicros - linkMicros);
        }
        host.send(destinationIndex, datagram, delayMicros, path);
    }

    private Environment createEnvironment(VirtualProcess process, int diskIndex) {
        Storage storage = process.mountDisk(host.openDisk(diskIndex));
        Environment environment = new Environment(
                process, process, host.getRandom(), host.getCrypto(), this::sendDatagram, storage, metrics, tracer);
        if (misbehavior != null) {
            environment = misbehavior.decorateEnvironment(environment);
        }
        return customizer.customizeEnvironment(routerIndex, observer.observeEnvironment(environment));
    }

    private Interceptors createInterceptors(Environment environment, StartSettings settings) {
        Interceptors interceptors = customizer.createInterceptors(routerIndex, environment);
        if (misbehavior != null) {
            interceptors = misbehavior.decorateInterceptors(
                    environment, settings.network(), settings.identity(), interceptors);
        }
        return observer.observeInterceptors(interceptors);
    }
}
