package net.redwater.netdb.testbed.hostile;

import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/**
 * Makes one router hostile, switchably at run time. Membership and presence requests stay honest, so the router stays
 * listed. An instance outlives restarts and is used on the router's thread only.
 */
public final class Misbehavior {
    private final RandomGenerator random;
    private @Nullable MisbehaviorMode floodfillMode;
    private @Nullable MisbehaviorMode relayMode;
    private @Nullable Scheduler scheduler;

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
        return new Environment(
                environment.clock(),
                environment.scheduler(),
                environment.random(),
                new TamperingCryptoSuite(
                        environment.crypto(), random, () -> selectMode(relayMode) == MisbehaviorMode.FORGE),
                new HostileRelayTransport(environment, random, () -> selectMode(relayMode)),
                environment.storage(),
                environment.metrics());
    }

    /** Returns the interceptors for a new node, which apply the floodfill mode on top of {@code delegate}. */
    public Interceptors install(Environment environment, NetworkParameters parameters, Interceptors delegate) {
        scheduler = environment.scheduler();
        HostileFloodfill floodfill = new HostileFloodfill(environment, parameters, random);
        return new Interceptors() {
            @Override
            public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                RequestHandler honestHandler = delegate.interceptHandler(type, handler);
                return HostileFloodfill.isDirectoryRequest(type)
                        ? request -> floodfill.handleRequest(selectMode(floodfillMode), request, honestHandler)
                        : honestHandler;
            }

            @Override
            public Consumer<OperationResult> observeOwnPublish(SignedRecord record) {
                return delegate.observeOwnPublish(record);
            }

            @Override
            public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                return delegate.interceptPool(pool, directChannel);
            }
        };
    }

    /** Passes an incoming datagram to {@code receiver} now, later or never. Requires an earlier {@link #install}. */
    public void filterDatagram(Endpoint source, byte[] datagram, BiConsumer<Endpoint, byte[]> receiver) {
        MisbehaviorMode mode =
                relayMode != null && DatagramType.of(datagram).isTunnelTraffic() ? selectMode(relayMode) : null;
        if (mode == MisbehaviorMode.DROP || (mode == MisbehaviorMode.BUSY && random.nextBoolean())) {
            return;
        }
        if (mode == MisbehaviorMode.STALL) {
            Objects.requireNonNull(scheduler, "install must be called before filterDatagram")
                    .schedule(MisbehaviorMode.generateStallMillis(random), () -> receiver.accept(source, datagram));
        } else {
            receiver.accept(source, datagram);
        }
    }

    private @Nullable MisbehaviorMode selectMode(@Nullable MisbehaviorMode mode) {
        return mode == null ? null : mode.selectConcreteMode(random);
    }
}
