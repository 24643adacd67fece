package net.redwater.netdb.core.tunnel;

import java.util.List;
import net.redwater.netdb.core.routing.Contact;

/** The router's sample of routers that can relay. */
@FunctionalInterface
public interface RelaySource {
    /** Returns the current sample, without this router. It is empty at first, and may include floodfills and dead routers. */
    List<Contact> getRelays();
}
