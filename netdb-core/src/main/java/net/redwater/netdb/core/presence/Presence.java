package net.redwater.netdb.core.presence;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.redwater.netdb.core.bridge.DualStack;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.membership.FloodfillState;
import net.redwater.netdb.core.membership.Membership;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.quota.TrafficQuota;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.RelaySource;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/** Derives a router's endpoint and role from its settings and tests, and keeps membership and its record in line. */
public final class Presence implements RelaySource {
    private static final long POLICY_INTERVAL_MILLIS = Duration.ofMinutes(5).toMillis();

    private final PresenceContext context;
    private final PresenceSettings settings;
    private final Membership membership;
    private final OwnRecord ownRecord;
    private final DualStack dualStack;
    private final @Nullable TrafficQuota quota;
    private final FloodfillPolicy policy;
    private final RelaySampler sampler;
    private final ReachabilityMonitor monitor;
    private final EndpointMonitor endpointMonitor;
    private final long createdAtMillis;

    /** That of the next publish. A request outlasts the wait for the endpoint. */
    private OwnRecord.Cause pendingCause = OwnRecord.Cause.HOST_EVENT;

    private boolean joined;
    private boolean isStarted;
    private int publishPauseCount;
    private @Nullable Endpoint ownEndpoint;
    private @Nullable Endpoint optedInEndpoint;
    private @Nullable Advertisement advertisement;
    private Map<String, String> options = Map.of();
    private Consumer<OperationResult> resultListener = result -> {};

    /** The fields of the router's record that can change. */
    private record Advertisement(@Nullable Endpoint endpoint, boolean floodfill) {}

    /** {@code recentDestinations} must see every datagram that the router sends. {@code routingKeySupplier} returns that of its record. */
    public Presence(
            Environment environment,
            NetworkParameters parameters,
            RouterIdentity identity,
            PresenceSettings settings,
            Membership membership,
            Channel directChannel,
            LoadControl loadControl,
            RecentDestinations recentDestinations,
            OwnRecord ownRecord,
            DualStack dualStack,
            @Nullable TrafficQuota quota,
            Supplier<RoutingKey> routingKeySupplier) {
        this.settings = settings;
        this.membership = membership;
        this.ownRecord = ownRecord;
        this.dualStack = dualStack;
        this.quota = quota;
        context = new PresenceContext(
                environment,
                parameters,
                identity,
                membership,
                directChannel,
                loadControl,
                loadControl.getRedundancyBudget());
        policy = new FloodfillPolicy(
                settings.floodfillMode(), settings.bandwidthBytesPerSecond(), parameters.maxClockSkewMillis());
        sampler = new RelaySampler(context, settings.firstHopCount(), dualStack.getDirectory()::recordSample);
        monitor = new ReachabilityMonitor(
                context, recentDestinations, dualStack::isBridged, this::isDialBackUseful, this::updateRole);
        if (settings.reachability() == Reachability.PUBLIC) {
            monitor.enableRetesting();
        }
        endpointMonitor = new EndpointMonitor(context, routingKeySupplier, this::findUnlistedEndpoint);
        createdAtMillis = environment.clock().getMonotonicMillis();
    }

    /** Registers the handlers that every router needs; {@code storedRecords} is empty unless it is a floodfill. */
    public void registerHandlers(
            BiConsumer<RequestType, RequestHandler> registry, Supplier<Map<RoutingKey, SignedRecord>> storedRecords) {
        RelaySampleServer sampleServer =
                new RelaySampleServer(context, () -> storedRecords.get().values());
        sampleServer.registerHandlers(registry);
        ReachabilityServer server = new ReachabilityServer(context, sampleServer::getRelays);
        server.registerHandlers(registry);
        registry.accept(
                RequestType.ENDPOINT_CHECK, request -> server.handleEndpointCheck(request, storedRecords.get()::get));
        registry.accept(RequestType.DIAL_BACK, monitor::handleDialBack);
    }

    /** Call it after membership has started. */
    public void start() {
        isStarted = true;
        monitor.loadPreviousResult();
        membership.addListener(this::handleMembershipChange);
        handleMembershipChange();
        if (settings.floodfillMode() == FloodfillMode.AUTO) {
            schedulePolicyCheck();
        }
    }

    @Override
    public List<Contact> getRelays() {
        return sampler.getRelays();
    }

    @Override
    public List<Contact> getFirstHopCandidates() {
        return dualStack.selectFirstHopCandidates(getRelays());
    }

    @Override
    public boolean isBridged() {
        return dualStack.isBridged();
    }

    @Override
    public boolean isReachable(Contact relay) {
        return dualStack.isReachable(relay);
    }

    @Override
    public Endpoint selectLinkEndpoint(Contact firstHop) {
        return dualStack.selectLinkEndpoint(firstHop);
    }

    /** Call it when the router has lost or regained IPv4, and when its quota has suspended or resumed its service. */
    public void handleConnectionChange() {
        if (isStarted) {
            updateRole();
        }
    }

    /** Publishes the router's record with {@code newOptions}: now, or once its endpoint is known. {@code listener} gets each result. */
    public void setOptions(Map<String, String> newOptions, Consumer<OperationResult> listener) {
        options = newOptions;
        resultListener = listener;
        if (isStarted) {
            requestPublish();
        }
    }

    /** Publishes no record until each call has its {@link #resumePublishing}. Call it before {@link #start}. */
    public void pausePublishing() {
        publishPauseCount++;
    }

    public void resumePublishing() {
        publishPauseCount--;
        republishRecord();
    }

    public PresenceStatus getStatus() {
        return new PresenceStatus(
                getReachability(),
                advertisement != null && advertisement.endpoint() != null,
                makeDecision().reason());
    }

    /** Returns whether {@code endpoint} is the one at which this router asks others to reach it. */
    public boolean isOwnEndpoint(Endpoint endpoint) {
        return endpoint.equals(ownEndpoint);
    }

    /** Returns the configured endpoints, and a discovered one while it is advertised. */
    public List<Endpoint> getAdvertisedEndpoints() {
        return Stream.of(settings.endpointFixed() ? settings.endpoint() : ownEndpoint, settings.ipv6Endpoint())
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the endpoint in this router's record, if it keeps failing its tests. */
    public @Nullable Endpoint findUnreachableEndpoint() {
        Endpoint endpoint = findUnlistedEndpoint();
        boolean filtered =
                endpoint != null && endpoint.equals(monitor.getExternalEndpoint()) && monitor.isFailingRepeatedly();
        return filtered || endpointMonitor.isUnreachable() ? endpoint : null;
    }

    /** Returns the published endpoint, unless the floodfills probe it as that of a member. */
    private @Nullable Endpoint findUnlistedEndpoint() {
        return advertisement == null || ownRecord.isDeferred() || findListedEndpoint() != null
                ? null
                : advertisement.endpoint();
    }

    private void handleMembershipChange() {
        if (!joined && membership.isReady()) {
            joined = true;
            sampler.start();
            if (settings.reachability() != Reachability.FIREWALLED) {
                monitor.start();
                endpointMonitor.scheduleRound();
            }
        }
        updateRole();
    }

    /** Uptime and the clock offset change without an event. */
    private void schedulePolicyCheck() {
        context.schedule(POLICY_INTERVAL_MILLIS, () -> {
            updateRole();
            schedulePolicyCheck();
        });
    }

    /** Idempotent, because opting in or out notifies membership's listeners, which call it again. */
    private void updateRole() {
        boolean volunteer = makeDecision().volunteer();
        Endpoint endpoint = volunteer || getReachability() == Reachability.PUBLIC ? findEndpoint() : null;
        ownEndpoint = endpoint;
        if (volunteer && endpoint != null && !endpoint.equals(optedInEndpoint)) {
            optedInEndpoint = endpoint;
            membership.optIn(endpoint);
        } else if (!volunteer && isOptedIn()) {
            optedInEndpoint = null;
            membership.optOut();
        }
        if (joined
                && (endpoint != null
                        || monitor.isTested()
                        || !settings.requiresAddressDiscovery()
                        || dualStack.isBridged())) {
            publishIfChanged(new Advertisement(isSuspended() ? null : endpoint, volunteer));
        }
    }

    private void publishIfChanged(Advertisement current) {
        if (!current.equals(advertisement)) {
            advertisement = current;
            publishRecord(current);
        }
    }

    /** Also follows a loss of records: floodfills without them serve no relay sample, so no router that starts could build a tunnel. */
    public void requestPublish() {
        pendingCause = OwnRecord.Cause.REQUEST;
        republishRecord();
    }

    private void republishRecord() {
        if (advertisement != null) {
            publishRecord(advertisement);
        }
    }

    private void publishRecord(Advertisement current) {
        if (publishPauseCount > 0) {
            return;
        }
        RouterRecord record = new RouterRecord(
                context.identity().encryptionKeyPair().getPublicKey(),
                current.endpoint(),
                current.floodfill(),
                options,
                // A router that serves no one publishes no address.
                current.endpoint() == null
                        ? membership.getOwnExtensions().withoutField(Extensions.IPV6_ENDPOINT_TAG)
                        : membership.getOwnExtensions());
        OwnRecord.Cause cause = pendingCause;
        pendingCause = OwnRecord.Cause.HOST_EVENT;
        ownRecord.publishRecord(record, cause, resultListener);
    }

    private boolean isSuspended() {
        return quota != null && quota.getState() != TrafficQuota.State.SERVING;
    }

    private FloodfillPolicy.Decision makeDecision() {
        if (dualStack.isBridged()) {
            return new FloodfillPolicy.Decision(
                    false, "IPv4 does not work, so this router uses the network through dual-stack routers");
        }
        FloodfillPolicy.Decision refusal = quota == null ? null : policy.checkQuota(quota.getStatus(), isOptedIn());
        if (refusal != null) {
            return refusal;
        }
        // The full status is costly, and only the automatic mode reads the offset.
        long clockOffsetMillis = settings.floodfillMode() == FloodfillMode.AUTO
                ? membership.getStatus().clockOffsetMillis().orElse(0)
                : 0;
        return policy.makeDecision(new FloodfillPolicy.Observations(
                getReachability(),
                findEndpoint() != null,
                isOptedIn(),
                context.environment().clock().getMonotonicMillis() - createdAtMillis,
                clockOffsetMillis));
    }

    private boolean isOptedIn() {
        return membership.getState() != FloodfillState.NONE;
    }

    /**
     * A listed floodfill needs no test: the others probe it, and remove it if it is unreachable. A dial-back also says nothing about a
     * forwarded endpoint, because it tests the one from which the router sends.
     */
    private boolean isDialBackNeeded() {
        boolean forwarded = settings.endpointFixed()
                && monitor.isTested()
                && !settings.endpoint().equals(monitor.getExternalEndpoint());
        return settings.reachability() == Reachability.UNKNOWN && findListedEndpoint() == null && !forwarded;
    }

    /** A router that is configured as public tests only for its health, which must not delay its first record. */
    private boolean isDialBackUseful() {
        return findListedEndpoint() == null && (settings.reachability() == Reachability.UNKNOWN || monitor.isTested());
    }

    private Reachability getReachability() {
        if (dualStack.isBridged()) {
            return Reachability.FIREWALLED;
        }
        if (isDialBackNeeded()) {
            return monitor.getReachability();
        }
        return settings.reachability() == Reachability.UNKNOWN ? Reachability.PUBLIC : settings.reachability();
    }

    private @Nullable Endpoint findEndpoint() {
        if (settings.endpointFixed() || !settings.requiresAddressDiscovery()) {
            return settings.endpoint();
        }
        Endpoint observed = monitor.getExternalEndpoint();
        Endpoint listed = findListedEndpoint();
        if (observed == null) {
            return listed;
        }
        // A NAT may rewrite the source port of outgoing datagrams, although it forwards another port to this router.
        int configuredPort = settings.endpoint().port();
        if (settings.reachability() == Reachability.PUBLIC) {
            return observed.withPort(configuredPort);
        }
        return listed == null || observed.port() == configuredPort ? observed : observed.withPort(listed.port());
    }

    private @Nullable Endpoint findListedEndpoint() {
        RecordKey key = context.identity().key();
        Floodfill entry = membership.getTable().findFloodfill(key.getPosition());
        return entry != null && entry.contact().routerKey().equals(key)
                ? entry.contact().endpoint()
                : null;
    }
}
