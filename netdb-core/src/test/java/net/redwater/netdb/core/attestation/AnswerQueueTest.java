package net.redwater.netdb.core.attestation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import org.junit.jupiter.api.Test;

class AnswerQueueTest {
    private static final int ANSWER_MILLIS = 10;
    private static final ProxyQuery QUERY =
            new ProxyQuery(new RoutingKey(1, 2), new byte[ProxyQuery.NONCE_BYTES], VersionStamp.NONE, 100);

    private final InMemoryNetwork network = new InMemoryNetwork(1, new TestRecords("service").crypto);
    private final Environment environment = network.addHost().getEnvironment();
    private final LeakyBucket uplink = new LeakyBucket(1, getNowMillis());
    private final ProxyBudget budget = new ProxyBudget(environment.clock(), new KeyCapacity(() -> 128_000));
    private final AnswerQueue queue = new AnswerQueue(environment, budget, () -> uplink.getLevel(getNowMillis()));
    private final List<Double> uplinkDelaysAtSend = new ArrayList<>();

    @Test
    void batchUsesTheWholeUplinkWithoutBuildingAQueue() {
        addAnswers(50);
        advanceTime(50 * ANSWER_MILLIS);

        assertThat(uplinkDelaysAtSend).hasSize(50).allMatch(millis -> millis <= AnswerQueue.MAX_UPLINK_DELAY_MILLIS);
    }

    @Test
    void otherTrafficDelaysAnswersAndReducesAdmission() {
        addAnswers(1);
        uplink.addAmount(1000, getNowMillis());
        advanceTime(500);

        assertThat(uplinkDelaysAtSend).isEmpty();
        assertThat(budget.acquireQuery(QUERY, 0)).isFalse();

        advanceTime(500);
        assertThat(uplinkDelaysAtSend).hasSize(1);
        assertThat(budget.acquireQuery(QUERY, 0)).isTrue();
    }

    @Test
    void answersWhoseQueriesHaveTimedOutAreDropped() {
        addAnswers(5);
        uplink.addAmount(3500, getNowMillis());
        advanceTime(2000);
        addAnswers(1);
        advanceTime(2000);

        assertThat(uplinkDelaysAtSend).hasSize(1);
    }

    private void addAnswers(int answerCount) {
        for (int index = 0; index < answerCount; index++) {
            queue.addAnswer(getNowMillis(), () -> {
                uplinkDelaysAtSend.add(uplink.getLevel(getNowMillis()));
                uplink.addAmount(ANSWER_MILLIS, getNowMillis());
            });
        }
    }

    private void advanceTime(long millis) {
        network.getScheduler().advanceTime(millis);
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
