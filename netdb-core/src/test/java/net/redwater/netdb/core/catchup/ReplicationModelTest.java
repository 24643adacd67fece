package net.redwater.netdb.core.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import net.redwater.netdb.core.catchup.ReplicationModel.Rule;
import net.redwater.netdb.core.catchup.ReplicationModel.Table;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.ReplicaGroups;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationModelTest {
    /** The first argument is the number of restarts, each with a kept, old or empty disk. The smallest searches come first. */
    enum Scenario {
        FIXED_TABLE(2, Table.of("ABCD", "CDEF", "")),
        DISPLACED_MEMBER_RETURNS(
                1, Table.of("ABCD", "ABCD", ""), Table.of("BCDE", "BCDE", "A"), Table.of("ABCD", "ABCD", "")),
        TWO_REPLACE_A_MEMBER_OF_BOTH_GROUPS(1, Table.of("ABCD", "ABCD", "EF"), Table.of("BCDE", "BCDF", "")),
        SUCCESSOR_IS_REPLACED_IN_TURN(
                1, Table.of("ABCD", "ABCD", "EF"), Table.of("BCDE", "BCDE", "F"), Table.of("BCDF", "BCDF", "")),
        NETWORK_RESTARTS(4, Table.of("ABCD", "BCDE", "")),
        MAJORITY_IS_ERASED(4, Table.of("ABCDE", "ABCDE", "")),
        NEWCOMERS_OWN_THE_CLOSEST_GROUP(1, Table.of("ABC", "ABC", ""), Table.of("DEF", "ABC", "")),
        NEWCOMER_DISPLACES_A_MEMBER(2, Table.of("ABCD", "ABCD", ""), Table.of("BCDE", "BCDE", "A")),
        SENIOR_REPLACES_A_REMOVED_MEMBER(2, Table.of("ABCD", "BCDE", ""), Table.of("BCDE", "BCDE", "")),
        TABLE_GROWS(2, Table.of("ABC", "ABC", ""), Table.of("ABCDE", "ABCDE", "")),
        TWO_ARE_REMOVED(2, Table.of("ABCD", "ABCD", "EF"), Table.of("CDEF", "CDEF", "")),
        TABLE_SHRINKS(2, Table.of("ABCDE", "ABCDE", ""), Table.of("ABCD", "ABCD", ""));

        private final int maxLossCount;

        @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
        private final List<Table> tables;

        Scenario(int maxLossCount, Table... tables) {
            this.maxLossCount = maxLossCount;
            this.tables = List.of(tables);
        }

        ReplicationModel.Result search(Set<Rule> rules) {
            return new ReplicationModel(tables, maxLossCount, rules).search();
        }
    }

    @ParameterizedTest
    @EnumSource
    void noReadMissesASave(Scenario scenario) {
        ReplicationModel.Result result = scenario.search(EnumSet.allOf(Rule.class));

        System.out.println(scenario + ": " + result.stateCount() + " states");
        assertThat(result.counterexample()).isEmpty();
        assertThat(result.canFinish())
                .as("every gap can close after a save and all losses")
                .isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void readMissesASaveWithoutTheRule(Rule rule) {
        Set<Rule> otherRules = EnumSet.complementOf(EnumSet.of(rule));

        Optional<String> counterexample = Arrays.stream(Scenario.values())
                .map(scenario -> Map.entry(scenario, scenario.search(otherRules).counterexample()))
                .filter(entry -> !entry.getValue().isEmpty())
                .map(Object::toString)
                .findFirst();

        assertThat(counterexample).isPresent();
        System.out.println("without " + rule + ": " + counterexample.get());
    }

    @ParameterizedTest(name = "network restart: {0}")
    @ValueSource(booleans = {false, true})
    void keptDisksCountWhileFewerThanAThirdAreMissing(boolean isNetworkRestart) {
        ReplicaGroups groups = Table.of("ABCDEFGH", "GHIJKLMN", "").groups();
        for (int missingMask = 0; missingMask < 1 << 14; missingMask++) {
            int mask = missingMask;
            boolean isExpected =
                    Integer.bitCount(mask & 0xff) <= 2 && (isNetworkRestart || Integer.bitCount(mask >>> 6) <= 2);
            Predicate<Contact> isKept = member -> (mask >>> member.getPosition() & 1) == 0;
            Predicate<Contact> isFirstKept = member -> member.getPosition() == Integer.numberOfTrailingZeros(~mask);
            assertThat(CatchUpRules.mayCountKeptDisks(groups, isKept, isFirstKept, isNetworkRestart))
                    .isEqualTo(isExpected);
            assertThat(CatchUpRules.mayCountKeptDisks(groups, isKept, member -> false, isNetworkRestart))
                    .isEqualTo(isExpected && isNetworkRestart);
        }
    }

    @Test
    void firstStartNeedsAMajorityOfItsPeers() {
        for (int peerCount = 0; peerCount <= 64; peerCount++) {
            for (int heardCount = 0; heardCount <= peerCount; heardCount++) {
                assertThat(CatchUpRules.isFirstStartVerified(peerCount, heardCount))
                        .isEqualTo(heardCount + 1 > peerCount - heardCount);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void noReadMissesASaveAcrossAPartition(SplitModel.History history) {
        SplitModel model = new SplitModel(history, EnumSet.allOf(SplitModel.Rule.class));

        assertThat(model.search()).isEmpty();
        assertThat(model.hasChangedTables()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void readMissesASaveAcrossAPartitionWithoutTheRule(SplitModel.Rule rule) {
        assertThat(Arrays.stream(SplitModel.History.values())
                        .flatMap(history ->
                                new SplitModel(history, EnumSet.complementOf(EnumSet.of(rule))).search().stream())
                        .findFirst())
                .isPresent();
    }
}
