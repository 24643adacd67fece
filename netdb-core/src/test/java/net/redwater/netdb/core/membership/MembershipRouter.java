package net.redwater.netdb.core.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import net.redwater.netdb.core.document.DocumentStore;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Exchange;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.overload.RedundancyBudget;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.NetworkClock;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.testing.TestHost;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.core.wire.VersionRange;

/** A router that runs only the exchange and membership protocols. */
final class MembershipRouter {
    private final MembershipCluster cluster;
    private final RouterIdentity identity;
    private final List<Runnable> pausedTasks = new ArrayList<>();
    private TestHost host;
    private Membership membership;
    private Exchange exchange;
    private UnaryOperator<RequestHandler> handlerDecorator = UnaryOperator.identity();
    private boolean authenticated;
    private boolean running;
    private boolean paused;
    private boolean isolated;
    private int isolationEndCount;

    MembershipRouter(MembershipCluster cluster, TestHost host) {
        this.cluster = cluster;
        this.host = host;
        identity = cluster.createIdentity();
    }

    MembershipRouter start() {
        return start(unstarted -> {});
    }

    /** Starts a process, passing its membership to {@code setup} first. */
    MembershipRouter start(Consumer<Membership> setup) {
        Environment hostEnvironment = createPausableEnvironment();
        NetworkClock clock = new NetworkClock(hostEnvironment.clock(), hostEnvironment.scheduler());
        Environment environment = hostEnvironment.withClock(clock);
        exchange = new Exchange(
                environment,
                cluster.getDefinition().parameters(),
                identity,
                position -> authenticated ? membership.resolveRelayedTarget(position) : null);
        membership = new Membership(
                environment,
                clock,
                new DocumentStore(environment, cluster.getDefinition()),
                identity,
                exchange.getDirectChannel(),
                exchange.getLoadControl(),
                new RedundancyBudget(clock, 512, 16),
                cluster.getCache());
        membership.addListener(() -> {
            isolationEndCount += isolated && !membership.isIsolated() ? 1 : 0;
            isolated = membership.isIsolated();
        });
        exchange.registerHandler(
                RequestType.MEMBERSHIP,
                request -> handlerDecorator.apply(membership).handleRequest(request));
        host.setReceiver((source, datagram) -> runUnlessPaused(() -> receiveDatagram(source, datagram)));
        setup.accept(membership);
        membership.start();
        running = true;
        return this;
    }

    /** Sends queries with the router's own key while it is listed, as a whole node does. */
    void authenticateQueries() {
        authenticated = true;
    }

    void crash() {
        host.crashProcess();
        running = false;
    }

    void restart() {
        crash();
        start(Membership::recordRestart);
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        pausedTasks.forEach(task -> host.getEnvironment().scheduler().schedule(0, task));
        pausedTasks.clear();
    }

    /** Stops the router and moves its disk to a host with another address. */
    void moveToNewHost() {
        moveToHost(cluster.getNetwork().addHost());
    }

    void moveToHost(TestHost newHost) {
        crash();
        Map<byte[], byte[]> rows = getStoredRows();
        host = newHost;
        getStoredRows().putAll(rows);
    }

    /** Sends the requests of the given types to {@code handler}, and all others to the honest implementation. */
    void overrideHandler(RequestHandler handler, MembershipMessage... types) {
        handlerDecorator = honest -> request -> {
            MembershipMessage type = MembershipMessage.read(RequestType.createReader(request.getPayload()));
            (List.of(types).contains(type) ? handler : honest).handleRequest(request);
        };
    }

    /** Passes the requests of {@code type} to {@code observer} before they are answered honestly. */
    void observeRequests(Consumer<IncomingRequest> observer, MembershipMessage type) {
        overrideHandler(
                request -> {
                    observer.accept(request);
                    membership.handleRequest(request);
                },
                type);
    }

    void restoreHandler() {
        handlerDecorator = UnaryOperator.identity();
    }

    /** Restarts as a release whose entry has {@code extensions}. */
    void restartAs(Extensions extensions) {
        crash();
        start(unstarted -> {
            unstarted.recordRestart();
            unstarted.setOwnExtensions(extensions);
            exchange.setOwnVersions(VersionRange.of(extensions));
        });
    }

    MembershipRouter optIn() {
        membership.optIn(host.getEndpoint());
        return this;
    }

    Membership getMembership() {
        return membership;
    }

    Channel getChannel() {
        return exchange.getDirectChannel();
    }

    TestHost getHost() {
        return host;
    }

    Contact getContact() {
        return Contact.of(identity, host.getEndpoint());
    }

    RouterIdentity getIdentity() {
        return identity;
    }

    Map<byte[], byte[]> getStoredRows() {
        return host.getStorage().getDurableEntries(Storage.Table.MEMBERSHIP);
    }

    /** Returns a task that stops the router, and restores the rows that it has now. */
    Runnable takeSnapshot() {
        List<Map.Entry<byte[], byte[]>> rows = getStoredRows().entrySet().stream()
                .map(row -> Map.entry(row.getKey(), row.getValue()))
                .toList();
        return () -> {
            crash();
            getStoredRows().clear();
            rows.forEach(row -> getStoredRows().put(row.getKey(), row.getValue()));
        };
    }

    List<Floodfill> getFloodfills() {
        return membership.getTable().getFloodfills();
    }

    /** Returns the entry of {@code other} in this router's table, or null. */
    Floodfill findEntry(MembershipRouter other) {
        return membership.getTable().findFloodfill(other.identity.key().getPosition());
    }

    boolean isRunning() {
        return running && !paused;
    }

    boolean isOperational() {
        return membership.isReady() && !membership.isIsolated();
    }

    /** Returns whether this router answers lookups as a member of its own table. */
    boolean isServing() {
        return membership.mayAnswer() && findEntry(this) != null;
    }

    /** Returns how often listeners have seen an isolation end. */
    int getIsolationEndCount() {
        return isolationEndCount;
    }

    private Environment createPausableEnvironment() {
        Environment base = host.getEnvironment();
        Scheduler scheduler = (delayMillis, task) -> {
            boolean[] cancelled = {false};
            Cancellable timer = base.scheduler()
                    .schedule(
                            delayMillis,
                            () -> runUnlessPaused(() -> {
                                if (!cancelled[0]) {
                                    task.run();
                                }
                            }));
            return () -> {
                cancelled[0] = true;
                timer.cancel();
            };
        };
        return new Environment(
                base.clock(),
                scheduler,
                base.random(),
                base.crypto(),
                base.transport(),
                base.storage(),
                base.metrics());
    }

    private void runUnlessPaused(Runnable task) {
        if (paused) {
            pausedTasks.add(task);
        } else {
            task.run();
        }
    }

    private void receiveDatagram(Endpoint source, byte[] datagram) {
        try {
            if (DatagramType.of(datagram) == DatagramType.HOT_KEY_PUSH) {
                membership.handleHotKeyPush(source, datagram);
            } else {
                exchange.handleDatagram(source, DatagramType.of(datagram), datagram);
            }
        } catch (MalformedMessageException exception) {
            host.getEnvironment()
                    .metrics()
                    .getCounter("malformed_datagrams", "")
                    .increment();
        }
    }
}
