package net.redwater.netdb.router.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.SocketProtocolFamily;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.unix.UnixChannelOption;
import io.netty.util.AttributeKey;
import io.netty.util.UncheckedBooleanSupplier;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.util.List;
import net.redwater.netdb.core.wire.Endpoint;
import org.slf4j.Logger;

/** Opens and configures Netty's UDP channels. */
final class DatagramChannels {
    private static final Logger LOG = AsyncLogger.getLogger(DatagramChannels.class);

    /** Above the protocol's limit and any trailer, so that a datagram which the kernel truncated is recognized as oversized. */
    static final int RECEIVE_SLOT_BYTES = 1344;

    /** Most reads find one datagram, and Netty prepares every slot of a batch through JNI whether it is filled or not. */
    private static final int FIRST_BATCH_SIZE = 4;

    private static final int RECEIVE_BATCH_SIZE = 16;
    private static final int MAX_BATCHES_PER_READ = 16;

    /**
     * Absorbs a garbage collection pause. A larger buffer would make every reply of a saturated floodfill too late. Linux
     * caps it at {@code net.core.rmem_max}.
     */
    static final int DEFAULT_BUFFER_BYTES = 512 << 10;

    /** The size that was asked for. Linux reports twice as much. */
    private static final AttributeKey<Integer> BUFFER_BYTES = AttributeKey.valueOf("netdb.bufferBytes");

    private static final WriteBufferWaterMark SEND_QUEUE_BYTES = new WriteBufferWaterMark(256 << 10, 512 << 10);

    private static final BatchBuffer RECEIVE_BUFFER = new BatchBuffer();

    private DatagramChannels() {}

    static DatagramChannel bind(EventLoop eventLoop, boolean useEpoll, Endpoint endpoint, int bufferBytes)
            throws IOException {
        return bind(eventLoop, useEpoll, endpoint, bufferBytes, false);
    }

    /**
     * Binds a further channel to {@code endpoint}, on the port of {@code openChannels}, so that the port is never free. SO_REUSEPORT is set
     * only during this call: while it is set, another process of the same user could bind the port too.
     */
    static DatagramChannel bindBeside(List<DatagramChannel> openChannels, Endpoint endpoint) throws IOException {
        DatagramChannel firstChannel = openChannels.get(0);
        try {
            try {
                openChannels.forEach(channel -> setReusePort(channel, true));
                DatagramChannel channel = bind(
                        firstChannel.eventLoop(),
                        firstChannel instanceof EpollDatagramChannel,
                        endpoint,
                        firstChannel.attr(BUFFER_BYTES).get(),
                        true);
                setReusePort(channel, false);
                return channel;
            } finally {
                openChannels.forEach(channel -> setReusePort(channel, false));
            }
        } catch (ChannelException | UnsupportedOperationException exception) {
            throw new IOException("cannot open a UDP socket: " + exception.getMessage(), exception);
        }
    }

    /** Makes {@code channel} report the destination of each IPv4 datagram, and returns whether it does. Netty has no such option for IPv6. */
    static boolean reportRecipients(DatagramChannel channel) {
        try {
            return channel.config().setOption(EpollChannelOption.IP_RECVORIGDSTADDR, true);
        } catch (ChannelException denied) {
            return false;
        }
    }

    private static void setReusePort(DatagramChannel channel, boolean enabled) {
        channel.config()
                .setOption(
                        channel instanceof EpollDatagramChannel
                                ? UnixChannelOption.SO_REUSEPORT
                                : NioChannelOption.of(StandardSocketOptions.SO_REUSEPORT),
                        enabled);
    }

    private static DatagramChannel bind(
            EventLoop eventLoop, boolean useEpoll, Endpoint endpoint, int bufferBytes, boolean reusePort)
            throws IOException {
        InetSocketAddress address = endpoint.toSocketAddress();
        SocketProtocolFamily family =
                address.getAddress() instanceof Inet6Address ? SocketProtocolFamily.INET6 : SocketProtocolFamily.INET;
        DatagramChannel channel = useEpoll ? createEpollChannel(family) : createNioChannel(family);
        channel.config().setAllocator(PooledByteBufAllocator.DEFAULT).setWriteBufferWaterMark(SEND_QUEUE_BYTES);

        channel.attr(BUFFER_BYTES).set(bufferBytes);
        enlargeReceiveBuffer(channel, bufferBytes, !reusePort);
        if (reusePort) {
            setReusePort(channel, true);
        }

        // On the loop itself both steps complete inline, so nothing is awaited.
        ChannelFuture result = eventLoop.register(channel).awaitUninterruptibly();
        if (result.isSuccess()) {
            result = channel.bind(address)
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                    .awaitUninterruptibly();
        }
        if (!result.isSuccess()) {
            throw new IOException(
                    "cannot listen on UDP " + endpoint + ": " + result.cause().getMessage(), result.cause());
        }
        return channel;
    }

    /** A sandbox may deny the option. The default buffer only loses more datagrams during a pause. */
    private static void enlargeReceiveBuffer(DatagramChannel channel, int bufferBytes, boolean isFirstChannel) {
        try {
            channel.config().setReceiveBufferSize(bufferBytes);
            int grantedBytes = channel.config().getReceiveBufferSize();
            if (isFirstChannel && grantedBytes < bufferBytes) {
                LOG.info(
                        "The UDP receive buffer has {} bytes instead of {}, so a pause loses more datagrams. On Linux, raise net.core.rmem_max.",
                        grantedBytes,
                        bufferBytes);
            }
        } catch (ChannelException denied) {
            if (isFirstChannel) {
                LOG.warn("Cannot enlarge the UDP receive buffer: {}", denied.getMessage());
            }
        }
    }

    private static DatagramChannel createEpollChannel(SocketProtocolFamily family) {
        EpollDatagramChannel channel = new EpollDatagramChannel(family);
        channel.config().setMaxDatagramPayloadSize(RECEIVE_SLOT_BYTES).setRecvByteBufAllocator(new BatchAllocator());
        return channel;
    }

    private static DatagramChannel createNioChannel(SocketProtocolFamily family) {
        NioDatagramChannel channel = new NioDatagramChannel(family);
        channel.config()
                .setRecvByteBufAllocator(
                        new FixedRecvByteBufAllocator(RECEIVE_SLOT_BYTES).maxMessagesPerRead(RECEIVE_BATCH_SIZE));
        return channel;
    }

    /**
     * Repeats recvmmsg only after a full batch. A quiet socket then costs one system call per wake-up, and a busy one
     * is not limited to one batch per pass over all of the loop's sockets.
     */
    private static final class BatchAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
        BatchAllocator() {
            super(MAX_BATCHES_PER_READ * RECEIVE_BATCH_SIZE);
        }

        @Override
        public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public ByteBuf allocate(ByteBufAllocator unused) {
                    return RECEIVE_BUFFER.allocate(guess());
                }

                @Override
                public int guess() {
                    return (totalBytesRead() == 0 ? FIRST_BATCH_SIZE : RECEIVE_BATCH_SIZE) * RECEIVE_SLOT_BYTES;
                }

                @Override
                public boolean continueReading(UncheckedBooleanSupplier unused) {
                    return super.continueReading(() -> lastBytesRead() == attemptedBytesRead());
                }
            };
        }
    }
}
