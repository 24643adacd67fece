package net.redwater.netdb.core.presence;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.directory.RelayRecord;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/**
 * The relays that a floodfill includes in samples: those among its stored router records that answered a ping with the record's
 * router key. Records cost nothing to create, and can copy any relay's contact, so a claim alone neither earns a share of other routers'
 * tunnels nor displaces a relay. The pool is maintained only when it is read.
 */
final class RelayPool {
    private static final int MAX_SIZE = 256;
    private static final long COUNT_INTERVAL_MILLIS = 1000;
    private static final long MAX_AGE_MILLIS = Duration.ofMinutes(5).toMillis();

    /** The lifetime of a pool for which most pings failed, as they do during a partition. */
    private static final long DEGRADED_MAX_AGE_MILLIS = 30_000;

    /** A record is republished with an eleventh of its lifetime left; the pool must not hold the old one for longer. */
    private static final int MIN_REBUILDS_PER_RECORD_LIFETIME = 12;

    /** How long an expired pool is served, which on a busy floodfill covers its rebuild. */
    private static final long MAX_OVERDUE_MILLIS = 30_000;

    private static final double SIGNIFICANT_GROWTH_FACTOR = 1.1;

    /** Up to this many records, a rebuild is one request, so a development network's new router is sampled at once. */
    private static final int SMALL_RECORD_COUNT = Request.MAX_TARGETS;

    private final PresenceContext context;
    private final Supplier<Collection<SignedRecord>> storedRecords;

    /** Whether a record has ever been verified. One that has failed instead is pinged only once per version (R13). */
    private final Map<VersionStamp, Boolean> answeredByStamp = new HashMap<>();

    /** The latest rebuild's candidates, each with the contact that was pinged last, whether or not it answered. */
    private final Map<RecordKey, RelayRecord> candidatesByKey = new HashMap<>();

    private List<RelayRecord> relays = List.of();
    private int recordCount;
    private int recordCountAtRebuild;
    private long countAtMillis = Long.MIN_VALUE;
    private long expiresAtMillis = Long.MIN_VALUE;
    private int pendingRequestCount;

    RelayPool(PresenceContext context, Supplier<Collection<SignedRecord>> storedRecords) {
        this.context = context;
        this.storedRecords = storedRecords;
    }

    /**
     * Returns the pool, or null while it is stale or represents less than half of the stored router records. When a
     * network starts, serving its first few records would make them the sticky first hops of all routers.
     */
    @Nullable
    List<RelayRecord> findRelays() {
        long nowMillis = context.environment().clock().getMonotonicMillis();
        if (nowMillis >= countAtMillis && pendingRequestCount == 0) {
            if (!rebuildIfDue()) {
                // Without this second count, a floodfill that is rarely asked would refuse two requests.
                context.schedule(COUNT_INTERVAL_MILLIS, this::recountRecords);
            }
        }
        boolean stale = nowMillis >= expiresAtMillis + MAX_OVERDUE_MILLIS;
        return stale || recordCount > 2 * recordCountAtRebuild ? null : relays;
    }

    private void recountRecords() {
        long nowMillis = context.environment().clock().getMonotonicMillis();
        if (nowMillis >= countAtMillis && pendingRequestCount == 0) {
            rebuildIfDue();
        }
    }

    /** Returns false if the number of router records is not stable yet. */
    private boolean rebuildIfDue() {
        long nowMillis = context.environment().clock().getMonotonicMillis();
        countAtMillis = nowMillis + COUNT_INTERVAL_MILLIS;
        long wallTimeMillis = context.environment().clock().getWallTimeMillis();
        // Around a rotation, one record is stored under two routing keys.
        Map<VersionStamp, SignedRecord> records = new LinkedHashMap<>();
        for (SignedRecord record : storedRecords.get()) {
            if (record.getHeader().type() == RecordType.ROUTER
                    && !record.getHeader().isExpired(wallTimeMillis)) {
                records.put(record.getStamp(), record);
            }
        }
        boolean stable = !records.isEmpty() && records.size() <= recordCount * SIGNIFICANT_GROWTH_FACTOR;
        recordCount = records.size();
        updateVersions(records.values());
        if (stable && (nowMillis >= expiresAtMillis || hasGrown())) {
            answeredByStamp.keySet().retainAll(records.keySet());
            candidatesByKey.clear();
            pingCandidates(selectCandidates(records.values()), recordCount);
        } else if (stable) {
            List<RelayRecord> moved = findMovedCandidates(records.values());
            if (!moved.isEmpty()) {
                answeredByStamp.keySet().retainAll(records.keySet());
                pingCandidates(Stream.concat(relays.stream(), moved.stream()).toList(), recordCountAtRebuild);
            }
        }
        return stable;
    }

    private boolean hasGrown() {
        return recordCount > recordCountAtRebuild * (recordCount <= SMALL_RECORD_COUNT ? 1 : SIGNIFICANT_GROWTH_FACTOR);
    }

    /** Samples carry a relay's current options. A newer record with another contact has not answered a ping, so it leaves. */
    private void updateVersions(Collection<SignedRecord> records) {
        Map<RecordKey, RelayRecord> relaysByKey = new LinkedHashMap<>();
        relays.forEach(relay -> relaysByKey.put(relay.contact().routerKey(), relay));
        for (SignedRecord record : records) {
            RelayRecord relay = relaysByKey.get(record.getKey());
            if (relay != null
                    && record.getStamp().isNewerThan(relay.signedRecord().getStamp())) {
                RelayRecord newer =
                        RelayRecord.parse(record, context.environment().transport());
                if (newer != null && newer.contact().equals(relay.contact())) {
                    relaysByKey.put(record.getKey(), newer);
                } else {
                    relaysByKey.remove(record.getKey());
                }
            }
        }
        relays = List.copyOf(relaysByKey.values());
    }

    /** Returns the newest record of each candidate outside the pool that has announced another contact since its ping. */
    private List<RelayRecord> findMovedCandidates(Collection<SignedRecord> records) {
        Map<RecordKey, RelayRecord> newestByKey = new LinkedHashMap<>();
        for (SignedRecord record : records) {
            RelayRecord known = newestByKey.getOrDefault(record.getKey(), candidatesByKey.get(record.getKey()));
            if (known != null
                    && record.getStamp().isNewerThan(known.signedRecord().getStamp())) {
                RelayRecord newer =
                        RelayRecord.parse(record, context.environment().transport());
                if (newer != null) {
                    newestByKey.put(record.getKey(), newer);
                }
            }
        }
        relays.forEach(relay -> newestByKey.remove(relay.contact().routerKey()));
        Set<Contact> pingedContacts =
                candidatesByKey.values().stream().map(RelayRecord::contact).collect(Collectors.toSet());
        return newestByKey.values().stream()
                .filter(relay -> !pingedContacts.contains(relay.contact()))
                .toList();
    }

    /** Returns the pooled relays and up to {@link #MAX_SIZE} others, in random order. */
    private List<RelayRecord> selectCandidates(Collection<SignedRecord> records) {
        List<RelayRecord> candidates = records.stream()
                .map(record -> RelayRecord.parse(record, context.environment().transport()))
                .filter(Objects::nonNull)
                .toList();
        Set<RecordKey> pooledKeys =
                relays.stream().map(relay -> relay.contact().routerKey()).collect(Collectors.toSet());
        Set<RecordKey> selectedKeys = new HashSet<>();
        Set<RecordKey> newKeys = new HashSet<>();
        return RandomSelection.selectElements(context.environment().random(), candidates, 2 * MAX_SIZE, relay -> {
            RecordKey key = relay.contact().routerKey();
            return answeredByStamp.getOrDefault(relay.signedRecord().getStamp(), true)
                    && (pooledKeys.contains(key) || (newKeys.size() < MAX_SIZE && newKeys.add(key)))
                    && selectedKeys.add(key);
        });
    }

    /** Replaces the pool with the responsive {@code candidates}, which were selected from {@code sourceCount} records. */
    private void pingCandidates(List<RelayRecord> candidates, int sourceCount) {
        candidates.forEach(relay -> candidatesByKey.put(relay.contact().routerKey(), relay));
        // A pool that merely grows pings only its new relays, and keeps its expiry.
        boolean expired = context.environment().clock().getMonotonicMillis() >= expiresAtMillis;
        Set<Contact> knownRelays = relays.stream().map(RelayRecord::contact).collect(Collectors.toSet());
        Set<Contact> responders = new HashSet<>();
        Set<Contact> busyContacts = new HashSet<>();
        List<Contact> contacts = new ArrayList<>();
        candidates.forEach(relay ->
                (!expired && knownRelays.contains(relay.contact()) ? responders : contacts).add(relay.contact()));
        byte[] payload = RequestType.RELAY_PING.createWriter().toByteArray();
        for (int offset = 0; offset < contacts.size(); offset += Request.MAX_TARGETS) {
            pendingRequestCount++;
            List<Contact> batch = contacts.subList(offset, Math.min(contacts.size(), offset + Request.MAX_TARGETS));
            context.queryAll(batch, payload, Priority.FIRST_ATTEMPT, response -> {
                response.replies().stream()
                        .filter(reply -> Arrays.equals(
                                reply.payload(), reply.floodfill().routerKey().toByteArray()))
                        .forEach(reply -> responders.add(reply.floodfill()));
                // BUSY shows that the host is alive (O4), but not who it is, so it only keeps a verified relay.
                response.refusals().stream()
                        .map(Response.Refusal::floodfill)
                        .forEach(contact -> (knownRelays.contains(contact) ? responders : busyContacts).add(contact));
                if (--pendingRequestCount == 0) {
                    replaceRelays(candidates, responders, busyContacts, expired, sourceCount);
                }
            });
        }
        if (contacts.isEmpty()) {
            replaceRelays(candidates, responders, busyContacts, expired, sourceCount);
        }
    }

    private void replaceRelays(
            List<RelayRecord> candidates,
            Set<Contact> responders,
            Set<Contact> busyContacts,
            boolean allPinged,
            int sourceCount) {
        List<RelayRecord> verifiedRelays = new ArrayList<>();
        Set<Long> prefixes = new HashSet<>();
        for (RelayRecord relay : candidates) {
            boolean answered = responders.contains(relay.contact());
            if (!busyContacts.contains(relay.contact())) {
                answeredByStamp.merge(relay.signedRecord().getStamp(), answered, Boolean::logicalOr);
            }
            // Only a verified address occupies its prefix (R14).
            if (answered
                    && verifiedRelays.size() < MAX_SIZE
                    && (!context.parameters().addressPrefixRules()
                            || prefixes.add(relay.contact().endpoint().getAddressPrefix()))) {
                verifiedRelays.add(relay);
            }
        }
        relays = verifiedRelays;
        recordCountAtRebuild = sourceCount;
        long maxAgeMillis = 2 * responders.size() > candidates.size() ? MAX_AGE_MILLIS : DEGRADED_MAX_AGE_MILLIS;
        long newExpiryMillis = context.environment().clock().getMonotonicMillis()
                + Math.min(
                        maxAgeMillis, context.parameters().routerLifetimeMillis() / MIN_REBUILDS_PER_RECORD_LIFETIME);
        expiresAtMillis = allPinged ? newExpiryMillis : Math.min(expiresAtMillis, newExpiryMillis);
    }
}
