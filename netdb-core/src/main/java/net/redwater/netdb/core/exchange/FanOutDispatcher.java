package net.redwater.netdb.core.exchange;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** Routes the targets' datagrams to the fan-outs of one router, and records in the peer table what they show. */
final class FanOutDispatcher {
    /** A router with few unanswered queries awaits their replies this long, so that it can measure a path that is too slow. */
    private static final long LATE_REPLY_TIMEOUT_MILLIS = 30_000;

    private static final int MAX_LATE_QUERY_COUNT = 256;

    private final Environment environment;
    private final LoadControl loadControl;
    private final PeerTable peers;

    /** Oldest first. An unanswered query stays after its fan-out has closed, for at least as long as any fan-out would wait. */
    private final Map<Integer, Query> queriesById = new LinkedHashMap<>();

    private final Counter sentQueries;
    private final Counter retransmittedQueries;

    FanOutDispatcher(Environment environment, LoadControl loadControl) {
        this.environment = environment;
        this.loadControl = loadControl;
        peers = new PeerTable(loadControl);
        sentQueries = environment.metrics().getCounter("queries_sent", "Queries sent, directly or as a last relay.");
        retransmittedQueries =
                environment.metrics().getCounter("queries_retransmitted", "Retransmissions of unanswered queries.");
    }

    Environment getEnvironment() {
        return environment;
    }

    LoadControl getLoadControl() {
        return loadControl;
    }

    PeerTable getPeers() {
        return peers;
    }

    /** Gives {@code query} its ID, and routes its target's datagrams to it. */
    void addQuery(Query query, long nowMillis) {
        Iterator<Query> oldest = queriesById.values().iterator();
        while (oldest.hasNext() && nowMillis - oldest.next().sentAtMillis > getRetentionMillis()) {
            oldest.remove();
        }
        do {
            query.queryId = environment.random().nextInt();
        } while (queriesById.putIfAbsent(query.queryId, query) != null);
        query.sentAtMillis = nowMillis;
        query.peer.recordQuery(nowMillis);
        sentQueries.increment();
    }

    void recordRetransmission() {
        retransmittedQueries.increment();
    }

    void detachQuery(Query query) {
        query.fanOut = null;
        if (query.replied) {
            queriesById.remove(query.queryId, query);
        }
    }

    void handleReply(Endpoint source, ReplyDatagram reply) {
        Query query = findQuery(source, reply.queryId());
        if (query == null || query.replied) {
            return;
        }
        long nowMillis = getNowMillis();
        query.peer.recordToken(reply.token(), nowMillis);
        if (!reply.hasFlag(ReplyDatagram.DEFERRED_FLAG)) {
            query.peer.recordRoundTrip(nowMillis - query.sentAtMillis);
            loadControl.recordRoundTrip(source, nowMillis - query.sentAtMillis);
            if (query.direct) {
                loadControl.recordDirectReply(query.sentAtMillis);
            }
        }
        if (query.fanOut == null) {
            queriesById.remove(query.queryId);
        } else {
            query.fanOut.handleReply(query, reply);
        }
    }

    void handleBusy(Endpoint source, BusyDatagram busy) {
        Query query = findQuery(source, busy.queryId());
        if (query == null || query.replied) {
            return;
        }
        // A floodfill that sheds a hot key still serves the others.
        query.peer.recordBusy(getNowMillis() + (busy.hotKey() ? 0 : busy.retryAfterMillis()));
        if (query.fanOut != null) {
            query.fanOut.handleBusy(query, busy);
        }
    }

    void handleAttachment(Endpoint source, BlobFragment fragment) {
        Query query = findQuery(source, fragment.queryId());
        if (query != null && query.fanOut != null) {
            query.fanOut.handleAttachment(query, fragment);
        }
    }

    void handleUploadRequest(Endpoint source, FragmentRequest request) {
        Query query = findQuery(source, request.queryId());
        if (query == null || query.replied) {
            return;
        }
        query.peer.recordToken(request.token(), getNowMillis());
        if (query.fanOut != null) {
            query.fanOut.handleUploadRequest(query, request);
        }
    }

    private long getRetentionMillis() {
        return queriesById.size() <= MAX_LATE_QUERY_COUNT
                ? LATE_REPLY_TIMEOUT_MILLIS
                : Request.MAX_TIMEOUT_MILLIS + 2 * loadControl.getTimeoutExtensionMillis();
    }

    private @Nullable Query findQuery(Endpoint source, int queryId) {
        Query query = queriesById.get(queryId);
        return query != null && query.endpoint.equals(source) ? query : null;
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
