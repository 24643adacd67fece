package net.redwater.netdb.router;

import java.time.Instant;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.VersionRange;

/**
 * A member of a router's floodfill table, or a candidate.
 *
 * @param optedInAt when it volunteered, which determines its seniority
 * @param candidate whether it is on probation, and so not in the table yet
 * @param clustered whether it is closer to other floodfills or candidates in the key space than chance explains
 */
public record ListedFloodfill(
        RecordKey key,
        Endpoint endpoint,
        Instant optedInAt,
        boolean senior,
        boolean candidate,
        VersionRange versions,
        ReplyState replyState,
        boolean clustered) {
    /** What has come of the queries that this router has sent from its own address in the last 10 minutes. */
    public enum ReplyState {
        /** No query has been waiting for 3 s since its last reply. This router itself is always answering. */
        ANSWERING,
        SILENT,
        /** It has not been asked, or the first reply is not overdue. */
        UNKNOWN
    }
}
