package net.redwater.netdb.router.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import net.redwater.netdb.core.runtime.LookupFilter;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * One router's UDP socket. Datagrams that are sent while handling one batch of input leave in one system call.
 */
public final class UdpSocket implements Transport, AutoCloseable {
    private static final int MAX_SEND_BATCH_SIZE = 64;

    private final DatagramChannel channel;
    private final Endpoint localEndpoint;
    private final Consumer<Throwable> errorHandler;
    private final Runnable flushTask = this::flushDatagrams;
    private volatile BiConsumer<Endpoint, byte[]> receiver = (source, datagram) -> {};
    private boolean reading;
    private int unflushedCount;
    private long sentBytes;
    private long sentDatagrams;
    private long receivedBytes;
    private long receivedDatagrams;
    private long errorCount;

    UdpSocket(DatagramChannel channel, Consumer<Throwable> errorHandler) {
        this.channel = channel;
        this.localEndpoint = Endpoint.of(channel.localAddress());
        this.errorHandler = errorHandler;
        channel.pipeline().addLast(new InboundHandler());
    }

    public Endpoint getLocalEndpoint() {
        return localEndpoint;
    }

    /** Sets what is called on the loop for each datagram. Until then datagrams are discarded. */
    public void setReceiver(BiConsumer<Endpoint, byte[]> receiver) {
        this.receiver = receiver;
    }

    /** Must be called on the loop. */
    public TrafficCounts getTraffic() {
        int headerBytes = localEndpoint.getWireBytes(0);
        return new TrafficCounts(
                sentBytes + sentDatagrams * headerBytes,
                sentDatagrams,
                receivedBytes + receivedDatagrams * headerBytes,
                receivedDatagrams,
                errorCount);
    }

    /** Must be called on the loop. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failures to exceptionCaught.
    public void send(Endpoint destination, byte[] datagram) {
        if (!channel.isWritable()) {
            errorCount++;
            return;
        }
        ByteBuf content = channel.alloc().directBuffer(datagram.length).writeBytes(datagram);
        channel.write(new DatagramPacket(content, destination.toSocketAddress()), channel.voidPromise());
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
        if (channel instanceof EpollDatagramChannel epollChannel) {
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
        if (channel.isOpen()) {
            channel.flush().close().awaitUninterruptibly();
        }
    }

    private void flushDatagrams() {
        if (unflushedCount > 0) {
            unflushedCount = 0;
            channel.flush();
        }
    }

    private final class InboundHandler extends SimpleChannelInboundHandler<DatagramPacket> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
            reading = true;
            receivedBytes += packet.content().readableBytes();
            receivedDatagrams++;
            if (packet.content().readableBytes() <= Transport.MAX_DATAGRAM_BYTES && channel.isOpen()) {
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
            // Peers choose destinations, so an unreachable one or one of the other address family is just loss.
            if (error instanceof IOException || error instanceof UnsupportedAddressTypeException) {
                errorCount++;
            } else {
                errorHandler.accept(error);
            }
        }
    }
}
