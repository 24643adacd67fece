package net.redwater.netdb.core.audit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.eviction.AuditFailure;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.TunnelPool;
import org.jspecify.annotations.Nullable;

/** One request through a tunnel of its own, so that each has another last relay and another ephemeral key. */
final class AuditRequest {
    private static final long TIMEOUT_MILLIS = 10_000;

    /** The verdicts on the targets that were asked: a failure each, or none. */
    record Result(List<Contact> passed, Map<Contact, AuditFailure> failures, RecordKey lastRelayKey) {}

    private enum State {
        AWAITING_TUNNEL,
        AWAITING_RESPONSE,
        FINISHED
    }

    private final TunnelPool pool;
    private final Map<Contact, AuditQuery> queries;
    private final Consumer<@Nullable Result> callback;
    private State state = State.AWAITING_TUNNEL;
    private Cancellable demand = Cancellable.NONE;
    private Cancellable timer = Cancellable.NONE;

    /** At most one of {@code queries} is a store. {@code callback} runs once, with null if the tunnel has failed or refused. */
    AuditRequest(TunnelPool pool, Map<Contact, AuditQuery> queries, Consumer<@Nullable Result> callback) {
        this.pool = pool;
        this.queries = new LinkedHashMap<>(queries);
        this.callback = callback;
    }

    void start(Scheduler scheduler) {
        timer = scheduler.schedule(TIMEOUT_MILLIS, () -> finish(null));
        demand = pool.addDemand(this::sendRequest);
    }

    private void sendRequest() {
        if (state != State.AWAITING_TUNNEL || pool.getTunnels().isEmpty()) {
            return;
        }
        state = State.AWAITING_RESPONSE;
        Tunnel tunnel = pool.getTunnels().get(0);
        List<RecordKey> relayKeys = tunnel.getRelayKeys();
        // The first hop must be no target (R11), and any other relay could recognize its own audit.
        queries.keySet().removeIf(target -> relayKeys.contains(target.routerKey()));
        if (queries.isEmpty()) {
            finish(null);
            return;
        }
        byte[] upload = null;
        for (AuditQuery query : queries.values()) {
            upload = query instanceof AuditQuery.Store store ? store.record().getBytes() : upload;
        }
        List<Request.Target> targets = queries.entrySet().stream()
                .map(entry ->
                        new Request.Target(entry.getKey(), entry.getValue().encode(), false))
                .toList();
        tunnel.send(
                new Request(
                        targets,
                        List.of(),
                        1,
                        upload,
                        upload != null,
                        Request.MAX_TIMEOUT_MILLIS,
                        Priority.FIRST_ATTEMPT),
                response -> finish(
                        response.relayBusy() ? null : createResult(response, relayKeys.get(relayKeys.size() - 1))));
    }

    private Result createResult(Response response, RecordKey lastRelayKey) {
        Map<Contact, AuditFailure> failures = new LinkedHashMap<>();
        queries.forEach((target, query) -> {
            AuditFailure failure = query.findFailure(target, response);
            if (failure != null) {
                failures.put(target, failure);
            }
        });
        return new Result(
                queries.keySet().stream()
                        .filter(target -> !failures.containsKey(target))
                        .toList(),
                failures,
                lastRelayKey);
    }

    private void finish(@Nullable Result result) {
        if (state != State.FINISHED) {
            state = State.FINISHED;
            timer.cancel();
            demand.cancel();
            pool.close();
            callback.accept(result);
        }
    }
}
