package net.redwater.netdb.testbed.hostile;

import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.DirectChannel;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/**
 * Makes one router hostile, switchably at run time. Probes and presence requests stay honest, so the router stays
 * listed. An instance outlives restarts and is used on the router's thread only.
 */
public final class Misbehavior {
    private final RandomGenerator random;
    private @Nullable MisbehaviorMode floodfillMode;
    private @Nullable MisbehaviorMode relayMode;
    private @Nullable HostileRelay relay;
    private @Nullable RouterNode node;

    public Misbehavior(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Sets the treatment of directory requests; null is honest. */
    public void setFloodfillMode(@Nullable MisbehaviorMode mode) {
        floodfillMode = mode;
    }

    /** Sets the treatment of tunnel traffic; null is honest. */
    public void setRelayMode(@Nullable MisbehaviorMode mode) {
        relayMode = mode;
    }

    /** Returns the environment for a new node, which applies the relay mode to outgoing cells. */
    public Environment decorateEnvironment(Environment environment) {
        relay = new HostileRelay(environment, random, () -> selectMode(relayMode));
        return relay.createNodeEnvironment();
    }

    /** Sets the node that uses the latest interceptors. Call it before the node starts. */
    public void setNode(RouterNode node) {
        this.node = node;
    }

    /** Returns the interceptors for a new node, which apply the floodfill mode on top of {@code delegate}. */
    public Interceptors decorateInterceptors(
            Environment environment, NetworkDefinition network, RouterIdentity identity, Interceptors delegate) {
        HostileFloodfill floodfill = new HostileFloodfill(environment, network.parameters(), identity, random);
        node = null;
        return new Interceptors() {
            private @Nullable FalseRosterServer rosterServer;
            private @Nullable ContactClaimer claimer;

            @Override
            public Extensions interceptOwnExtensions(Extensions extensions) {
                return delegate.interceptOwnExtensions(extensions);
            }

            @Override
            public DirectChannel interceptDirectChannel(DirectChannel channel) {
                return delegate.interceptDirectChannel(channel);
            }

            @Override
            public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                RequestHandler honestHandler = delegate.interceptHandler(type, handler);
                if (type == RequestType.MEMBERSHIP) {
                    return request -> handleMembershipRequest(request, honestHandler);
                }
                return HostileFloodfill.isDirectoryRequest(type)
                        ? request -> floodfill.handleRequest(selectMode(floodfillMode), request, honestHandler)
                        : honestHandler;
            }

            /** A floodfill gets these requests all the time, so they also drive its claims. */
            private void handleMembershipRequest(IncomingRequest request, RequestHandler honestHandler) {
                if (floodfillMode == MisbehaviorMode.CLAIM_CONTACTS && claimer != null) {
                    claimer.claimNextContact();
                }
                if (floodfillMode != MisbehaviorMode.FALSE_ROSTER) {
                    honestHandler.handleRequest(request);
                    return;
                }
                if (rosterServer == null) {
                    rosterServer =
                            new FalseRosterServer(environment, identity.key().getPosition());
                }
                rosterServer.handleRequest(request, honestHandler);
            }

            @Override
            public PublishObserver interceptOwnPublish(PublishObserver observer) {
                return delegate.interceptOwnPublish(observer);
            }

            @Override
            public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                if (claimer == null && node != null) {
                    claimer = new ContactClaimer(environment, network, node, directChannel);
                }
                return delegate.interceptPool(pool, directChannel);
            }
        };
    }

    /** Passes an incoming datagram to {@code receiver} now, later or never. Requires {@link #decorateEnvironment}. */
    public void filterDatagram(Endpoint source, byte[] datagram, BiConsumer<Endpoint, byte[]> receiver) {
        Objects.requireNonNull(relay, "decorateEnvironment must be called before filterDatagram")
                .filterDatagram(source, datagram, receiver);
    }

    private @Nullable MisbehaviorMode selectMode(@Nullable MisbehaviorMode mode) {
        return mode == null ? null : mode.selectConcreteMode(random);
    }
}
