package net.redwater.netdb.testbed.report;

import java.util.Locale;
import net.redwater.netdb.testbed.scenario.Role;
import net.redwater.netdb.testbed.scenario.ScenarioEvent;
import net.redwater.netdb.testbed.scenario.Selection;

/** Describes scenario events in a few words. */
final class EventLabels {
    private EventLabels() {}

    static String formatEvent(ScenarioEvent event) {
        return (event.getKind().replace('_', ' ') + formatDetails(event)).toLowerCase(Locale.ROOT);
    }

    private static String formatDetails(ScenarioEvent event) {
        if (event instanceof ScenarioEvent.Crash crash) {
            return formatSelection(crash.selection()) + ", disk " + crash.disk();
        } else if (event instanceof ScenarioEvent.Pause pause) {
            return formatSelection(pause.selection());
        } else if (event instanceof ScenarioEvent.OptOut optOut) {
            return formatSelection(optOut.selection());
        } else if (event instanceof ScenarioEvent.Suspend suspend) {
            return formatSelection(suspend.selection());
        } else if (event instanceof ScenarioEvent.ClockStep step) {
            return formatSelection(step.selection()) + ", by " + step.stepMillis() + " ms";
        } else if (event instanceof ScenarioEvent.Partition partition) {
            return formatSelection(partition.selection());
        } else if (event instanceof ScenarioEvent.Misbehave misbehave) {
            return formatSelection(misbehave.selection()) + ", " + misbehave.mode();
        } else if (event instanceof ScenarioEvent.Sybil sybil) {
            return ": " + sybil.count() + (sybil.aged() ? " aged" : " fresh") + " at ranks " + sybil.targetRanks()
                    + ", " + sybil.mode();
        } else if (event instanceof ScenarioEvent.Join join) {
            return ": " + join.count() + " " + formatRole(join.role());
        } else if (event instanceof ScenarioEvent.Churn churn) {
            return ": " + churn.percentPerMinute() + "% of " + formatRole(churn.role()) + " per minute";
        } else if (event instanceof ScenarioEvent.FlashCrowd crowd) {
            return ": " + crowd.percent() + "% of lookups for rank " + crowd.targetRank();
        } else if (event instanceof ScenarioEvent.Load load) {
            return ": " + load.lookupFactor() + "x lookups, " + load.publishFactor() + "x publishes";
        } else if (event instanceof ScenarioEvent.Delegate delegate) {
            return ": ranks " + delegate.targetRanks();
        } else if (event instanceof ScenarioEvent.RetiredKey retiredKey) {
            return formatSelection(retiredKey.selection()) + ", for rank " + retiredKey.targetRank();
        }
        return "";
    }

    private static String formatSelection(Selection selection) {
        if (selection.hostOfRank() > 0) {
            return ": host of rank " + selection.hostOfRank();
        }
        return ": " + (selection.count() > 0 ? selection.count() + " " : selection.percent() + "% of ")
                + (selection.group() == Selection.ReplicaGroup.ALL ? formatRole(selection.role()) : selection.group())
                + (selection.closestToRank() > 0 ? " closest to rank " + selection.closestToRank() : "");
    }

    private static String formatRole(Role role) {
        return role == Role.ANY ? "routers" : role + "s";
    }
}
