package net.redwater.netdb.router.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * Writes datagrams to a channel, and replaces the channel with a new one on the same port if its send buffer stays full.
 *
 * <p>Linux charges a datagram to its socket while it waits for ARP or neighbor discovery, which is 3 s for an unused
 * address on the local subnet. Peers choose and spoof destinations, so they can keep the buffer full. A new socket has an
 * empty buffer, and the kernel discards the old one's datagrams when their resolution fails.
 */
final class DatagramSender {
    /** A link of 100 Mbit/s drains a full buffer of the default size far enough in this time to accept a datagram. */
    private static final long STALL_TIMEOUT_MILLIS = 10;

    private static final BatchBuffer SEND_BUFFER = new BatchBuffer();

    /** Binds and initializes a channel with the address of the current one. */
    interface ChannelFactory {
        DatagramChannel createChannel() throws IOException;
    }

    private record PendingWrite(Endpoint destination, byte[] datagram, ChannelFuture future) {}

    /** The writes that the kernel has not accepted, oldest first. The channel's high water mark bounds it. */
    private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>();

    private final ChannelFactory channelFactory;
    private DatagramChannel channel;
    private boolean stallCheckScheduled;
    private long errorCount;

    /** Guarded by this, like the assignment of {@code channel}, because {@link #close} may run on another thread. */
    private boolean closed;

    DatagramSender(DatagramChannel channel, ChannelFactory channelFactory) {
        this.channel = channel;
        this.channelFactory = channelFactory;
    }

    DatagramChannel getChannel() {
        return channel;
    }

    /** Returns the number of failed writes and failed replacements. */
    long getErrorCount() {
        return errorCount;
    }

    /** Queues {@code datagram} for the next {@link #flushDatagrams}, or drops it if the queue is full. */
    void writeDatagram(Endpoint destination, byte[] datagram) {
        if (!channel.isWritable()) {
            errorCount++;
            return;
        }
        ByteBuf content = SEND_BUFFER.allocate(datagram.length).writeBytes(datagram);
        ChannelFuture future = channel.write(new DatagramPacket(content, destination.toSocketAddress()));
        pendingWrites.add(new PendingWrite(destination, datagram, future));
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void flushDatagrams() {
        if (pendingWrites.isEmpty()) {
            return;
        }
        channel.flush();
        removeCompletedWrites();
        PendingWrite blockedWrite = pendingWrites.peek();
        if (blockedWrite != null && !stallCheckScheduled) {
            stallCheckScheduled = true;
            channel.eventLoop().schedule(() -> checkStall(blockedWrite), STALL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    void close() {
        DatagramChannel lastChannel;
        synchronized (this) {
            closed = true;
            lastChannel = channel;
        }
        if (lastChannel.isOpen()) {
            lastChannel.flush().close().awaitUninterruptibly();
        }
    }

    /** Peers choose destinations, so a write that fails, as for an unreachable one, is only loss. */
    private void removeCompletedWrites() {
        while (!pendingWrites.isEmpty() && pendingWrites.element().future().isDone()) {
            if (!pendingWrites.remove().future().isSuccess()) {
                errorCount++;
            }
        }
    }

    private void checkStall(PendingWrite blockedWrite) {
        stallCheckScheduled = false;
        if (!blockedWrite.future().isDone()) {
            replaceChannel();
        }
        flushDatagrams();
    }

    /** If no channel can be bound, the old channel stays in use. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private synchronized void replaceChannel() {
        if (closed) {
            return;
        }
        DatagramChannel oldChannel = channel;
        try {
            channel = channelFactory.createChannel();
        } catch (IOException exception) {
            errorCount++;
            return;
        }
        removeCompletedWrites();
        List<PendingWrite> unsentWrites = List.copyOf(pendingWrites);
        pendingWrites.clear();
        oldChannel.close();
        unsentWrites.forEach(write -> writeDatagram(write.destination(), write.datagram()));
    }
}
