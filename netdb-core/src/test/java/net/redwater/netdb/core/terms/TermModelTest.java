package net.redwater.netdb.core.terms;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Set;
import net.redwater.netdb.core.terms.Scenario.Feature;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code -Dnetdb.test.term_extra_calls} and {@code -Dnetdb.test.term_seeds} raise the bounds. */
class TermModelTest {
    private static final Set<Rule> ALL_RULES = EnumSet.allOf(Rule.class);
    private static final int SEED_COUNT = Integer.getInteger("netdb.test.term_seeds", 3000);

    @ParameterizedTest
    @EnumSource
    void noStateViolatesAProperty(Configuration configuration) {
        Search.Result result = searchAllStates(configuration.name(), configuration.createScenario(), ALL_RULES);

        assertThat(result.violation()).as(result.toString()).isNull();
        assertThat(result.maxSaveCount()).as("saves in one history").isPositive();
    }

    @ParameterizedTest
    @EnumSource
    void propertyIsViolatedWithoutTheRule(Rule rule) {
        Search.Result result = searchAllStates(
                rule.configuration + " without " + rule, rule.configuration.createScenario(), omitRules(rule));

        assertThat(result.violation()).isEqualTo(rule.violation);
    }

    @ParameterizedTest
    @EnumSource
    void noRandomHistoryOfFullGroupsViolatesAProperty(RandomConfiguration configuration) {
        Search.Result result = new Search(configuration.createScenario(), ALL_RULES).searchRandomHistories(SEED_COUNT);

        System.out.println("random " + configuration + ": " + result);
        assertThat(result.violation()).as(result.toString()).isNull();
        assertThat(result.maxSaveCount()).as("saves in one history").isGreaterThan(8);
    }

    @ParameterizedTest
    @CsvSource({
        "SHARED_KEY, STORE_BELOW_THE_FENCE_IS_REFUSED",
        "DELEGATIONS_AND_STOLEN_KEY, RETIRED_KEY_CANNOT_RESUME",
        "MASS_LOSS, REPAIR_NEEDS_A_REPAIR_READ",
        "EVICTED_RETIREMENTS, LAPSE_ENDS_THE_TERM",
        "LIARS, GRANT_SHOWS_THE_RECORD"
    })
    void randomSearchFindsAMissingRule(RandomConfiguration configuration, Rule rule) {
        Search search = new Search(configuration.createScenario(), omitRules(rule));

        assertThat(search.searchRandomHistories(SEED_COUNT).violation()).isNotNull();
    }

    /** With the fence, {@link #noStateViolatesAProperty} excludes these histories. This shows that its bounds contain them. */
    @ParameterizedTest
    @CsvSource({
        "BUG_38_CONCURRENT_CHANGES, READMITTED_CLIENT",
        "ACTIVE_HOSTS, HIDDEN_HOST",
        "BUG_234, READMITTED_CLIENT",
        "BUG_323, READMITTED_CLIENT",
        "BUG_400, HIDDEN_SAVE",
        "BUG_500, HIDDEN_SAVE",
        "BUG_501, READMITTED_CLIENT",
        "BUG_502, READMITTED_CLIENT"
    })
    void knownBugReturnsWithoutTheFence(Configuration configuration, Violation expectedViolation) {
        Set<Rule> rules = omitRules(Rule.CLAIM_BELOW_THE_FENCE_IS_REFUSED, Rule.STORE_BELOW_THE_FENCE_IS_REFUSED);

        Search.Result result =
                searchAllStates(configuration + " without a fence", configuration.createScenario(), rules);

        assertThat(result.violation()).isEqualTo(expectedViolation);
    }

    /** The first row is a public renewal, and the second the removal of bug 323. Each takes one round trip. */
    @ParameterizedTest
    @CsvSource({
        "7, RENEW, true, STORE",
        "3, REMOVE_A, false, STORE",
        "3, RENEW, false, STORE",
        "3, WITHDRAW, true, STORE",
        "3, RENEW, true, RENEWAL_LOOKUP",
        "3, WIDEN_TO_PUBLIC, false, RENEWAL_LOOKUP"
    })
    void holderLooksUpOnlyBeforeANewDisclosure(
            int readers, Operation operation, boolean hasNewPlaintext, Host.Phase expectedPhase) {
        TermModel model =
                new TermModel(new Scenario(1).withHost(1, 1, operation).withReaders(readers), ALL_RULES);
        ModelState state = model.initialState.copy();

        model.hostModel.beginCall(state, 0, operation);
        model.hostModel.continueTerm(state, 0, hasNewPlaintext);

        assertThat(state.hosts[0].phase).isEqualTo(expectedPhase);
    }

    @Test
    void deposedHostOfAPublicServiceSendsItsPlaintextToTheReplicas() {
        Scenario scenario =
                Configuration.PUBLIC_SERVICE.createScenario().withFeatures(Feature.STRICT_PUBLIC_DISCLOSURE);

        assertThat(searchAllStates("deposed public host", scenario, ALL_RULES).violation())
                .isEqualTo(Violation.DISCLOSED_PLAINTEXT);
    }

    @Test
    void evictedRetirementBindsNoHost() {
        Scenario scenario = Configuration.EXPIRY.createScenario().withFeatures(Feature.STRICT_EVICTION);

        assertThat(searchAllStates("evicted retirement", scenario, ALL_RULES).violation())
                .isEqualTo(Violation.READMITTED_CLIENT);
    }

    /** A fresh term exceeds only the lost fences of its generation (T9). */
    @Test
    void unsavedRecordOfALostGenerationHidesASaveOfTheMasterKey() {
        Scenario scenario = new Scenario(2)
                .withHost(1, 1, Operation.RENEW)
                .withHost(Scenario.MASTER_KEY, 1, Operation.RENEW)
                .withOneReplica()
                .withTicks(2)
                .withLostDisks(1)
                .withFeatures(Feature.EVICTED_RETIREMENTS);

        assertThat(searchAllStates("lost generation", scenario, ALL_RULES).violation())
                .isEqualTo(Violation.HIDDEN_SAVE);
    }

    @Test
    void unsavedChangeThatARestoredDiskLacksHidesARenewal() {
        Scenario scenario = Configuration.RESTORED_HOST.createScenario().withFeatures(Feature.STRICT_RESUMPTION);

        assertThat(searchAllStates("lost change", scenario, ALL_RULES).violation())
                .isEqualTo(Violation.HIDDEN_SAVE);
    }

    @ParameterizedTest
    @CsvSource({
        "ABC, ABC",
        "ABCD, BCDE",
        "ABCDE, ABCDE",
        "ABCDEFGH, ABCDEFGH",
        "ABCDEFGH, GHIJKLMN",
        "ABCDEFGH, IJKLMNOP"
    })
    void quorumsIntersectAsTheSmallSearchesAssume(String closest, String senior) {
        Quorums quorums = Quorums.createGroups(closest, senior);
        for (int mask = 0; mask <= quorums.memberMask(); mask++) {
            int others = ~mask & quorums.memberMask();
            assertThat(quorums.save().test(mask) && quorums.save().test(others))
                    .as("disjoint saves")
                    .isFalse();
            assertThat(quorums.wideSave().test(mask) && quorums.repairRead().test(others))
                    .as("a repair read that misses a wide save")
                    .isFalse();
            assertThat(quorums.confirmedClaim().test(mask) && !quorums.save().test(mask))
                    .as("a confirmed claim that is no save")
                    .isFalse();
            assertThat(quorums.confirmedSave().test(mask) && !quorums.wideSave().test(mask))
                    .as("a confirmed save that is not wide")
                    .isFalse();
        }
    }

    private static Set<Rule> omitRules(Rule first, Rule... others) {
        return EnumSet.complementOf(EnumSet.of(first, others));
    }

    private static Search.Result searchAllStates(String name, Scenario scenario, Set<Rule> rules) {
        Search.Result result = new Search(scenario, rules).searchAllStates();
        System.out.println(name + ": " + result);
        return result;
    }
}
