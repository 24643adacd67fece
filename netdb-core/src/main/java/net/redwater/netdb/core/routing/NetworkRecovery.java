package net.redwater.netdb.core.routing;

import java.util.Set;
import net.redwater.netdb.core.record.RecordKey;

/**
 * The operators' declaration that half or more of the floodfills are lost for good, which no router can tell from a partition (R15).
 *
 * @param timeMillis the Unix time of the declaration, which concerns only the floodfills that were established by then
 * @param survivorKeys the router keys of those that stay in the table
 */
public record NetworkRecovery(long timeMillis, Set<RecordKey> survivorKeys) {
    /** A floodfill needs the vote of another to confirm its table. */
    public static final int MIN_SURVIVOR_COUNT = 2;

    public NetworkRecovery {
        survivorKeys = Set.copyOf(survivorKeys);
    }

    public boolean isLost(RecordKey routerKey, long activationMillis) {
        return activationMillis <= timeMillis && !survivorKeys.contains(routerKey);
    }
}
