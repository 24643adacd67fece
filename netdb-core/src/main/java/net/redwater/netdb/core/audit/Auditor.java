package net.redwater.netdb.core.audit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.redwater.netdb.core.membership.FloodfillState;
import net.redwater.netdb.core.membership.Membership;
import net.redwater.netdb.core.membership.admission.EvictedMembers;
import net.redwater.netdb.core.membership.eviction.AuditFailure;
import net.redwater.netdb.core.membership.eviction.AuditSuspects;
import net.redwater.netdb.core.membership.eviction.EvictionRules;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Metrics;
import net.redwater.netdb.core.tunnel.SingleRequest;
import net.redwater.netdb.core.tunnel.TunnelPool;
import org.jspecify.annotations.Nullable;

/**
 * An established floodfill's audits, one request at a time. A <b>survey</b> looks up a stored or a random key at its replicas, at random
 * times that no call influences (R12). Those that fail, and those that others report, are then audited beside random <b>controls</b>.
 */
public final class Auditor {
    private static final long TICK_INTERVAL_MILLIS = 1000;

    /** A survey asks about 11 replicas, so some floodfill asks each member every 11 s. */
    private static final long MEAN_SURVEY_INTERVAL_MILLIS = 120_000;

    /** Twice the time in which every reachable replica has a published version. */
    private static final long MIN_RECORD_AGE_MILLIS = 120_000;

    private static final int MAX_SUSPECT_COUNT = 16;
    private static final int CONTROL_COUNT = 4;
    private static final int MIN_PASSED_CONTROL_COUNT = 3;

    private final Environment environment;
    private final NetworkDefinition network;
    private final long ownPosition;
    private final Membership membership;
    private final Supplier<TunnelPool> poolFactory;
    private final Supplier<Map<RoutingKey, SignedRecord>> storedRecords;
    private final Counter queryCounter;
    private final Counter failureCounter;
    private @Nullable AuditSteps steps;
    private long nextSurveyMillis;
    private boolean running;

    /** {@code poolFactory} returns a new pool that builds one tunnel. */
    public Auditor(
            Environment environment,
            NetworkDefinition network,
            long ownPosition,
            Membership membership,
            Supplier<TunnelPool> poolFactory,
            Supplier<Map<RoutingKey, SignedRecord>> storedRecords) {
        this.environment = environment;
        this.network = network;
        this.ownPosition = ownPosition;
        this.membership = membership;
        this.poolFactory = poolFactory;
        this.storedRecords = storedRecords;
        Metrics metrics = environment.metrics();
        queryCounter = metrics.getCounter("audit_queries", "Queries of surveys and audits, sent through tunnels.");
        metrics.getCounter(EvictedMembers.COUNTER_NAME, EvictedMembers.COUNTER_HELP);
        failureCounter =
                metrics.getCounter("audit_failures", "Audits that a suspect failed while the controls passed.");
    }

    public void start() {
        membership.addListener(this::startTicks);
        startTicks();
    }

    private void startTicks() {
        if (!running && isAuditor()) {
            running = true;
            nextSurveyMillis = getNowMillis() + environment.random().nextLong(MEAN_SURVEY_INTERVAL_MILLIS);
            scheduleTick();
        }
    }

    private boolean isAuditor() {
        return EvictionRules.isAudited(membership.getTable().size())
                && membership.getState() == FloodfillState.ESTABLISHED;
    }

    private void scheduleTick() {
        environment
                .scheduler()
                .schedule(
                        environment.random().nextLong(TICK_INTERVAL_MILLIS / 2, TICK_INTERVAL_MILLIS * 3 / 2),
                        this::handleTick);
    }

    private void handleTick() {
        running = isAuditor();
        if (!running) {
            return;
        }
        AuditSuspects suspects = membership.getAuditSuspects();
        if (steps == null) {
            steps = new AuditSteps(environment, network, suspects);
        }
        if (!suspects.mayAudit()) {
            scheduleTick();
        } else if (getNowMillis() >= nextSurveyMillis) {
            sendSurvey(suspects, steps);
        } else {
            steps.handleTick(membership.getTable());
            sendAudits(suspects, steps);
        }
    }

    private void sendSurvey(AuditSuspects suspects, AuditSteps auditSteps) {
        RandomGenerator random = environment.random();
        nextSurveyMillis =
                getNowMillis() + random.nextLong(MEAN_SURVEY_INTERVAL_MILLIS / 2, MEAN_SURVEY_INTERVAL_MILLIS * 3 / 2);
        Map.Entry<RoutingKey, SignedRecord> stored = drawStoredRecord();
        AuditQuery query = stored == null
                ? new AuditQuery.Lookup(new RoutingKey(random.nextLong(), random.nextLong()), false)
                : new AuditQuery.Lookup(stored.getKey(), true);
        long expiryMillis =
                stored == null ? Long.MAX_VALUE : stored.getValue().getHeader().expiresAtMillis();
        ReplicaGroups groups = membership.getTable().getReplicas(query.routingKey());
        Map<Contact, AuditQuery> queries = new LinkedHashMap<>();
        Stream.concat(groups.getWitnesses().stream(), groups.closest().stream())
                .filter(replica -> replica.getPosition() != ownPosition)
                .forEach(replica -> queries.put(replica, query));
        sendRequest(suspects, queries, result -> {
            if (result.passed().size() >= MIN_PASSED_CONTROL_COUNT - 1) {
                result.failures()
                        .forEach((replica, failure) ->
                                auditSteps.addSuspect(replica.getPosition(), query, failure, expiryMillis));
            }
        });
    }

    /** Returns a random stored record, if it is one that all its replicas should have. */
    private Map.@Nullable Entry<RoutingKey, SignedRecord> drawStoredRecord() {
        Map<RoutingKey, SignedRecord> records = storedRecords.get();
        long wallMillis = environment.clock().getWallTimeMillis();
        return records.isEmpty()
                ? null
                : records.keySet().stream()
                        .skip(environment.random().nextInt(records.size()))
                        .findFirst()
                        .map(key -> Map.entry(key, Objects.requireNonNull(records.get(key))))
                        .filter(entry -> !entry.getValue().isClaim()
                                && !entry.getValue().getHeader().isExpired(wallMillis)
                                && entry.getValue().getHeader().publishTimeMillis()
                                        <= wallMillis - MIN_RECORD_AGE_MILLIS)
                        .orElse(null);
    }

    private void sendAudits(AuditSuspects suspects, AuditSteps auditSteps) {
        FloodfillTable table = membership.getTable();
        Map<Contact, AuditQuery> queries = new LinkedHashMap<>();
        for (Contact suspect : suspects.findDueSuspects(MAX_SUSPECT_COUNT, auditSteps::hasQuery)) {
            AuditQuery query = auditSteps.getQuery(table, suspect.getPosition());
            // A request has one upload.
            if (query instanceof AuditQuery.Lookup
                    || queries.values().stream().allMatch(AuditQuery.Lookup.class::isInstance)) {
                queries.put(suspect, query);
            }
        }
        if (queries.isEmpty()) {
            scheduleTick();
            return;
        }
        List<Contact> controls = table.drawContacts(
                environment.random(),
                CONTROL_COUNT,
                member -> member.getPosition() != ownPosition && !suspects.isUnreliable(member.getPosition()));
        List<Contact> targets = List.copyOf(queries.keySet());
        controls.forEach(control -> queries.put(
                control, AuditSteps.createRandomLookup(environment.random(), table, control.getPosition())));
        targets.forEach(target -> suspects.recordAuditStart(target.getPosition()));
        sendRequest(suspects, queries, result -> handleAuditResult(suspects, auditSteps, controls, result));
    }

    /** A success always counts. A failure counts only if the tunnel and the network have served the controls. */
    private void handleAuditResult(
            AuditSuspects suspects, AuditSteps auditSteps, List<Contact> controls, AuditRequest.Result result) {
        result.passed().stream()
                .filter(target -> !controls.contains(target))
                .forEach(target -> auditSteps.recordSuccess(target.getPosition()));
        if (controls.stream().filter(result.passed()::contains).count() < MIN_PASSED_CONTROL_COUNT
                || controls.stream().anyMatch(control -> result.failures().get(control) == AuditFailure.OVERLOADED)
                || !suspects.mayAudit()) {
            return;
        }
        Map<Contact, AuditFailure> failures = new LinkedHashMap<>();
        result.failures().forEach((target, failure) -> {
            if (!controls.contains(target) && auditSteps.recordFailure(target.getPosition(), failure)) {
                failureCounter.increment();
                failures.put(target, failure);
            }
        });
        suspects.recordFailures(failures, result.lastRelayKey());
    }

    /** The next tick follows the end of the request. */
    private void sendRequest(
            AuditSuspects suspects, Map<Contact, AuditQuery> queries, Consumer<AuditRequest.Result> resultListener) {
        suspects.acquireQueries(queries.size(), () -> {
            queries.keySet().forEach(target -> queryCounter.increment());
            AuditRequest request = new AuditRequest(queries);
            new SingleRequest(
                            poolFactory.get(),
                            request::createRequest,
                            (tunnel, response) -> resultListener.accept(request.createResult(tunnel, response)),
                            this::scheduleTick)
                    .start(environment.scheduler());
        });
    }

    private long getNowMillis() {
        return environment.clock().getRunningMillis();
    }
}
