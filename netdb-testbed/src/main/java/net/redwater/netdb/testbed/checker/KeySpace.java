package net.redwater.netdb.testbed.checker;

import net.redwater.netdb.testbed.history.KeyId;

/** Where the scenario's keys lie. */
interface KeySpace {
    long getEpoch(KeyId key, long wallTimeMillis);

    /** Returns the first 64 bits of the routing key of {@code key} in {@code epoch}. */
    long getPosition(KeyId key, long epoch);

    /** Returns the number of routing keys that a publish at {@code wallTimeMillis} goes to (R3). */
    long countRoutingKeys(KeyId key, long wallTimeMillis);
}
