package net.redwater.netdb.router.monitoring;

import java.io.IOException;
import java.net.ConnectException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.PortUnreachableException;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.OptionalLong;
import net.redwater.netdb.core.node.NetworkIdExchange;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * Finds out why one floodfill does not reply. It has sockets of its own, because only a connected one learns of ICMP errors, and only
 * TCP shows that a host is reachable while UDP is not.
 *
 * @param source the router's UDP address, whose IP address the probe uses too
 * @param request from {@link NetworkIdExchange#createRequest}
 */
@SuppressWarnings("ArrayRecordComponent")
record PathProbe(Endpoint source, Endpoint destination, byte[] request, long networkId) {
    private static final int TIMEOUT_MILLIS = 2000;

    /** In the order of precedence, if several floodfills have different results. */
    enum Result {
        SAME_NETWORK,
        OTHER_NETWORK,
        /** The host has refused the datagram, so no router runs there. */
        PORT_CLOSED,
        /** This host does not permit the datagram, or only TCP gets a response. */
        UDP_BLOCKED,
        HOST_UNREACHABLE,
        NO_ROUTE
    }

    /** Blocks for up to 4 s. */
    Result run() {
        try (DatagramSocket socket = new DatagramSocket(getLocalAddress())) {
            socket.connect(destination.toSocketAddress());
            return exchangeDatagrams(socket);
        } catch (SocketException exception) {
            return Result.NO_ROUTE;
        }
    }

    private Result exchangeDatagrams(DatagramSocket socket) {
        DatagramPacket reply = new DatagramPacket(new byte[Transport.MAX_DATAGRAM_BYTES], Transport.MAX_DATAGRAM_BYTES);
        try {
            socket.setSoTimeout(TIMEOUT_MILLIS);
            socket.send(new DatagramPacket(request, request.length));
            socket.receive(reply);
        } catch (PortUnreachableException exception) {
            return Result.PORT_CLOSED;
        } catch (SocketTimeoutException | NoRouteToHostException exception) {
            return isHostReachable() ? Result.UDP_BLOCKED : Result.HOST_UNREACHABLE;
        } catch (IOException exception) {
            return Result.UDP_BLOCKED;
        }
        OptionalLong peerNetworkId =
                NetworkIdExchange.decodeReply(request, Arrays.copyOf(reply.getData(), reply.getLength()));
        return peerNetworkId.equals(OptionalLong.of(networkId)) ? Result.SAME_NETWORK : Result.OTHER_NETWORK;
    }

    /** No router listens on TCP, so a refusal is the expected response. */
    private boolean isHostReachable() {
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.bind(getLocalAddress());
            socket.connect(destination.toSocketAddress(), TIMEOUT_MILLIS);
            return true;
        } catch (IOException exception) {
            return exception instanceof ConnectException;
        }
    }

    private InetSocketAddress getLocalAddress() {
        return source.withPort(0).toSocketAddress();
    }
}
