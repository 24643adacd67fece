package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.fail;

import java.util.HashMap;
import java.util.Map;
import net.redwater.netdb.core.client.ClientLimits;
import net.redwater.netdb.core.floodfill.StoreLimits;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.router.monitoring.OperationMetrics;
import net.redwater.netdb.router.storage.ErasableStorage;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;

/** The {@link ServiceRegistry} of a simulated router, for any number of services. */
final class SimulatedRegistry {
    /** Must be the customizer of the network. */
    static final class Customizer implements NodeCustomizer {
        private final Map<Integer, Environment> environments = new HashMap<>();

        @Override
        public Environment customizeEnvironment(int routerIndex, Environment environment) {
            environments.put(routerIndex, environment);
            return environment;
        }

        /** Starts a new router, and returns once it is healthy. */
        SimulatedRegistry addHost(SimulatedNetwork network) {
            SimulatedRegistry host = new SimulatedRegistry(
                    this,
                    network.addRouter(Reachability.FIREWALLED, FloodfillMode.OFF),
                    network.getDefinition().parameters());
            host.start();
            network.runUntilHealthy();
            return host;
        }
    }

    private final Customizer customizer;
    private final SimulatedRouter router;
    private final NetworkParameters parameters;
    private final SimulatedStateDatabase database = new SimulatedStateDatabase();
    private CallDispatcher dispatcher;
    private ServiceRegistry services;
    private int failureCount;
    private int supersededCount;

    private SimulatedRegistry(Customizer customizer, SimulatedRouter router, NetworkParameters parameters) {
        this.customizer = customizer;
        this.router = router;
        this.parameters = parameters;
    }

    void start() {
        router.start();
        RouterNode node = router.getNode();
        Environment environment = customizer.environments.get(router.getIndex());
        Scheduler scheduler = environment.scheduler();
        ErasableStorage storage = database.openNamespace("registry", scheduler);
        PublisherTable publishers =
                new PublisherTable(node::createPublisher, scheduler, StoreLimits.DEFAULT_HEAP_BYTES);
        OperationMetrics metrics = new OperationMetrics();
        dispatcher = new CallDispatcher(Runnable::run, SimulatedServiceHost.CALLBACK_POOL, ClientLimits.DEFAULT);
        services = new ServiceRegistry(
                dispatcher,
                node.getClock(),
                scheduler,
                parameters,
                new DurabilityGate(scheduler, callback -> storage.flush(RegistrationStore.TABLE, callback)),
                new RegistrationStore(storage, environment.crypto(), () -> fail("a registration is damaged")),
                (service, observer) -> new ServicePublisher(
                        publishers, node.getClock(), parameters, metrics, service, countResults(observer)));
        services.start();
    }

    void close() {
        router.crash();
        dispatcher.close();
    }

    SimulatedRouter getRouter() {
        return router;
    }

    ServiceRegistry getServices() {
        return services;
    }

    /** Counts the results of all publishes, retries and renewals included. */
    int getFailureCount() {
        return failureCount;
    }

    int getSupersededCount() {
        return supersededCount;
    }

    private PublicationObserver countResults(PublicationObserver observer) {
        return new PublicationObserver() {
            @Override
            public void handleResult(PublishResult result) {
                failureCount += result instanceof Failure ? 1 : 0;
                supersededCount += result instanceof PublishResult.Superseded ? 1 : 0;
                observer.handleResult(result);
            }
        };
    }
}
