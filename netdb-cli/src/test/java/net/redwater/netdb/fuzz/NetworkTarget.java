package net.redwater.netdb.fuzz;

import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;

/**
 * Runs a workload on a new simulated network while an {@link Injector} is active. No exception may escape from a router,
 * and afterwards every router must find a newly published record, except for {@link Injector#isExpectedFailure}.
 */
record NetworkTarget(Supplier<Injector> injectorFactory) implements FuzzTarget {
    private static final int FLOODFILL_COUNT = 6;
    private static final int RELAY_COUNT = 4;
    private static final int SEED_INPUT_COUNT = 16;
    private static final int INPUT_BYTES = 4096;
    private static final long STEP_MILLIS = 2000;

    static byte[] generateInput(long seed) {
        byte[] input = new byte[INPUT_BYTES];
        new SplittableRandom(seed).nextBytes(input);
        return input;
    }

    @Override
    public void checkInput(byte[] input) {
        Injector injector = injectorFactory.get();
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(FLOODFILL_COUNT)
                .relayCount(RELAY_COUNT)
                .customizer(injector)
                .start();
        // The workload publishes with the master key. This record puts a delegation and a client envelope into the
        // traffic.
        ServiceIdentity service = network.createService();
        Instant now = Instant.ofEpochMilli(network.getTimeMillis());
        network.getRouter(FLOODFILL_COUNT)
                .publish(
                        service.delegate(network.getCrypto(), now, now.plusSeconds(3600)),
                        network.createRecord().withAuthorizedClients(List.of()));
        network.getRouter(Injector.FAULTY_ROUTER_INDEX).lookup(service.address());

        injector.start(input);
        runWorkload(network, service, injector);
        injector.stop();

        network.runUntilHealthy();
        assertLookupsSucceed(network, injector);
    }

    @Override
    public List<byte[]> createSeedInputs() {
        return LongStream.range(0, SEED_INPUT_COUNT)
                .mapToObj(NetworkTarget::generateInput)
                .toList();
    }

    /** A join and two restarts add table downloads, announcements, dial-backs, builds and catch-up to the traffic. */
    private static void runWorkload(SimulatedNetwork network, ServiceIdentity service, Injector injector) {
        SimulatedRouter faultyRouter = network.getRouter(Injector.FAULTY_ROUTER_INDEX);
        SimulatedRouter erasedFloodfill = network.getRouter(FLOODFILL_COUNT - 1);
        erasedFloodfill.eraseDisk();
        for (SimulatedRouter router :
                List.of(erasedFloodfill, network.addRouter(Reachability.UNKNOWN, FloodfillMode.ON), faultyRouter)) {
            router.start();
            faultyRouter.getPublisher(service).publish(network.createRecord(), result -> {});
            network.getRouters().stream()
                    .filter(SimulatedRouter::isActive)
                    .forEach(reader -> reader.getClient().lookup(service.address(), result -> {}));
            network.advanceTime(STEP_MILLIS);
            injector.injectInput(network);
            network.advanceTime(STEP_MILLIS);
        }
    }

    private static void assertLookupsSucceed(SimulatedNetwork network, Injector injector) {
        ServiceIdentity service = network.createService();
        network.getRouter(FLOODFILL_COUNT).publish(service, network.createRecord());
        for (SimulatedRouter router : network.getRouters()) {
            OperationResult result = router.lookup(service.address());
            boolean isExpectedFailure = result instanceof OperationResult.Unavailable unavailable
                    && injector.isExpectedFailure(router, unavailable);
            if (!(result instanceof OperationResult.Found) && !isExpectedFailure) {
                throw new AssertionError("lookup by " + router + " returned " + result);
            }
        }
    }
}
