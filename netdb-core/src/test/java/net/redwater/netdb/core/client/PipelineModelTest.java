package net.redwater.netdb.core.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * R6 accepts a weak read after responses through 2 or 4 tunnels. Hostile last relays choose when they respond, so that time must not
 * decide which tunnels those are. The model enumerates every order of the pipelined responses, and every set of lost ones.
 */
class PipelineModelTest {
    private static final int ATTEMPT_COUNT = 4;

    @Test
    void responsesCountInTheOrderOfSequentialAttempts() {
        List<List<Integer>> arrivalOrders = new ArrayList<>();
        addArrivalOrders(List.of(), arrivalOrders);
        assertThat(arrivalOrders).hasSize(65);

        for (List<Integer> arrivalOrder : arrivalOrders) {
            assertThat(getDeliveryOrder(arrivalOrder))
                    .as("arrival order %s", arrivalOrder)
                    .isEqualTo(arrivalOrder.stream().sorted().toList());
        }
    }

    @Test
    void responseToAnOverdueAttemptCountsAtOnce() {
        AttemptPipeline pipeline = new AttemptPipeline();
        List<Integer> deliveryOrder = new ArrayList<>();
        pipeline.addAttempt(false);
        pipeline.addAttempt(true);
        pipeline.awaitNextAttempt();

        pipeline.deliverResponse(0, () -> deliveryOrder.add(0));

        assertThat(deliveryOrder).containsExactly(0);
    }

    /** An attempt that is not in {@code arrivalOrder} is lost, and becomes overdue after all others have responded. */
    private static List<Integer> getDeliveryOrder(List<Integer> arrivalOrder) {
        AttemptPipeline pipeline = new AttemptPipeline();
        IntStream.range(0, ATTEMPT_COUNT).forEach(index -> pipeline.addAttempt(index > 0));
        List<Integer> deliveryOrder = new ArrayList<>();
        for (int index : arrivalOrder) {
            pipeline.deliverResponse(index, () -> {
                deliveryOrder.add(index);
                if (pipeline.hasNextAttempt()) {
                    pipeline.awaitNextAttempt();
                }
            });
        }
        while (pipeline.hasNextAttempt()) {
            pipeline.awaitNextAttempt();
        }
        return deliveryOrder;
    }

    private static void addArrivalOrders(List<Integer> prefix, List<List<Integer>> arrivalOrders) {
        arrivalOrders.add(prefix);
        for (int index = 0; index < ATTEMPT_COUNT; index++) {
            if (!prefix.contains(index)) {
                List<Integer> longer = new ArrayList<>(prefix);
                longer.add(index);
                addArrivalOrders(longer, arrivalOrders);
            }
        }
    }
}
