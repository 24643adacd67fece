package net.redwater.netdb.router.runtime;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import net.redwater.netdb.core.runtime.LookupFilter;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * One router's UDP socket. Datagrams that are sent while handling one batch of input leave in one system call.
 */
public final class UdpSocket implements Transport, AutoCloseable {
    private static final int MAX_SEND_BATCH_SIZE = 64;
    private static final long ADDRESS_CHECK_INTERVAL_MILLIS = 2000;

    private final SourceTable sources;
    private final EventLoop eventLoop;
    private final Consumer<Throwable> errorHandler;
    private final Runnable flushTask = this::flushDatagrams;
    private volatile BiConsumer<Endpoint, byte[]> receiver = (source, datagram) -> {};
    private volatile int maxReceivedBytes = Transport.MAX_DATAGRAM_BYTES;
    private @Nullable LookupFilter lookupFilter;
    private boolean reading;
    private int unflushedCount;
    private long sentBytes;
    private long sentDatagrams;
    private long receivedBytes;
    private long receivedDatagrams;
    private long errorCount;

    UdpSocket(DatagramChannel channel, Consumer<Throwable> errorHandler) {
        sources = new SourceTable(
                channel, this::initializeChannel, HostAddresses::isAssigned, SystemClock.INSTANCE::getMonotonicMillis);
        eventLoop = channel.eventLoop();
        this.errorHandler = errorHandler;
        initializeChannel(sources.getSources().get(0), channel);
    }

    public Endpoint getLocalEndpoint() {
        return sources.getLocalEndpoint();
    }

    /** Permits all addresses of the host, for a socket that is bound to one only because that is advertised. Must be called on the loop. */
    public void permitWildcard() {
        sources.permitWildcard();
    }

    /** Sends requests from the addresses that {@code endpointSupplier} returns, whenever the host has them. Must be called on the loop. */
    public void followAddresses(Scheduler scheduler, Supplier<List<Endpoint>> endpointSupplier) {
        scheduler.schedule(ADDRESS_CHECK_INTERVAL_MILLIS, () -> followAddresses(scheduler, endpointSupplier));
        sources.updateAddresses(endpointSupplier.get());
    }

    /** Sets what is called on the loop for each datagram. Until then datagrams are discarded. */
    public void setReceiver(BiConsumer<Endpoint, byte[]> receiver) {
        this.receiver = receiver;
    }

    /** Accepts datagrams that exceed the protocol's limit by up to {@code trailerBytes}, for a host that appends data of its own. */
    public void setTrailerLimit(int trailerBytes) {
        int maxTrailerBytes = DatagramChannels.RECEIVE_SLOT_BYTES - 1 - Transport.MAX_DATAGRAM_BYTES;
        if (trailerBytes < 0 || trailerBytes > maxTrailerBytes) {
            throw new IllegalArgumentException(
                    "trailerBytes is " + trailerBytes + ", expected 0 to " + maxTrailerBytes);
        }
        maxReceivedBytes = Transport.MAX_DATAGRAM_BYTES + trailerBytes;
    }

    /** Must be called on the loop. */
    public TrafficCounts getTraffic() {
        return new TrafficCounts(
                sentBytes, sentDatagrams, receivedBytes, receivedDatagrams, errorCount + sources.getErrorCount());
    }

    /** Must be called on the loop. */
    @Override
    public void send(Endpoint destination, byte[] datagram) {
        sources.writeDatagram(destination, datagram);
        sentBytes += destination.getWireBytes(datagram.length);
        sentDatagrams++;
        unflushedCount++;
        if (unflushedCount == MAX_SEND_BATCH_SIZE) {
            flushDatagrams();
        } else if (unflushedCount == 1 && !reading) {
            eventLoop.execute(flushTask);
        }
    }

    @Override
    public void setLookupFilter(LookupFilter filter) {
        lookupFilter = filter;
        sources.getSources().forEach(source -> attachFilter(source.getSender().getChannel()));
    }

    private void attachFilter(DatagramChannel channel) {
        if (lookupFilter != null && channel instanceof EpollDatagramChannel epollChannel) {
            try {
                SocketFilter.attachFilter(epollChannel, lookupFilter);
            } catch (ChannelException refused) {
                errorCount++;
            }
        }
    }

    /** Sends what is queued and releases the port. Callable on this socket's loop, or on a thread that is no loop. */
    @Override
    public void close() {
        sources.close();
    }

    private void initializeChannel(SourceTable.Source source, DatagramChannel channel) {
        boolean recipientsReported = source.getEndpoint().isWildcard() && DatagramChannels.reportRecipients(channel);
        channel.pipeline().addLast(new InboundHandler(source, recipientsReported));
        attachFilter(channel);
    }

    private void flushDatagrams() {
        if (unflushedCount > 0) {
            unflushedCount = 0;
            sources.flushDatagrams();
        }
    }

    private final class InboundHandler extends SimpleChannelInboundHandler<DatagramPacket> {
        private final SourceTable.Source source;
        private final boolean recipientsReported;

        InboundHandler(SourceTable.Source source, boolean recipientsReported) {
            this.source = source;
            this.recipientsReported = recipientsReported;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
            reading = true;
            Endpoint peer = Endpoint.of(packet.sender());
            receivedBytes += peer.getWireBytes(packet.content().readableBytes());
            receivedDatagrams++;
            if (packet.content().readableBytes() <= maxReceivedBytes
                    && context.channel().isOpen()) {
                sources.recordReceipt(
                        source, peer, recipientsReported && peer.isIpv4() ? Endpoint.of(packet.recipient()) : null);
                receiver.accept(peer, ByteBufUtil.getBytes(packet.content()));
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            reading = false;
            flushDatagrams();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            if (error instanceof IOException) {
                errorCount++;
            } else {
                errorHandler.accept(error);
            }
        }
    }
}
