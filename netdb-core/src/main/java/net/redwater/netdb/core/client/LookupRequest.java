package net.redwater.netdb.core.client;

import net.redwater.netdb.core.record.LookupTarget;

/**
 * What a caller asks of a lookup. Calls share operations only if their requests are equal.
 *
 * @param earlyLastKnown whether the lookup ends with its last known record once no tunnel has delivered a quorum, instead of at its deadline
 */
public record LookupRequest(LookupTarget target, boolean earlyLastKnown) {
    /** Omits the target, which is a secret. */
    @Override
    public String toString() {
        return "LookupRequest";
    }
}
