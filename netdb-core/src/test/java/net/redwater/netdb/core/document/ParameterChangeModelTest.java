package net.redwater.netdb.core.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A model of R19 over the production {@link ChangeGuard}, epochs and lifetimes. Two sides of floodfills and one router with a clock of
 * its own each publish and read one key in every step, while the document spreads and links and processes fail. A record is what R3 says: a set of
 * epochs. A read is wrong if its epoch lacks a saved version that supersedes a live one, or if it judges that version's expiry differently.
 */
class ParameterChangeModelTest {
    private static final long STEP_MILLIS = 20_000;
    private static final long SKEW_MILLIS = 20_000;
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long EFFECTIVE_MILLIS = START_MILLIS + 1_000_000;
    private static final int STEP_COUNT = 130;
    private static final int TABLE_SIZE = 20;
    private static final NetworkDefinition FILE = new NetworkDefinition(
            new NetworkParameters(1, 0, 200_000, 200_000, SKEW_MILLIS, false),
            new EpochSchedule.Periodic(600_000, 600_000),
            List.of(),
            List.of());
    private static final List<ParameterChange> CHANGES = List.of(
            new ParameterChange(EFFECTIVE_MILLIS, 0, 200_000, 200_000, 260_000, 0),
            new ParameterChange(EFFECTIVE_MILLIS, 0, 60_000, 60_000, 2_000_000, 1_000_000),
            new ParameterChange(EFFECTIVE_MILLIS, 0, 400_000, 400_000, 500_000, 500_000));

    /** The rule that a run omits. */
    enum Omission {
        NONE,
        VOTE_CHECK,
        REFUSAL,
        SPLIT_CHECK
    }

    /** How the third router fails from its step on. */
    private enum Fault {
        NONE,
        FAILED_DOWNLOADS,
        ISOLATION,
        RESTART,
        ERASURE
    }

    /** The sides are split from {@code splitStep} to {@code mergeStep}. If {@code cancelStep} is not negative, a second document drops the change then. */
    private record History(
            ParameterChange change,
            int submitStep,
            int cancelStep,
            int splitStep,
            int mergeStep,
            Fault fault,
            int faultStep,
            long offsetMillis) {}

    private record Version(long publishMillis, long expiryMillis, long firstEpoch, long lastEpoch) {}

    private record Outcome(int wrongReadCount, int refusedStepCount, int finalRefusalCount) {}

    @Test
    void noHistoryGivesAWrongReadAndAllRoutersResume() {
        List<History> histories = enumerateHistories();

        assertThat(histories.size()).isGreaterThan(10_000);
        histories.forEach(history -> {
            Outcome outcome = new Run(history, Omission.NONE).execute();
            assertThat(outcome.wrongReadCount())
                    .as("wrong reads of %s", history)
                    .isZero();
            assertThat(outcome.finalRefusalCount())
                    .as("refusals at the end of %s", history)
                    .isZero();
        });
    }

    @Test
    void changeThatIsSubmittedInTimeRefusesNothingEvenIfTheNetworkSplitsLater() {
        for (ParameterChange change : CHANGES) {
            long dueMillis = createSchedule(List.of(change)).findConflictTimeMillis(createSchedule(List.of()));
            int lastSubmitStep = (int)
                    ((dueMillis - ChangeGuard.getSubmissionMarginMillis(TABLE_SIZE) - START_MILLIS) / STEP_MILLIS);
            int dueStep = (int) ((dueMillis - START_MILLIS) / STEP_MILLIS);
            for (long offsetMillis : List.of(-SKEW_MILLIS, SKEW_MILLIS)) {
                History history = new History(change, lastSubmitStep, -1, dueStep, 70, Fault.NONE, 0, offsetMillis);

                assertThat(new Run(history, Omission.NONE).execute()).isEqualTo(new Outcome(0, 0, 0));
            }
        }
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void eachRuleIsNeeded(Omission omission) {
        assertThat(enumerateHistories().stream()
                        .anyMatch(
                                history -> new Run(history, omission).execute().wrongReadCount() > 0))
                .isTrue();
    }

    private static List<History> enumerateHistories() {
        List<History> histories = new ArrayList<>();
        for (ParameterChange change : CHANGES) {
            for (int submitStep : List.of(1, 22, 28, 33, 38, 45, 50, 62)) {
                for (int cancelStep : List.of(-1, submitStep + 3, 66)) {
                    for (int splitStep : List.of(0, submitStep - 1, submitStep + 4, 48)) {
                        for (int mergeStep : List.of(0, 40, 55, 80)) {
                            for (Fault fault : Fault.values()) {
                                for (int faultStep : fault == Fault.NONE ? List.of(0) : List.of(0, 31, 47)) {
                                    // The sign alternates, since it multiplies the time of the test.
                                    long offsetMillis = histories.size() % 3 == 0 ? -SKEW_MILLIS : SKEW_MILLIS;
                                    histories.add(new History(
                                            change,
                                            submitStep,
                                            cancelStep,
                                            splitStep,
                                            mergeStep,
                                            fault,
                                            faultStep,
                                            offsetMillis));
                                }
                            }
                        }
                    }
                }
            }
        }
        return histories;
    }

    private static ChangeSchedule createSchedule(List<ParameterChange> changes) {
        return new ChangeSchedule(FILE.parameters(), changes);
    }

    private static final class Router {
        final long offsetMillis;
        final NetworkDefinition network = FILE.withChanges(() -> this.changes, () -> this.wallMillis);
        ChangeGuard guard = new ChangeGuard(createSchedule(List.of()));
        List<ParameterChange> changes = List.of();
        int documentVersion;
        long wallMillis;
        long pollMillis = Long.MIN_VALUE / 2;

        Router(long offsetMillis) {
            this.offsetMillis = offsetMillis;
        }

        void adoptDocument(int version, List<ParameterChange> newChanges) {
            if (version > documentVersion) {
                documentVersion = version;
                changes = newChanges;
                guard.replaceSchedule(createSchedule(changes), wallMillis);
            }
        }

        void restart(boolean erased) {
            ByteWriter state = new ByteWriter();
            guard.writeState(state);
            pollMillis = Long.MIN_VALUE / 2;
            documentVersion = erased ? 0 : documentVersion;
            changes = erased ? List.of() : changes;
            guard = new ChangeGuard(createSchedule(List.of()));
            guard.replaceSchedule(createSchedule(changes), wallMillis);
            if (!erased) {
                guard.readState(new ByteReader(state.toByteArray()));
            }
        }
    }

    private static final class Run {
        /** A split shows in the votes this much later. */
        private static final int DETECTION_STEP_COUNT = 2;

        private static final int FAULT_STEP_COUNT = 25;

        private final History history;
        private final Omission omission;
        private final RecordKey key;
        private final Router firstSide = new Router(0);
        private final Router secondSide = new Router(0);
        private final Router single;
        private final List<Router> routers;
        private final List<Version> versions = new ArrayList<>();

        Run(History history, Omission omission) {
            this.history = history;
            this.omission = omission;
            key = new RecordKey(
                    0,
                    0,
                    0,
                    0x9e3779b97f4a7c15L
                            * (history.submitStep() + 100L * history.mergeStep() + 7L * history.faultStep()));
            single = new Router(history.offsetMillis());
            routers = List.of(firstSide, secondSide, single);
        }

        Outcome execute() {
            int wrongReadCount = 0;
            int refusedStepCount = 0;
            int refusalCount = 0;
            for (int step = 0; step < STEP_COUNT; step++) {
                long nowMillis = START_MILLIS + step * STEP_MILLIS;
                routers.forEach(router -> router.wallMillis = nowMillis + router.offsetMillis);
                applyEvents(step);
                pollAll(step, nowMillis);
                refusalCount = 0;
                for (Router router : routers) {
                    if (!isUsable(router, nowMillis, 120_000)) {
                        refusalCount++;
                    } else if (!isReadRight(router)) {
                        wrongReadCount++;
                    }
                }
                refusedStepCount += refusalCount;
                routers.stream()
                        .filter(router -> isUsable(router, nowMillis, 40_000))
                        .forEach(this::publishVersion);
            }
            return new Outcome(wrongReadCount, refusedStepCount, refusalCount);
        }

        private void applyEvents(int step) {
            if (step == history.submitStep()) {
                firstSide.adoptDocument(1, List.of(history.change()));
            }
            if (step == history.cancelStep()) {
                secondSide.adoptDocument(2, List.of());
            }
            if (step == history.faultStep() + FAULT_STEP_COUNT
                    && history.fault().compareTo(Fault.RESTART) >= 0) {
                single.restart(history.fault() == Fault.ERASURE);
            }
        }

        /** The second side is the larger one, and the single router's. A document that a poll shows arrives after its votes are counted. */
        private void pollAll(int step, long nowMillis) {
            boolean split = isSplit(step);
            boolean detected = split && isSplit(step - DETECTION_STEP_COUNT) && omission != Omission.SPLIT_CHECK;
            boolean away = history.fault().compareTo(Fault.ISOLATION) >= 0
                    && history.faultStep() < step
                    && step < history.faultStep() + FAULT_STEP_COUNT;
            List<Router> whole = List.of(firstSide, firstSide, secondSide, secondSide, secondSide);
            for (Router router : away ? routers.subList(0, 2) : routers) {
                Router side = router == firstSide ? firstSide : secondSide;
                List<ScheduleVote> votes = (split ? List.of(side, side, side) : whole)
                        .stream()
                                .map(voter -> voter.guard.createVote(voter.wallMillis))
                                .toList();
                if (omission == Omission.VOTE_CHECK
                        || router.guard.judgeVotes(votes, router.wallMillis).contains(true)) {
                    router.pollMillis = nowMillis;
                    router.guard.recordPoll(votes, detected, TABLE_SIZE, router.wallMillis, nowMillis);
                }
            }
            if (!away
                    && (history.fault() != Fault.FAILED_DOWNLOADS
                            || step > history.faultStep() + 2 * FAULT_STEP_COUNT)) {
                single.adoptDocument(secondSide.documentVersion, secondSide.changes);
            }
            if (!split) {
                secondSide.adoptDocument(firstSide.documentVersion, firstSide.changes);
                firstSide.adoptDocument(secondSide.documentVersion, secondSide.changes);
            }
        }

        private boolean isSplit(int step) {
            return history.splitStep() <= step && step < history.mergeStep();
        }

        private boolean isUsable(Router router, long nowMillis, long leaseMillis) {
            // A call needs replicas that answer. Only they remember a change that a later document has dropped.
            return (router != single || isUsable(secondSide, nowMillis, leaseMillis))
                    && nowMillis - router.pollMillis <= leaseMillis
                    && (omission == Omission.REFUSAL
                            || !router.guard.getRefusal().contains(router.wallMillis));
        }

        private void publishVersion(Router router) {
            NetworkParameters parameters = router.network.parameters();
            long expiryMillis = parameters.getExpiryMillis(RecordType.SERVICE, router.wallMillis);
            RecordHeader header = new RecordHeader(
                    1,
                    RecordType.SERVICE,
                    new byte[CryptoSuite.KEY_BYTES],
                    1,
                    router.wallMillis,
                    expiryMillis,
                    new byte[CryptoSuite.HASH_BYTES],
                    null);
            versions.add(new Version(
                    router.wallMillis,
                    expiryMillis,
                    getEpoch(router, router.wallMillis - 2 * SKEW_MILLIS),
                    getEpoch(router, parameters.getLatestExpiryMillis(header) + SKEW_MILLIS)));
        }

        /** Any version may be the last one of its service, so the epoch must have each that is live or has a live predecessor. */
        private boolean isReadRight(Router router) {
            long epoch = getEpoch(router, router.wallMillis);
            NetworkParameters parameters = router.network.parameters();
            long latestExpiryMillis = 0;
            for (Version version : versions) {
                latestExpiryMillis = Math.max(latestExpiryMillis, version.expiryMillis());
                if (latestExpiryMillis > router.wallMillis
                        && (epoch < version.firstEpoch()
                                || epoch > version.lastEpoch()
                                || parameters.getExpiryMillis(RecordType.SERVICE, version.publishMillis())
                                        != version.expiryMillis()
                                || version.expiryMillis() - version.publishMillis()
                                        > parameters.serviceLifetimeMillis())) {
                    return false;
                }
            }
            return true;
        }

        private long getEpoch(Router router, long wallMillis) {
            return router.network.epochSchedule().getEpoch(key, wallMillis);
        }
    }
}
