package net.redwater.netdb.core.membership.poll;

import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;

/**
 * Queries one peer at a time until one votes without reporting overload. That ends an outage sooner than repeated polls would,
 * at a fraction of their cost, and keeps a crowd of new routers from saturating the seeds; see journal/mass-join.md.
 */
final class PeerMonitor {
    private static final long INITIAL_OVERLOAD_DELAY_MILLIS = 1000;

    /** At this mean delay, 20,000 waiting routers send each of 16 seeds about 160 queries a second. */
    private static final long MAX_OVERLOAD_DELAY_MILLIS = 8000;

    /** A lasting flood of polls must not keep new routers out, so they ignore reports of overload after this many. */
    private static final int MAX_OVERLOAD_COUNT = 12;

    private final MembershipContext context;
    private final Runnable replyListener;
    private final Backoff overloadBackoff;
    private List<Contact> peers = List.of();
    private List<Contact> cutOffPeers = List.of();
    private Cancellable timer = Cancellable.NONE;
    private long intervalMillis;
    private int overloadCount;

    PeerMonitor(MembershipContext context, Runnable replyListener) {
        this.context = context;
        this.replyListener = replyListener;
        overloadBackoff =
                new Backoff(context.environment().random(), INITIAL_OVERLOAD_DELAY_MILLIS, MAX_OVERLOAD_DELAY_MILLIS);
    }

    /**
     * Replaces the monitored peers. If there were none, the first query follows after {@code delay}.
     *
     * @param newCutOffPeers the peers whose next vote is news only if they are no longer cut off
     */
    void monitorPeers(List<Contact> silentPeers, List<Contact> newCutOffPeers, long newIntervalMillis, Backoff delay) {
        if (peers.isEmpty()) {
            setTimer(delay.generateDelayMillis());
        }
        peers = Stream.concat(silentPeers.stream(), newCutOffPeers.stream()).toList();
        cutOffPeers = newCutOffPeers;
        intervalMillis = newIntervalMillis;
    }

    void recordOverload() {
        overloadCount++;
        setTimer(generateOverloadDelayMillis());
    }

    void stop() {
        peers = List.of();
        timer.cancel();
        overloadCount = 0;
        overloadBackoff.reset();
    }

    private void queryPeer() {
        if (!peers.isEmpty()) {
            // After a report of overload, silence probably has the same cause.
            setTimer(overloadCount == 0 ? intervalMillis : generateOverloadDelayMillis());
            byte[] payload = context.createPollWriter(0).toByteArray();
            context.sendToAll(
                    context.drawSample(peers, 1),
                    payload,
                    1,
                    MembershipContext.TIMEOUT_MILLIS,
                    Priority.FIRST_ATTEMPT,
                    this::handleResponse);
        }
    }

    private void handleResponse(Response response) {
        Vote vote = response.replies().isEmpty()
                ? null
                : Vote.fromReply(context, response.replies().get(0));
        if (peers.isEmpty() || (vote == null && response.refusals().isEmpty())) {
            return;
        }
        if (vote != null
                && vote.freshness() == Vote.Freshness.CUT_OFF
                && cutOffPeers.contains(response.replies().get(0).floodfill())) {
            return;
        }
        boolean overloaded = vote == null ? !response.refusals().get(0).isUnsupported() : vote.overloaded();
        if (overloaded && overloadCount < MAX_OVERLOAD_COUNT) {
            recordOverload();
        } else {
            peers = List.of();
            replyListener.run();
        }
    }

    /** The range starts at 0, because all routers of a crowd get their first report together. */
    private long generateOverloadDelayMillis() {
        return context.environment().random().nextLong(2 * overloadBackoff.generateDelayMillis());
    }

    private void setTimer(long delayMillis) {
        timer.cancel();
        timer = context.schedule(delayMillis, this::queryPeer);
    }
}
