package net.redwater.netdb.core.audit;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.membership.eviction.AuditFailure;
import net.redwater.netdb.core.membership.eviction.AuditSuspects;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;

/**
 * Chooses each suspect's next query. A reported suspect must answer a lookup of a random key, and then store and return a {@link Canary}. It
 * repeats a query until it passes, so one that drops everything costs no record.
 */
final class AuditSteps {
    /** A canary that an honest floodfill stores reaches all replicas by reconciliation, so false reports must cause few. */
    private static final double CANARIES_PER_MILLISECOND = 1.0 / 120_000;

    private static final int CANARY_BURST_COUNT = 8;

    /** About 4 ms of key generation. */
    private static final int KEY_COUNT_PER_TICK = 64;

    /** A member with an eighth of the mean range gets a canary within this many keys per member of the table, in 98% of the searches. */
    private static final int MAX_KEY_COUNT_PER_MEMBER = 4;

    private enum State {
        /** The lookup that failed in the survey is repeated. */
        SURVEY_KEY,
        RANDOM_KEY,
        AWAITING_BUDGET,
        AWAITING_CANARY,
        CANARY,
        /** The canary's cost has been refunded, because it is unlikely to be replicated. */
        FAILED_CANARY
    }

    private static final class Audit {
        final Queue<AuditQuery> queries = new ArrayDeque<>(0);
        State state = State.RANDOM_KEY;
        long remainingKeyCount;

        /** The wall time after which the queries' record may be gone. */
        long expiryMillis = Long.MAX_VALUE;
    }

    private final Environment environment;
    private final NetworkDefinition network;
    private final AuditSuspects suspects;
    private final LeakyBucket recentCanaries;

    /** Holds suspects only. */
    private final Map<Long, Audit> auditsByPosition = new LinkedHashMap<>();

    AuditSteps(Environment environment, NetworkDefinition network, AuditSuspects suspects) {
        this.environment = environment;
        this.network = network;
        this.suspects = suspects;
        recentCanaries = new LeakyBucket(CANARIES_PER_MILLISECOND, getRunningMillis());
    }

    /** Returns a lookup of a uniformly random key of which the member at {@code position} is a replica, in one of the smallest subtrees that have any. */
    static AuditQuery createRandomLookup(RandomGenerator random, FloodfillTable table, long position) {
        ReplicaRange range = table.getRange(position);
        int commonBitCount =
                Math.max(0, Integer.SIZE - 3 - Integer.numberOfLeadingZeros(table.size() / ReplicaGroups.GROUP_SIZE));
        for (int attemptCount = 1; ; attemptCount++) {
            RoutingKey key = new RoutingKey(position ^ (random.nextLong() >>> commonBitCount), random.nextLong());
            if (range.contains(key) || commonBitCount == Long.SIZE - 1) {
                return new AuditQuery.Lookup(key, false);
            }
            commonBitCount += attemptCount % ReplicaGroups.GROUP_SIZE == 0 ? 1 : 0;
        }
    }

    /** Suspects the member at {@code position}, which has failed {@code query} of a survey. The record, if any, expires at {@code expiryMillis}. */
    void addSuspect(long position, AuditQuery query, AuditFailure failure, long expiryMillis) {
        if (suspects.isUnreliable(position)) {
            return;
        }
        suspects.addSuspect(position);
        Audit audit = new Audit();
        auditsByPosition.put(position, audit);
        // A hot key or a gap explains a refusal of one key.
        if (!failure.isExcusable()) {
            audit.state = State.SURVEY_KEY;
            audit.queries.add(query);
            audit.expiryMillis = expiryMillis;
        }
    }

    /** Discards obsolete queries, and continues the search for canaries. */
    void handleTick(FloodfillTable table) {
        auditsByPosition.entrySet().removeIf(entry -> isObsolete(table, entry.getKey(), entry.getValue()));
        Map<Long, Audit> waiting = new LinkedHashMap<>();
        auditsByPosition.forEach((position, audit) -> {
            if (audit.state == State.AWAITING_BUDGET
                    && recentCanaries.addWithinCapacity(1, CANARY_BURST_COUNT, getRunningMillis())) {
                audit.state = State.AWAITING_CANARY;
                audit.remainingKeyCount = (long) MAX_KEY_COUNT_PER_MEMBER * table.size();
            }
            if (audit.state == State.AWAITING_CANARY) {
                waiting.put(position, audit);
            }
        });
        for (int index = 0; index < KEY_COUNT_PER_TICK && !waiting.isEmpty(); index++) {
            assignCanary(table, Canary.generate(environment, network), waiting);
        }
        waiting.forEach((position, audit) -> {
            audit.remainingKeyCount -= KEY_COUNT_PER_TICK;
            if (audit.remainingKeyCount <= 0) {
                auditsByPosition.remove(position);
                suspects.recordSuccess(position, true);
            }
        });
    }

    boolean hasQuery(long position) {
        Audit audit = auditsByPosition.get(position);
        return audit == null || audit.state == State.RANDOM_KEY || !audit.queries.isEmpty();
    }

    AuditQuery getQuery(FloodfillTable table, long position) {
        Audit audit = auditsByPosition.get(position);
        return audit == null || audit.queries.isEmpty()
                ? createRandomLookup(environment.random(), table, position)
                : audit.queries.element();
    }

    void recordSuccess(long position) {
        Audit audit = auditsByPosition.computeIfAbsent(position, key -> new Audit());
        audit.queries.poll();
        if (audit.state == State.RANDOM_KEY && suspects.isReported(position)) {
            audit.state = State.AWAITING_BUDGET;
        } else if (audit.queries.isEmpty()) {
            auditsByPosition.remove(position);
        }
        suspects.recordSuccess(position, !auditsByPosition.containsKey(position));
    }

    /**
     * Returns whether {@code failure} counts. A store that is refused as {@code BUSY} ends the audit instead: the suspect has served a lookup, and
     * an honest one refuses every canary while its disk is full, or its store is over half full and asks for proof of work.
     */
    boolean recordFailure(long position, AuditFailure failure) {
        Audit audit = auditsByPosition.get(position);
        if (audit != null && audit.queries.peek() instanceof AuditQuery.Store && failure == AuditFailure.OVERLOADED) {
            auditsByPosition.remove(position);
            suspects.recordSuccess(position, true);
            return false;
        }
        if (audit != null && audit.state == State.CANARY && failure == AuditFailure.RECORD_MISSING) {
            audit.state = State.FAILED_CANARY;
            recentCanaries.addAmount(-Math.min(1, recentCanaries.getLevel(getRunningMillis())), getRunningMillis());
        }
        return true;
    }

    /** Others may have withheld a survey's record from the suspect, so its absence leads to a report, and to no conviction. */
    private boolean isObsolete(FloodfillTable table, long position, Audit audit) {
        AuditQuery query = audit.queries.peek();
        return !suspects.isSuspected(position)
                || (audit.state == State.SURVEY_KEY && suspects.isReported(position))
                || environment.clock().getWallTimeMillis() >= audit.expiryMillis
                || (query != null && table.getReplicas(query.routingKey()).getGroupMask(position) == 0);
    }

    private void assignCanary(FloodfillTable table, Canary canary, Map<Long, Audit> waiting) {
        for (Contact replica : table.getReplicas(canary.routingKey()).getMembers()) {
            Audit audit = waiting.remove(replica.getPosition());
            if (audit != null) {
                List<AuditQuery> queries = canary.createQueries(environment, network, table);
                audit.state = State.CANARY;
                audit.queries.addAll(queries);
                audit.expiryMillis = environment.clock().getWallTimeMillis()
                        + network.parameters().serviceLifetimeMillis();
                return;
            }
        }
    }

    private long getRunningMillis() {
        return environment.clock().getRunningMillis();
    }
}
