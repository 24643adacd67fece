package net.redwater.netdb.testbed.scenario;

import java.util.List;
import java.util.Locale;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;

/** One {@code [[event]]} table. It takes effect at the start of its interval and is undone at the end. */
public sealed interface ScenarioEvent {
    Interval interval();

    /** Returns the value of the {@code kind} key, which is the record's name in snake case. */
    default String getKind() {
        return getClass().getSimpleName().replaceAll("(?<=.)(?=[A-Z])", "_").toLowerCase(Locale.ROOT);
    }

    /**
     * Routers lose their memory and their unsynced writes.
     *
     * @param backupMillis the scenario time of the backup that {@link DiskState#OLD} restores, or {@link #BACKUP_AT_WARMUP}
     */
    record Crash(Interval interval, Selection selection, DiskState disk, long backupMillis) implements ScenarioEvent {
        public static final long BACKUP_AT_WARMUP = -Interval.NEVER;
    }

    /** Routers are frozen. */
    record Pause(Interval interval, Selection selection) implements ScenarioEvent {}

    /** Floodfills restart with {@code floodfill = "off"}, and again with {@code "on"} when the event is undone. */
    record OptOut(Interval interval, Selection selection) implements ScenarioEvent {}

    /** Routers are frozen with their monotonic clocks, and receive nothing, as in a system suspend. */
    record Suspend(Interval interval, Selection selection) implements ScenarioEvent {}

    /** The wall clocks of routers step by {@code stepMillis}, which may be negative. */
    record ClockStep(Interval interval, Selection selection, long stepMillis) implements ScenarioEvent {}

    /** Routers, as a group, are cut off from the rest. */
    record Partition(Interval interval, Selection selection) implements ScenarioEvent {}

    /** Routers mistreat directory requests, tunnel traffic or both, depending on the selected role. */
    record Misbehave(Interval interval, Selection selection, MisbehaviorMode mode) implements ScenarioEvent {}

    /**
     * New hostile floodfills, divided among {@code targetRanks}, arrive next to those services' routing keys.
     *
     * @param minAgeMillis how long ago aged Sybils opted in, if that is longer than the probation
     * @param routingKeyAtMillis the scenario time of the routing keys that their identities are chosen for
     */
    record Sybil(
            Interval interval,
            int count,
            List<Integer> targetRanks,
            MisbehaviorMode mode,
            boolean aged,
            long minAgeMillis,
            long routingKeyAtMillis)
            implements ScenarioEvent {}

    /** New routers start from the seeds alone. */
    record Join(Interval interval, Role role, int count) implements ScenarioEvent {}

    /** Routers quit abruptly at a steady rate, and new identities replace them. */
    record Churn(Interval interval, Role role, double percentPerMinute) implements ScenarioEvent {}

    /** Every routing key rotates. */
    record Rotate(Interval interval) implements ScenarioEvent {}

    /** A router without faults submits a document that sets both records' lifetimes and the rotation from the scenario time {@code effectiveMillis} on. */
    record ChangeParameters(
            Interval interval, long effectiveMillis, long lifetimeMillis, EpochSchedule.Periodic rotation)
            implements ScenarioEvent {}

    /** One service gets {@code percent} of all lookups. */
    record FlashCrowd(Interval interval, int targetRank, double percent) implements ScenarioEvent {}

    /** The rates are multiplied, on top of any other load event. */
    record Load(Interval interval, double lookupFactor, double publishFactor) implements ScenarioEvent {}

    /** The services of {@code targetRanks}, or else {@code percent} of all services, stop publishing. */
    record Retire(Interval interval, List<Integer> targetRanks, double percent) implements ScenarioEvent {}

    /** The services of {@code targetRanks} move to a delegation that is issued now, and publish at once. */
    record Delegate(Interval interval, List<Integer> targetRanks) implements ScenarioEvent {}

    /** Routers publish the service of {@code targetRank} with the key that its latest {@link Delegate} event replaced. */
    record RetiredKey(Interval interval, Selection selection, int targetRank) implements ScenarioEvent {}
}
