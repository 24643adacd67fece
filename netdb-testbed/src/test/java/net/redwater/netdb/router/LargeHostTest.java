package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import org.junit.jupiter.api.Test;

/**
 * One router with many services, on links of 20 to 200 ms with 0.5% loss. {@code -Dnetdb.test.host_service_count=10000} gives the figures of
 * docs/performance.md.
 */
class LargeHostTest {
    private static final int SERVICE_COUNT = Integer.getInteger("netdb.test.host_service_count", 600);
    private static final long TIMEOUT_MILLIS = 120_000;

    private final SimulatedRegistry.Customizer customizer = new SimulatedRegistry.Customizer();
    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(Math.max(12, SERVICE_COUNT / 100))
            .relayCount(Math.max(12, SERVICE_COUNT / 100))
            .lossPercent(0.5)
            .customizer(customizer)
            .start();
    private final SimulatedRegistry host = customizer.addHost(network);
    private final List<ServiceRegistration> registrations = Stream.generate(
                    () -> new ServiceRegistration(network.createService(), network.createRecord()))
            .limit(SERVICE_COUNT)
            .toList();
    private final List<ServiceAddress> addresses = registrations.stream()
            .map(registration -> registration.service().address())
            .toList();

    @Test
    void servicesAreRegisteredRenewedRestoredAfterALapseAndWithdrawn() {
        List<Integer> reportedIndexes = new ArrayList<>();
        assertThat(awaitBatch(
                        "registration",
                        host.getServices().registerAll(registrations, (index, result) -> reportedIndexes.add(index))))
                .hasSize(SERVICE_COUNT)
                .hasOnlyElementsOfType(PublishResult.Saved.class);
        assertThat(reportedIndexes.stream().sorted())
                .isEqualTo(IntStream.range(0, SERVICE_COUNT).boxed().toList());

        long lifetimeMillis = network.getDefinition().parameters().serviceLifetimeMillis();
        for (long millis = 0; millis < lifetimeMillis; millis += 5000) {
            network.advanceTime(5000);
            assertThat(countSavedServices()).as("live services").isEqualTo(SERVICE_COUNT);
        }

        host.getRouter().crash();
        network.advanceTime(lifetimeMillis + 5000);
        long restartMillis = network.getTimeMillis();
        host.start();
        while (countSavedServices() < SERVICE_COUNT && network.getTimeMillis() - restartMillis < TIMEOUT_MILLIS) {
            network.advanceTime(1000);
        }
        printDuration("restart", restartMillis);
        assertThat(countSavedServices()).as("services after the restart").isEqualTo(SERVICE_COUNT);
        assertThat(host.getFailureCount()).as("failed publishes").isLessThanOrEqualTo(SERVICE_COUNT / 100);
        assertThat(lookupAllServices())
                .map(result -> result instanceof OperationResult.Found found ? found.body() : result)
                .isEqualTo(
                        registrations.stream().map(ServiceRegistration::record).toList());

        assertThat(awaitBatch("withdrawal", host.getServices().unregisterAll(addresses, (index, result) -> {})))
                .map(Optional::orElseThrow)
                .hasOnlyElementsOfType(PublishResult.Saved.class);
        assertThat(lookupAllServices()).hasOnlyElementsOfType(OperationResult.NotFound.class);
    }

    @Test
    void cancelledBatchStartsNoFurtherRegistration() {
        CompletableFuture<?> batch = host.getServices().registerAll(registrations, (index, result) -> {});
        int startedCount = host.getServices().list().join().size();

        batch.cancel(false);
        network.advanceTime(20_000);

        assertThat(startedCount).isBetween(1, SERVICE_COUNT - 1);
        assertThat(host.getServices().list().join()).hasSize(startedCount);
    }

    @Test
    void closedRouterEndsTheBatchWithAResultForEachService() {
        CompletableFuture<List<PublishResult>> batch =
                host.getServices().registerAll(registrations, (index, result) -> {});
        network.runUntil(() -> countSavedServices() > 0, 10_000);

        host.close();

        assertThat(batch.getNow(List.of()))
                .hasSize(SERVICE_COUNT)
                .hasAtLeastOneElementOfType(PublishResult.Saved.class)
                .endsWith(CallDispatcher.CLOSED);
    }

    private <R> List<R> awaitBatch(String name, CompletableFuture<List<R>> batch) {
        long startMillis = network.getTimeMillis();
        network.runUntil(batch::isDone, TIMEOUT_MILLIS);
        printDuration(name, startMillis);
        return batch.join();
    }

    private void printDuration(String name, long startMillis) {
        System.out.println(name + " of " + SERVICE_COUNT + " services: " + (network.getTimeMillis() - startMillis)
                + " ms; failed publishes so far: " + host.getFailureCount());
    }

    private long countSavedServices() {
        return host.getServices().list().join().stream()
                .filter(service -> service.lastResult().orElse(null) instanceof PublishResult.Saved)
                .count();
    }

    private List<OperationResult> lookupAllServices() {
        OperationResult[] results = new OperationResult[SERVICE_COUNT];
        for (int index = 0; index < SERVICE_COUNT; index++) {
            int resultIndex = index;
            network.getRouter(0).getClient().lookup(addresses.get(index), result -> results[resultIndex] = result);
            network.advanceTime(10);
        }
        network.advanceTime(10_000);
        return List.of(results);
    }
}
