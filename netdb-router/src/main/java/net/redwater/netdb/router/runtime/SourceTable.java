package net.redwater.netdb.router.runtime;

import io.netty.channel.socket.DatagramChannel;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The channels on one UDP port, and the selection of the one through which a datagram leaves. Peers ignore a reply from another address than
 * they asked, and Netty cannot set the source of a datagram, so each local address in use has its own channel (journal/source-addresses.md).
 *
 * <p>A request leaves from the advertised address. Anything else leaves from the address that its destination has last reached.
 * Used only on the loop, except for {@link #getLocalEndpoint} and {@link #close}.
 */
final class SourceTable {
    static final int MAX_SOURCE_COUNT = 16;

    /** If nothing arrives at an advertised address for this long after a request, routes select the source of requests. */
    static final long SILENCE_TIMEOUT_MILLIS = 3000;

    private static final long RETRY_INTERVAL_MILLIS = 1000;
    private static final int MAX_PEER_COUNT = 16_384;
    private static final long NEVER = Long.MAX_VALUE;

    /** One local address, or a wildcard. */
    final class Source {
        private final Endpoint endpoint;
        private final DatagramSender sender;
        private boolean assigned = true;
        private long lastReceiptNumber;
        private long unansweredSinceMillis = NEVER;
        private long retryAtMillis = Long.MIN_VALUE;

        private Source(DatagramChannel channel) {
            endpoint = Endpoint.of(channel.localAddress());
            sender = new DatagramSender(channel, () -> {
                DatagramChannel replacement = bindChannel(endpoint);
                channelInitializer.accept(this, replacement);
                return replacement;
            });
        }

        Endpoint getEndpoint() {
            return endpoint;
        }

        DatagramSender getSender() {
            return sender;
        }
    }

    private final BiConsumer<Source, DatagramChannel> channelInitializer;
    private final Predicate<Endpoint> isAssigned;
    private final LongSupplier monotonicMillis;
    private final List<Source> sources = new CopyOnWriteArrayList<>();

    /** Keeps the port bound, so it is never closed before the table. */
    private final Source firstSource;

    /** The peers that have last reached another source than the default one. */
    private final Map<Endpoint, Source> sourcesByPeer = new BoundedMap<>(MAX_PEER_COUNT);

    private volatile List<Source> advertisedSources = List.of();
    private boolean wildcardPermitted;
    private long bindRetryAtMillis = Long.MIN_VALUE;
    private long receiptCount;
    private long errorCount;

    /** Guarded by this, like the binding of channels, because {@link #close} may run on another thread. */
    private boolean closed;

    /** {@code channelInitializer} is called for each channel but the first. */
    SourceTable(
            DatagramChannel channel,
            BiConsumer<Source, DatagramChannel> channelInitializer,
            Predicate<Endpoint> isAssigned,
            LongSupplier monotonicMillis) {
        this.channelInitializer = channelInitializer;
        this.isAssigned = isAssigned;
        this.monotonicMillis = monotonicMillis;
        firstSource = new Source(channel);
        sources.add(firstSource);
        wildcardPermitted = firstSource.endpoint.isWildcard();
    }

    List<Source> getSources() {
        return sources;
    }

    /** Returns the advertised address of the first channel's IP version while the host has it, or else that channel's address. */
    Endpoint getLocalEndpoint() {
        Source source = findAdvertisedSource(firstSource.endpoint);
        return (source == null ? firstSource : source).endpoint;
    }

    long getErrorCount() {
        return errorCount
                + sources.stream()
                        .mapToLong(source -> source.sender.getErrorCount())
                        .sum();
    }

    /** Permits all addresses of the host, although the first channel is bound to one. */
    void permitWildcard() {
        wildcardPermitted = true;
    }

    /** Checks which addresses the host still has, and binds those of {@code advertisedEndpoints} that it has. */
    void updateAddresses(List<Endpoint> advertisedEndpoints) {
        sources.forEach(source -> source.assigned = source.endpoint.isWildcard() || isAssigned.test(source.endpoint));
        for (Endpoint endpoint : advertisedEndpoints) {
            boolean otherIpVersion = endpoint.isIpv4() != firstSource.endpoint.isIpv4();
            if ((wildcardPermitted || otherIpVersion) && isAssigned.test(endpoint)) {
                findOrAddSource(endpoint);
            } else if (wildcardPermitted) {
                // The address is forwarded to one of the host's.
                selectRoutedSource(endpoint);
            }
        }
        advertisedSources = sources.stream()
                .filter(source ->
                        source.assigned && advertisedEndpoints.stream().anyMatch(source.endpoint::hasSameAddress))
                .toList();
    }

    /** Records a datagram that {@code source} has received. {@code recipient} is its destination, or null if that is unknown. */
    void recordReceipt(Source source, Endpoint peer, @Nullable Endpoint recipient) {
        Source reachedSource = recipient == null ? null : findOrAddSource(recipient);
        if (reachedSource == null) {
            reachedSource = source;
        }
        reachedSource.assigned = true;
        reachedSource.unansweredSinceMillis = NEVER;
        reachedSource.lastReceiptNumber = ++receiptCount;
        Source advertisedSource = findAdvertisedSource(peer);
        if (!reachedSource.equals(advertisedSource) && sources.size() > 1) {
            // An entry that is replaced must move to the end of the order of eviction.
            sourcesByPeer.remove(peer);
            sourcesByPeer.put(peer, reachedSource);
        } else if (!sourcesByPeer.isEmpty()) {
            sourcesByPeer.remove(peer);
        }
    }

    /** Queues {@code datagram} on the channel of its source address. */
    void writeDatagram(Endpoint destination, byte[] datagram) {
        DatagramType type = DatagramType.find(datagram);
        Source source = findAdvertisedSource(destination);
        if (type == null || !type.isRequest()) {
            Source reachedSource = sourcesByPeer.isEmpty() ? null : sourcesByPeer.get(destination);
            source = reachedSource != null && reachedSource.assigned ? reachedSource : source;
        } else if (source != null && wildcardPermitted) {
            long nowMillis = monotonicMillis.getAsLong();
            source.unansweredSinceMillis = Math.min(source.unansweredSinceMillis, nowMillis);
            if (nowMillis - source.unansweredSinceMillis >= SILENCE_TIMEOUT_MILLIS) {
                // A query is idempotent, and the reply to its copy shows that the address works again.
                if (type == DatagramType.QUERY && nowMillis >= source.retryAtMillis) {
                    source.retryAtMillis = nowMillis + RETRY_INTERVAL_MILLIS;
                    source.sender.writeDatagram(destination, datagram);
                }
                source = null;
            }
        }
        (source == null ? selectRoutedSource(destination) : source).sender.writeDatagram(destination, datagram);
    }

    void flushDatagrams() {
        for (Source source : sources) {
            source.sender.flushDatagrams();
        }
    }

    void close() {
        synchronized (this) {
            closed = true;
        }
        sources.forEach(source -> source.sender.close());
    }

    /** Returns the wildcard of the IP version of {@code destination} if it is permitted and can be bound, or else the first source. */
    private Source selectRoutedSource(Endpoint destination) {
        Source source = wildcardPermitted ? findOrAddSource(Endpoint.ofWildcard(destination.isIpv4(), 0)) : null;
        return source == null ? firstSource : source;
    }

    private @Nullable Source findAdvertisedSource(Endpoint peer) {
        for (Source source : advertisedSources) {
            if (source.endpoint.isIpv4() == peer.isIpv4()) {
                return source;
            }
        }
        return null;
    }

    private @Nullable Source findSource(Endpoint address) {
        for (Source source : sources) {
            if (source.endpoint.hasSameAddress(address)) {
                return source;
            }
        }
        return null;
    }

    /** A bind that has failed is not repeated for each datagram. */
    private @Nullable Source findOrAddSource(Endpoint address) {
        Source source = findSource(address);
        return source != null || monotonicMillis.getAsLong() < bindRetryAtMillis ? source : addSource(address);
    }

    private @Nullable Source addSource(Endpoint address) {
        if (sources.size() == MAX_SOURCE_COUNT) {
            evictSource();
        }
        synchronized (this) {
            try {
                DatagramChannel channel = bindChannel(address.withPort(firstSource.endpoint.port()));
                Source source = new Source(channel);
                sources.add(source);
                channelInitializer.accept(source, channel);
                return source;
            } catch (IOException exception) {
                bindRetryAtMillis = monotonicMillis.getAsLong() + RETRY_INTERVAL_MILLIS;
                errorCount++;
                return null;
            }
        }
    }

    /** A wildcard receives the later datagrams for the evicted address. */
    private void evictSource() {
        Source evictedSource = sources.stream()
                .filter(source -> !source.equals(firstSource)
                        && !source.endpoint.isWildcard()
                        && !advertisedSources.contains(source))
                .min(Comparator.comparingLong(source -> source.lastReceiptNumber))
                .orElseThrow();
        sources.remove(evictedSource);
        evictedSource.assigned = false;
        evictedSource.sender.close();
        errorCount += evictedSource.sender.getErrorCount();
    }

    private synchronized DatagramChannel bindChannel(Endpoint endpoint) throws IOException {
        if (closed) {
            throw new IOException("cannot listen on UDP " + endpoint + ": the socket is closed");
        }
        return DatagramChannels.bindBeside(
                sources.stream().map(source -> source.sender.getChannel()).toList(), endpoint);
    }
}
