package net.redwater.netdb.testbed.exploration;

import static net.redwater.netdb.testbed.exploration.ScenarioDraft.SECOND_MILLIS;
import static net.redwater.netdb.testbed.exploration.ScenarioDraft.TARGET_RANK;

import java.util.List;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.testbed.scenario.DiskState;
import net.redwater.netdb.testbed.scenario.Role;
import net.redwater.netdb.testbed.scenario.Selection.ReplicaGroup;

/** Generates faults in which many routers agree on something false: the time, the content of their disks, or a service's key. */
final class CorrelatedFaults {
    /** From within the tolerated skew to beyond the lifetime of a router record. */
    private static final List<Integer> CLOCK_STEP_SECONDS = List.of(25, 50, 90, 180, 900, 900, 3600, 3600, 7200);

    private static final String TARGETS = "[" + TARGET_RANK + "]";

    private final ScenarioDraft draft;
    private final RandomGenerator random;
    private final int floodfillCount;
    private final int groupSize;

    CorrelatedFaults(ScenarioDraft draft, int floodfillCount) {
        this.draft = draft;
        this.floodfillCount = floodfillCount;
        random = draft.random;
        groupSize = Math.min(floodfillCount, ReplicaGroups.GROUP_SIZE);
    }

    void addMinorityClockSteps() {
        addSharedClockSteps(this::generateMinorityCount);
    }

    void addMajorityClockSteps() {
        addSharedClockSteps(() -> random.nextInt((floodfillCount + 1) / 2, floodfillCount + 1));
    }

    void addRollbacks() {
        long endMillis = addRollback(draft.generateMillis(5, 35));
        if (random.nextInt(3) == 0) {
            addRollback(Math.min(endMillis + draft.generateMillis(0, 15), 80 * SECOND_MILLIS));
        }
    }

    /** The outage outlasts the tolerated skew, after which a record's publish time is later than any replica's restart. */
    void addRetiredKeyWithEmptyDisks() {
        long atMillis = addDelegations(draft.generateMillis(0, 5)) + draft.generateMillis(3, 10);
        if (random.nextInt(4) > 0) {
            addStop(atMillis);
        }
        int lostCount = generateMajorityOfGroup();
        addOutageOfOthers(atMillis, draft.generateMillis(70, 115), lostCount);
        draft.beginGroupFault("crash", atMillis, draft.generateMillis(1, 3), ReplicaGroup.REPLICAS, 0)
                .putNumber("count", lostCount)
                .putEnum("disk", DiskState.EMPTY);
        addRetiredKey(atMillis + draft.generateMillis(0, 80));
    }

    void addLapsedService() {
        long atMillis = addDelegations(draft.generateMillis(0, 5)) + draft.generateMillis(10, 20);
        addStop(atMillis);
        addRetiredKey(atMillis + draft.generateMillis(0, 160));
        if (random.nextBoolean()) {
            draft.beginFault("crash", draft.generateMillis(30, 200), draft.generateMillis(1, 5), Role.ANY)
                    .putNumber("percent", draft.selectValue(List.of(10, 25)));
        }
    }

    void addCombination() {
        addRetiredKey(addDelegations(draft.generateMillis(0, 30)) + draft.generateMillis(0, 40));
        addRollback(draft.generateMillis(5, 60));
        addSharedClockStep(draft.generateMillis(5, 60), generateMinorityCount());
    }

    private void addSharedClockSteps(IntSupplier steppedCounts) {
        addSharedClockStep(draft.generateMillis(5, 25), steppedCounts.getAsInt());
        if (random.nextBoolean()) {
            addSharedClockStep(draft.generateMillis(45, 75), steppedCounts.getAsInt());
        }
    }

    private void addSharedClockStep(long atMillis, int steppedCount) {
        long faultMillis = draft.generateMillis(8, 40);
        String direction = draft.selectValue(List.of("forward", "backward"));
        long stepMillis = (long) draft.selectValue(CLOCK_STEP_SECONDS) * SECOND_MILLIS;
        int otherCount = floodfillCount - steppedCount;
        int silentCount =
                draft.selectValue(List.of(0, otherCount, Math.max(0, otherCount - 2), random.nextInt(otherCount + 1)));
        boolean targeted = random.nextBoolean();
        if (silentCount > 0) {
            // The outage begins first, so that a random choice of the stepped floodfills avoids the silent ones.
            long leadMillis = draft.generateMillis(0, 3);
            beginFloodfillFault(
                            selectOutageKind(),
                            atMillis - leadMillis,
                            leadMillis + faultMillis + draft.generateMillis(0, 5),
                            targeted,
                            steppedCount)
                    .putNumber("count", silentCount);
        }
        beginFloodfillFault("clock_step", atMillis, faultMillis, targeted, 0)
                .putNumber("count", steppedCount)
                .putDuration(direction, stepMillis);
        int readerPercent = draft.selectValue(List.of(0, 10, 40, 100));
        if (readerPercent > 0) {
            draft.beginFault("clock_step", atMillis, faultMillis, Role.RELAY)
                    .putNumber("percent", readerPercent)
                    .putDuration(direction, stepMillis);
        }
        if (targeted && random.nextInt(3) == 0) {
            // A process that starts on a wrong clock has seen no step.
            beginFloodfillFault("crash", atMillis + random.nextLong(faultMillis / 2), SECOND_MILLIS, true, 0)
                    .putNumber("count", random.nextInt(1, steppedCount + 1));
        }
    }

    /** Adds a backup, a save at {@code saveMillis} and a restore. Returns the time at which the other replicas return. */
    private long addRollback(long saveMillis) {
        long backupMillis = saveMillis - random.nextLong(draft.selectValue(List.of(500L, 4000L, saveMillis)));
        long crashMillis = saveMillis + random.nextLong(300, draft.selectValue(List.of(1500, 3000, 15_000)));
        long outageMillis = draft.generateMillis(12, 35);
        // A service publishes at once when a retire event is undone.
        draft.beginEvent("retire", saveMillis - 1, 1).putLiteral("targets", TARGETS);
        if (random.nextBoolean()) {
            draft.beginEvent("retire", crashMillis, outageMillis).putLiteral("targets", TARGETS);
        }
        int restoredCount = generateMajorityOfGroup();
        if (random.nextInt(6) > 0) {
            addOutageOfOthers(crashMillis, outageMillis, restoredCount);
        }
        draft.beginGroupFault("crash", crashMillis, random.nextLong(100, 3000), ReplicaGroup.REPLICAS, 0)
                .putNumber("count", restoredCount)
                .putEnum("disk", DiskState.OLD)
                .putDuration("backup_at", backupMillis);
        return crashMillis + outageMillis;
    }

    /** Silences the target's replicas, or all floodfills, except the {@code skipCount} closest. */
    private void addOutageOfOthers(long atMillis, long faultMillis, int skipCount) {
        ReplicaGroup group = draft.selectValue(List.of(ReplicaGroup.REPLICAS, ReplicaGroup.REPLICAS, ReplicaGroup.ALL));
        draft.beginGroupFault(selectOutageKind(), atMillis, faultMillis, group, skipCount)
                .putNumber("percent", 100);
    }

    /** Moves the target to one or two new delegations, and returns the time of the last. */
    private long addDelegations(long atMillis) {
        long lastMillis = atMillis;
        if (random.nextInt(4) == 0) {
            draft.text.beginEvent("delegate", atMillis).putLiteral("targets", TARGETS);
            lastMillis += draft.generateMillis(1, 8);
        }
        draft.text.beginEvent("delegate", lastMillis).putLiteral("targets", TARGETS);
        return lastMillis;
    }

    private void addRetiredKey(long atMillis) {
        draft.text
                .beginEvent("retired_key", atMillis)
                .putNumber("target", TARGET_RANK)
                .putEnum("role", Role.RELAY)
                .putNumber("count", 1);
    }

    private void addStop(long atMillis) {
        draft.text.beginEvent("retire", atMillis).putLiteral("targets", TARGETS);
    }

    private ScenarioText beginFloodfillFault(
            String kind, long atMillis, long faultMillis, boolean targeted, int skipCount) {
        return targeted
                ? draft.beginGroupFault(kind, atMillis, faultMillis, ReplicaGroup.ALL, skipCount)
                : draft.beginFault(kind, atMillis, faultMillis, Role.FLOODFILL);
    }

    /** Most draws are above a third of the floodfills, where votes on the time are closest. */
    private int generateMinorityCount() {
        return random.nextInt(random.nextInt(4) == 0 ? 1 : floodfillCount / 3, (floodfillCount + 1) / 2);
    }

    private int generateMajorityOfGroup() {
        return random.nextInt((groupSize + 1) / 2, groupSize + 1);
    }

    private String selectOutageKind() {
        return draft.selectValue(List.of("pause", "pause", "partition"));
    }
}
