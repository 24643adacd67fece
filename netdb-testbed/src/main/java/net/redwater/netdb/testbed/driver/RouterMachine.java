package net.redwater.netdb.testbed.driver;

import java.util.List;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Metrics;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.history.RouterRecorder;
import net.redwater.netdb.testbed.hostile.Misbehavior;
import net.redwater.netdb.testbed.network.RouterLink;
import net.redwater.netdb.testbed.plan.Fault;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.PlannedRouter;
import net.redwater.netdb.testbed.plan.RandomStream;
import org.jspecify.annotations.Nullable;

/** Starts and kills one router's node, and connects it to its host through the link model and the recorder. */
final class RouterMachine {
    /** One run of the router, from a start to a crash. */
    record Instance(VirtualProcess process, RouterNode node, DirectoryClient client) {}

    private static final String CLIENT_IDENTITY_NAME = "load";

    private final RunContext context;
    private final PlannedRouter router;
    private final RouterHost host;
    private final RouterLink link;
    private final RouterRecorder recorder;
    private final Metrics metrics = new Metrics();
    private final @Nullable Misbehavior misbehavior;
    private @Nullable Instance instance;
    private boolean needsTable;

    RouterMachine(RunContext context, PlannedRouter router, RouterHost host) {
        this.context = context;
        this.router = router;
        this.host = host;
        int index = router.index();
        link = context.linkModel.createLink(index, router.isFirewalled(), router.uplinkBytesPerSecond());
        recorder = context.history.createRecorder(index, host::getTimeMicros);
        misbehavior = context.plan.getFaults(index).stream().anyMatch(Fault::isHostile)
                ? new Misbehavior(RandomStream.MISBEHAVIOR
                        .createGenerator(context.plan.getScenario(), index)
                        .nextLong())
                : null;
        needsTable = router.origin() == PlannedRouter.Origin.INITIAL || router.isEstablishedOnArrival();
    }

    RouterHost getHost() {
        return host;
    }

    RouterRecorder getRecorder() {
        return recorder;
    }

    /** Returns the counters of all of the router's runs together. */
    Metrics getMetrics() {
        return metrics;
    }

    /** Returns the current instance, or null if the router is down or paused. */
    @Nullable
    Instance findActiveInstance() {
        return instance == null || instance.process().isPaused() ? null : instance;
    }

    /** Declares that an earlier host process has run this router, so that it starts from its disk and the seeds. */
    void markRestarted() {
        needsTable = false;
    }

    void applyState(FaultState state) {
        if (misbehavior != null) {
            misbehavior.setFloodfillMode(state.floodfillMode());
            misbehavior.setRelayMode(state.relayMode());
        }
        if (!state.crashed()) {
            if (instance == null) {
                instance = startInstance(state.diskIndex());
            }
            instance.process().setPaused(state.paused());
        } else {
            killInstance();
        }
    }

    /** The node is not told to stop: a crash gives it no chance to. */
    private void killInstance() {
        if (instance != null) {
            instance.process().kill();
            instance = null;
            host.discardUnsyncedWrites();
            recorder.recordStop();
        }
    }

    /** Admits floodfills without probation. A router that is down learns of them from its peers when it returns. */
    void importFloodfills(List<Floodfill> floodfills) {
        Instance current = instance;
        if (current != null) {
            // In the past on every clock, and equal on all routers: a new router adopts only entries with a majority.
            long activationMillis =
                    Plan.START_MILLIS - context.plan.getScenario().network().clockSkewMillis();
            current.process()
                    .runTask(() -> current.node().getMembership().importFloodfills(floodfills, activationMillis));
        }
    }

    void handleDatagram(int sourceIndex, byte[] datagram) {
        Instance current = instance;
        if (current == null || !link.acceptsFrom(sourceIndex, host.getTimeMicros())) {
            return;
        }
        Endpoint source = context.plan.getEndpoint(sourceIndex);
        current.process().deliverDatagram(() -> {
            if (misbehavior == null) {
                passToNode(current.node(), source, datagram);
            } else {
                misbehavior.filterDatagram(
                        source, datagram, (sender, bytes) -> passToNode(current.node(), sender, bytes));
            }
        });
    }

    private void passToNode(RouterNode node, Endpoint source, byte[] datagram) {
        recorder.recordReceived(source, datagram);
        node.handleDatagram(source, datagram);
    }

    /** Only the scenario's own routers can be reached, whatever address a hostile router may have supplied. */
    private void sendDatagram(Endpoint destination, byte[] datagram) {
        int destinationIndex = context.plan.findRouterIndex(destination);
        if (destinationIndex < 0) {
            return;
        }
        long delayMicros = link.transmit(destinationIndex, datagram.length, host.getTimeMicros());
        if (delayMicros != RouterLink.DROPPED) {
            host.send(destinationIndex, datagram, delayMicros);
        }
    }

    private Instance startInstance(int diskIndex) {
        Plan plan = context.plan;
        int index = router.index();
        VirtualProcess process = new VirtualProcess(host, router.clockOffsetMillis());
        Storage storage = process.mountDisk(host.openDisk(diskIndex));
        Environment environment = new Environment(
                process, process, host.getRandom(), host.getCrypto(), this::sendDatagram, storage, metrics);
        if (misbehavior != null) {
            environment = misbehavior.decorateEnvironment(environment);
        }
        environment = context.customizer.customizeEnvironment(index, recorder.observe(environment));
        Interceptors interceptors = context.customizer.createInterceptors(index, environment);
        RouterIdentity identity = plan.deriveRouterIdentity(index);
        if (misbehavior != null) {
            interceptors = misbehavior.decorateInterceptors(
                    environment, plan.getNetwork().parameters(), identity, interceptors);
        }
        RouterNode node = new RouterNode(
                environment,
                plan.getNetwork(),
                identity,
                context.customizer.customizeOptions(createOptions()),
                recorder.observe(interceptors));
        // After a restart the router has only its disk and the seeds, as in production.
        if (needsTable) {
            needsTable = false;
            FloodfillTable table = plan.deriveKnownTable(index);
            node.getMembership()
                    .importTable(table, table.size() == plan.getInitialTable().size());
        }
        node.start();
        return new Instance(process, node, node.createClient(CLIENT_IDENTITY_NAME));
    }

    private NodeOptions createOptions() {
        return new NodeOptions(
                context.plan.getEndpoint(router.index()),
                router.isFirewalled() ? Reachability.FIREWALLED : Reachability.PUBLIC,
                router.isFloodfill() ? FloodfillMode.ON : FloodfillMode.OFF,
                router.uplinkBytesPerSecond() > 0 ? router.uplinkBytesPerSecond() : NodeOptions.UNLIMITED_BANDWIDTH,
                NodeOptions.DEFAULT_MAX_RECORD_COUNT,
                context.membershipCache);
    }
}
