package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.ServiceRecord;
import org.junit.jupiter.api.Test;

class WatchStateTest {
    private static final long LIFETIME_MILLIS = 660_000;
    private static final EncodedRecord SIGNED_RECORD = EncodedRecord.of(new byte[0]);
    private static final LookupResult FAILURE = new Failure.Unavailable("test");
    private static final LookupResult NOT_FOUND = new LookupResult.NotFound(true);

    private final WatchState state = new WatchState(new Random(1), LIFETIME_MILLIS);

    @Test
    void deliversOnlyChanges() {
        assertThat(Stream.of(
                                FAILURE,
                                FAILURE,
                                NOT_FOUND,
                                NOT_FOUND,
                                createFound(1),
                                createFound(1),
                                FAILURE,
                                createFound(2),
                                createFound(1),
                                NOT_FOUND)
                        .map(result -> state.acceptResult(result, 0)))
                .containsExactly(true, false, true, false, true, false, false, true, true, true);
    }

    @Test
    void deliversARouterRecordOnlyWhenItChanges() {
        assertThat(Stream.of(false, false, true)
                        .map(floodfill -> new RouterRecord(new byte[32], null, floodfill, Map.of()))
                        .map(body -> new LookupResult.Found(
                                true, 1, Instant.ofEpochMilli(LIFETIME_MILLIS), body, SIGNED_RECORD))
                        .map(result -> state.acceptResult(result, 0)))
                .containsExactly(true, false, true);
    }

    @Test
    void deliversALowerVersionThatResumesTheService() {
        state.acceptResult(createFound(1L << 50), 0);
        LookupResult resumed = new LookupResult.Found(
                true,
                7,
                Instant.ofEpochMilli(3 * LIFETIME_MILLIS),
                new ServiceRecord(List.of(), Map.of()),
                SIGNED_RECORD);

        assertThat(state.acceptResult(resumed, 2 * LIFETIME_MILLIS)).isTrue();
        assertThat(state.acceptResult(resumed, 2 * LIFETIME_MILLIS)).isFalse();
    }

    @Test
    void deliversAnotherRecordOfTheSameVersionButNoExpiryOfAnEntryPoint() {
        state.acceptResult(createFound(1, 1000, 5000), 0);

        assertThat(state.acceptResult(createFound(1, 5000), 2000)).isFalse();
        assertThat(state.acceptResult(createFound(1, 6000), 2000)).isTrue();
    }

    @Test
    void deliversFailureOnceTheRecordHasExpired() {
        state.acceptResult(createFound(1), 0);

        assertThat(state.acceptResult(FAILURE, LIFETIME_MILLIS - 1)).isFalse();
        assertThat(state.acceptResult(FAILURE, LIFETIME_MILLIS)).isTrue();
    }

    @Test
    void looksUpAfterTheLatestRepublishAndThenRepeatedlyBeforeExpiry() {
        LookupResult found = createFound(1);
        state.acceptResult(found, 0);

        long firstMillis = generateDelayMillis(found, 0);
        long secondMillis = firstMillis + generateDelayMillis(found, firstMillis);

        assertThat(firstMillis).isBetween(LIFETIME_MILLIS * 10 / 11, LIFETIME_MILLIS - 20_000);
        assertThat(secondMillis).isBetween(firstMillis + 10_000, LIFETIME_MILLIS - 10_000);
    }

    @Test
    void looksUpBeforeTheFirstEntryPointExpires() {
        LookupResult found = createFound(1, 100_000, LIFETIME_MILLIS);
        state.acceptResult(found, 0);

        assertThat(generateDelayMillis(found, 0)).isBetween(40_000L, 90_000L);
    }

    @Test
    void backsOffWithoutRecordAndObeysRetryAfter() {
        assertThat(generateDelayMillis(new Failure.Busy(Duration.ofSeconds(5), "test"), 0))
                .isEqualTo(5000);
        List<Long> delays = Stream.generate(() -> generateDelayMillis(NOT_FOUND, 0))
                .limit(10)
                .toList();

        assertThat(delays.get(0)).isLessThan(3000);
        assertThat(delays.get(9)).isBetween(45_000L, 75_000L);
    }

    @Test
    void intervalShortensEveryDelayButThatOfBusy() {
        LookupResult found = createFound(1);
        state.acceptResult(found, 0);

        assertThat(state.generateDelayMillis(found, 0, 4000)).isBetween(3000L, 4000L);
        assertThat(state.generateDelayMillis(found, 0, 10 * LIFETIME_MILLIS)).isLessThan(LIFETIME_MILLIS);
        assertThat(state.generateDelayMillis(new Failure.Busy(Duration.ofSeconds(5), "test"), 0, 4000))
                .isEqualTo(5000);
    }

    private long generateDelayMillis(LookupResult result, long wallTimeMillis) {
        return state.generateDelayMillis(result, wallTimeMillis, Long.MAX_VALUE);
    }

    private static LookupResult createFound(long version, long... entryPointExpiries) {
        List<EntryPoint> entryPoints = Arrays.stream(entryPointExpiries)
                .mapToObj(expiry -> new EntryPoint(new RecordKey(1, 2, 3, 4), 1, expiry))
                .toList();
        return new LookupResult.Found(
                true,
                version,
                Instant.ofEpochMilli(LIFETIME_MILLIS),
                new ServiceRecord(entryPoints, Map.of()),
                SIGNED_RECORD);
    }
}
