package net.redwater.netdb.testbed.simulator;

import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.scenario.ProcessorSettings;

/** Configures a {@link SimulatedNetwork}. The default is 12 floodfills and 12 relays on lossless links of 20 to 200 ms. */
public final class SimulatedNetworkBuilder {
    long seed = 1;
    int floodfillCount = 12;
    int relayCount = 12;
    int seedCount = Integer.MAX_VALUE;
    double minRttMillis = 20;
    double maxRttMillis = 200;
    double lossPercent;
    NetworkParameters parameters = createDefaultParameters();
    EpochSchedule epochSchedule = EpochSchedule.DEFAULT;
    NodeCustomizer customizer = NodeCustomizer.NONE;
    ProcessorSettings processor = ProcessorSettings.DEFAULT;
    boolean realCrypto;

    SimulatedNetworkBuilder() {}

    public SimulatedNetworkBuilder seed(long seed) {
        this.seed = seed;
        return this;
    }

    /** Sets the number of founders. They get the lowest router indexes, the oldest first. */
    public SimulatedNetworkBuilder floodfillCount(int floodfillCount) {
        this.floodfillCount = floodfillCount;
        return this;
    }

    public SimulatedNetworkBuilder relayCount(int relayCount) {
        this.relayCount = relayCount;
        return this;
    }

    /** Limits the seeds to the first founders; by default every founder is a seed. */
    public SimulatedNetworkBuilder seedCount(int seedCount) {
        this.seedCount = seedCount;
        return this;
    }

    public SimulatedNetworkBuilder linkRttMillis(double minRttMillis, double maxRttMillis) {
        this.minRttMillis = minRttMillis;
        this.maxRttMillis = maxRttMillis;
        return this;
    }

    public SimulatedNetworkBuilder lossPercent(double lossPercent) {
        this.lossPercent = lossPercent;
        return this;
    }

    /** Replaces the production defaults. Address prefix rules must be off, as simulated routers share a prefix. */
    public SimulatedNetworkBuilder parameters(NetworkParameters parameters) {
        this.parameters = parameters;
        return this;
    }

    public SimulatedNetworkBuilder epochSchedule(EpochSchedule epochSchedule) {
        this.epochSchedule = epochSchedule;
        return this;
    }

    /** Sets the hook that decorates each node's environment and interceptors, for example to capture datagrams. */
    public SimulatedNetworkBuilder customizer(NodeCustomizer customizer) {
        this.customizer = customizer;
        return this;
    }

    /** Sets the costs of computation, which by default takes no time. */
    public SimulatedNetworkBuilder processor(ProcessorSettings processor) {
        this.processor = processor;
        return this;
    }

    /** See {@link SimulationOptions#realCrypto}. */
    public SimulatedNetworkBuilder realCrypto(boolean realCrypto) {
        this.realCrypto = realCrypto;
        return this;
    }

    /** Creates the network without starting any router. */
    public SimulatedNetwork build() {
        return new SimulatedNetwork(this);
    }

    /** Creates the network, starts all routers, and runs until all are healthy. */
    public SimulatedNetwork start() {
        SimulatedNetwork network = build();
        network.getRouters().forEach(SimulatedRouter::start);
        network.runUntilHealthy();
        return network;
    }

    private static NetworkParameters createDefaultParameters() {
        NetworkParameters defaults = NetworkParameters.createDefault(1);
        return new NetworkParameters(
                defaults.networkId(),
                defaults.probationMillis(),
                defaults.serviceLifetimeMillis(),
                defaults.routerLifetimeMillis(),
                defaults.maxClockSkewMillis(),
                false);
    }
}
