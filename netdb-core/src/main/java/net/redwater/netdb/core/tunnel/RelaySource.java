package net.redwater.netdb.core.tunnel;

import java.util.List;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.Endpoint;

/** The router's sample of routers that can relay. */
@FunctionalInterface
public interface RelaySource {
    /** With this many relays that are not floodfills, floodfills are left out and a choice is no longer provisional. */
    int SUFFICIENT_SAMPLE_SIZE = 16;

    /** Returns the current sample, without this router. It is empty at first, and may include floodfills and dead routers. */
    List<Contact> getRelays();

    /** Returns the routers from which first hops are drawn. */
    default List<Contact> getFirstHopCandidates() {
        return getRelays();
    }

    /** Returns whether this router lacks IPv4, so that only dual-stack routers can be its first hops. */
    default boolean isBridged() {
        return false;
    }

    /** Returns whether this router has an IP version in common with {@code relay}. */
    default boolean isReachable(Contact relay) {
        return true;
    }

    /** Returns the endpoint for a new link to {@code firstHop}. */
    default Endpoint selectLinkEndpoint(Contact firstHop) {
        return firstHop.endpoint();
    }
}
