package net.redwater.netdb.core.tunnel;

import java.util.List;
import net.redwater.netdb.core.routing.Contact;

/**
 * The relays of one tunnel.
 *
 * @param relays all relays, the first hop first
 * @param sampleSize the {@link RelaySelector#getSampleSize} from which they were drawn
 * @param fallback whether {@link FloodfillFallback} selected them, so that the tunnel is to be replaced soon
 */
record TunnelPath(FirstHop firstHop, List<Contact> relays, int sampleSize, boolean fallback) {
    Contact getFirstRelay() {
        return relays.get(0);
    }

    Contact getLastRelay() {
        return relays.get(relays.size() - 1);
    }
}
