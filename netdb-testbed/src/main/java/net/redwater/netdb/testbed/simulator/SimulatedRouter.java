package net.redwater.netdb.testbed.simulator;

import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Metrics;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.driver.RouterHost;
import net.redwater.netdb.testbed.driver.RouterMachine;
import net.redwater.netdb.testbed.history.NodeObserver;
import net.redwater.netdb.testbed.hostile.Misbehavior;
import net.redwater.netdb.testbed.network.RouterLink;

/** One router of a {@link SimulatedNetwork}. Its identity, address and disk outlive its crashes. */
public final class SimulatedRouter {
    private final SimulatedNetwork network;
    private final int index;
    private final RouterHost host;
    private final RouterIdentity identity;
    private final Misbehavior misbehavior;
    private final RouterMachine machine;
    private final Map<RecordKey, Publisher> publishers = new HashMap<>();
    private NodeOptions options;
    private long clockOffsetMillis;
    private boolean ipv6Only;
    private int diskIndex;
    private int diskCount = 1;

    SimulatedRouter(
            SimulatedNetwork network, int index, RouterHost host, RouterIdentity identity, NodeOptions options) {
        this.network = network;
        this.index = index;
        this.host = host;
        this.identity = identity;
        this.options = options;
        RouterLink link = network.linkModel.createLink(index, options.reachability() == Reachability.FIREWALLED, 0);
        misbehavior = new Misbehavior(host.getRandom().nextLong());
        machine = new RouterMachine(
                index, host, link, network.addresses, network.customizer, NodeObserver.NONE, misbehavior);
        host.start(machine::handleDatagram, () -> {});
    }

    public int getIndex() {
        return index;
    }

    public RouterIdentity getIdentity() {
        return identity;
    }

    /** Returns the true Unix time of the event that this router is handling. */
    public long getTimeMillis() {
        return host.getTimeMicros() / 1000;
    }

    public Contact getContact() {
        return Contact.of(identity, options.endpoint());
    }

    /** Returns the machine's IPv6 endpoint, in 3fff::/20, which the router advertises only if its options say so. */
    public Endpoint getIpv6Endpoint() {
        return new Endpoint(
                (0x3fff0000L + index) << Integer.SIZE, 1, options.endpoint().port());
    }

    public boolean isIpv6Only() {
        return ipv6Only;
    }

    /** Removes or restores the machine's IPv4 connection, at once. */
    public void setIpv6Only(boolean ipv6Only) {
        this.ipv6Only = ipv6Only;
    }

    /** Returns the running node, or throws {@link IllegalStateException} if the router is stopped. */
    public RouterNode getNode() {
        return getInstance().node();
    }

    /** Returns the switches that make this router a hostile floodfill or relay. */
    public Misbehavior getMisbehavior() {
        return misbehavior;
    }

    /** Returns the counters of all of the router's runs together. */
    public Metrics getMetrics() {
        return machine.getMetrics();
    }

    /** Returns whether the router is started and not paused. */
    public boolean isActive() {
        return machine.findActiveInstance() != null;
    }

    /** Sets the wall clock minus true time, from the next {@link #start} on. */
    public void setClockOffsetMillis(long clockOffsetMillis) {
        this.clockOffsetMillis = clockOffsetMillis;
    }

    /** Changes the node's options from the next {@link #start} on. The machine's address and NAT stay as they are. */
    public void updateOptions(UnaryOperator<NodeOptions> update) {
        options = update.apply(options);
    }

    /** Starts a node from the current disk, after crashing a running one. Does not advance time. */
    public void start() {
        start(network.getDefinition());
    }

    /** Like {@link #start()}, with {@code definition} as the network file of this router. */
    public void start(NetworkDefinition definition) {
        publishers.clear();
        machine.startInstance(
                new RouterMachine.StartSettings(definition, identity, options, clockOffsetMillis, diskIndex),
                node -> {});
    }

    /** Stops the router, losing its memory and its unsynced writes. */
    public void crash() {
        machine.killInstance();
    }

    /** Suspends or resumes timers, storage callbacks and datagram delivery. Clocks keep running. */
    public void setPaused(boolean paused) {
        getInstance().process().setPaused(paused);
    }

    /** Suspends or resumes the machine. Unlike a pause, this stops the monotonic clock. */
    public void setSystemSuspended(boolean suspended) {
        getInstance().process().setSystemSuspended(suspended);
    }

    /** Adds {@code stepMillis} to the wall clock of the running router. */
    public void stepClock(long stepMillis) {
        clockOffsetMillis += stepMillis;
        getInstance().process().stepClock(stepMillis);
    }

    /** Copies the synced contents of the disk, and returns the ID to pass to {@link #restoreBackup}. */
    public int createBackup() {
        host.copyDisk(diskIndex, diskCount);
        return diskCount++;
    }

    /** Crashes the router and replaces its disk with a backup. */
    public void restoreBackup(int backupId) {
        eraseDisk();
        host.copyDisk(backupId, diskIndex);
    }

    /** Crashes the router and replaces its disk with an empty one. */
    public void eraseDisk() {
        crash();
        diskIndex = diskCount++;
    }

    /** Returns the node's publisher of {@code service}, which is created on first use after each start. */
    public Publisher getPublisher(ServiceIdentity service) {
        RouterNode node = getNode();
        return publishers.computeIfAbsent(service.address().getKey(), unused -> node.createPublisher(service));
    }

    /** Returns the client identity that {@link #lookup} uses. */
    public DirectoryClient getClient() {
        return getInstance().client();
    }

    /** Publishes once, and advances time until the result arrives. */
    public OperationResult publish(ServiceIdentity service, RecordBody body) {
        return network.awaitResult(callback -> getPublisher(service).publish(body, callback));
    }

    /** Looks {@code target} up, and advances time until the result arrives. */
    public OperationResult lookup(LookupTarget target) {
        return network.awaitResult(callback -> getClient().lookup(target, callback));
    }

    @Override
    public String toString() {
        return "router " + index;
    }

    private RouterMachine.Instance getInstance() {
        RouterMachine.Instance instance = machine.findInstance();
        if (instance == null) {
            throw new IllegalStateException(this + " is stopped");
        }
        return instance;
    }
}
