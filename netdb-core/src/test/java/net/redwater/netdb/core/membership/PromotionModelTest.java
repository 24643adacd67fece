package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import net.redwater.netdb.core.membership.PromotionModel.Rule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PromotionModelTest {
    @Test
    void noSideServesAfterItsRemovalAcrossPromotions() {
        PromotionModel.Result result = new PromotionModel(EnumSet.allOf(Rule.class)).search();

        System.out.println(result.stateCount() + " states");
        assertThat(result.counterexample()).isEmpty();
        assertThat(result.removesMostMembers()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void promotionIsUnsafeWithoutTheRule(Rule rule) {
        PromotionModel.Result result = new PromotionModel(EnumSet.complementOf(EnumSet.of(rule))).search();

        System.out.println(rule + ": " + result.counterexample());
        assertThat(result.counterexample()).isNotEmpty();
    }
}
