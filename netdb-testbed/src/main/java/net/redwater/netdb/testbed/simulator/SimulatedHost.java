package net.redwater.netdb.testbed.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.SeededRandom;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.driver.RouterHost;
import net.redwater.netdb.testbed.driver.ScenarioHost;
import net.redwater.netdb.testbed.engine.EventEngine;
import net.redwater.netdb.testbed.history.ProcessorSample;
import net.redwater.netdb.testbed.network.SeedMixer;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.scenario.ProcessorSettings;

/** Hosts all routers of a network on one event engine. */
final class SimulatedHost implements ScenarioHost {
    /** The delay of a link without a configured round-trip time: about that of a loopback datagram. */
    static final long MIN_DELAY_MICROS = 50;

    /** Below these values, a time window holds too little work to repay waking another thread. */
    private static final int MIN_ROUTERS_PER_THREAD = 100;

    private static final long MIN_PARALLEL_LOOKAHEAD_MICROS = 1000;
    private static final int FIRST_ADDRESS = 0x0a000001;
    private static final int PORT = 7000;

    private final long seed;
    private final SimulationOptions options;
    private final ProcessorSettings processorSettings;
    private final ImpairedHosts impairedHosts;
    private final EventEngine engine;
    private final List<SimulatedRouterHost> routerHosts = new ArrayList<>();
    private final List<SimulatedProcessor> processors = new ArrayList<>();
    private final Map<Integer, CryptoSuite> cryptoByShard = new HashMap<>();

    SimulatedHost(long seed, int routerCount, long minLinkDelayMicros, SimulationOptions options) {
        this(seed, routerCount, minLinkDelayMicros, options, ProcessorSettings.DEFAULT);
    }

    SimulatedHost(
            long seed,
            int routerCount,
            long minLinkDelayMicros,
            SimulationOptions options,
            ProcessorSettings processor) {
        this.seed = seed;
        processorSettings = options.processors().applyTo(processor);
        impairedHosts =
                new ImpairedHosts(seed, Math.min(routerCount, processorSettings.hostCount()), processorSettings);
        this.options = options;
        int usefulThreadCount = minLinkDelayMicros < MIN_PARALLEL_LOOKAHEAD_MICROS
                ? 1
                : Math.max(1, routerCount / MIN_ROUTERS_PER_THREAD);
        engine = new EventEngine(
                Plan.START_MICROS,
                Math.max(minLinkDelayMicros, MIN_DELAY_MICROS),
                Math.min(options.threadCount(), usefulThreadCount));
    }

    /** Returns the simulated address of a router. No socket is ever opened for it. */
    static Endpoint getEndpoint(int routerIndex) {
        return Endpoint.ofIpv4(FIRST_ADDRESS + routerIndex, PORT);
    }

    @Override
    public long getTimeMicros() {
        return engine.getNowMicros();
    }

    @Override
    public RouterHost createRouterHost(int routerIndex) {
        int processorIndex = getProcessorIndex(routerIndex);
        if (processorIndex == processors.size()) {
            SplittableRandom random = new SplittableRandom(SeedMixer.deriveSeed(~seed, processorIndex));
            double exponent = random.nextDouble() - 0.5;
            processors.add(new SimulatedProcessor(
                    engine.createProcess(),
                    processorSettings,
                    StrictMath.pow(processorSettings.speedRatio(), exponent)
                            * impairedHosts.getCostFactor(processorIndex),
                    new StallSchedule(
                            processorSettings.stalls(), processorIndex, random.nextLong(), engine.getNowMicros())));
        }
        SimulatedProcessor processor = processors.get(processorIndex);
        SimulatedRouterHost routerHost = new SimulatedRouterHost(
                this,
                routerIndex,
                processor,
                SeededRandom.create(SeedMixer.deriveSeed(seed, routerIndex)),
                cryptoByShard.computeIfAbsent(
                        processor.getProcess().getShardIndex(), unused -> options.createCrypto()));
        routerHosts.add(routerHost);
        return routerHost;
    }

    @Override
    public void runUntil(long timeMicros) {
        engine.runUntil(timeMicros);
    }

    @Override
    public List<ProcessorSample.Load> sampleProcessors() {
        return processorSettings.isLimited()
                ? processors.stream().map(SimulatedProcessor::sampleLoad).toList()
                : List.of();
    }

    @Override
    public boolean isImpaired(int routerIndex) {
        return impairedHosts.isImpaired(getProcessorIndex(routerIndex));
    }

    @Override
    public void stop() {
        engine.close();
    }

    /** Returns the index of the logical process on which a router runs. */
    int getProcessorIndex(int routerIndex) {
        return routerIndex % processorSettings.hostCount();
    }

    boolean isLinkMissing(int firstRouterIndex, int secondRouterIndex) {
        return impairedHosts.isLinkMissing(getProcessorIndex(firstRouterIndex), getProcessorIndex(secondRouterIndex));
    }

    SimulatedRouterHost getRouterHost(int routerIndex) {
        return routerHosts.get(routerIndex);
    }

    long getEventCount() {
        return engine.getEventCount();
    }
}
