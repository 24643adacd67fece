package net.redwater.netdb.testbed.attack;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import org.junit.jupiter.api.Test;

class ColludingRelaysTest {
    @Test
    void sybilsWithFivePercentOfTheRelaysNeitherHideNorShadowAService() {
        AttackScenario scenario = AttackScenario.create(1).withSybils(8, MisbehaviorMode.STALE, SybilAge.AGED);
        ColludingRelays relays = new ColludingRelays(scenario.toScenario(), 5, ColludingRelays.FalseReport.SILENT);

        AttackResult result = scenario.simulate(relays);

        assertThat((double) relays.countTunnels(2) / relays.countTunnels()).isBetween(0.02, 0.1);
        assertThat(result)
                .returns(0L, AttackResult::violationCount)
                .returns(0L, AttackResult::failedCount)
                .returns(0L, AttackResult::staleCount);
    }
}
