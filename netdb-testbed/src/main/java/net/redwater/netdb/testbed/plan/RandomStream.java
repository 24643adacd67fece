package net.redwater.netdb.testbed.plan;

import java.util.SplittableRandom;
import net.redwater.netdb.testbed.network.SeedMixer;
import net.redwater.netdb.testbed.scenario.Scenario;

/** The independent uses of a scenario's seed. Separate streams keep a change to one setting from reshuffling the rest. */
public enum RandomStream {
    ROUTER_PROPERTIES,
    KNOWN_FLOODFILLS,
    EVENTS,
    SERVICE_HOSTS,
    MISSING_KEYS,
    LOOKUPS,
    PUBLISHES,
    MISBEHAVIOR,
    RETIRED_KEYS,
    ECHOES;

    /** Creates this stream's generator for the router, service or event at {@code index}. */
    public SplittableRandom createGenerator(Scenario scenario, long index) {
        return new SplittableRandom(
                SeedMixer.deriveSeed(SeedMixer.deriveSeed(scenario.seed(), name().hashCode()), index));
    }
}
