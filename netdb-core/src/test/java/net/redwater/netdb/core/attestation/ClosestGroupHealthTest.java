package net.redwater.netdb.core.attestation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class ClosestGroupHealthTest {
    private final ReplicaGroups groups = new ReplicaGroups(createContacts(0), createContacts(8));
    private final ClosestGroupHealth health = new ClosestGroupHealth(new SplittableRandom(1));
    private long nowMillis;

    @Test
    void groupThatPassesFourOfFiveProbesStaysFailing() {
        health.recordBatch(groups, Set.copyOf(groups.senior()), nowMillis);

        for (int index = 1; index <= 50; index++) {
            nowMillis += 60_000;
            runProbe(index % 5 != 0);
            assertThat(health.isFailing()).isTrue();
        }
    }

    @Test
    void recoveredGroupIsProbedByConsecutiveBatchesWithoutABackoff() {
        health.recordBatch(groups, Set.copyOf(groups.senior()), nowMillis);
        assertThat(health.acquireProbe(nowMillis)).isFalse();
        nowMillis += 2000;

        IntStream.range(0, 5).forEach(index -> runProbe(true));

        assertThat(health.isFailing()).isFalse();
    }

    private void runProbe(boolean passes) {
        assertThat(health.acquireProbe(nowMillis)).isTrue();
        assertThat(health.acquireProbe(nowMillis)).as("second concurrent probe").isFalse();
        health.recordProbe(groups, passes ? Set.copyOf(groups.closest()) : Set.of(), nowMillis);
    }

    private static List<Contact> createContacts(int firstPosition) {
        return IntStream.range(firstPosition, firstPosition + 8)
                .mapToObj(position ->
                        new Contact(new RecordKey(position, 0, 0, 0), new byte[32], new Endpoint(0, position, 1)))
                .toList();
    }
}
