package net.redwater.netdb.core.tunnel.relay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * The tunnels that a router relays, shared fairly among the sources of their builds. One source may use all free
 * entries, and loses them to sources that hold fewer.
 *
 * <p>A build's source address can be spoofed, so new tunnels compete only with each other. A tunnel can displace an older
 * one, or count against its source there, only once its previous hop is validated (R14).
 */
final class TunnelTable {
    private final boolean addressPrefixRules;
    private final Segment recent;
    private final Segment validated;

    /** Tunnels by source, oldest first. */
    private final class Segment {
        final int capacity;
        final Map<Object, List<RelayedTunnel>> tunnelsBySource = new LinkedHashMap<>();
        int size;

        Segment(int capacity) {
            this.capacity = capacity;
        }

        Stream<RelayedTunnel> streamTunnels() {
            return tunnelsBySource.values().stream().flatMap(List::stream);
        }

        List<RelayedTunnel> getShare(Endpoint peer) {
            return tunnelsBySource.getOrDefault(getSourceId(peer), List.of());
        }

        List<RelayedTunnel> getLargestShare() {
            return Collections.max(tunnelsBySource.values(), Comparator.comparingInt(List::size));
        }

        void addTunnel(RelayedTunnel tunnel) {
            tunnelsBySource
                    .computeIfAbsent(getSourceId(tunnel.getPreviousHop()), unused -> new ArrayList<>(1))
                    .add(tunnel);
            size++;
        }

        void removeTunnel(RelayedTunnel tunnel) {
            tunnelsBySource.computeIfPresent(getSourceId(tunnel.getPreviousHop()), (unused, share) -> {
                size -= share.remove(tunnel) ? 1 : 0;
                return share.isEmpty() ? null : share;
            });
        }
    }

    /** With {@code addressPrefixRules} a source is an address prefix, and otherwise an endpoint. */
    TunnelTable(int capacity, boolean addressPrefixRules) {
        this.addressPrefixRules = addressPrefixRules;
        recent = new Segment(capacity / 4);
        validated = new Segment(capacity - recent.capacity);
    }

    /** Returns whether a tunnel from {@code peer} gets a free entry, or one of a source that holds at least 2 more. */
    boolean canAdmit(Endpoint peer) {
        return validated.size < validated.capacity
                || validated.getShare(peer).size() + 1
                        < validated.getLargestShare().size();
    }

    /** Adds {@code tunnel}, and closes another if the table is full. */
    void addTunnel(RelayedTunnel tunnel, long nowMillis) {
        if (recent.size == recent.capacity) {
            promoteOrClose(recent.streamTunnels()
                    .filter(other -> other.isPreviousHopValidated() || other.getExpiryMillis() <= nowMillis)
                    .findFirst()
                    .orElseGet(() -> recent.getLargestShare().get(0)));
        }
        recent.addTunnel(tunnel);
    }

    void removeTunnel(RelayedTunnel tunnel) {
        recent.removeTunnel(tunnel);
        validated.removeTunnel(tunnel);
    }

    int size() {
        return recent.size + validated.size;
    }

    /** Returns a copy. */
    List<RelayedTunnel> getTunnels() {
        return Stream.concat(validated.streamTunnels(), recent.streamTunnels()).toList();
    }

    private void promoteOrClose(RelayedTunnel tunnel) {
        if (!tunnel.isPreviousHopValidated() || !canAdmit(tunnel.getPreviousHop())) {
            tunnel.close();
            return;
        }
        if (validated.size == validated.capacity) {
            // An honest relay may be forwarding the flood, so its older tunnels are the last to be closed.
            List<RelayedTunnel> share = validated.getLargestShare();
            share.get(share.size() - 1).close();
        }
        recent.removeTunnel(tunnel);
        validated.addTunnel(tunnel);
    }

    private Object getSourceId(Endpoint peer) {
        return addressPrefixRules ? peer.getAddressPrefix() : peer;
    }
}
