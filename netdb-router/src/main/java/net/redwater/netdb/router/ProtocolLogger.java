package net.redwater.netdb.router;

import java.time.Instant;
import net.redwater.netdb.core.document.DocumentStatus;
import net.redwater.netdb.core.membership.state.ProtocolStatus;
import net.redwater.netdb.router.runtime.AsyncLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Logs each change of the active protocol version, and that an upgrade is required. Used only on the loop. */
final class ProtocolLogger {
    private static final Logger LOG = AsyncLogger.getLogger(ProtocolLogger.class);

    private @Nullable ProtocolStatus loggedStatus;

    void logChange(ProtocolStatus status) {
        if (status.equals(loggedStatus)) {
            return;
        }
        if (status.isUpgradeRequired()) {
            LOG.error("Lookups and publishes are refused, because {}.", status.findProblem());
        } else if (loggedStatus != null) {
            LOG.info(
                    "Protocol version {} is active; this release speaks {}",
                    status.activeVersion(),
                    status.supportedVersions());
        }
        loggedStatus = status;
    }

    static void logDocument(DocumentStatus status) {
        LOG.info(
                "Network document {} is in force{}",
                status.version(),
                status.nextChangeMillis() == 0
                        ? ""
                        : "; parameters change at " + Instant.ofEpochMilli(status.nextChangeMillis()));
    }
}
