package net.redwater.netdb.core.client;

import java.util.List;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.tunnel.Tunnel;

/**
 * One request of an operation, through one tunnel. {@code index} counts from 0; the times are monotonic.
 *
 * @param pipelined whether it is sent before its predecessor has ended, and counts only after that (see {@link AttemptPipeline})
 */
record Attempt(int index, Tunnel tunnel, long startMillis, long deadlineMillis, boolean pipelined) {
    boolean canReach(Contact floodfill) {
        return canReach(tunnel, floodfill);
    }

    /** The first hop knows the origin's address, so it must not also receive the key as a replica (R11). */
    static boolean canReach(Tunnel tunnel, Contact floodfill) {
        List<RecordKey> relayKeys = tunnel.getRelayKeys();
        return relayKeys.isEmpty() || !relayKeys.get(0).equals(floodfill.routerKey());
    }
}
