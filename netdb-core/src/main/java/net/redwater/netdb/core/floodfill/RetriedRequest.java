package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Scheduler;

/**
 * An idempotent request to one peer. Its attempts overlap, so that a slow peer has the longest timeout to reply, and one that
 * becomes reachable is still asked within {@link #ATTEMPT_INTERVAL_MILLIS}.
 */
final class RetriedRequest {
    static final int ATTEMPT_INTERVAL_MILLIS = Request.MAX_TIMEOUT_MILLIS / 2;

    private final Scheduler scheduler;
    private final Channel channel;
    private final Contact peer;
    private final byte[] payload;
    private final Predicate<Response.Reply> isComplete;
    private final int maxAttemptCount;
    private final Consumer<Response> callback;
    private final List<Cancellable> attempts = new ArrayList<>();
    private Cancellable timer = Cancellable.NONE;
    private int endedAttemptCount;

    /** {@code callback} gets the first response with a refusal or a reply that {@code isComplete}, or else the last one. */
    RetriedRequest(
            Scheduler scheduler,
            Channel channel,
            Contact peer,
            byte[] payload,
            Predicate<Response.Reply> isComplete,
            int maxAttemptCount,
            Consumer<Response> callback) {
        this.scheduler = scheduler;
        this.channel = channel;
        this.peer = peer;
        this.payload = payload;
        this.isComplete = isComplete;
        this.maxAttemptCount = maxAttemptCount;
        this.callback = callback;
    }

    void sendAttempt() {
        boolean isLast = attempts.size() == maxAttemptCount - 1;
        timer.cancel();
        timer = isLast ? Cancellable.NONE : scheduler.schedule(ATTEMPT_INTERVAL_MILLIS, this::sendAttempt);
        int timeoutMillis = isLast ? ATTEMPT_INTERVAL_MILLIS : Request.MAX_TIMEOUT_MILLIS;
        attempts.add(channel.send(Request.createSingle(peer, payload, timeoutMillis), this::handleResponse));
    }

    private void handleResponse(Response response) {
        if (++endedAttemptCount == maxAttemptCount
                || !response.refusals().isEmpty()
                || response.replies().stream().anyMatch(isComplete)) {
            timer.cancel();
            attempts.forEach(Cancellable::cancel);
            callback.accept(response);
        } else if (endedAttemptCount == attempts.size()) {
            sendAttempt();
        }
    }
}
