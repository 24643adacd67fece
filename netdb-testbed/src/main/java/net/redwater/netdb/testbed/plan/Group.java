package net.redwater.netdb.testbed.plan;

import java.util.BitSet;
import net.redwater.netdb.testbed.scenario.Interval;

/** The indexes of the routers or services that one event affects together. The set must not be modified. */
public record Group(Interval interval, BitSet memberIndexes) {}
