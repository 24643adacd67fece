package net.redwater.netdb.core.quota;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.LookupFilter;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * A transport that counts a router's traffic, and decides whether its monthly quota suspends its service to others. It drops nothing.
 * The stored count runs ahead of the traffic, so a crash forgets none. See journal/traffic-quota.md.
 */
public final class TrafficQuota implements Transport {
    /** Routers resume over this time, so that neither the table nor the samples of relays change at one instant. */
    static final long MAX_RESUME_DELAY_MILLIS = Duration.ofDays(1).toMillis();

    /** Until then, samples may still hold this router, and their builds get a refusal instead of a timeout. */
    static final long DRAIN_MILLIS = Duration.ofMinutes(30).toMillis();

    static final long MIN_RESERVATION_BYTES = 64_000;
    static final int RESERVATIONS_PER_QUOTA = 1000;

    private static final long CHECK_INTERVAL_MILLIS = 60_000;
    private static final byte[] STORAGE_KEY = "traffic_quota".getBytes(StandardCharsets.US_ASCII);

    /** What the router does for others. */
    public enum State {
        SERVING,
        /** It leaves the table, refuses new tunnels, and relays its existing ones until they end. */
        DRAINING,
        /** It ignores build requests, because a router replaces only a first hop that is silent (O4). */
        SUSPENDED
    }

    private final Environment environment;
    private final QuotaSettings settings;
    private final Runnable listener;
    private final QuotaLedger ledger;
    private State state = State.SERVING;
    private long drainEndMillis;
    private long bytesSinceStart;
    private long renewAtBytes;

    /** Decorates the transport of {@code environment}. {@code listener} is scheduled when the router stops or resumes serving. */
    public TrafficQuota(Environment environment, QuotaSettings settings, Runnable listener) {
        this.environment = environment;
        this.settings = settings;
        this.listener = listener;
        ledger = loadLedger();
        updateState();
    }

    /** Starts to follow the periods. */
    public void start() {
        environment.scheduler().schedule(CHECK_INTERVAL_MILLIS, () -> {
            start();
            int period = settings.getPeriod(environment.clock().getWallTimeMillis());
            // A host's clock can show any month after a boot.
            if (period != ledger.getPeriod() && environment.clock().isVerified()) {
                ledger.moveToPeriod(period);
                reserveBytes();
            }
            updateState();
        });
    }

    public State getState() {
        return state;
    }

    public QuotaStatus getStatus() {
        int period = ledger.getPeriod();
        return new QuotaStatus(
                settings.limitBytes(),
                ledger.getUsedBytes(),
                settings.getStartMillis(period + 1),
                state == State.SERVING ? 0 : getResumeMillis(isExhausted() ? period + 1 : period));
    }

    @Override
    public void send(Endpoint destination, byte[] datagram) {
        countDatagram(destination, datagram);
        environment.transport().send(destination, datagram);
    }

    @Override
    public void setLookupFilter(LookupFilter filter) {
        environment.transport().setLookupFilter(filter);
    }

    /** Counts a datagram from or to {@code peer}. */
    public void countDatagram(Endpoint peer, byte[] datagram) {
        int wireBytes = peer.getWireBytes(datagram.length);
        ledger.addBytes(wireBytes);
        bytesSinceStart += wireBytes;
        if (bytesSinceStart >= renewAtBytes) {
            reserveBytes();
        }
        if (state == State.SERVING && isExhausted()) {
            updateState();
        }
    }

    /**
     * A reservation grows with the traffic since the start, so that a crash loop uses up little of the quota. It is renewed when half
     * of it is used, which leaves time for the write.
     */
    private void reserveBytes() {
        long reservedBytes = Math.max(
                MIN_RESERVATION_BYTES, Math.min(bytesSinceStart, settings.limitBytes() / RESERVATIONS_PER_QUOTA));
        renewAtBytes = bytesSinceStart + reservedBytes / 2;
        environment
                .storage()
                .put(Storage.Table.ROUTER_STATE, STORAGE_KEY, ledger.encode(reservedBytes), Storage.WriteCallback.NONE);
    }

    private void updateState() {
        long nowMillis = environment.clock().getMonotonicMillis();
        boolean suspends = isExhausted()
                || (ledger.getPreviousPeriodBytes() >= settings.limitBytes()
                        && environment.clock().getWallTimeMillis() < getResumeMillis(ledger.getPeriod()));
        if (suspends == (state == State.SERVING)) {
            state = suspends ? State.DRAINING : State.SERVING;
            drainEndMillis = nowMillis + DRAIN_MILLIS;
            environment.scheduler().schedule(0, listener);
        } else if (state == State.DRAINING && nowMillis >= drainEndMillis) {
            state = State.SUSPENDED;
        }
    }

    private boolean isExhausted() {
        return ledger.getUsedBytes() >= settings.limitBytes();
    }

    private long getResumeMillis(int period) {
        return settings.getStartMillis(period) + ledger.getResumeDelayMillis();
    }

    private QuotaLedger loadLedger() {
        List<QuotaLedger> storedLedgers = new ArrayList<>();
        environment.storage().load(Storage.Table.ROUTER_STATE, (key, value) -> {
            try {
                if (Arrays.equals(key, STORAGE_KEY)) {
                    storedLedgers.add(QuotaLedger.decode(value));
                }
            } catch (MalformedMessageException exception) {
                environment
                        .metrics()
                        .getCounter("quota_rows_invalid", "Stored counts of traffic that did not parse.")
                        .increment();
            }
        });
        return storedLedgers.isEmpty()
                ? new QuotaLedger(
                        settings.getPeriod(environment.clock().getWallTimeMillis()),
                        environment.random().nextLong(MAX_RESUME_DELAY_MILLIS))
                : storedLedgers.get(0);
    }
}
