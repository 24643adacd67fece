package net.redwater.netdb.testbed.checker;

import java.util.function.IntToLongFunction;
import java.util.function.LongToDoubleFunction;
import java.util.function.Predicate;
import net.redwater.netdb.testbed.history.Operation;

/**
 * What the scenario demands of the routers, and allows them to send.
 *
 * @param steadyPeriod from the end of the warmup's ramp to the end of the measured part
 * @param factorAt maps a time to the offered load, as a multiple of that of the {@code [load]} table
 * @param uplinkBytesPerSecond maps a router index to the lower of its uplink cap and its configured limit
 * @param isKeyHot tests whether the key of a lookup gets more lookups at its start than any replica answers directly
 */
record OfferedLoad(
        Period steadyPeriod,
        LongToDoubleFunction factorAt,
        IntToLongFunction uplinkBytesPerSecond,
        Predicate<Operation> isKeyHot) {}
