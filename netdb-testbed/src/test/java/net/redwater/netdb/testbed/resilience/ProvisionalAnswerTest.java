package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.FailureRate;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls after a restart of the network during which one floodfill was unreachable. */
class ProvisionalAnswerTest {
    private static final int FLOODFILL_COUNT = 4;
    private static final int HOST_INDEX = 15;

    /** Pairs of sender index and destination, between which every datagram is lost. */
    private final Set<Map.Entry<Integer, Endpoint>> failedLinks = new HashSet<>();

    private final Map<Integer, TunnelPool> latestPoolsByRouterIndex = new HashMap<>();

    /** A proof makes all lookups UNAVAILABLE, so the tests of the readers' search would pass without any search. */
    private boolean deliversProofs;

    @Test
    void firstPublishesAreSavedOnSlowLinksWhileOneFloodfillIsDown() {
        SimulatedNetwork network = startNetwork(400, 400);
        List<SimulatedRouter> floodfills = network.getRouters().subList(0, FLOODFILL_COUNT);
        floodfills.forEach(SimulatedRouter::crash);
        floodfills.subList(1, FLOODFILL_COUNT).forEach(SimulatedRouter::start);
        network.advanceTime(35_000);

        for (int index = 0; index < 3; index++) {
            OperationResult result = network.awaitResult(callback -> network.getRouter(HOST_INDEX)
                    .getPublisher(network.createService())
                    .publishService(network.createRecord(), ReaderPolicy.KEEP_RESTRICTION, callback));
            assertThat(result).as("first publish after the restart").isInstanceOf(OperationResult.Saved.class);
        }
    }

    @Test
    void readerAsksTheLastHolderThroughItsFirstTunnelToo() {
        RestoredNetwork restored = restoreAllButOneFloodfill();

        // The lookups of 3 readers end before the other floodfills remove the holder.
        assertFirstTunnelsSuffice(restored, restored.getReaders().subList(0, 3));
    }

    /** 1 of 12 salts fails, as what remains of bug 470. Without pipelined attempts, 7 of 8 do. */
    @Test
    @FailureRate(runCount = 8, maxFailureCount = 4, failure = "lookup with one last relay that reaches the holder")
    void readerOnSlowLinksAsksTheLastHolderThroughEveryTunnel() {
        RestoredNetwork restored = restoreAllButOneFloodfill(startNetwork(400, 400));

        // One lookup each by 4 readers ends before the other floodfills remove the holder.
        assertFirstTunnelsSuffice(
                new RestoredNetwork(restored.network, restored.services.subList(0, 1), restored.secondBody),
                restored.getReaders().subList(0, 4));
    }

    /** Leaves only the last relay of each reader's first tunnel with a link to the holder, if that tunnel may ask it. */
    private void assertFirstTunnelsSuffice(RestoredNetwork restored, List<SimulatedRouter> readers) {
        for (SimulatedRouter reader : readers) {
            RecordKey lastRelayKey = getLastRelayKeys(reader).get(0);
            List<SimulatedRouter> otherLastRelays = restored.network.getRouters().stream()
                    .filter(router -> getLastRelayKeys(reader)
                            .contains(router.getIdentity().key()))
                    .filter(router -> !router.getIdentity().key().equals(lastRelayKey))
                    .toList();
            List<RecordKey> firstPath = latestPoolsByRouterIndex
                    .get(reader.getIndex())
                    .getTunnels()
                    .get(0)
                    .getRelayKeys();
            if (restored.isRelay(lastRelayKey)
                    && !firstPath.contains(restored.getHolder().getIdentity().key())) {
                Set<Map.Entry<Integer, Endpoint>> previousLinks = Set.copyOf(failedLinks);
                failLinks(restored.getHolder(), otherLastRelays);
                restored.assertNoStaleAnswer(reader, "lookup with one last relay that reaches the holder");
                failedLinks.retainAll(previousLinks);
            }
        }
    }

    @ParameterizedTest(name = "the first loses its disk: {0}")
    @ValueSource(booleans = {false, true})
    void restartsOfSingleReplicasKeepAnswersProvisional(boolean isDiskErased) {
        RestoredNetwork restored = restoreAllButOneFloodfill();
        for (SimulatedRouter replica : restored.network.getRouters().subList(1, FLOODFILL_COUNT)) {
            replica.crash();
            if (isDiskErased && replica.getIndex() == 1) {
                replica.eraseDisk();
            }
            replica.start();
            restored.network.advanceTime(8000);
        }

        for (SimulatedRouter reader : restored.getReaders()) {
            if (getLastRelayKeys(reader).stream().filter(restored::isRelay).count() >= 3) {
                restored.assertNoStaleAnswer(reader, "lookup after the single restarts");
            }
        }
    }

    @ParameterizedTest(name = "links with a round trip of {0} ms")
    @ValueSource(ints = {4, 400})
    void removalOfTheLastHolderGivesNoStaleAnswer(int rttMillis) {
        deliversProofs = true;
        RestoredNetwork restored = restoreAllButOneFloodfill(startNetwork(rttMillis / 2, rttMillis));
        SimulatedRouter reader = restored.getReaders().get(0);
        restored.network.runUntil(
                () -> reader.getNode().getMembership().getTable().size() < FLOODFILL_COUNT, 180_000);
        restored.network.advanceTime(10_000);

        restored.assertNoStaleAnswer(reader, "lookup after the removal of the holder");
    }

    @Test
    @KnownIssue(bug = "1073", failure = "lookup after the return of the holder")
    void holderThatLosesItsLinksAtTheSaveGivesNoStaleAnswerAfterItsReturn() {
        deliversProofs = true;
        // Among 8 floodfills, the holder is the observer of few others.
        int floodfillCount = 8;
        SimulatedNetwork network = startNetwork(floodfillCount, 2, 4);
        SimulatedRouter host = network.getRouter(floodfillCount);
        List<SimulatedRouter> replicas = network.getRouters().subList(1, floodfillCount);
        ServiceIdentity service = network.createService();
        assertSaved(host, service, network.createRecord());
        network.advanceTime(45_000);
        List<Integer> backupIds =
                replicas.stream().map(SimulatedRouter::createBackup).toList();
        RestoredNetwork restored = new RestoredNetwork(network, List.of(service), network.createRecord());
        assertSaved(host, service, restored.secondBody);
        host.crash();
        failLinks(restored.getHolder(), replicas);
        for (int index = 0; index < replicas.size(); index++) {
            replicas.get(index).restoreBackup(backupIds.get(index));
        }
        replicas.forEach(SimulatedRouter::start);
        SimulatedRouter reader = network.getRouter(floodfillCount + 1);
        network.runUntil(() -> reader.getNode().getMembership().getTable().size() < floodfillCount, 180_000);
        failedLinks.clear();
        network.advanceTime(10_000);

        restored.assertNoStaleAnswer(reader, "lookup after the return of the holder");
    }

    private RestoredNetwork restoreAllButOneFloodfill() {
        return restoreAllButOneFloodfill(startNetwork(2, 4));
    }

    /** The first floodfill is the only holder of each service's second version, and has no link to the other floodfills. */
    private RestoredNetwork restoreAllButOneFloodfill(SimulatedNetwork network) {
        SimulatedRouter host = network.getRouter(HOST_INDEX);
        List<SimulatedRouter> replicas = network.getRouters().subList(1, FLOODFILL_COUNT);
        List<ServiceIdentity> services =
                Stream.generate(network::createService).limit(8).toList();
        services.forEach(service -> assertSaved(host, service, network.createRecord()));
        network.advanceTime(45_000);
        List<Integer> backupIds =
                replicas.stream().map(SimulatedRouter::createBackup).toList();
        ServiceRecord secondBody = network.createRecord();
        services.forEach(service -> assertSaved(host, service, secondBody));
        network.advanceTime(2000);
        host.crash();
        failLinks(network.getRouter(0), replicas);
        for (int index = 0; index < replicas.size(); index++) {
            replicas.get(index).restoreBackup(backupIds.get(index));
        }
        replicas.forEach(SimulatedRouter::start);
        network.advanceTime(15_000);
        RestoredNetwork restored = new RestoredNetwork(network, services, secondBody);
        restored.getReaders().forEach(reader -> reader.getClient().isReady());
        network.advanceTime(5000);
        return restored;
    }

    private List<RecordKey> getLastRelayKeys(SimulatedRouter reader) {
        return latestPoolsByRouterIndex.get(reader.getIndex()).getTunnels().stream()
                .map(tunnel -> tunnel.getRelayKeys().get(2))
                .toList();
    }

    private void failLinks(SimulatedRouter router, List<SimulatedRouter> peers) {
        for (SimulatedRouter peer : peers) {
            failedLinks.add(Map.entry(router.getIndex(), peer.getContact().endpoint()));
            failedLinks.add(Map.entry(peer.getIndex(), router.getContact().endpoint()));
        }
    }

    private SimulatedNetwork startNetwork(int minRttMillis, int maxRttMillis) {
        return startNetwork(FLOODFILL_COUNT, minRttMillis, maxRttMillis);
    }

    private SimulatedNetwork startNetwork(int floodfillCount, int minRttMillis, int maxRttMillis) {
        return SimulatedNetwork.builder()
                .floodfillCount(floodfillCount)
                .linkRttMillis(minRttMillis, maxRttMillis)
                .customizer(new NodeCustomizer() {
                    @Override
                    public Environment customizeEnvironment(int routerIndex, Environment environment) {
                        return environment.withTransport((destination, datagram) -> {
                            if (!failedLinks.contains(Map.entry(routerIndex, destination))) {
                                environment.transport().send(destination, datagram);
                            }
                        });
                    }

                    @Override
                    public Interceptors createInterceptors(int routerIndex, Environment environment) {
                        return new Interceptors() {
                            @Override
                            public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                                return type != RequestType.PROOF || deliversProofs ? handler : request -> {};
                            }

                            @Override
                            public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                                latestPoolsByRouterIndex.put(routerIndex, pool);
                                return pool;
                            }
                        };
                    }
                })
                .start();
    }

    private record RestoredNetwork(SimulatedNetwork network, List<ServiceIdentity> services, ServiceRecord secondBody) {
        SimulatedRouter getHolder() {
            return network.getRouter(0);
        }

        List<SimulatedRouter> getReaders() {
            return network.getRouters().subList(FLOODFILL_COUNT, FLOODFILL_COUNT + 6);
        }

        boolean isRelay(RecordKey key) {
            return network.getRouters().subList(0, FLOODFILL_COUNT).stream()
                    .noneMatch(floodfill -> floodfill.getIdentity().key().equals(key));
        }

        void assertNoStaleAnswer(SimulatedRouter reader, String description) {
            for (ServiceIdentity service : services) {
                assertThat(reader.lookup(service.address()))
                        .as(description)
                        .matches(result -> result instanceof OperationResult.Unavailable
                                || (result instanceof OperationResult.Found found
                                        && found.body().equals(secondBody)));
            }
        }
    }
}
