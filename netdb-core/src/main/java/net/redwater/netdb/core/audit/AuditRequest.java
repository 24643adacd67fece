package net.redwater.netdb.core.audit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.eviction.AuditFailure;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.tunnel.Tunnel;
import org.jspecify.annotations.Nullable;

/** The queries of one survey or audit, and the verdicts on their replies. */
final class AuditRequest {
    /** The verdicts on the targets that were asked: a failure each, or none. */
    record Result(List<Contact> passed, Map<Contact, AuditFailure> failures, RecordKey lastRelayKey) {}

    private final Map<Contact, AuditQuery> queries;

    /** At most one of {@code queries} is a store. */
    AuditRequest(Map<Contact, AuditQuery> queries) {
        this.queries = new LinkedHashMap<>(queries);
    }

    @Nullable
    Request createRequest(Tunnel tunnel) {
        List<RecordKey> relayKeys = tunnel.getRelayKeys();
        // The first hop must be no target (R11), and any other relay could recognize its own audit.
        queries.keySet().removeIf(target -> relayKeys.contains(target.routerKey()));
        if (queries.isEmpty()) {
            return null;
        }
        byte[] upload = null;
        for (AuditQuery query : queries.values()) {
            upload = query instanceof AuditQuery.Store store ? store.record().getBytes() : upload;
        }
        List<Request.Target> targets = queries.entrySet().stream()
                .map(entry ->
                        new Request.Target(entry.getKey(), entry.getValue().encode(), false))
                .toList();
        return new Request(
                targets, List.of(), 1, upload, upload != null, Request.MAX_TIMEOUT_MILLIS, Priority.FIRST_ATTEMPT);
    }

    Result createResult(Tunnel tunnel, Response response) {
        List<RecordKey> relayKeys = tunnel.getRelayKeys();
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
                relayKeys.get(relayKeys.size() - 1));
    }
}
