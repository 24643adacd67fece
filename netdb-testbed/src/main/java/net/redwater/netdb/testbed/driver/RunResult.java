package net.redwater.netdb.testbed.driver;

import java.util.SortedMap;
import net.redwater.netdb.testbed.checker.HistoryChecker;
import net.redwater.netdb.testbed.history.HostHistory;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.report.PartialReport;
import net.redwater.netdb.testbed.report.Report;

/**
 * What one host recorded.
 *
 * @param counters the sums of the routers' own counters over the whole run; for diagnosis, unseen by the checker
 */
public record RunResult(Plan plan, long measuredStartMicros, HostHistory history, SortedMap<String, Long> counters) {
    /** Checks a run whose routers were all on this host. The arguments are copied into the report. */
    public Report createReport(String mode, String crypto) {
        PartialReport part = HistoryChecker.checkHistory(plan, measuredStartMicros, history, history.getPublishes(), 0);
        return Report.create(plan, part, mode, crypto);
    }
}
