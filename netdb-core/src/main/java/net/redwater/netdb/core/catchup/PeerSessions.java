package net.redwater.netdb.core.catchup;

import java.util.Map;
import java.util.Set;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.ReplicaRange;
import org.jspecify.annotations.Nullable;

/** The reconciliation sessions with a floodfill's peers. A catch-up brings them forward, and reads their reports. */
public interface PeerSessions {
    /** {@code listener} runs after each session, whether it succeeded or not. */
    void setSessionListener(Runnable listener);

    ReplicaRange getRange();

    /** Sets what later sessions copy, and from whom. */
    void setPeers(ReplicaRange newRange, Map<Long, Contact> contactsByPosition);

    Set<Long> getPeerPositions();

    /** Returns a number that grows with each report that says something new, or is the first after a requested start. */
    long getReportRevision();

    /** Returns the report of the latest successful session with the peer at {@code position}. */
    @Nullable
    SessionReport findReport(long position);

    /** Asks for a session that starts at {@code minStartMillis} or later. If one has, the next follows its backoff. */
    void requestSession(long position, long minStartMillis);

    /** Shortens the backoff of the peer at {@code position}. Nothing else announces its return. */
    void expediteRetry(long position, long minStartMillis);

    /** From now on, retries without a backoff until each peer has had one successful session. */
    void expediteFirstReports();
}
