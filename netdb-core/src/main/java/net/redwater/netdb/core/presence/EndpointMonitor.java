package net.redwater.netdb.core.presence;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/**
 * Has the replicas of this router's record ping the endpoint in it. Unlike a dial-back, that also tests an endpoint from which the
 * router does not send. The result is only reported, so lying replicas change no role (R14).
 */
final class EndpointMonitor {
    private static final int REPLICA_COUNT = 3;
    private static final int MIN_FAILED_ROUND_COUNT = 2;
    private static final long RETRY_INTERVAL_MILLIS = 30_000;
    private static final long INTERVAL_MILLIS = Duration.ofMinutes(10).toMillis();

    private final PresenceContext context;
    private final Supplier<RoutingKey> routingKeySupplier;
    private final Supplier<@Nullable Endpoint> endpointSupplier;
    private @Nullable Endpoint testedEndpoint;
    private int failedRoundCount;
    private long nextRoundMillis = Long.MIN_VALUE;

    /** {@code endpointSupplier} returns the published endpoint, or null if none needs a test. */
    EndpointMonitor(
            PresenceContext context,
            Supplier<RoutingKey> routingKeySupplier,
            Supplier<@Nullable Endpoint> endpointSupplier) {
        this.context = context;
        this.routingKeySupplier = routingKeySupplier;
        this.endpointSupplier = endpointSupplier;
    }

    /** Returns a replica's reply. One that cannot ping refuses instead. */
    static byte[] encodeReply(boolean answered) {
        return new ByteWriter(1).writeBoolean(answered).toByteArray();
    }

    void scheduleRound() {
        context.scheduleRefresh(RETRY_INTERVAL_MILLIS, () -> {
            scheduleRound();
            startRoundIfDue();
        });
    }

    /** Returns whether the latest rounds have failed for the endpoint that is still published. */
    boolean isUnreachable() {
        return failedRoundCount >= MIN_FAILED_ROUND_COUNT
                && testedEndpoint != null
                && testedEndpoint.equals(endpointSupplier.get());
    }

    private void startRoundIfDue() {
        Endpoint endpoint = endpointSupplier.get();
        long nowMillis = context.environment().clock().getMonotonicMillis();
        if (endpoint == null || !endpoint.equals(testedEndpoint)) {
            testedEndpoint = endpoint;
            failedRoundCount = 0;
            nextRoundMillis = nowMillis;
        }
        if (endpoint == null || nowMillis < nextRoundMillis) {
            return;
        }
        RoutingKey routingKey = routingKeySupplier.get();
        List<Contact> replicas = RandomSelection.selectElements(
                context.environment().random(),
                context.membership().getTable().getReplicas(routingKey).getMembers(),
                REPLICA_COUNT);
        byte[] payload = RequestType.ENDPOINT_CHECK.createWriter().toByteArray();
        Round round = new Round(replicas.size());
        for (Contact replica : replicas) {
            // The key travels as an upload, because that proves this router's address (R13).
            Request request = new Request(
                    List.of(new Request.Target(replica, payload, false)),
                    List.of(),
                    0,
                    routingKey.toByteArray(),
                    true,
                    Request.MAX_TIMEOUT_MILLIS,
                    Priority.RETRY);
            context.channel()
                    .send(request, response -> response.replies().forEach(reply -> round.handleReply(reply.payload())));
        }
    }

    /** One answered ping passes a round, and a majority of unanswered ones fails it. */
    private final class Round {
        private final int replicaCount;
        private int unansweredCount;
        private boolean passed;

        Round(int replicaCount) {
            this.replicaCount = replicaCount;
        }

        void handleReply(byte[] payload) {
            if (Arrays.equals(payload, encodeReply(true))) {
                passed = true;
                failedRoundCount = 0;
                nextRoundMillis = context.environment().clock().getMonotonicMillis() + INTERVAL_MILLIS;
            } else if (Arrays.equals(payload, encodeReply(false))
                    && ++unansweredCount == replicaCount / 2 + 1
                    && !passed) {
                failedRoundCount++;
            }
        }
    }
}
