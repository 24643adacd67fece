package net.redwater.netdb.testbed.exploration;

import static net.redwater.netdb.testbed.exploration.ScenarioDraft.TARGET_RANK;

import java.util.List;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.testbed.scenario.DiskState;
import net.redwater.netdb.testbed.scenario.Role;
import net.redwater.netdb.testbed.scenario.Selection.ReplicaGroup;

/** Generates the fault sequences that aim at the most popular key: at its replicas, its publisher or its readers. */
final class TargetedFaults {

    /** Within the tolerated skew, just beyond it, beyond a record's lifetime, and beyond a router record's. */
    private static final List<Integer> CLOCK_STEP_SECONDS = List.of(5, 25, 50, 90, 180, 3600, 7200);

    private final ScenarioDraft draft;
    private final int floodfillCount;

    TargetedFaults(ScenarioDraft draft, int floodfillCount) {
        this.draft = draft;
        this.floodfillCount = floodfillCount;
    }

    void addLostDisks() {
        long atMillis = draft.generateMillis(15, 35);
        long pauseMillis = draft.generateMillis(15, 35);
        int groupSize = Math.min(floodfillCount, ReplicaGroups.GROUP_SIZE);
        int lostCount = draft.random.nextInt(groupSize * 2 / 3, groupSize);
        int oldCount = draft.selectValue(List.of(0, lostCount, lostCount / 2));
        draft.beginGroupFault("pause", atMillis, pauseMillis, ReplicaGroup.REPLICAS, lostCount)
                .putNumber("percent", 100);
        addRestart(atMillis, ReplicaGroup.REPLICAS, 0, oldCount, DiskState.OLD);
        addRestart(atMillis, ReplicaGroup.REPLICAS, oldCount, lostCount - oldCount, DiskState.EMPTY);
    }

    void addRemovedReplicas() {
        long atMillis = draft.generateMillis(2, 10);
        long pauseMillis = draft.generateMillis(140, 170);
        draft.beginGroupFault("pause", atMillis, pauseMillis, ReplicaGroup.REPLICAS, 0)
                .putNumber("percent", 100);
        // No newer version may reach the successors, or they would need no catch-up.
        if (draft.random.nextInt(4) > 0) {
            draft.text.beginEvent("retire", atMillis).putLiteral("targets", "[" + TARGET_RANK + "]");
        }
        DiskState disk = draft.selectValue(List.of(DiskState.KEPT, DiskState.KEPT, DiskState.EMPTY));
        long restartMillis = atMillis + draft.generateMillis(70, 110);
        for (int skipCount = 0; skipCount < ReplicaGroups.GROUP_SIZE; skipCount += 2) {
            addRestart(restartMillis, ReplicaGroup.SUCCESSORS, skipCount, 2, disk);
            restartMillis += draft.generateMillis(4, 12);
        }
    }

    void addHiddenSave() {
        long atMillis = draft.generateMillis(2, 10);
        long partitionMillis = draft.generateMillis(20, 35);
        long overlapMillis = draft.generateMillis(0, 2);
        int groupSize = Math.min(floodfillCount, ReplicaGroups.GROUP_SIZE);
        int cutOffCount = draft.random.nextInt(groupSize / 3, groupSize * 2 / 3 + 1);
        ReplicaGroup group =
                draft.selectValue(List.of(ReplicaGroup.REPLICAS, ReplicaGroup.REPLICAS, ReplicaGroup.SENIORS));
        draft.beginGroupFault("partition", atMillis, partitionMillis, group, 0).putNumber("count", cutOffCount);
        draft.beginEvent("load", atMillis, partitionMillis).putNumber("publish_factor", 4);
        draft.beginGroupFault(
                        draft.selectValue(List.of("pause", "pause", "crash")),
                        atMillis + partitionMillis - overlapMillis,
                        draft.generateMillis(15, 30),
                        group,
                        cutOffCount)
                .putNumber("percent", 100);
    }

    void addWipesInTurn() {
        long atMillis = draft.generateMillis(0, 5);
        for (int skipCount = 0; skipCount < Math.min(floodfillCount, ReplicaGroups.GROUP_SIZE); skipCount++) {
            addRestart(atMillis, ReplicaGroup.REPLICAS, skipCount, 1, DiskState.EMPTY);
            atMillis += draft.generateMillis(8, 14);
        }
    }

    void addClockSteps() {
        putClockStep(draft.beginEvent("clock_step", draft.generateMillis(0, 30), draft.generateMillis(10, 45))
                .putNumber("host_of", TARGET_RANK));
        for (long atMillis = draft.generateMillis(0, 10); atMillis < 80_000; atMillis += draft.generateMillis(15, 30)) {
            putClockStep(draft.beginFault("clock_step", atMillis, draft.generateMillis(5, 30), Role.ANY)
                    .putNumber("count", 1));
        }
    }

    void addSuspends() {
        draft.beginEvent("suspend", draft.generateMillis(0, 15), draft.generateMillis(10, 80))
                .putNumber("host_of", TARGET_RANK);
        draft.beginFault("suspend", draft.generateMillis(0, 15), draft.generateMillis(10, 80), Role.RELAY)
                .putNumber("count", draft.random.nextInt(1, 3));
        draft.beginGroupFault(
                        "suspend", draft.generateMillis(0, 15), draft.generateMillis(5, 80), ReplicaGroup.REPLICAS, 0)
                .putNumber("count", draft.random.nextInt(1, Math.min(floodfillCount, ReplicaGroups.GROUP_SIZE)));
    }

    void addSurge() {
        long atMillis = draft.generateMillis(10, 15);
        long surgeMillis = draft.generateMillis(5, 10);
        draft.beginEvent("load", atMillis, surgeMillis)
                .putNumber("lookup_factor", draft.selectValue(List.of(3, 10, 30)))
                .putNumber("publish_factor", draft.selectValue(List.of(1, 5, 20)));
        if (draft.random.nextBoolean()) {
            draft.beginEvent("flash_crowd", atMillis, surgeMillis)
                    .putNumber("target", TARGET_RANK)
                    .putNumber("percent", 80);
        }
    }

    private void putClockStep(ScenarioText event) {
        event.putDuration(
                draft.selectValue(List.of("forward", "backward")),
                (long) draft.selectValue(CLOCK_STEP_SECONDS) * ScenarioDraft.SECOND_MILLIS);
    }

    private void addRestart(long atMillis, ReplicaGroup group, int skipCount, int count, DiskState disk) {
        if (count > 0) {
            draft.beginGroupFault("crash", atMillis, draft.generateMillis(1, 3), group, skipCount)
                    .putNumber("count", count)
                    .putEnum("disk", disk);
        }
    }
}
