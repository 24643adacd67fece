package net.redwater.netdb.core.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.membership.state.MajorityLease;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What the other rules need from lifetimes and epochs, at every time around two changes. */
class ChangedLifetimeTest {
    private static final long SKEW_MILLIS = 10_000;
    private static final long STEP_MILLIS = 5000;
    private static final long END_MILLIS = 5_000_000;
    private static final long FIRST_CHANGE_MILLIS = 1_000_000;

    private long nowMillis;

    static Stream<Arguments> listLifetimes() {
        List<Long> lifetimes = List.of(60_000L, 300_000L, 1_200_000L);
        return lifetimes.stream()
                .flatMap(initial -> lifetimes.stream()
                        .flatMap(first -> lifetimes.stream()
                                .flatMap(second -> Stream.of(100_000L, 1_500_000L)
                                        .map(gap -> Arguments.of(initial, first, second, gap)))));
    }

    @ParameterizedTest
    @MethodSource("listLifetimes")
    void invariantsHold(long initialMillis, long firstMillis, long secondMillis, long gapMillis) {
        List<ParameterChange> changes = List.of(
                new ParameterChange(FIRST_CHANGE_MILLIS, 0, firstMillis, firstMillis, 1_300_000, 0),
                new ParameterChange(
                        FIRST_CHANGE_MILLIS + gapMillis, 0, secondMillis, secondMillis, 1_700_000, 900_000));
        NetworkDefinition network = new NetworkDefinition(
                        new NetworkParameters(1, 0, initialMillis, initialMillis, SKEW_MILLIS, false),
                        EpochSchedule.DEFAULT,
                        List.of(),
                        List.of())
                .withChanges(() -> changes, () -> nowMillis);
        RecordKey key = new RecordKey(0, 0, 0, initialMillis * 31 + firstMillis * 7 + secondMillis);

        for (long timeMillis = 0; timeMillis < END_MILLIS; timeMillis += STEP_MILLIS) {
            assertThat(network.epochSchedule().getEpoch(key, timeMillis + STEP_MILLIS)
                            - network.epochSchedule().getEpoch(key, timeMillis))
                    .as("epochs are consecutive")
                    .isBetween(0L, 1L);
            assertRecordIsCovered(network.parameters(), timeMillis);
            if (timeMillis % (10 * STEP_MILLIS) == 0) {
                assertLeaseEndsBeforeRemoval(network.parameters(), timeMillis);
            }
        }
    }

    private void assertRecordIsCovered(NetworkParameters parameters, long publishMillis) {
        long expiryMillis = parameters.getExpiryMillis(RecordType.SERVICE, publishMillis);
        assertThat(parameters.getExpiryMillis(RecordType.SERVICE, publishMillis + STEP_MILLIS))
                .as("expiry of a later version (R2)")
                .isGreaterThanOrEqualTo(expiryMillis);
        for (long timeMillis : List.of(publishMillis - 2 * SKEW_MILLIS, publishMillis, expiryMillis + SKEW_MILLIS)) {
            nowMillis = timeMillis;
            assertThat(parameters.serviceLifetimeMillis())
                    .as("longest lifetime at %s, for a record of %s", timeMillis, publishMillis)
                    .isGreaterThanOrEqualTo(
                            Math.min(expiryMillis - publishMillis, expiryMillis - timeMillis + 2 * SKEW_MILLIS));
        }
    }

    /** A minority is separated at {@code splitMillis}. It must have stopped saving and answering when the majority removes it (R15). */
    private void assertLeaseEndsBeforeRemoval(NetworkParameters parameters, long splitMillis) {
        long lastHeldMillis = splitMillis;
        long lastUnexpiredMillis = splitMillis;
        long removalMillis = Long.MAX_VALUE;
        long saveFreeMillis = 0;
        for (nowMillis = splitMillis; nowMillis < splitMillis + 2_000_000; nowMillis += STEP_MILLIS) {
            MajorityLease.State state = MajorityLease.State.fromAge(parameters, nowMillis - splitMillis);
            lastHeldMillis = state == MajorityLease.State.HELD ? nowMillis : lastHeldMillis;
            lastUnexpiredMillis = state == MajorityLease.State.EXPIRED ? lastUnexpiredMillis : nowMillis;
            if (removalMillis == Long.MAX_VALUE
                    && nowMillis - splitMillis >= MajorityLease.getLossTimeoutMillis(parameters)) {
                removalMillis = nowMillis;
                saveFreeMillis = MajorityLease.getSaveFreeMillis(parameters);
            }
        }
        assertThat(removalMillis)
                .as("removal after a split at %s", splitMillis)
                .isBetween(lastUnexpiredMillis + 180_000, Long.MAX_VALUE - 1);
        assertThat(removalMillis - saveFreeMillis)
                .as("last save after a split at %s", splitMillis)
                .isGreaterThanOrEqualTo(lastHeldMillis + 60_000);
    }
}
