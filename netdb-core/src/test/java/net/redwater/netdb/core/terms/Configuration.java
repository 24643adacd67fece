package net.redwater.netdb.core.terms;

import static net.redwater.netdb.core.terms.Operation.DRAIN;
import static net.redwater.netdb.core.terms.Operation.OMIT_LIST;
import static net.redwater.netdb.core.terms.Operation.REMOVE_A;
import static net.redwater.netdb.core.terms.Operation.REMOVE_B;
import static net.redwater.netdb.core.terms.Operation.RENEW;
import static net.redwater.netdb.core.terms.Operation.RETIRE;
import static net.redwater.netdb.core.terms.Operation.RETRY;
import static net.redwater.netdb.core.terms.Operation.STEAL_RECORD;
import static net.redwater.netdb.core.terms.Operation.STEAL_TERM;
import static net.redwater.netdb.core.terms.Operation.TAKE_OVER;
import static net.redwater.netdb.core.terms.Operation.WIDEN;
import static net.redwater.netdb.core.terms.Operation.WIDEN_TO_PUBLIC;
import static net.redwater.netdb.core.terms.Operation.WITHDRAW;
import static net.redwater.netdb.core.terms.Scenario.Feature.CLOCK_STEPS;
import static net.redwater.netdb.core.terms.Scenario.Feature.EVICTED_RETIREMENTS;
import static net.redwater.netdb.core.terms.Scenario.Feature.HOST_RESTORE;
import static net.redwater.netdb.core.terms.Scenario.Feature.JOINT_LOSS;
import static net.redwater.netdb.core.terms.Scenario.Feature.PRIVATE_KEY_FILE;
import static net.redwater.netdb.core.terms.Scenario.Feature.REPAIR;
import static net.redwater.netdb.core.terms.Scenario.Feature.REPLAYS;
import static net.redwater.netdb.core.terms.Scenario.MASTER_KEY;

/** The exhaustive searches: each feature, the pairs that interact, and the calls of known bugs. */
enum Configuration {
    READERS,
    REPLAYED_MESSAGES,
    WIDENING,
    PUBLIC_SERVICE,
    DELEGATIONS,
    DELEGATIONS_AND_QUORUMS,
    STOLEN_KEY,
    RESTORED_HOST,
    COPIED_HOST,
    COPIED_HOST_AND_EXPIRY,
    WIDENING_AND_EXPIRY,
    LIAR,
    LIAR_AND_STOLEN_KEY,
    LOST_DISK,
    TABLE_CHANGE,
    TABLE_CHANGE_AND_LOST_DISK,
    EXPIRY,
    EXPIRY_AND_QUORUMS,
    EXPIRY_AND_DELEGATIONS,
    EVICTION_AND_DELEGATIONS,
    EXPIRY_AND_LOST_DISK,
    EVICTION_AND_LOST_DISK,
    EXPIRY_AND_STOLEN_KEY,
    STANDBY,
    ACTIVE_HOSTS,
    ACTIVE_HOSTS_AND_READERS,
    ACTIVE_HOSTS_AND_DELEGATIONS,
    ACTIVE_HOSTS_AND_EXPIRY,
    ACTIVE_HOSTS_AND_STANDBY,
    ROTATION,
    ROTATION_AND_DELEGATIONS,
    ROTATION_AND_QUORUMS,
    REPAIR_AND_READERS,
    REPAIR_AND_REPLAYS,
    REPAIR_AND_WIDENING,
    REPAIR_AND_DELEGATIONS,
    REPAIR_AND_REPLAYED_DELEGATIONS,
    REPAIR_AND_EXPIRY,
    REPAIR_AND_LIAR,
    REPAIR_AND_RESTORED_HOST,
    REPAIR_AND_TABLE_CHANGE,
    REPAIR_AND_ROTATION,
    BUG_38_CONCURRENT_CHANGES,
    BUG_38_UNKNOWN_LIST,
    BUG_234,
    BUG_323,
    BUG_400,
    BUG_500,
    BUG_501,
    BUG_502,
    BUG_961,
    BUG_961_AND_EXPIRY,
    BUG_961_AND_ROTATION;

    private static final int ANY_CALL_COUNT = 9;

    /** Raises the bounds of the calls, in total and of each host that makes any. */
    private static final int EXTRA_CALL_COUNT = Integer.getInteger("netdb.test.term_extra_calls", 0);

    Scenario createScenario() {
        return createBaseScenario().withExtraCalls(EXTRA_CALL_COUNT);
    }

    private Scenario createBaseScenario() {
        return switch (this) {
            case READERS ->
                allowCalls(3).withHost(MASTER_KEY, 2, REMOVE_A, WITHDRAW).withHost(MASTER_KEY, 2, RENEW, REMOVE_B);
            case REPLAYED_MESSAGES -> allowRemovals(2).withFeatures(REPLAYS, CLOCK_STEPS);
            case WIDENING ->
                allowCalls(3)
                        .withOneReplica()
                        .withHost(MASTER_KEY, 2, REMOVE_A)
                        .withHost(MASTER_KEY, 2, WIDEN, WIDEN_TO_PUBLIC, RETRY);
            case PUBLIC_SERVICE ->
                allowCalls(3)
                        .withPublicRecord()
                        .withHost(MASTER_KEY, ANY_CALL_COUNT, RENEW)
                        .withHost(MASTER_KEY, ANY_CALL_COUNT, REMOVE_A, WITHDRAW);
            case DELEGATIONS ->
                allowCalls(3)
                        .withOneReplica()
                        .withHost(1, 1, REMOVE_A)
                        .withHost(2, 1, RENEW)
                        .withHost(MASTER_KEY, 1, REMOVE_B, RETIRE);
            case DELEGATIONS_AND_QUORUMS -> allowDelegations(2);
            case STOLEN_KEY -> allowTheft(3).withOneReplica();
            case RESTORED_HOST ->
                allowCalls(3)
                        .withHost(MASTER_KEY, ANY_CALL_COUNT, RENEW, REMOVE_A)
                        .withFeatures(HOST_RESTORE);
            case COPIED_HOST ->
                allowCalls(3)
                        .withHost(MASTER_KEY, 2, RENEW, REMOVE_A)
                        .withHost(MASTER_KEY, 2, RENEW, REMOVE_B)
                        .withFeatures(Scenario.Feature.HOST_COPY);
            case COPIED_HOST_AND_EXPIRY ->
                allowCalls(3)
                        .withOneReplica()
                        .withHost(MASTER_KEY, 2, REMOVE_A, WIDEN, WITHDRAW)
                        .withHost(MASTER_KEY, 2, RENEW)
                        .withTicks(3)
                        .withFeatures(Scenario.Feature.HOST_COPY);
            case WIDENING_AND_EXPIRY -> WIDENING.createBaseScenario().withTicks(2);

            case ACTIVE_HOSTS ->
                allowCalls(3)
                        .withPublicRecord()
                        .withHost(MASTER_KEY, 1, RENEW)
                        .withHost(MASTER_KEY, 1, RENEW)
                        .withHost(MASTER_KEY, 1, RENEW)
                        .withFeatures(Scenario.Feature.ACTIVE_HOSTS);
            case ACTIVE_HOSTS_AND_READERS ->
                allowCalls(3)
                        .withOneReplica()
                        .withHost(MASTER_KEY, 2, REMOVE_A, WITHDRAW)
                        .withHost(MASTER_KEY, 2, RENEW, WIDEN, RETRY)
                        .withFeatures(Scenario.Feature.ACTIVE_HOSTS);
            case ACTIVE_HOSTS_AND_DELEGATIONS ->
                allowCalls(3)
                        .withOneReplica()
                        .withHost(1, 1, RENEW)
                        .withHost(2, 1, RENEW)
                        .withHost(2, 1, RENEW)
                        .withFeatures(Scenario.Feature.ACTIVE_HOSTS);
            case ACTIVE_HOSTS_AND_EXPIRY ->
                allowCalls(3)
                        .withOneReplica()
                        .withHost(MASTER_KEY, 2, RENEW)
                        .withHost(MASTER_KEY, 2, RENEW, TAKE_OVER)
                        .withTicks(2)
                        .withFeatures(Scenario.Feature.ACTIVE_HOSTS, HOST_RESTORE);
            case ACTIVE_HOSTS_AND_STANDBY ->
                allowCalls(3)
                        .withOneReplica()
                        .withHost(MASTER_KEY, 2, DRAIN, WIDEN_TO_PUBLIC)
                        .withHost(MASTER_KEY, 2, TAKE_OVER, DRAIN)
                        .withTicks(2)
                        .withFeatures(Scenario.Feature.ACTIVE_HOSTS);
            case LIAR ->
                allowRemovals(3).withTable(Quorums.createGroups("ABCD", "ABCD")).withLiars("A");
            case LIAR_AND_STOLEN_KEY ->
                allowTheft(2)
                        .withTable(Quorums.createGroups("ABCD", "ABCD"))
                        .withLiars("A")
                        .withFeatures(REPLAYS);
            case LOST_DISK -> allowRemovals(2).withLostDisks(2);
            case TABLE_CHANGE -> allowRemovals(2).withTableChange(Quorums.createMajorities("BCD"));
            case TABLE_CHANGE_AND_LOST_DISK ->
                allowCalls(2)
                        .withHost(MASTER_KEY, 1, REMOVE_A)
                        .withHost(MASTER_KEY, 1, REMOVE_B)
                        .withTableChange(Quorums.createMajorities("BCD"))
                        .withLostDisks(1);
            case EXPIRY -> allowRemovals(3).withOneReplica().withTicks(4).withFeatures(EVICTED_RETIREMENTS, REPLAYS);
            case EXPIRY_AND_QUORUMS -> allowRemovals(2).withTicks(4);
            case EXPIRY_AND_DELEGATIONS -> allowDelegations(3).withOneReplica().withTicks(4);
            case EVICTION_AND_DELEGATIONS ->
                EXPIRY_AND_DELEGATIONS.createBaseScenario().withFeatures(EVICTED_RETIREMENTS);
            case EXPIRY_AND_LOST_DISK -> allowRemovals(2).withTicks(2).withLostDisks(1);
            case EVICTION_AND_LOST_DISK ->
                allowRemovals(2).withOneReplica().withTicks(4).withLostDisks(1).withFeatures(EVICTED_RETIREMENTS);
            case EXPIRY_AND_STOLEN_KEY -> allowTheft(2).withOneReplica().withTicks(3);
            case STANDBY ->
                allowCalls(2)
                        .withHost(1, ANY_CALL_COUNT, RENEW, REMOVE_A)
                        .withHost(1, ANY_CALL_COUNT, TAKE_OVER)
                        .withTicks(2);
            case ROTATION ->
                allowRemovals(3)
                        .withOneReplica()
                        .withRotation(2, Quorums.createMajorities("B"))
                        .withTicks(4)
                        .withFeatures(EVICTED_RETIREMENTS);
            case ROTATION_AND_DELEGATIONS ->
                allowDelegations(3)
                        .withOneReplica()
                        .withRotation(2, Quorums.createMajorities("B"))
                        .withTicks(4);
            case ROTATION_AND_QUORUMS ->
                allowRemovals(2)
                        .withRotation(2, Quorums.createMajorities("DEF"))
                        .withTicks(2);
            case REPAIR_AND_READERS -> allowRepair(allowRemovals(2));
            case REPAIR_AND_REPLAYS ->
                allowRepair(allowCalls(2).withPublicRecord().withHost(MASTER_KEY, ANY_CALL_COUNT, RENEW))
                        .withFeatures(REPLAYS);
            case REPAIR_AND_WIDENING ->
                allowRepair(allowCalls(3)
                                .withReaders(Operation.CLIENT_B)
                                .withHost(MASTER_KEY, 2, WIDEN, RENEW)
                                .withHost(MASTER_KEY, 1, RENEW))
                        .withFeatures(JOINT_LOSS);
            case REPAIR_AND_DELEGATIONS ->
                allowRepair(allowCalls(2)
                        .withPublicRecord()
                        .withHost(1, ANY_CALL_COUNT, RENEW, STEAL_RECORD)
                        .withHost(2, ANY_CALL_COUNT, RENEW));
            case REPAIR_AND_REPLAYED_DELEGATIONS ->
                REPAIR_AND_DELEGATIONS.createBaseScenario().withFeatures(REPLAYS);
            case REPAIR_AND_EXPIRY ->
                allowRepair(allowCalls(2)
                                .withPublicRecord()
                                .withHost(1, 1, RENEW)
                                .withHost(2, 1, RENEW))
                        .withTicks(3)
                        .withFeatures(JOINT_LOSS);
            case REPAIR_AND_RESTORED_HOST ->
                allowRepair(allowCalls(2).withHost(MASTER_KEY, ANY_CALL_COUNT, RENEW, REMOVE_A))
                        .withFeatures(HOST_RESTORE, REPLAYS);
            case REPAIR_AND_TABLE_CHANGE ->
                allowRepair(allowCalls(2).withHost(MASTER_KEY, 1, REMOVE_A).withHost(MASTER_KEY, 1, RENEW))
                        .withTableChange(Quorums.createMajorities("BCD"))
                        .withFeatures(JOINT_LOSS);
            case REPAIR_AND_ROTATION ->
                allowRepair(allowCalls(2)
                                .withOneReplica()
                                .withPublicRecord()
                                .withHost(2, 1, RENEW)
                                .withHost(1, 1, RENEW, STEAL_RECORD))
                        .withDurableDisks("A")
                        .withRotation(2, Quorums.createMajorities("BCD"))
                        .withTicks(2)
                        .withFeatures(JOINT_LOSS, REPLAYS);
            case REPAIR_AND_LIAR ->
                allowDelegations(2)
                        .withTable(Quorums.createGroups("ABCD", "ABCD"))
                        .withLiars("A")
                        .withFeatures(REPAIR);
            case BUG_38_CONCURRENT_CHANGES ->
                allowCalls(3).withHost(1, 2, REMOVE_A).withHost(MASTER_KEY, 2, REMOVE_B);
            case BUG_38_UNKNOWN_LIST ->
                allowCalls(2)
                        .withHost(MASTER_KEY, 1, WITHDRAW)
                        .withHost(MASTER_KEY, 1, OMIT_LIST)
                        .withTicks(3)
                        .withFeatures(EVICTED_RETIREMENTS, PRIVATE_KEY_FILE);
            case BUG_234 ->
                allowCalls(3).withHost(MASTER_KEY, 2, RENEW, REMOVE_A).withHost(MASTER_KEY, 1, RETIRE);
            case BUG_323 -> allowCalls(2).withHost(1, 1, REMOVE_A).withHost(1, 1, REMOVE_B, RENEW);
            case BUG_400 ->
                allowCalls(3)
                        .withPublicRecord()
                        .withHost(MASTER_KEY, 1, RENEW)
                        .withInitialGeneration(1)
                        .withHost(1, 2, RENEW)
                        .withTicks(1);
            case BUG_500 ->
                allowCalls(2)
                        .withPublicRecord()
                        .withHost(1, 1, RENEW)
                        .withHost(MASTER_KEY, 1, RENEW)
                        .withTicks(2);
            case BUG_501 ->
                allowCalls(2)
                        .withHost(1, 0)
                        .withHost(MASTER_KEY, 1, REMOVE_A)
                        .withHost(MASTER_KEY, 1, REMOVE_B)
                        .withTicks(1);
            case BUG_502 ->
                allowCalls(3)
                        .withHost(MASTER_KEY, 2, REMOVE_A, RENEW)
                        .withInitialGeneration(1)
                        .withHost(1, 1, RENEW);
            case BUG_961 ->
                allowRepairBesideLiar(Quorums.createMajorities("ABC").withWideConfirmedSaves());
            case BUG_961_AND_EXPIRY -> BUG_961.createBaseScenario().withTicks(2).withFeatures(JOINT_LOSS);
            case BUG_961_AND_ROTATION ->
                allowRepairBesideLiar(Quorums.createMajorities("A"))
                        .withLiars("B")
                        .withDurableDisks("A")
                        .withRotation(1, Quorums.createMajorities("BCD").withWideConfirmedSaves())
                        .withTicks(1)
                        .withFeatures(JOINT_LOSS);
        };
    }

    private static Scenario allowRepairBesideLiar(Quorums table) {
        return allowRepair(
                        allowCalls(2).withPublicRecord().withHost(1, 1, RENEW).withHost(2, 1, RENEW))
                .withTable(table)
                .withLiars("A")
                .withFeatures(Scenario.Feature.LIAR_IN_REPAIR);
    }

    private static Scenario allowCalls(int callCount) {
        return new Scenario(callCount);
    }

    private static Scenario allowRemovals(int callCount) {
        return allowCalls(callCount)
                .withHost(MASTER_KEY, ANY_CALL_COUNT, REMOVE_A)
                .withHost(MASTER_KEY, ANY_CALL_COUNT, REMOVE_B);
    }

    private static Scenario allowDelegations(int callCount) {
        return allowCalls(callCount)
                .withHost(1, 1, REMOVE_A)
                .withHost(2, 1, RENEW)
                .withHost(MASTER_KEY, 1, REMOVE_B);
    }

    private static Scenario allowTheft(int callCount) {
        return allowCalls(callCount)
                .withHost(1, ANY_CALL_COUNT, STEAL_TERM, STEAL_RECORD)
                .withHost(2, 1, RENEW)
                .withHost(MASTER_KEY, 1, RETIRE, RENEW);
    }

    private static Scenario allowRepair(Scenario scenario) {
        return scenario.withFeatures(REPAIR).withLostDisks(2);
    }
}
