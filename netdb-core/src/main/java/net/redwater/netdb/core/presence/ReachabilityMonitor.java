package net.redwater.netdb.core.presence;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/** Periodically finds this router's external endpoint, by the majority of several floodfills, and tests it. */
final class ReachabilityMonitor {
    private static final int OBSERVER_COUNT = 5;
    private static final long RETRY_DELAY_MILLIS = 10_000;

    /** Short enough for a floodfill to announce a new address at about the time it would be removed. */
    private static final long ADDRESS_INTERVAL_MILLIS = 60_000;

    private static final long DIAL_BACK_INTERVAL_MILLIS = Duration.ofMinutes(10).toMillis();

    /** A public router is demoted only by this many failed tests in a row, each by other floodfills (R14). */
    private static final int DEMOTION_FAILURE_COUNT = 2;

    private final PresenceContext context;
    private final RecentDestinations recentDestinations;
    private final BooleanSupplier dialBackNeeded;
    private final Runnable listener;

    private @Nullable Endpoint externalEndpoint;
    private Reachability reachability = Reachability.UNKNOWN;
    private @Nullable DialBackCheck dialBackCheck;
    private long dialBackAtMillis = Long.MIN_VALUE;
    private int failureCount;
    private boolean tested;

    /** {@code listener} runs after each round in which most observers answered. */
    ReachabilityMonitor(
            PresenceContext context,
            RecentDestinations recentDestinations,
            BooleanSupplier dialBackNeeded,
            Runnable listener) {
        this.context = context;
        this.recentDestinations = recentDestinations;
        this.dialBackNeeded = dialBackNeeded;
        this.listener = listener;
    }

    /** Call it once, when the floodfill table is first ready. */
    void start() {
        queryAddress();
    }

    /** Returns null before the first round, and if each floodfill sees another endpoint, as behind a symmetric NAT. */
    @Nullable
    Endpoint getExternalEndpoint() {
        return externalEndpoint;
    }

    Reachability getReachability() {
        return reachability;
    }

    /** Returns whether a round has finished, possibly without a conclusion. */
    boolean isTested() {
        return tested;
    }

    void handleDialBack(IncomingRequest request) {
        long nonce = RequestType.createReader(request.getPayload()).readLong();
        if (dialBackCheck != null) {
            dialBackCheck.handleDialBack(request.getSource(), nonce);
        }
        request.reply(new byte[0], null);
    }

    private void queryAddress() {
        List<Contact> observers = context.selectFloodfills(OBSERVER_COUNT, unused -> true);
        context.queryAll(
                observers,
                RequestType.ADDRESS_QUERY.createWriter().toByteArray(),
                response -> handleObservations(readObservations(response), observers.size() / 2 + 1));
    }

    private List<Endpoint> readObservations(Response response) {
        List<Endpoint> observations = new ArrayList<>();
        for (Response.Reply reply : response.replies()) {
            try {
                observations.add(Endpoint.read(new ByteReader(reply.payload())));
            } catch (MalformedMessageException exception) {
                context.environment()
                        .metrics()
                        .getCounter("address_replies_invalid", "Malformed replies to address queries.")
                        .increment();
            }
        }
        return observations;
    }

    private void handleObservations(List<Endpoint> observations, int majorityCount) {
        Endpoint majorityEndpoint = observations.stream()
                .filter(endpoint -> Collections.frequency(observations, endpoint) >= majorityCount)
                .findFirst()
                .orElse(null);
        if (majorityEndpoint != null) {
            testEndpoint(majorityEndpoint);
        } else if (new HashSet<>(observations).size() >= majorityCount) {
            finishRound(null, DialBackCheck.Outcome.NOT_RECEIVED);
        } else {
            context.scheduleWithJitter(RETRY_DELAY_MILLIS, this::queryAddress);
        }
    }

    private void testEndpoint(Endpoint endpoint) {
        long nowMillis = context.environment().clock().getMonotonicMillis();
        boolean due = nowMillis >= dialBackAtMillis || !endpoint.equals(externalEndpoint);
        if (due && dialBackNeeded.getAsBoolean()) {
            dialBackAtMillis = nowMillis + DIAL_BACK_INTERVAL_MILLIS;
            dialBackCheck = new DialBackCheck(context, recentDestinations, outcome -> finishRound(endpoint, outcome));
            dialBackCheck.start(endpoint);
        } else {
            finishRound(endpoint, DialBackCheck.Outcome.INCONCLUSIVE);
        }
    }

    private void finishRound(@Nullable Endpoint endpoint, DialBackCheck.Outcome outcome) {
        boolean failed = outcome == DialBackCheck.Outcome.NOT_RECEIVED;
        failureCount = failed ? failureCount + 1 : 0;
        if (failed && failureCount < DEMOTION_FAILURE_COUNT) {
            // Loss or hostile floodfills can fail one test, so the next round repeats it.
            dialBackAtMillis = Long.MIN_VALUE;
            if (reachability == Reachability.PUBLIC) {
                context.scheduleWithJitter(RETRY_DELAY_MILLIS, this::queryAddress);
                return;
            }
        }
        reachability = switch (outcome) {
            case RECEIVED -> Reachability.PUBLIC;
            case NOT_RECEIVED -> Reachability.FIREWALLED;
            case INCONCLUSIVE -> Objects.equals(endpoint, externalEndpoint) ? reachability : Reachability.UNKNOWN;
        };
        externalEndpoint = endpoint;
        tested = true;
        context.scheduleWithJitter(ADDRESS_INTERVAL_MILLIS, this::queryAddress);
        listener.run();
    }
}
