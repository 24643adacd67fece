package net.redwater.netdb.core.presence;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.redwater.netdb.core.directory.RelayRecord;
import net.redwater.netdb.core.directory.RelaySamples;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordValidator;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.tunnel.RelaySource;
import net.redwater.netdb.core.tunnel.onion.TunnelLimits;

/**
 * Keeps this router's sample of relays. Each of many random floodfills contributes a few signed records, so no one
 * source picks the relays. The schedule depends only on time and on the floodfill table, never on lookups (R12).
 */
final class RelaySampler implements RelaySource {
    static final int SAMPLE_SIZE = 36;
    static final int SOURCE_COUNT = 12;

    /** A gateway's tunnels must share no relay, or they share its bandwidth. Twice their length allows for duplicates and floodfills. */
    private static final int RELAYS_PER_FIRST_HOP = 2 * TunnelLimits.RELAY_COUNT;

    private static final int SPARE_SOURCE_COUNT = 4;

    /** A smaller sample is completed with floodfills from the table, all of which relay. */
    private static final int MIN_SAMPLE_SIZE = 12;

    private static final int TIMEOUT_MILLIS = 2000;

    /** A floodfill's start also waits for its clock, and floodfills are too few for their retries to matter. */
    private static final int FLOODFILL_FIRST_TIMEOUT_MILLIS = 1000;

    private static final long MIN_RETRY_DELAY_MILLIS = 500;
    private static final long MAX_RETRY_DELAY_MILLIS = 4000;
    private static final long MIN_REFRESH_DELAY_MILLIS = 10_000;
    private static final long MAX_REFRESH_DELAY_MILLIS = Duration.ofMinutes(10).toMillis();

    /** In this time every router polls, and publishes its record again if the floodfills have lost it. */
    private static final long URGENT_PERIOD_MILLIS = 30_000;

    private final PresenceContext context;
    private final int sampleSize;
    private final Consumer<List<RelayRecord>> sampleListener;
    private final RecordValidator validator;
    private final Backoff retryBackoff;
    private final Backoff earlyRefreshBackoff;
    private List<Contact> relays = List.of();
    private long startMillis;

    /** {@code sampleListener} gets the authentic records of each sample. */
    RelaySampler(PresenceContext context, int firstHopCount, Consumer<List<RelayRecord>> sampleListener) {
        sampleSize = Math.max(SAMPLE_SIZE, RELAYS_PER_FIRST_HOP * firstHopCount);
        this.sampleListener = sampleListener;
        this.context = context;
        retryBackoff = new Backoff(context.environment().random(), MIN_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS);
        earlyRefreshBackoff =
                new Backoff(context.environment().random(), MIN_REFRESH_DELAY_MILLIS, MAX_REFRESH_DELAY_MILLIS);
        validator = new RecordValidator(
                context.environment().crypto(), context.environment().clock(), context.parameters());
    }

    /** Call it once, when the floodfill table is first ready. */
    void start() {
        startMillis = context.environment().clock().getMonotonicMillis();
        requestSample();
    }

    @Override
    public List<Contact> getRelays() {
        return relays;
    }

    private void requestSample() {
        List<Contact> sources = RelaySamples.selectSources(
                context.environment().random(),
                context.membership().getTable(),
                SOURCE_COUNT + SPARE_SOURCE_COUNT,
                floodfill -> !floodfill.routerKey().equals(context.identity().key()));
        if (sources.isEmpty()) {
            scheduleRetry();
            return;
        }
        // A small table also keeps a quarter of its floodfills as spares.
        int sourceCount = sources.size() - sources.size() * SPARE_SOURCE_COUNT / (SOURCE_COUNT + SPARE_SOURCE_COUNT);
        int recordsPerSource = Math.min(RelaySamples.MAX_RECORD_COUNT, sampleSize / sourceCount);
        byte[] payload = RelaySamples.encodeQuery(recordsPerSource);
        List<Request.Target> targets = IntStream.range(0, sources.size())
                .mapToObj(index -> new Request.Target(sources.get(index), payload, index >= sourceCount))
                .toList();
        Request.CompletionRule rule = new Request.CompletionRule((1 << sources.size()) - 1, sourceCount);
        boolean isStarting = relays.isEmpty()
                && context.environment().clock().getMonotonicMillis() - startMillis < FLOODFILL_FIRST_TIMEOUT_MILLIS;
        int timeoutMillis = isStarting
                        && context.membership()
                                .getTable()
                                .contains(context.identity().key())
                ? FLOODFILL_FIRST_TIMEOUT_MILLIS
                : TIMEOUT_MILLIS;
        context.channel()
                .send(
                        new Request(targets, List.of(rule), sourceCount, null, false, timeoutMillis, getPriority()),
                        response -> handleSample(response, sourceCount, recordsPerSource));
    }

    private void handleSample(Response response, int sourceCount, int recordsPerSource) {
        List<byte[]> attachments = response.replies().stream()
                .map(Response.Reply::attachment)
                .filter(Objects::nonNull)
                .toList();
        if (2 * attachments.size() < sourceCount) {
            scheduleRetry();
            return;
        }
        Map<RecordKey, Contact> sample = new LinkedHashMap<>();
        List<RelayRecord> records = attachments.stream()
                .flatMap(attachment ->
                        RelaySamples.readRelays(context.environment(), validator, attachment, recordsPerSource)
                                .stream())
                .toList();
        records.forEach(relay -> sample.putIfAbsent(relay.contact().routerKey(), relay.contact()));
        sampleListener.accept(records);
        sample.remove(context.identity().key());
        context.selectFloodfills(
                        MIN_SAMPLE_SIZE - sample.size(), floodfill -> !sample.containsKey(floodfill.routerKey()))
                .forEach(floodfill -> sample.put(floodfill.routerKey(), floodfill));
        relays = List.copyOf(sample.values());
        retryBackoff.reset();
        scheduleRefresh();
    }

    /** Refreshes a sample with few plain relays early, because a new network's floodfills start before the others. */
    private void scheduleRefresh() {
        if (isSampleUrgent()) {
            scheduleRetry();
        } else if (relays.size() < TunnelLimits.RELAY_COUNT) {
            context.schedule(MAX_RETRY_DELAY_MILLIS, this::requestSample);
        } else {
            context.scheduleRefresh(
                    countPlainRelays() < SUFFICIENT_SAMPLE_SIZE
                            ? earlyRefreshBackoff.generateDelayMillis()
                            : MAX_REFRESH_DELAY_MILLIS,
                    this::requestSample);
        }
    }

    /** No tunnel can be built before the first sample. */
    private Priority getPriority() {
        return relays.isEmpty() ? Priority.FIRST_ATTEMPT : Priority.RETRY;
    }

    private void scheduleRetry() {
        if (isSampleUrgent()) {
            context.schedule(MIN_RETRY_DELAY_MILLIS, this::requestSample);
        } else {
            context.schedule(retryBackoff.generateDelayMillis(), this::pollOneSource);
        }
    }

    /** A member of a small table may reach too few other floodfills for a tunnel. Such routers are too few to need a backoff at first. */
    private boolean isSampleUrgent() {
        FloodfillTable table = context.membership().getTable();
        return table.size() < ReplicaGroups.GROUP_SIZE
                && table.contains(context.identity().key())
                && countPlainRelays() < TunnelLimits.RELAY_COUNT
                && context.environment().clock().getMonotonicMillis() - startMillis < URGENT_PERIOD_MILLIS;
    }

    private long countPlainRelays() {
        FloodfillTable table = context.membership().getTable();
        return relays.stream()
                .filter(relay -> !table.contains(relay.routerKey()))
                .count();
    }

    /** Waits with single queries, because all routers of a new network retry at the same time. */
    private void pollOneSource() {
        context.queryAll(
                context.selectFloodfills(1, unused -> true), RelaySamples.encodeQuery(0), getPriority(), response -> {
                    // Repeating a refresh is redundant work, since the previous sample still serves (O1).
                    if (response.replies().stream().anyMatch(RelaySamples::isServed)
                            && (relays.isEmpty() || context.budget().tryAcquireFromSlack(2 * SOURCE_COUNT))) {
                        requestSample();
                    } else {
                        scheduleRetry();
                    }
                });
    }
}
