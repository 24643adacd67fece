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
    /** Returns the report of {@link #checkHistory}, into which the arguments are copied. */
    public Report createReport(String mode, String crypto) {
        return Report.create(plan, checkHistory(), mode, crypto);
    }

    /** Checks a run whose routers were all on this host. */
    public PartialReport checkHistory() {
        return HistoryChecker.checkHistory(plan, measuredStartMicros, history, history.getPublishes(), 0);
    }
}
