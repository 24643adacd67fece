package net.redwater.netdb.core.client;

import net.redwater.netdb.core.record.LookupTarget;

/**
 * What a caller asks of a lookup. Calls share operations only if their requests are equal.
 *
 * @param earlyLastKnown whether the lookup ends with its last known record once no tunnel has delivered a quorum, instead of at its deadline
 * @param precedesStore whether a store may have to follow within the same call, so that a late first attempt is hedged
 */
public record LookupRequest(LookupTarget target, boolean earlyLastKnown, boolean precedesStore) {
    public LookupRequest(LookupTarget target, boolean earlyLastKnown) {
        this(target, earlyLastKnown, false);
    }

    /** Omits the target, which is a secret. */
    @Override
    public String toString() {
        return "LookupRequest";
    }
}
