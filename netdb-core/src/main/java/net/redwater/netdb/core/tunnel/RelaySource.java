package net.redwater.netdb.core.tunnel;

import java.util.List;
import net.redwater.netdb.core.routing.Contact;

/** The router's sample of routers that can relay. */
@FunctionalInterface
public interface RelaySource {
    /** With this many relays that are not floodfills, floodfills are left out and a choice is no longer provisional. */
    int SUFFICIENT_SAMPLE_SIZE = 16;

    /** Returns the current sample, without this router. It is empty at first, and may include floodfills and dead routers. */
    List<Contact> getRelays();
}
