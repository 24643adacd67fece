package net.redwater.netdb.testbed.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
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
    MISBEHAVIOR;

    /** Creates this stream's generator for the router, service or event at {@code index}. */
    public SplittableRandom createGenerator(Scenario scenario, long index) {
        return new SplittableRandom(
                SeedMixer.deriveSeed(SeedMixer.deriveSeed(scenario.seed(), name().hashCode()), index));
    }

    /** Returns {@code count} elements of {@code population}, chosen uniformly and in random order. */
    static <T> List<T> drawSample(List<T> population, int count, RandomGenerator random) {
        List<T> elements = new ArrayList<>(population);
        for (int index = 0; index < count; index++) {
            Collections.swap(elements, index, random.nextInt(index, elements.size()));
        }
        return elements.subList(0, count);
    }
}
