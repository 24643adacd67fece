package net.redwater.netdb.testbed.exploration;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.redwater.netdb.testbed.scenario.Role;
import net.redwater.netdb.testbed.scenario.Selection.ReplicaGroup;

/** The text of a scenario that is being generated, and the random source of all its choices. */
final class ScenarioDraft {
    static final int SECOND_MILLIS = 1000;

    /** The popularity rank of the service at which faults are aimed. */
    static final int TARGET_RANK = 1;

    final RandomGenerator random;
    final ScenarioText text = new ScenarioText();

    ScenarioDraft(long seed) {
        random = new SplittableRandom(seed);
    }

    ScenarioText beginFault(String kind, long atMillis, long faultMillis, Role role) {
        return beginEvent(kind, atMillis, faultMillis).putEnum("role", role);
    }

    ScenarioText beginGroupFault(String kind, long atMillis, long faultMillis, ReplicaGroup group, int skipCount) {
        return beginFault(kind, atMillis, faultMillis, Role.FLOODFILL)
                .putNumber("closest_to", TARGET_RANK)
                .putEnum("group", group)
                .putNumber("skip", skipCount);
    }

    ScenarioText beginEvent(String kind, long atMillis, long faultMillis) {
        return text.beginEvent(kind, atMillis).putDuration("duration", faultMillis);
    }

    long generateMillis(int minSeconds, int maxSeconds) {
        return random.nextInt(minSeconds * SECOND_MILLIS, maxSeconds * SECOND_MILLIS);
    }

    <T> T selectValue(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
