package net.redwater.netdb.testbed.hostile;

import java.util.Collections;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.tunnel.link.LinkId;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link MisbehaviorMode} to the tunnels that one node relays. It acts on the link toward each tunnel's origin,
 * which all of the tunnel's traffic crosses, and so leaves the node's own tunnels intact.
 */
final class HostileRelay implements Transport {
    private static final int MAX_REPLAY_DELAY_MILLIS = 5000;
    private static final int MAX_LINK_COUNT = 65_536;

    private final Environment environment;
    private final RandomGenerator random;
    private final Supplier<@Nullable MisbehaviorMode> modeSelector;
    private final Set<LinkId> inboundLinks = Collections.newSetFromMap(new BoundedMap<>(MAX_LINK_COUNT));
    private boolean tampering;

    /** {@code modeSelector} returns the concrete mode for one datagram, or null while the relay is honest. */
    HostileRelay(Environment environment, RandomGenerator random, Supplier<@Nullable MisbehaviorMode> modeSelector) {
        this.environment = environment;
        this.random = random;
        this.modeSelector = modeSelector;
    }

    Environment createNodeEnvironment() {
        return environment
                .withCrypto(new TamperingCryptoSuite(environment.crypto(), random, () -> tampering))
                .withTransport(this);
    }

    void filterDatagram(Endpoint source, byte[] datagram, BiConsumer<Endpoint, byte[]> receiver) {
        if (readTypeCode(datagram) == DatagramType.BUILD_REQUEST.getCode()) {
            inboundLinks.add(LinkId.read(source, new ByteReader(datagram)));
        }
        MisbehaviorMode mode = selectMode(source, datagram);
        if (mode == MisbehaviorMode.DROP || (mode == MisbehaviorMode.BUSY && random.nextBoolean())) {
            return;
        }
        if (mode == MisbehaviorMode.STALL) {
            environment
                    .scheduler()
                    .schedule(MisbehaviorMode.generateStallMillis(random), () -> receiver.accept(source, datagram));
            return;
        }
        tampering = mode == MisbehaviorMode.FORGE;
        receiver.accept(source, datagram);
        tampering = false;
    }

    /** Discards or replays cells. Build replies and link acknowledgments pass, so the neighbor sees a working link. */
    @Override
    public void send(Endpoint destination, byte[] datagram) {
        MisbehaviorMode mode =
                readTypeCode(datagram) == DatagramType.CELL.getCode() ? selectMode(destination, datagram) : null;
        if (mode == MisbehaviorMode.ACK_AND_DROP || mode == MisbehaviorMode.NOT_FOUND) {
            return;
        }
        Transport transport = environment.transport();
        if (mode == MisbehaviorMode.STALE) {
            byte[] copy = datagram.clone();
            environment
                    .scheduler()
                    .schedule(random.nextInt(MAX_REPLAY_DELAY_MILLIS), () -> transport.send(destination, copy));
        }
        transport.send(destination, datagram);
    }

    /** Returns 0 if {@code datagram} is too short for a link number. Rejecting it is left to the node. */
    private static int readTypeCode(byte[] datagram) {
        return datagram.length > Integer.BYTES ? datagram[0] : 0;
    }

    private @Nullable MisbehaviorMode selectMode(Endpoint peer, byte[] datagram) {
        boolean relayed = readTypeCode(datagram) >= DatagramType.BUILD_REQUEST.getCode()
                && inboundLinks.contains(LinkId.read(peer, new ByteReader(datagram)));
        return relayed ? modeSelector.get() : null;
    }
}
