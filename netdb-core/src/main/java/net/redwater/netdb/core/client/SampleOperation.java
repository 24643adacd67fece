package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import net.redwater.netdb.core.directory.RelayRecord;
import net.redwater.netdb.core.directory.RelaySamples;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.AttemptQueue;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Fetches random router records from many floodfills for an application. It has tunnels of its own and closes them, so no
 * floodfill learns who got its records, and no relay sees them beside an identity's lookups or stores (R11, R12).
 */
final class SampleOperation implements AttemptScheduler.Operation {
    private static final int SOURCE_COUNT = 16;
    private static final int RECORDS_PER_SOURCE = 8;

    /** A last relay fetches at most this many attachments for one request. */
    private static final int SOURCES_PER_ATTEMPT = 4;

    private static final int FAN_OUT_TIMEOUT_MILLIS = 1000;
    private static final long INITIAL_BACKOFF_MILLIS = 200;
    private static final long MAX_BACKOFF_MILLIS = 800;

    private final ClientContext context;
    private final Consumer<List<List<RelayRecord>>> sampleCallback;
    private final Consumer<OperationResult> failureCallback;
    private final AttemptScheduler scheduler;
    private final Map<Contact, List<RelayRecord>> relaysBySource = new LinkedHashMap<>();

    /** Drawn once, so that a last relay cannot discard replies until its own floodfills are drawn. The next to ask come first. */
    private final List<Contact> sources = new ArrayList<>();

    private boolean finished;

    SampleOperation(
            ClientContext context,
            Consumer<List<List<RelayRecord>>> sampleCallback,
            Consumer<OperationResult> failureCallback) {
        this.context = context;
        this.sampleCallback = sampleCallback;
        this.failureCallback = failureCallback;
        Backoff backoff = new Backoff(context.environment().random(), INITIAL_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
        scheduler = new AttemptScheduler(
                context,
                this,
                new AttemptScheduler.Settings(AttemptQueue.Rank.LOOKUP, Priority.FIRST_ATTEMPT, backoff),
                context.lane().createTicket());
    }

    Cancellable start() {
        scheduler.start(context.getMonotonicMillis()
                + AttemptScheduler.OPERATION_TIMEOUT_MILLIS
                - context.environment().scheduler().estimateCallDelayMillis());
        return this::stop;
    }

    @Override
    public boolean isTableUsable() {
        return context.membership().isReady();
    }

    @Override
    public @Nullable Request createRequest(Attempt attempt) {
        if (sources.isEmpty()) {
            sources.addAll(RelaySamples.selectSources(
                    context.environment().random(), context.membership().getTable(), SOURCE_COUNT, floodfill -> true));
        }
        List<Contact> targets = sources.stream()
                .filter(source -> !relaysBySource.containsKey(source) && attempt.canReach(source))
                .limit(SOURCES_PER_ATTEMPT)
                .toList();
        sources.removeAll(targets);
        sources.addAll(targets);
        return targets.isEmpty()
                ? null
                : new Request(
                        Request.Target.createAll(targets, RelaySamples.encodeQuery(RECORDS_PER_SOURCE)),
                        List.of(),
                        targets.size(),
                        null,
                        false,
                        FAN_OUT_TIMEOUT_MILLIS);
    }

    @Override
    public boolean handleResponse(Attempt attempt, Response response) {
        int previousCount = relaysBySource.size();
        for (Response.Reply reply : response.replies()) {
            byte[] attachment = reply.attachment();
            if (attachment != null) {
                relaysBySource.computeIfAbsent(
                        reply.floodfill(),
                        source -> RelaySamples.readRelays(
                                context.environment(), context.validator(), attachment, RECORDS_PER_SOURCE));
            }
        }
        if (relaysBySource.size() >= Math.max(2, sources.size() * 3 / 4)) {
            deliverSample();
        }
        return relaysBySource.size() > previousCount;
    }

    @Override
    public Optional<OperationResult.Busy> findOverloadResult() {
        return Optional.empty();
    }

    @Override
    public void handleTimeout() {
        if (2 * relaysBySource.size() > Math.max(2, sources.size())) {
            deliverSample();
        } else {
            OperationResult failure = scheduler.describeTimeout();
            stop();
            failureCallback.accept(failure);
        }
    }

    private void deliverSample() {
        stop();
        // A record may have expired since its source replied. The system clock counts too, as it does for a lookup.
        Clock clock = context.environment().clock();
        long nowMillis = Math.max(clock.getWallTimeMillis(), clock.getSystemTimeMillis());
        sampleCallback.accept(relaysBySource.values().stream()
                .map(relays -> relays.stream()
                        .filter(relay -> !relay.signedRecord().getHeader().isExpired(nowMillis))
                        .toList())
                .toList());
    }

    private void stop() {
        if (!finished) {
            finished = true;
            scheduler.stop();
            context.tunnels().close();
        }
    }
}
