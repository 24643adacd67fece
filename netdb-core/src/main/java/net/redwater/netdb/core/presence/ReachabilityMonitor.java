package net.redwater.netdb.core.presence;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/** Periodically finds this router's external endpoint, by the majority of several floodfills, and tests it. */
final class ReachabilityMonitor {
    private static final int OBSERVER_COUNT = 5;
    private static final long INITIAL_RETRY_MILLIS = 5000;

    /** Short enough for a floodfill to announce a new address at about the time it would be removed. */
    private static final long ADDRESS_INTERVAL_MILLIS = 60_000;

    private static final long DIAL_BACK_INTERVAL_MILLIS = Duration.ofMinutes(10).toMillis();

    /** A public router is demoted only by this many failed tests in a row, each by other floodfills (R14). */
    private static final int DEMOTION_FAILURE_COUNT = 2;

    private final PresenceContext context;
    private final RecentDestinations recentDestinations;
    private final BooleanSupplier dialBackNeeded;
    private final BooleanSupplier isBridged;
    private final Runnable listener;

    private final Backoff backoff;
    private ReachabilityResult result = ReachabilityResult.UNKNOWN;

    /** The result of the previous process, whose NAT mappings may admit any dialer until {@code mappingsExpireAtMillis}. */
    private ReachabilityResult previousResult = ReachabilityResult.UNKNOWN;

    private long mappingsExpireAtMillis = Long.MIN_VALUE;
    private @Nullable DialBackCheck dialBackCheck;
    private long dialBackAtMillis = Long.MIN_VALUE;
    private int failureCount;
    private boolean tested;
    private boolean retestingFailures;

    /** {@code listener} runs after each round in which most observers answered. */
    ReachabilityMonitor(
            PresenceContext context,
            RecentDestinations recentDestinations,
            BooleanSupplier isBridged,
            BooleanSupplier dialBackNeeded,
            Runnable listener) {
        this.context = context;
        this.recentDestinations = recentDestinations;
        this.dialBackNeeded = dialBackNeeded;
        this.isBridged = isBridged;
        this.listener = listener;
        backoff = new Backoff(context.environment().random(), INITIAL_RETRY_MILLIS, ADDRESS_INTERVAL_MILLIS);
    }

    /** Call it once at every start, even if no test follows: the next process may have other settings. */
    void loadPreviousResult() {
        ReachabilityResult stored =
                ReachabilityResult.load(context.environment().storage());
        if (stored == null) {
            result.save(context.environment().storage());
        } else {
            previousResult = stored;
            mappingsExpireAtMillis = getNowMillis() + RecentDestinations.MAPPING_TIMEOUT_MILLIS;
        }
    }

    /** Call it once, when the floodfill table is first ready. */
    void start() {
        queryAddress();
    }

    /** Returns null before the first round, and if each floodfill sees another endpoint, as behind a symmetric NAT. */
    @Nullable
    Endpoint getExternalEndpoint() {
        return result.endpoint();
    }

    Reachability getReachability() {
        return result.reachability();
    }

    /** Returns whether a round has finished, possibly without a conclusion. */
    boolean isTested() {
        return tested;
    }

    /** Repeats a failed test in every round, for a router whose operator expects it to pass. */
    void enableRetesting() {
        retestingFailures = true;
    }

    /** Returns whether the latest rounds have failed their tests. It lasts only with {@link #enableRetesting}. */
    boolean isFailingRepeatedly() {
        return failureCount >= DEMOTION_FAILURE_COUNT;
    }

    void handleDialBack(IncomingRequest request) {
        long nonce = RequestType.createReader(request.getPayload()).readLong();
        if (dialBackCheck != null) {
            dialBackCheck.handleDialBack(request.getSource(), nonce);
        }
        request.reply(new byte[0], null);
    }

    /** One observer is enough to confirm the known endpoint. Anything else that it reports is put to several. */
    private void confirmAddress() {
        queryObservers(context.selectFloodfills(1, unused -> true), observations -> {
            Endpoint endpoint = result.endpoint();
            if (endpoint != null && observations.contains(endpoint)) {
                testEndpoint(endpoint);
            } else {
                queryAddress();
            }
        });
    }

    private void queryAddress() {
        List<Contact> observers = context.selectFloodfills(OBSERVER_COUNT, unused -> true);
        queryObservers(observers, observations -> handleObservations(observations, observers.size() / 2 + 1));
    }

    private void queryObservers(List<Contact> observers, Consumer<List<Endpoint>> callback) {
        if (isBridged.getAsBoolean()) {
            context.schedule(backoff.generateDelayMillis(), this::queryAddress);
            return;
        }
        context.queryAll(
                observers,
                RequestType.ADDRESS_QUERY.createWriter().toByteArray(),
                tested ? Priority.RETRY : Priority.FIRST_ATTEMPT,
                response -> callback.accept(readObservations(response)));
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
            context.schedule(backoff.generateDelayMillis(), this::queryAddress);
        }
    }

    private void testEndpoint(Endpoint endpoint) {
        long nowMillis = getNowMillis();
        if ((nowMillis < dialBackAtMillis && endpoint.equals(result.endpoint())) || !dialBackNeeded.getAsBoolean()) {
            finishRound(endpoint, DialBackCheck.Outcome.INCONCLUSIVE);
            return;
        }
        // A first start is tested again just as soon, because its disk may have been emptied.
        dialBackAtMillis = nowMillis + (tested ? DIAL_BACK_INTERVAL_MILLIS : RecentDestinations.MAPPING_TIMEOUT_MILLIS);
        boolean mappingsMayRemain = nowMillis < mappingsExpireAtMillis
                && (previousResult.endpoint() == null || endpoint.equals(previousResult.endpoint()));
        dialBackCheck = new DialBackCheck(context, recentDestinations, outcome -> {
            boolean ambiguous = mappingsMayRemain && outcome == DialBackCheck.Outcome.RECEIVED;
            finishRound(endpoint, ambiguous ? DialBackCheck.Outcome.INCONCLUSIVE : outcome);
        });
        dialBackCheck.start(endpoint);
    }

    private void finishRound(@Nullable Endpoint endpoint, DialBackCheck.Outcome outcome) {
        boolean failed = outcome == DialBackCheck.Outcome.NOT_RECEIVED;
        failureCount = failed ? failureCount + 1 : 0;
        if (failed && retestingFailures) {
            dialBackAtMillis = Long.MIN_VALUE;
        }
        if (failed && failureCount < DEMOTION_FAILURE_COUNT) {
            // Loss or hostile floodfills can fail one test, so the next round repeats it.
            dialBackAtMillis = Long.MIN_VALUE;
            if (result.reachability() == Reachability.PUBLIC) {
                context.schedule(backoff.generateDelayMillis(), this::queryAddress);
                return;
            }
        }
        ReachabilityResult known = tested ? result : previousResult;
        Reachability reachability = switch (outcome) {
            case RECEIVED -> Reachability.PUBLIC;
            case NOT_RECEIVED -> Reachability.FIREWALLED;
            case INCONCLUSIVE ->
                Objects.equals(endpoint, known.endpoint()) ? known.reachability() : Reachability.UNKNOWN;
        };
        result = new ReachabilityResult(reachability, endpoint);
        if (!result.equals(known)) {
            result.save(context.environment().storage());
        }
        tested = true;
        backoff.reset();
        context.scheduleRefresh(ADDRESS_INTERVAL_MILLIS, this::confirmAddress);
        listener.run();
    }

    private long getNowMillis() {
        return context.environment().clock().getMonotonicMillis();
    }
}
