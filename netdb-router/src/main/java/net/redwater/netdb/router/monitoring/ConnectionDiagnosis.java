package net.redwater.netdb.router.monitoring;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.node.NetworkIdExchange;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.DestinationPolicy;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** Names the cause while no floodfill replies to a router, from probes of a few seeds and members. Used only on the router's loop. */
public final class ConnectionDiagnosis {
    private static final long CHECK_INTERVAL_MILLIS = 5000;
    private static final long PROBE_INTERVAL_MILLIS = 30_000;

    private static final long MIN_SILENCE_MILLIS = 20_000;

    /** Of the seeds, and again of the table. */
    private static final int MAX_TARGET_COUNT = 4;

    private final Environment environment;
    private final Supplier<NetworkDefinition> networkSource;
    private final RecordKey routerKey;
    private final MembershipView membership;
    private final ReplyMonitor replies;
    private final Supplier<Endpoint> localEndpointSource;
    private long nextProbeMillis = Long.MIN_VALUE;
    private CompletableFuture<PathProbe.@Nullable Result> pendingResult = CompletableFuture.completedFuture(null);
    private PathProbe.@Nullable Result lastResult;

    /** {@code networkSource} returns the definition with the seeds of the latest network document. */
    public ConnectionDiagnosis(
            Environment environment,
            Supplier<NetworkDefinition> networkSource,
            RecordKey routerKey,
            MembershipView membership,
            ReplyMonitor replies,
            Supplier<Endpoint> localEndpointSource) {
        this.environment = environment;
        this.networkSource = networkSource;
        this.routerKey = routerKey;
        this.membership = membership;
        this.replies = replies;
        this.localEndpointSource = localEndpointSource;
    }

    public void start() {
        environment.scheduler().schedule(CHECK_INTERVAL_MILLIS, () -> {
            start();
            long nowMillis = environment.clock().getMonotonicMillis();
            if (!isDisconnected()) {
                lastResult = null;
                pendingResult = CompletableFuture.completedFuture(null);
            } else if (nowMillis >= nextProbeMillis) {
                nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
                lastResult = pendingResult.getNow(lastResult);
                pendingResult = probeFloodfills();
            }
        });
    }

    /** Returns the cause, as sentences for the operator. */
    public Optional<String> findProblem() {
        return Optional.ofNullable(isDisconnected() ? pendingResult.getNow(lastResult) : null)
                .map(this::describeResult);
    }

    private boolean isDisconnected() {
        return (!membership.isReady() || membership.isIsolated()) && !replies.hasReplyWithin(MIN_SILENCE_MILLIS);
    }

    private CompletableFuture<PathProbe.@Nullable Result> probeFloodfills() {
        NetworkDefinition network = networkSource.get();
        Endpoint source = localEndpointSource.get();
        List<Contact> seeds = RandomSelection.selectElements(
                environment.random(), network.seeds(), MAX_TARGET_COUNT, this::isOtherRouter);
        List<Contact> members =
                membership.getTable().drawContacts(environment.random(), MAX_TARGET_COUNT, this::isOtherRouter);
        return Stream.concat(seeds.stream(), members.stream())
                .distinct()
                .map(target -> new PathProbe(
                        source,
                        target.endpoint(),
                        NetworkIdExchange.createRequest(environment, target.encryptionKey()),
                        network.parameters().networkId()))
                .map(probe -> CompletableFuture.<PathProbe.@Nullable Result>supplyAsync(
                        probe::run, ConnectionDiagnosis::startThread))
                .reduce((first, second) -> first.thenCombine(second, BinaryOperator.minBy(Comparator.naturalOrder())))
                .orElse(CompletableFuture.completedFuture(null));
    }

    private boolean isOtherRouter(Contact contact) {
        return !contact.routerKey().equals(routerKey)
                && DestinationPolicy.of(networkSource.get()).isPermitted(contact.endpoint());
    }

    private static void startThread(Runnable task) {
        Thread thread = new Thread(task, "netdb-path-probe");
        thread.setDaemon(true);
        thread.start();
    }

    private String describeResult(PathProbe.Result result) {
        return switch (result) {
            case SAME_NETWORK ->
                "The floodfills reply to other UDP ports of this host, but not to port "
                        + localEndpointSource.get().port()
                        + ". If that lasts, check the firewall, or change udp_listen.";
            case OTHER_NETWORK ->
                "The seeds belong to another network: their network_id differs from that in network.toml. Get the network's current file.";
            case PORT_CLOSED ->
                "The seeds and known floodfills have departed: their hosts are reachable, but run no router. Join with a current network file.";
            case UDP_BLOCKED ->
                "UDP seems to be blocked: the floodfills' hosts are reachable, but no datagram returns. Allow outgoing UDP and its replies in the firewall. If they are allowed, the seeds have new identities.";
            case HOST_UNREACHABLE ->
                "No host of a seed or known floodfill is reachable. Check this host's connection; if it works, they have departed, so join with a current network file.";
            case NO_ROUTE ->
                DestinationPolicy.of(networkSource.get()).ipv4()
                        ? "This host has no IPv4 route to the floodfills, and none forwards its queries from IPv6. Check its connection and udp_listen. A host that has only IPv6 needs a network file with a running IPv6 seed."
                        : "This host has no IPv6 route to the floodfills, and the network uses only IPv6. Check its connection and udp_listen.";
        };
    }
}
