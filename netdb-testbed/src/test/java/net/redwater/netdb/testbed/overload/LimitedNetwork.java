package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.testbed.driver.ForwardingStorage;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;

/** A simulated network whose floodfills have a bandwidth limit, with a meter on every uplink and faults on every disk. */
final class LimitedNetwork implements NodeCustomizer {
    /** A small limit keeps the tests short. The figures in the journal use {@code -Dnetdb.test.bandwidth=128000}. */
    static final int BYTES_PER_SECOND = Integer.getInteger("netdb.test.bandwidth", 32_000);

    static final int RELAY_COUNT = 60;
    private static final int TICK_MILLIS = 2;

    final SimulatedNetwork network;
    final List<SimulatedRouter> floodfills;
    final List<SimulatedRouter> relays;
    final RandomGenerator random = new SplittableRandom(1);
    long recordFsyncMillis;
    boolean recordWritesFail;
    private final Map<Integer, Long> sentBytesByRouter = new HashMap<>();
    private final Map<Integer, Channel> directChannels = new HashMap<>();

    /** Runs {@code action} at a constant rate, whatever becomes of earlier runs. */
    record Load(double perSecond, Runnable action) {}

    LimitedNetwork(int floodfillCount) {
        this(floodfillCount, BYTES_PER_SECOND, NodeOptions.DEFAULT_MAX_RECORD_COUNT);
    }

    LimitedNetwork(int floodfillCount, long bytesPerSecond, int maxRecordCount) {
        network = SimulatedNetwork.builder()
                .floodfillCount(floodfillCount)
                .relayCount(RELAY_COUNT)
                .linkRttMillis(20, 200)
                .customizer(this)
                .start();
        floodfills = network.getRouters().subList(0, floodfillCount);
        relays = network.getRouters().subList(floodfillCount, floodfillCount + RELAY_COUNT);
        floodfills.forEach(router -> restartRouter(router, bytesPerSecond, maxRecordCount));
        network.advanceTime(20_000);
    }

    static void restartRouter(SimulatedRouter router, long bytesPerSecond, int maxRecordCount) {
        router.updateOptions(options -> new NodeOptions(
                options.endpoint(),
                options.reachability(),
                options.floodfillMode(),
                bytesPerSecond,
                maxRecordCount,
                options.membershipCache()));
        router.start();
    }

    static long sumCounter(List<SimulatedRouter> routers, String name) {
        return routers.stream()
                .mapToLong(router -> router.getMetrics().getCounter(name, "").getValue())
                .sum();
    }

    @Override
    public Environment customizeEnvironment(int routerIndex, Environment host) {
        Transport transport = (destination, datagram) -> {
            sentBytesByRouter.merge(routerIndex, (long) destination.getWireBytes(datagram.length), Long::sum);
            host.transport().send(destination, datagram);
        };
        return host.withTransport(transport).withStorage(new FaultyStorage(host));
    }

    @Override
    public Interceptors createInterceptors(int routerIndex, Environment environment) {
        return new Interceptors() {
            @Override
            public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                directChannels.put(routerIndex, directChannel);
                return pool;
            }
        };
    }

    long getSentBytes(SimulatedRouter router) {
        return sentBytesByRouter.getOrDefault(router.getIndex(), 0L);
    }

    void resetMeters() {
        sentBytesByRouter.clear();
    }

    Channel getDirectChannel(SimulatedRouter router) {
        return directChannels.get(router.getIndex());
    }

    SimulatedRouter drawRelay() {
        return relays.get(random.nextInt(relays.size()));
    }

    /** Returns a body whose record has about 700 bytes. */
    ServiceRecord createBody() {
        return new ServiceRecord(
                network.createRecord().entryPoints(), Map.of("a", "x".repeat(230), "b", "x".repeat(230)));
    }

    ServiceIdentity publishService() {
        ServiceIdentity service = network.createService();
        assertThat(relays.get(0).publish(service, createBody())).isInstanceOf(OperationResult.Saved.class);
        return service;
    }

    /** Returns lookups from random routers, whose results go to {@code results}. */
    Load createLookups(double perSecond, Supplier<ServiceIdentity> targets, OperationResults results) {
        return new Load(
                perSecond,
                () -> drawRelay().getClient().lookup(targets.get().address(), results.startOperation(network)));
    }

    void runLoads(long durationMillis, Load... loads) {
        long[] startedCounts = new long[loads.length];
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += TICK_MILLIS) {
            for (int index = 0; index < loads.length; index++) {
                for (;
                        startedCounts[index] * 1000.0 < loads[index].perSecond() * elapsedMillis;
                        startedCounts[index]++) {
                    loads[index].action().run();
                }
            }
            network.advanceTime(TICK_MILLIS);
        }
    }

    private final class FaultyStorage extends ForwardingStorage {
        private final Environment host;

        FaultyStorage(Environment host) {
            super(host.storage());
            this.host = host;
        }

        @Override
        public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {
            Runnable write = () -> host.storage().put(table, key, value, callback);
            if (table == Table.RECORDS) {
                host.scheduler()
                        .schedule(recordFsyncMillis, recordWritesFail ? () -> callback.handleCompletion(false) : write);
            } else {
                write.run();
            }
        }
    }
}
