package net.redwater.netdb.router.runtime;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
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

    private final DatagramSender sender;
    private volatile Endpoint localEndpoint;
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
        this.sender = new DatagramSender(channel, this::initializeChannel);
        this.errorHandler = errorHandler;
        initializeChannel(channel);
    }

    public Endpoint getLocalEndpoint() {
        return localEndpoint;
    }

    /** Moves the socket to the address that {@code addressSupplier} returns, now and whenever that changes. Must be called on the loop. */
    public void followAddress(Scheduler scheduler, Supplier<Endpoint> addressSupplier) {
        scheduler.schedule(ADDRESS_CHECK_INTERVAL_MILLIS, () -> followAddress(scheduler, addressSupplier));
        Endpoint endpoint = addressSupplier.get().withPort(localEndpoint.port());
        if (!endpoint.equals(localEndpoint)) {
            sender.replaceChannel(endpoint);
            sender.flushDatagrams();
        }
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
        int headerBytes = localEndpoint.getWireBytes(0);
        return new TrafficCounts(
                sentBytes + sentDatagrams * headerBytes,
                sentDatagrams,
                receivedBytes + receivedDatagrams * headerBytes,
                receivedDatagrams,
                errorCount + sender.getErrorCount());
    }

    /** Must be called on the loop. */
    @Override
    public void send(Endpoint destination, byte[] datagram) {
        DatagramChannel channel = sender.getChannel();
        if (!channel.isWritable()) {
            errorCount++;
            return;
        }
        sender.writeDatagram(destination, datagram);
        sentBytes += datagram.length;
        sentDatagrams++;
        unflushedCount++;
        if (unflushedCount == MAX_SEND_BATCH_SIZE) {
            flushDatagrams();
        } else if (unflushedCount == 1 && !reading) {
            channel.eventLoop().execute(flushTask);
        }
    }

    @Override
    public void setLookupFilter(LookupFilter filter) {
        lookupFilter = filter;
        if (sender.getChannel() instanceof EpollDatagramChannel epollChannel) {
            try {
                SocketFilter.attachFilter(epollChannel, filter);
            } catch (ChannelException refused) {
                errorCount++;
            }
        }
    }

    /** Sends what is queued and releases the port. Callable on this socket's loop, or on a thread that is no loop. */
    @Override
    public void close() {
        sender.close();
    }

    private void initializeChannel(DatagramChannel channel) {
        localEndpoint = Endpoint.of(channel.localAddress());
        channel.pipeline().addLast(new InboundHandler());
        if (lookupFilter != null) {
            setLookupFilter(lookupFilter);
        }
    }

    private void flushDatagrams() {
        if (unflushedCount > 0) {
            unflushedCount = 0;
            sender.flushDatagrams();
        }
    }

    private final class InboundHandler extends SimpleChannelInboundHandler<DatagramPacket> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
            reading = true;
            receivedBytes += packet.content().readableBytes();
            receivedDatagrams++;
            if (packet.content().readableBytes() <= maxReceivedBytes
                    && context.channel().isOpen()) {
                receiver.accept(Endpoint.of(packet.sender()), ByteBufUtil.getBytes(packet.content()));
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
