package net.redwater.netdb.testbed.exploration;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.scenario.DiskState;
import net.redwater.netdb.testbed.scenario.Role;

/**
 * Generates a small scenario from a seed. There are few services with short lifetimes, so that stores overlap faults
 * and most versions are read. The result is text, so a failing scenario can be saved, edited and simulated again.
 */
public final class ScenarioGenerator {

    /** The checker counts a replica as faulty for 5 s after it returns. */
    private static final int RECOVERY_MILLIS = 5000;

    private final RandomGenerator random;
    private final FaultPattern pattern;
    private final int serviceKeyPercent;
    private final List<MisbehaviorMode> hostileModes;
    private final boolean hasOneSidedGrowth;
    private final ScenarioDraft draft;
    private final ScenarioText text;
    private final int floodfillCount;
    private final int durationMillis;

    private ScenarioGenerator(long seed) {
        draft = new ScenarioDraft(seed);
        random = draft.random;
        text = draft.text;
        pattern = FaultPattern.fromSeed(seed);
        serviceKeyPercent = seed > FaultPattern.LAST_FIXED_SEED && (seed - 1) / 32 % 2 == 1 ? 50 : 0;
        boolean isExtended = seed > FaultPattern.LAST_COMMON_MODES_SEED;
        hostileModes = isExtended
                ? Stream.of(MisbehaviorMode.values())
                        .filter(mode -> !mode.isEvasive())
                        .toList()
                : MisbehaviorMode.getCommonModes();
        hasOneSidedGrowth = isExtended && pattern == FaultPattern.GROWTH_DURING_PARTITION;
        boolean small = pattern == FaultPattern.SMALL_NETWORK || random.nextInt(8) == 0;
        floodfillCount = switch (pattern) {
            // The up to 16 replicas are removed only if they are a minority of the floodfills (R15).
            case REMOVED_REPLICAS -> random.nextInt(36, 43);
            case SMALL_STORES -> random.nextInt(4, 11);
            case GROWTH_DURING_PARTITION, OPT_OUTS -> hasOneSidedGrowth ? random.nextInt(9, 14) : random.nextInt(5, 21);
            case ERASED_FOUNDERS -> random.nextBoolean() ? random.nextInt(3, 8) : random.nextInt(17, 31);
            default -> small ? random.nextInt(3, 9) : random.nextInt(9, 37);
        };
        durationMillis = ScenarioDraft.SECOND_MILLIS
                * switch (pattern) {
                    case EVEN_SPLIT, GROWTH_DURING_PARTITION, OPT_OUTS, ERASED_FOUNDERS -> 240;
                    case MEMBERSHIP_CHANGES -> 180;
                    case REMOVED_REPLICAS -> 200;
                    case UPLINK_SURGE, PROCESSOR_SURGE -> 45;
                    case SMALL_STORES, SHARED_CLOCK_STEP, MAJORITY_CLOCK_STEP, COMBINED -> 120;
                    case RETIRED_KEY -> 150;
                    case LAPSED_SERVICE -> 220;
                    default -> 100;
                };
        text.putNumber("seed", seed)
                .putDuration("warmup", 10 * ScenarioDraft.SECOND_MILLIS)
                .putDuration("duration", durationMillis);
    }

    /** Returns the text of the scenario file for {@code seed}. */
    public static String generateScenario(long seed) {
        ScenarioGenerator generator = new ScenarioGenerator(seed);
        generator.addNetwork();
        generator.addProcessors();
        generator.addLoad();
        generator.addEvents();
        return generator.text.toString();
    }

    private void addNetwork() {
        int maxRttMillis = draft.selectValue(List.of(10, 200, 200, 400));
        int routerCount = floodfillCount + random.nextInt(16, 33);
        int serviceCount = pattern == FaultPattern.SMALL_STORES ? random.nextInt(20, 41) : random.nextInt(4, 17);
        text.beginTable("network")
                .putNumber("routers", routerCount)
                .putNumber("floodfills", floodfillCount)
                .putNumber("services", serviceCount)
                .putDuration("probation", draft.generateMillis(20, 70))
                .putRange("link_rtt_ms", maxRttMillis / 10, maxRttMillis)
                .putNumber("loss_percent", draft.selectValue(List.of(0.0, 0.5, 2.0)))
                .putDuration("clock_skew", draft.selectValue(List.of(0, 1000, 3000)))
                .putNumber("firewalled_percent", draft.selectValue(List.of(0, 25, 50)));
        if (pattern == FaultPattern.SMALL_STORES) {
            // A key near its rotation has two routing keys (R3), so the limit leaves at least a fifth of slack.
            text.putNumber("max_record_count", (routerCount + serviceCount) * random.nextInt(120, 160) / 100);
        } else if (pattern == FaultPattern.UPLINK_SURGE) {
            text.putLiteral(
                    "uplink_kbytes_per_second",
                    draft.selectValue(List.of(
                            "{ floodfill = [48, 96], relay = [32, 64] }",
                            "{ floodfill = [128, 256], relay = [32, 256] }")));
        }
    }

    /** The costs are those of one-core virtual machines. The load without the surge uses under half of each. */
    private void addProcessors() {
        if (pattern == FaultPattern.PROCESSOR_SURGE) {
            text.beginTable("processor")
                    .putNumber("hosts", random.nextInt(3, 7))
                    .putNumber("datagram_us", 150)
                    .putNumber("key_agreement_us", 60);
        }
    }

    private void addLoad() {
        int lookupsPerSecond = switch (pattern) {
            case REMOVED_REPLICAS, LAPSED_SERVICE, GROWTH_DURING_PARTITION, OPT_OUTS, ERASED_FOUNDERS -> 6;
            case RETIRED_KEY -> 10;
            default -> 20;
        };
        text.beginTable("load")
                .putNumber("lookups_per_second", lookupsPerSecond)
                .putNumber("router_lookup_percent", 10)
                .putNumber("missing_key_percent", 10)
                .putDuration("republish_interval", generateRepublishIntervalMillis())
                .putNumber("early_republish_percent", 50)
                .putNumber("delegated_percent", serviceKeyPercent)
                .putNumber("authorized_percent", serviceKeyPercent)
                .putRange("record_bytes", 400, draft.selectValue(List.of(1200, SignedRecord.MAX_BYTES)));
        text.beginEvent("load", 0)
                .putNumber(
                        "publish_factor",
                        pattern == FaultPattern.MEMBERSHIP_CHANGES ? 8 : draft.selectValue(List.of(1, 3, 8)));
    }

    private long generateRepublishIntervalMillis() {
        if (pattern == FaultPattern.LAPSED_SERVICE) {
            return draft.generateMillis(20, 45);
        }
        // In these patterns the target's record has to outlive its faults.
        boolean longLived = switch (pattern) {
            case REMOVED_REPLICAS, SMALL_STORES, RETIRED_KEY -> true;
            case CLOCK_STEPS, SHARED_CLOCK_STEP, MAJORITY_CLOCK_STEP, ROLLBACK, COMBINED -> random.nextBoolean();
            default -> false;
        };
        return longLived ? draft.generateMillis(300, 600) : draft.generateMillis(40, 120);
    }

    private void addEvents() {
        TargetedFaults targeted = new TargetedFaults(draft, floodfillCount);
        CorrelatedFaults correlated = new CorrelatedFaults(draft, floodfillCount);
        MembershipFaults membership = new MembershipFaults(draft, floodfillCount);
        switch (pattern) {
            case MOVING_FAULTS, SMALL_NETWORK -> addMovingFaults();
            case MEMBERSHIP_CHANGES -> addMembershipChanges();
            case ROLLING_RESTART -> addRollingRestart();
            case EVEN_SPLIT -> addEvenSplit();
            case ROTATION -> {
                text.beginEvent("rotate", draft.generateMillis(10, 60));
                addMovingFaults();
            }
            case MASS_OUTAGE -> addMassOutage();
            case HOSTILE_REPLICAS -> addHostileReplicas();
            case LOST_DISKS -> targeted.addLostDisks();
            case REMOVED_REPLICAS -> targeted.addRemovedReplicas();
            case HIDDEN_SAVE -> targeted.addHiddenSave();
            case SMALL_STORES -> targeted.addWipesInTurn();
            case CLOCK_STEPS -> targeted.addClockSteps();
            case SUSPENDS -> targeted.addSuspends();
            case UPLINK_SURGE, PROCESSOR_SURGE -> targeted.addSurge();
            case SHARED_CLOCK_STEP -> correlated.addMinorityClockSteps();
            case MAJORITY_CLOCK_STEP -> correlated.addMajorityClockSteps();
            case ROLLBACK -> correlated.addRollbacks();
            case RETIRED_KEY -> correlated.addRetiredKeyWithEmptyDisks();
            case LAPSED_SERVICE -> correlated.addLapsedService();
            case COMBINED -> correlated.addCombination();
            case GROWTH_DURING_PARTITION -> {
                if (hasOneSidedGrowth) {
                    membership.addOneSidedGrowth();
                } else {
                    membership.addGrowthDuringPartition();
                }
            }
            case OPT_OUTS -> membership.addOptOuts();
            case ERASED_FOUNDERS -> membership.addErasedFounders();
        }
    }

    private void addMovingFaults() {
        long atMillis = draft.generateMillis(0, 5);
        while (atMillis < durationMillis) {
            String kind = draft.selectValue(List.of("crash", "crash", "pause", "partition", "misbehave"));
            long faultMillis = draft.generateMillis(0, 15) + 1;
            draft.beginFault(kind, atMillis, faultMillis, Role.FLOODFILL).putNumber("count", getToleratedFaultCount());
            if (random.nextBoolean()) {
                text.putNumber("closest_to", random.nextInt(1, 4));
            }
            if (kind.equals("crash")) {
                text.putEnum("disk", draft.selectValue(List.of(DiskState.values())));
            } else if (kind.equals("misbehave")) {
                addRandomMode();
            }
            atMillis += faultMillis + random.nextInt(2 * RECOVERY_MILLIS);
        }
    }

    private void addMembershipChanges() {
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            text.beginEvent("join", draft.generateMillis(0, 60))
                    .putEnum("role", Role.FLOODFILL)
                    .putNumber("count", random.nextInt(1, 4));
        }
        if (floodfillCount > QuorumPolicy.MIN_REPLICA_COUNT) {
            draft.beginFault("crash", draft.generateMillis(0, 40), draft.generateMillis(60, 200), Role.FLOODFILL)
                    .putNumber("count", getToleratedFaultCount())
                    .putNumber("closest_to", 1);
        }
        text.beginEvent("churn", 0)
                .putEnum("role", draft.selectValue(List.of(Role.RELAY, Role.ANY)))
                .putNumber("percent_per_minute", random.nextInt(1, 6));
    }

    private void addRollingRestart() {
        DiskState disk = draft.selectValue(List.of(DiskState.values()));
        long gapMillis = random.nextInt(2 * RECOVERY_MILLIS);
        long downtimeMillis = draft.generateMillis(1, 4);
        for (long atMillis = 0; atMillis < durationMillis; atMillis += downtimeMillis + gapMillis) {
            draft.beginFault("crash", atMillis, downtimeMillis, Role.FLOODFILL)
                    .putNumber("count", 1)
                    .putEnum("disk", disk);
        }
    }

    private void addEvenSplit() {
        draft.beginFault(
                        "partition",
                        draft.generateMillis(0, 15),
                        draft.generateMillis(75, 140),
                        draft.selectValue(List.of(Role.ANY, Role.ANY, Role.FLOODFILL)))
                .putNumber("percent", 50);
    }

    private void addMassOutage() {
        for (int count = random.nextInt(2, 6); count > 0; count--) {
            draft.beginFault(
                            draft.selectValue(List.of("crash", "pause", "partition")),
                            draft.generateMillis(0, 70),
                            draft.generateMillis(1, 25),
                            Role.FLOODFILL)
                    .putNumber("count", Math.min(floodfillCount, random.nextInt(3, ReplicaGroups.GROUP_SIZE + 1)))
                    .putNumber("closest_to", random.nextInt(1, 4));
        }
    }

    private void addHostileReplicas() {
        draft.beginFault("misbehave", 0, durationMillis, Role.FLOODFILL)
                .putNumber("count", getToleratedFaultCount())
                .putNumber("closest_to", 1);
        addRandomMode();
        draft.beginFault("misbehave", draft.generateMillis(0, 50), durationMillis, Role.RELAY)
                .putNumber("count", random.nextInt(1, 3));
        addRandomMode();
    }

    private void addRandomMode() {
        text.putEnum("mode", draft.selectValue(hostileModes));
    }

    /** Returns the most faults that promise 1 covers, but at least one, which still tests the other promises. */
    private int getToleratedFaultCount() {
        return Math.max(1, (Math.min(floodfillCount, ReplicaGroups.GROUP_SIZE) - 1) / 3);
    }
}
