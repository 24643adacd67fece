package net.redwater.netdb.testbed.exploration;

import java.util.List;
import java.util.random.RandomGenerator;
import net.redwater.netdb.testbed.scenario.DiskState;
import net.redwater.netdb.testbed.scenario.Role;
import net.redwater.netdb.testbed.scenario.Selection.ReplicaGroup;

/** Generates the fault sequences in which two sets of floodfills could come to use different tables (R15). */
final class MembershipFaults {
    private final ScenarioDraft draft;
    private final RandomGenerator random;
    private final int floodfillCount;

    MembershipFaults(ScenarioDraft draft, int floodfillCount) {
        this.draft = draft;
        this.floodfillCount = floodfillCount;
        random = draft.random;
    }

    /** The volunteers are due for listing from before the partition until long after its start. */
    void addGrowthDuringPartition() {
        long partitionMillis = draft.generateMillis(10, 40);
        addVolunteers(draft.generateMillis(0, 60), random.nextInt(2, 7));
        draft.beginFault("partition", partitionMillis, draft.generateMillis(130, 190), Role.ANY)
                .putNumber("percent", draft.selectValue(List.of(35, 40, 45, 50)));
    }

    /** The volunteers all join the larger side, and would dilute the other below the third at which removals stop. */
    void addOneSidedGrowth() {
        long partitionMillis = draft.generateMillis(0, 10);
        draft.beginFault("partition", partitionMillis, draft.generateMillis(190, 225), Role.ANY)
                .putNumber("percent", 45);
        addVolunteers(
                partitionMillis + draft.generateMillis(1, 10), random.nextInt(floodfillCount / 2, floodfillCount));
    }

    /** At least 3 floodfills stay. A partition may begin around the removal, and some routers restart then. */
    void addOptOuts() {
        long atMillis = draft.generateMillis(0, 20);
        draft.beginFault("opt_out", atMillis, draft.generateMillis(100, 300), Role.FLOODFILL)
                .putNumber("count", random.nextInt(1, floodfillCount - 2));
        if (random.nextBoolean()) {
            addVolunteers(draft.generateMillis(0, 40), random.nextInt(1, 4));
        }
        if (random.nextBoolean()) {
            long removalMillis = atMillis + draft.generateMillis(55, 85);
            draft.beginFault("partition", removalMillis, draft.generateMillis(20, 70), Role.ANY)
                    .putNumber("percent", 50);
            draft.beginFault("crash", removalMillis, draft.generateMillis(1, 5), Role.RELAY)
                    .putNumber("percent", 50);
        }
    }

    /** A small network grows first. In a large one, the floodfills beyond the founders are the later members. */
    void addErasedFounders() {
        addVolunteers(0, random.nextInt(1, 8));
        draft.beginGroupFault(
                        "crash", draft.generateMillis(110, 170), draft.generateMillis(1, 20), ReplicaGroup.FOUNDERS, 0)
                .putNumber("percent", draft.selectValue(List.of(60, 80, 100, 100)))
                .putEnum("disk", draft.selectValue(List.of(DiskState.EMPTY, DiskState.EMPTY, DiskState.OLD)));
        draft.text
                .beginEvent("join", draft.generateMillis(130, 190))
                .putEnum("role", Role.RELAY)
                .putNumber("count", random.nextInt(1, 4));
    }

    private void addVolunteers(long atMillis, int count) {
        draft.text.beginEvent("join", atMillis).putEnum("role", Role.FLOODFILL).putNumber("count", count);
    }
}
