package net.redwater.netdb.core.terms;

import java.util.Arrays;
import net.redwater.netdb.core.terms.Scenario.Feature;

/** The random searches. They have full groups of 8 and 8, of which 2 replicas are in both, and combine all features.
 * The replicas of the next epoch are named by the 14 characters from P. */
enum RandomConfiguration {
    SHARED_KEY,
    /** A repair may lose the entry points of hosts until their next publish, so this has no lost disk. */
    ACTIVE_HOSTS,
    DELEGATIONS_AND_STOLEN_KEY,
    EVICTED_RETIREMENTS,
    /** One table and one epoch, so that a burst of losses often leaves a key without a read. */
    MASS_LOSS,
    /** Up to 2 of each group lie, among them a witness. No disk is lost. */
    LIARS;

    private static final int CALL_COUNT = 14;

    Scenario createScenario() {
        Scenario scenario = new Scenario(2 * CALL_COUNT)
                .withTable(Quorums.createGroups("ABCDEFGH", "GHIJKLMN"))
                .withTicks(6)
                .withFeatures(Feature.REPLAYS, Feature.HOST_RESTORE, Feature.REPAIR);
        if (this != MASS_LOSS) {
            scenario.withTableChange(Quorums.createGroups("BCDEFGHO", "GHIJKLMO"))
                    .withRotation(3, Quorums.createGroups("PQRSTUVW", "VWXYZ[\\]"));
        }
        return switch (this) {
            case SHARED_KEY -> addHosts(scenario, 1, 1, 1).withLostDisks(20);
            case ACTIVE_HOSTS -> addHosts(scenario, 1, 1, 1).withLiars("AGMPV").withFeatures(Feature.ACTIVE_HOSTS);
            case DELEGATIONS_AND_STOLEN_KEY -> addDelegations(scenario).withLostDisks(20);
            case EVICTED_RETIREMENTS ->
                addHosts(scenario, 1, 2, Scenario.MASTER_KEY)
                        .withLostDisks(20)
                        .withFeatures(Feature.EVICTED_RETIREMENTS);
            case MASS_LOSS -> addDelegations(scenario).withLostDisks(60);
            case LIARS -> addDelegations(scenario).withLiars("AGMPV");
        };
    }

    private static Scenario addDelegations(Scenario scenario) {
        return addHosts(scenario, 1, 2, Scenario.MASTER_KEY)
                .withHost(1, 2, Operation.STEAL_TERM, Operation.STEAL_RECORD);
    }

    private static Scenario addHosts(Scenario scenario, int... generations) {
        for (int generation : generations) {
            Operation[] operations = Arrays.stream(Operation.values())
                    .filter(operation -> !operation.isTheft())
                    .filter(operation -> operation != Operation.RETIRE || generation == Scenario.MASTER_KEY)
                    .toArray(Operation[]::new);
            scenario.withHost(generation, CALL_COUNT, operations);
        }
        return scenario;
    }
}
