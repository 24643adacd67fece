package net.redwater.netdb.cli;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import net.redwater.netdb.cli.common.ExitCodes;

/** Ends a command that runs as the launcher's child once the launcher has died, because no process can forward SIGKILL. */
final class LauncherMonitor {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long UNKNOWN_PID = -1;

    private LauncherMonitor() {}

    static void start() {
        Thread thread = new Thread(LauncherMonitor::exitWithParent, "netdb-launcher-monitor");
        thread.setDaemon(true);
        thread.start();
    }

    /** An orphan gets another parent at once, whereas a dead process counts as alive until its own parent has waited for it. */
    private static void exitWithParent() {
        long launcherPid = getParentPid();
        while (launcherPid != UNKNOWN_PID) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            long parentPid = getParentPid();
            if (parentPid != launcherPid && parentPid != UNKNOWN_PID) {
                System.exit(ExitCodes.INTERNAL_ERROR);
            }
        }
    }

    /** Returns {@link #UNKNOWN_PID} if the parent cannot be read, as at the limit on open files. */
    private static long getParentPid() {
        return ProcessHandle.current().parent().map(ProcessHandle::pid).orElse(UNKNOWN_PID);
    }
}
