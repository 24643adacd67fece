package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.floodfill.StoreLimits;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.router.monitoring.OperationMetrics;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Successive owners of one service on one router. It is in this module because it needs the simulator's virtual time. */
class PublisherTableTest {
    private static final int HOST_INDEX = 20;

    private Scheduler hostScheduler;
    private boolean droppingStores;
    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .customizer(new NodeCustomizer() {
                @Override
                public Interceptors createInterceptors(int routerIndex, Environment environment) {
                    if (routerIndex == HOST_INDEX) {
                        hostScheduler = environment.scheduler();
                    }
                    return new Interceptors() {
                        @Override
                        public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                            return request -> {
                                if (type != RequestType.STORE || !droppingStores) {
                                    handler.handleRequest(request);
                                }
                            };
                        }
                    };
                }
            })
            .start();
    private final SimulatedRouter host = network.getRouter(HOST_INDEX);
    private PublisherTable table = createTable();
    private final ServiceIdentity master = network.createService();
    private final ServiceRecord record = network.createRecord();
    private final List<PublishResult> results = new ArrayList<>();

    @Test
    void callsThatAwaitAVerifiedClockAreSignedInOrder() {
        network.partitionRouters(List.of(host));
        host.start();
        table = createTable();
        List<ServiceIdentity> services =
                Stream.generate(network::createService).limit(8).toList();
        for (ServiceIdentity service : services) {
            ServicePublisher first = createPublisher(service);
            first.withdraw(HostRole.PRIMARY, result -> {});
            first.close();
            network.advanceTime(53);
            createPublisher(service).keepAlive(record, HostRole.PRIMARY, ReaderPolicy.WIDEN, results::add);
        }

        network.removePartitions();
        network.advanceTime(15_000);

        assertThat(results).hasSize(8).hasOnlyElementsOfType(PublishResult.Saved.class);
        assertThat(services)
                .map(service -> network.getRouter(22).lookup(service.address()))
                .hasOnlyElementsOfType(OperationResult.Found.class);
    }

    @ParameterizedTest(name = "the withdrawal has a delegated key: {0}")
    @ValueSource(booleans = {false, true})
    void delayedWithdrawalDoesNotSupersedeTheNextPublication(boolean delegated) {
        Instant now = Instant.ofEpochMilli(network.getTimeMillis());
        ServicePublisher first = createPublisher(
                delegated ? master.delegate(network.getCrypto(), now, now.plusSeconds(86_400)) : master);
        droppingStores = true;
        first.withdraw(HostRole.PRIMARY, result -> {});
        first.close();
        network.advanceTime(3500);

        droppingStores = false;
        createPublisher(master).keepAlive(record, HostRole.PRIMARY, ReaderPolicy.WIDEN, results::add);
        network.advanceTime(15_000);

        assertThat(results).singleElement().isInstanceOf(PublishResult.Saved.class);
        assertThat(lookupService()).isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void withdrawalOfAnEndedPublicationSignsAboveAnotherHostsRecordWithoutCountingAsAService() {
        SimulatedRouter otherHost = network.getRouter(21);
        Instant issuedAt = Instant.ofEpochMilli(network.getTimeMillis() + 30_000);
        assertThat(otherHost.publish(
                        master.delegate(network.getCrypto(), issuedAt, issuedAt.plusSeconds(86_400)), record))
                .isInstanceOf(OperationResult.Saved.class);
        network.advanceTime(3000);
        ServicePublisher publisher = createPublisher(master);

        publisher.withdraw(HostRole.PRIMARY, results::add);
        publisher.close();

        assertThat(table.countServices()).isZero();
        network.advanceTime(10_000);
        assertThat(results).singleElement().isInstanceOf(PublishResult.Saved.class);
        assertThat(lookupService()).isInstanceOf(OperationResult.NotFound.class);
    }

    @Test
    void rejectedCallOfARetiredKeyLeavesTheCurrentKeysCallRunning() {
        Instant now = Instant.ofEpochMilli(network.getTimeMillis());
        ServiceIdentity retiredKey = master.delegate(network.getCrypto(), now.minusSeconds(5), now.plusSeconds(86_400));
        ServiceIdentity currentKey = master.delegate(network.getCrypto(), now, now.plusSeconds(86_400));
        assertThat(network.getRouter(21).publish(currentKey, network.createRecord()))
                .isInstanceOf(OperationResult.Saved.class);

        createPublisher(currentKey).publishOnce(record, ReaderPolicy.KEEP_RESTRICTION, results::add);
        createPublisher(retiredKey).publishOnce(network.createRecord(), ReaderPolicy.KEEP_RESTRICTION, result -> {});
        network.advanceTime(10_000);

        assertThat(results).singleElement().isInstanceOf(PublishResult.Saved.class);
        assertThat(((OperationResult.Found) lookupService()).body()).isEqualTo(record);
    }

    @ParameterizedTest(name = "closed meanwhile: {0}")
    @ValueSource(booleans = {false, true})
    void publicationThatMeetsTheLimitOfRecentServicesStartsLater(boolean closed) {
        for (int count = 0; count < PublisherTable.MAX_SERVICE_COUNT; count++) {
            ServiceIdentity service = network.createService();
            table.acquirePublisher(service);
            table.releasePublisher(service);
        }
        ServicePublisher publisher = createPublisher(master);

        publisher.keepAlive(record, HostRole.PRIMARY, ReaderPolicy.KEEP_RESTRICTION, results::add);
        if (closed) {
            publisher.close();
        }
        network.advanceTime(45_000);

        assertThat(results).singleElement().isInstanceOf(Failure.Busy.class);
        assertThat(lookupService()).isInstanceOf(closed ? OperationResult.NotFound.class : OperationResult.Found.class);
    }

    @Test
    void serviceBeyondTheLimitIsRejected() {
        for (int count = 0; count < PublisherTable.MAX_SERVICE_COUNT; count++) {
            ServiceIdentity service = network.createService();
            assertThat(table.findConflict(service)).isEmpty();
            table.acquirePublisher(service);
        }

        createPublisher(master).keepAlive(record, HostRole.PRIMARY, ReaderPolicy.KEEP_RESTRICTION, results::add);

        assertThat(results)
                .singleElement()
                .isInstanceOfSatisfying(
                        Failure.Rejected.class,
                        rejected -> assertThat(rejected.message()).contains("12000"));
        assertThat(table.countServices()).isEqualTo(PublisherTable.MAX_SERVICE_COUNT);
    }

    @Test
    void defaultHeapHoldsTheLimitOfSmallRecords() {
        for (int count = 0; count < PublisherTable.MAX_SERVICE_COUNT; count++) {
            ServiceIdentity service = network.createService();
            assertThat(table.findHeapShortage(service, record)).isEmpty();
            table.reserveHeap(service, record);
        }
    }

    @Test
    void recordThatTheHeapCannotHoldIsRejectedUntilAnotherServiceEnds() {
        table = new PublisherTable(host.getNode()::createPublisher, hostScheduler, 100_000);
        ServiceRecord largeRecord = new ServiceRecord(record.entryPoints(), Map.of("padding", "x".repeat(3700)));
        ServicePublisher other = createPublisher(network.createService());
        ServicePublisher publisher = createPublisher(master);
        other.keepAlive(largeRecord, HostRole.PRIMARY, ReaderPolicy.KEEP_RESTRICTION, result -> {});
        publisher.keepAlive(record, HostRole.PRIMARY, ReaderPolicy.KEEP_RESTRICTION, result -> {});

        publisher.keepAlive(largeRecord, HostRole.PRIMARY, ReaderPolicy.KEEP_RESTRICTION, results::add);
        network.advanceTime(10_000);

        assertThat(results)
                .singleElement()
                .isInstanceOfSatisfying(
                        Failure.Rejected.class,
                        rejected -> assertThat(rejected.message()).contains("-Xmx"));
        assertThat(((OperationResult.Found) lookupService()).body()).isEqualTo(record);

        other.close();
        publisher.keepAlive(largeRecord, HostRole.PRIMARY, ReaderPolicy.KEEP_RESTRICTION, result -> {});
        network.advanceTime(10_000);

        assertThat(((OperationResult.Found) lookupService()).body()).isEqualTo(largeRecord);
    }

    private PublisherTable createTable() {
        return new PublisherTable(host.getNode()::createPublisher, hostScheduler, StoreLimits.DEFAULT_HEAP_BYTES);
    }

    private OperationResult lookupService() {
        return network.getRouter(22).lookup(master.address());
    }

    private ServicePublisher createPublisher(ServiceIdentity key) {
        return new ServicePublisher(
                table,
                host.getNode().getClock(),
                network.getDefinition().parameters(),
                new OperationMetrics(),
                key,
                PublicationObserver.NONE);
    }
}
