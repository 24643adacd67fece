package net.redwater.netdb.core.quota;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.quota.TrafficQuota.State;
import net.redwater.netdb.core.runtime.NetworkClock;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.TestHost;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrafficQuotaTest {
    private static final QuotaSettings SETTINGS = new QuotaSettings(200_000_000, 1);
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
    private static final Endpoint PEER = Endpoint.ofIpv4(1, 1);
    private static final byte[] KILOBYTE_DATAGRAM = new byte[1000 - Endpoint.IPV4_HEADER_BYTES];

    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final TestHost host = network.addHost();
    private int notificationCount;

    @BeforeEach
    void setInitialTime() {
        setTime(host, "2030-01-31T23:00:00Z");
    }

    @ParameterizedTest
    @CsvSource({
        "1, 2030-01-01T00:00:00Z, 2030-01-01T00:00:00Z, 2030-02-01T00:00:00Z",
        "15, 2030-01-14T23:59:59Z, 2029-12-15T00:00:00Z, 2030-01-15T00:00:00Z",
        "31, 2030-03-30T12:00:00Z, 2030-02-28T00:00:00Z, 2030-03-31T00:00:00Z",
        "30, 2032-02-28T12:00:00Z, 2032-01-30T00:00:00Z, 2032-02-29T00:00:00Z",
        "2, 1970-01-01T00:00:00Z, 1969-12-02T00:00:00Z, 1970-01-02T00:00:00Z"
    })
    void periodBeginsOnTheResetDay(int resetDay, Instant time, Instant expectedStart, Instant expectedEnd) {
        QuotaSettings settings = new QuotaSettings(QuotaSettings.MIN_LIMIT_BYTES, resetDay);
        int period = settings.getPeriod(time.toEpochMilli());

        assertThat(settings.getStartMillis(period)).isEqualTo(expectedStart.toEpochMilli());
        assertThat(settings.getStartMillis(period + 1)).isEqualTo(expectedEnd.toEpochMilli());
    }

    @Test
    void drainsAtTheLimitAndKeepsSending() {
        TrafficQuota quota = startQuota(host);
        receiveBytes(quota, SETTINGS.limitBytes() - 1000);
        assertThat(quota.getState()).isEqualTo(State.SERVING);

        quota.send(PEER, KILOBYTE_DATAGRAM);
        quota.send(PEER, KILOBYTE_DATAGRAM);
        assertThat(quota.getState()).isEqualTo(State.DRAINING);
        assertThat(network.getCapturedDatagrams()).hasSize(2);

        network.getScheduler().advanceTime(TrafficQuota.DRAIN_MILLIS + 60_000);
        assertThat(quota.getState()).isEqualTo(State.SUSPENDED);
        assertThat(notificationCount).isOne();
    }

    @Test
    void crashForgetsNoTrafficAndAddsLittle() {
        long expectedBytes = 0;
        for (long byteCount = 1000; byteCount < SETTINGS.limitBytes() / 2; byteCount *= 3) {
            TrafficQuota quota = startQuota(host);
            assertThat(quota.getStatus().usedBytes())
                    .isBetween(
                            expectedBytes, expectedBytes + SETTINGS.limitBytes() / TrafficQuota.RESERVATIONS_PER_QUOTA);
            receiveBytes(quota, byteCount);
            network.getScheduler().advanceTime(1000);
            // The writes that these cause are lost.
            receiveBytes(quota, TrafficQuota.MIN_RESERVATION_BYTES / 2);
            expectedBytes = quota.getStatus().usedBytes();
            host.crashProcess();
        }
    }

    @Test
    void crashLoopUsesTheSmallestReservations() {
        for (int index = 0; index < 20; index++) {
            receiveBytes(startQuota(host), 1000);
            network.getScheduler().advanceTime(1000);
            host.crashProcess();
        }

        assertThat(startQuota(host).getStatus().usedBytes())
                .isEqualTo(20 * (TrafficQuota.MIN_RESERVATION_BYTES + 1000));
    }

    @ParameterizedTest
    @CsvSource({"2031-06-10T00:00:00Z", "2030-02-05T00:00:00Z", "2029-12-10T00:00:00Z", "1970-01-01T00:00:00Z"})
    void clockStepAndItsCorrectionKeepTheCountOfThisPeriodOnly(String wrongTime) {
        TrafficQuota quota = startQuota(host);
        receiveBytes(quota, SETTINGS.limitBytes());
        setTime(host, wrongTime);
        network.getScheduler().advanceTime(120_000);
        host.crashProcess();
        quota = startQuota(host);

        setTime(host, "2030-01-31T23:10:00Z");
        network.getScheduler().advanceTime(120_000);
        assertThat(quota.getStatus().usedBytes()).isGreaterThanOrEqualTo(SETTINGS.limitBytes());
        assertThat(quota.getState()).isNotEqualTo(State.SERVING);

        network.getScheduler().advanceTime(HOUR_MILLIS + TrafficQuota.MAX_RESUME_DELAY_MILLIS);
        assertThat(quota.getStatus().usedBytes()).isLessThan(SETTINGS.limitBytes() / 100);
        assertThat(quota.getState()).isEqualTo(State.SERVING);
    }

    @Test
    void unverifiedClockBeginsNoPeriod() {
        NetworkClock clock = new NetworkClock(
                host.getEnvironment().clock(), host.getEnvironment().scheduler());
        TrafficQuota quota = new TrafficQuota(host.getEnvironment().withClock(clock), SETTINGS, () -> {});
        quota.start();
        receiveBytes(quota, SETTINGS.limitBytes());

        setTime(host, "2030-06-10T00:00:00Z");
        network.getScheduler().advanceTime(HOUR_MILLIS);

        assertThat(quota.getState()).isEqualTo(State.SUSPENDED);
    }

    @Test
    void routersResumeAtTheirStatedTimesOverADay() {
        List<TrafficQuota> quotas = Stream.generate(network::addHost)
                .limit(24)
                .map(other -> {
                    setTime(other, "2030-01-31T23:00:00Z");
                    return startQuota(other);
                })
                .toList();
        quotas.forEach(quota -> receiveBytes(quota, SETTINGS.limitBytes()));
        List<Long> resumeTimes =
                quotas.stream().map(quota -> quota.getStatus().resumeAtMillis()).toList();

        for (int hour = 0; hour <= 25; hour++) {
            network.getScheduler().advanceTime(HOUR_MILLIS);
            long nowMillis = host.getEnvironment().clock().getWallTimeMillis();
            for (int index = 0; index < quotas.size(); index++) {
                assertThat(quotas.get(index).getState() == State.SERVING)
                        .isEqualTo(resumeTimes.get(index) <= nowMillis);
            }
        }
        assertThat(quotas).allMatch(quota -> quota.getState() == State.SERVING);
        assertThat(resumeTimes.stream().map(millis -> millis / HOUR_MILLIS).distinct())
                .hasSizeGreaterThan(6);
    }

    private TrafficQuota startQuota(TestHost router) {
        TrafficQuota quota = new TrafficQuota(router.getEnvironment(), SETTINGS, () -> notificationCount++);
        quota.start();
        return quota;
    }

    private void setTime(TestHost router, String time) {
        router.setClockOffsetMillis(
                Instant.parse(time).toEpochMilli() - network.getScheduler().getWallTimeMillis());
    }

    private static void receiveBytes(TrafficQuota quota, long byteCount) {
        for (long count = 0; count < byteCount; count += 1000) {
            quota.countDatagram(PEER, KILOBYTE_DATAGRAM);
        }
    }
}
