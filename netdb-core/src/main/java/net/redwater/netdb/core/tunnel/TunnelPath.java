package net.redwater.netdb.core.tunnel;

import net.redwater.netdb.core.routing.Contact;
import java.util.List;
/**
 * The relays of one tunnel.
 *
 * @param relays all relays, the first hop first
 * @param sampleSize the {@link RelaySelector#getSampleSize} from which they were drawn
 */
record TunnelPath(FirstHop firstHop, List<Contact> relays, int sampleSize) {}
