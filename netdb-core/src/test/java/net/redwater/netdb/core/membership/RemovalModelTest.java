package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import net.redwater.netdb.core.membership.RemovalModel.Rule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RemovalModelTest {
    @Test
    void noMemberIsRemovedWhileItServes() {
        RemovalModel.Result result = new RemovalModel(EnumSet.allOf(Rule.class)).search();

        System.out.println(result.stateCount() + " states");
        assertThat(result.counterexample()).isEmpty();
        assertThat(result.canRemove()).isTrue();
        assertThat(result.canServeAfterPreparation()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void removalIsUnsafeWithoutTheRule(Rule rule) {
        RemovalModel.Result result = new RemovalModel(EnumSet.complementOf(EnumSet.of(rule))).search();

        System.out.println(rule + ": " + result.counterexample());
        assertThat(result.counterexample()).isNotEmpty();
    }
}
