package net.redwater.netdb.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.redwater.netdb.core.overload.RedundancyBudget;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which spares a last relay asks once it knows the floodfills. Floodfill i has a round trip of 160 - 20 i ms. */
class TargetChoiceTest {
    private final ExchangeNetwork network = new ExchangeNetwork(8);
    private final byte[] record = network.generateBytes(700);
    private final Request lookup =
            new Request(network.createTargets(0), List.of(new Request.CompletionRule(0xff, 5)), 1, null, false, 3000);

    @BeforeEach
    void measureAllFloodfills() {
        network.links.setDelayFunction(
                datagram -> 80 - 10L * Math.max(findIndex(datagram.source()), findIndex(datagram.destination())));
        network.setHandler(8, request -> request.reply(ExchangeNetwork.PAYLOAD, record));
        for (int count = 0; count < 10; count++) {
            network.sendRelayed(new Request(network.createTargets(8), List.of(), 0, null, false, 3000));
        }
    }

    @Test
    void asksTheFastestQuorumAndOneMoreAndGetsTheRecordWithoutAPull() {
        Response response = sendLookup();

        assertThat(findQueriedIndexes()).containsExactlyInAnyOrder(2, 3, 4, 5, 6, 7);
        assertThat(response.replies().get(0).attachment()).isEqualTo(record);
        assertThat(network.links.getCapturedDatagrams()).hasSize(12);
        assertThat(network.getLatestDurationMillis()).isEqualTo(100);
    }

    @Test
    void exhaustedBudgetLeavesOneQueryToEachMemberOfAMinimalQuorum() {
        RedundancyBudget budget = network.relay.exchange().getLoadControl().getRedundancyBudget();
        while (budget.tryAcquire(1)) {}
        network.floodfills.get(6).exchange().registerHandler(RequestType.LOOKUP, request -> {});
        network.links.getCapturedDatagrams().clear();

        network.sendRelayed(new Request(lookup.targets(), lookup.rules(), 1, null, false, 110));

        assertThat(findQueriedIndexes()).containsExactlyInAnyOrder(3, 4, 5, 6, 7);
    }

    @Test
    void silentFloodfillIsAvoidedProbedEverLessOftenAndUsedOnceItRecovers() {
        ExchangeNetwork.Peer fastest = network.floodfills.get(7);
        fastest.exchange().registerHandler(RequestType.LOOKUP, request -> {});
        int queryCount = 0;
        for (int count = 0; count < 100; count++) {
            assertThat(sendLookup().replies()).hasSize(5).anyMatch(reply -> reply.attachment() != null);
            assertThat(network.getLatestDurationMillis()).isEqualTo(120);
            queryCount += findQueriedIndexes().contains(7) ? 1 : 0;
        }
        assertThat(queryCount).isEqualTo(3);

        network.setHandler(8, request -> request.reply(ExchangeNetwork.PAYLOAD, record));
        network.scheduler.advanceTime(30_000);
        sendLookup();

        assertThat(sendLookup().replies().get(0).floodfill()).isEqualTo(fastest.getContact());
    }

    @Test
    void firstLateTargetIsReplacedSoThatASecondCostsNoFurtherTimeout() {
        network.floodfills.get(7).exchange().registerHandler(RequestType.LOOKUP, request -> {});
        network.floodfills.get(2).exchange().registerHandler(RequestType.LOOKUP, request -> {});

        assertThat(sendLookup().replies()).hasSize(5);

        // Floodfill 2 is not late before 120 ms, and the fastest spare takes 140 ms.
        assertThat(network.getLatestDurationMillis()).isLessThan(120 + 140);
    }

    @Test
    void refusalThatLeavesAQuorumCausesNoFurtherQuery() {
        network.floodfills.get(6).exchange().registerHandler(RequestType.LOOKUP, IncomingRequest::shedHotKeyQuery);

        assertThat(sendLookup().replies()).hasSize(5);
        assertThat(findQueriedIndexes()).containsExactlyInAnyOrder(2, 3, 4, 5, 6, 7);
    }

    @Test
    void tokenThatARestartHasInvalidatedCostsOnePull() {
        network.restartFloodfill(7);
        network.setHandler(8, request -> request.reply(ExchangeNetwork.PAYLOAD, record));
        network.scheduler.advanceTime(ExchangeNetwork.START_MILLIS);

        assertThat(sendLookup().replies().get(0).attachment()).isEqualTo(record);
        assertThat(network.findDatagrams(DatagramType.PULL)).hasSize(1);
        sendLookup();
        assertThat(network.findDatagrams(DatagramType.PULL)).isEmpty();
    }

    @Test
    void lostFragmentOfAnUnaskedAttachmentIsPulledAlone() {
        byte[] largeRecord = network.generateBytes(4096);
        network.setHandler(8, request -> request.reply(ExchangeNetwork.PAYLOAD, largeRecord));
        network.links.setFilter(datagram -> datagram.getType() != DatagramType.ATTACHMENT
                || network.findDatagrams(DatagramType.ATTACHMENT).size() != 2);

        assertThat(sendLookup().replies().get(0).attachment()).isEqualTo(largeRecord);
        assertThat(network.findDatagrams(DatagramType.ATTACHMENT)).hasSize(5);
        assertThat(network.getLatestDurationMillis()).isEqualTo(100);
    }

    /** Compares the selection with all subsets, for two overlapping rules. */
    @Test
    void selectionIsTheSmallestAmongTheFastestQuorums() {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 200; trial++) {
            int overlap = random.nextInt(5);
            List<Request.CompletionRule> rules =
                    List.of(new Request.CompletionRule(0xf << (8 - overlap), 2), new Request.CompletionRule(0xff, 5));
            double[] costs = random.doubles(12 - overlap).toArray();
            Comparator<Integer> order = Comparator.<Integer>comparingDouble(mask -> IntStream.range(0, costs.length)
                            .mapToDouble(index -> (mask >> index & 1) * costs[index])
                            .max()
                            .orElseThrow())
                    .thenComparingInt(Integer::bitCount);
            int bestMask = IntStream.range(0, 1 << costs.length)
                    .filter(mask -> TargetSelection.areRulesMet(rules, mask))
                    .boxed()
                    .min(order)
                    .orElseThrow();

            int selectedMask = TargetSelection.selectTargets(rules, 0, 0, (1 << costs.length) - 1, costs, 0);

            assertThat(TargetSelection.areRulesMet(rules, selectedMask)).isTrue();
            assertThat(order.compare(selectedMask, bestMask)).isZero();
        }
    }

    @Test
    void targetOfBothRulesIsPreferredToFasterOnesUnlessItsRoundTripIsUnusual() {
        // Floodfills 0 and 1 serve both rules, and are the slowest with 160 and 140 ms.
        List<Request.CompletionRule> rules =
                List.of(new Request.CompletionRule(0b1100_0011, 1), new Request.CompletionRule(0b0011_1111, 1));
        Request request = new Request(lookup.targets(), rules, 1, null, false, 3000);
        network.links.getCapturedDatagrams().clear();

        network.sendRelayed(request);

        assertThat(findQueriedIndexes()).containsExactlyInAnyOrder(0, 1);
        double[] costs = {900, 140, 120, 100, 80, 60, 40, 20};
        assertThat(TargetSelection.selectTargets(rules, 1, 0, 0xff, costs, 200)).isEqualTo(0b1010_0010);
    }

    private Response sendLookup() {
        network.scheduler.advanceTime(100);
        network.links.getCapturedDatagrams().clear();
        return network.sendRelayed(lookup);
    }

    private List<Integer> findQueriedIndexes() {
        return network.findDatagrams(DatagramType.QUERY).stream()
                .map(datagram -> findIndex(datagram.destination()))
                .toList();
    }

    private int findIndex(Endpoint endpoint) {
        return network.floodfills.stream()
                .map(ExchangeNetwork.Peer::getEndpoint)
                .toList()
                .indexOf(endpoint);
    }
}
