package net.redwater.netdb.core.overload;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.Predicate;
import net.redwater.netdb.core.overload.AdmissionController.Stage;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;

/** One router's admission: its controller, its bandwidth limit and shares, and its queue of key agreements. */
public final class LoadControl implements Admission {
    /** A limit in bytes per second that no router reaches. */
    public static final long UNLIMITED_BANDWIDTH = 1L << 40;

    private static final int REDUNDANCY_BURST_DATAGRAM_COUNT = 512;
    private static final int REDUNDANCY_IDLE_DATAGRAMS_PER_SECOND = 16;
    private static final int MIN_RETRY_AFTER_MILLIS = 500;
    private static final int MAX_RETRY_AFTER_MILLIS = 2500;

    /** A refusal costs a system call, a tenth of an answer. This keeps them near 2% of an overloaded processor. */
    private static final double REFUSALS_PER_MILLI = 2;

    private static final double REFUSAL_BURST_COUNT = 256;

    /** Where datagrams saturate the processor, a refusal costs as much as an answer, so it sends only 100 a second. */
    private static final double SATURATED_REFUSAL_WEIGHT = 20;

    private final Environment environment;
    private final boolean portsIgnored;
    private final Predicate<Endpoint> isFloodfill;
    private final Uplink uplink;
    private final HandshakeQueue handshakes;
    private final Disk disk;

    private final AdmissionController controller;
    private final LeakyBucket recentRefusals;

    private final RedundancyBudget redundancyBudget;
    private final PathDelay pathDelay = new PathDelay();
    private final Map<TrafficClass, Share> shares = new EnumMap<>(TrafficClass.class);

    /** Limits the transport of {@code hostEnvironment}. The router must send through {@link #getTransport} only. */
    public LoadControl(
            Environment hostEnvironment,
            NetworkParameters parameters,
            long bandwidthBytesPerSecond,
            Predicate<Endpoint> isFloodfill) {
        environment = hostEnvironment;
        this.isFloodfill = isFloodfill;
        // In a network without prefix rules all routers may share one address.
        portsIgnored = parameters.addressPrefixRules();
        uplink = new Uplink(hostEnvironment, bandwidthBytesPerSecond);
        disk = new Disk(hostEnvironment.storage(), hostEnvironment.clock());
        controller = new AdmissionController(hostEnvironment, uplink, disk);

        recentRefusals = new LeakyBucket(REFUSALS_PER_MILLI, getNowMillis());

        redundancyBudget = new RedundancyBudget(
                hostEnvironment.clock(), REDUNDANCY_BURST_DATAGRAM_COUNT, REDUNDANCY_IDLE_DATAGRAMS_PER_SECOND);
        handshakes = new HandshakeQueue(hostEnvironment, portsIgnored);
    }

    public static LoadControl createUnlimited(Environment environment, NetworkParameters parameters) {
        return new LoadControl(environment, parameters, UNLIMITED_BANDWIDTH, source -> false);
    }

    public Transport getTransport() {
        return uplink;
    }

    /** Returns the storage through which the router must write, so that the disk's queue is measured. */
    public Storage getStorage() {
        return disk;
    }

    /** Returns whether the uplink is about to drop datagrams, so that even the router's own requests should wait. */
    public boolean isSaturated() {
        return uplink.isSaturated(getNowMillis());
    }

    /** Returns how long a link at the bandwidth limit would take to send all that has been sent or offered. */
    public double getQueueDelayMillis() {
        return uplink.getQueueDelayMillis(getNowMillis());
    }

    /** Returns the longer of the uplink's queue and the processor's standing delay. */
    public double getCongestionMillis() {
        return Math.max(getQueueDelayMillis(), controller.getProcessorDelayMillis());
    }

    /** Returns the bandwidth limit, or the measured rate of a slower uplink. */
    public double getBytesPerSecond() {
        return uplink.getBytesPerMilli() * 1000;
    }

    public Share getShare(TrafficClass trafficClass) {
        return shares.computeIfAbsent(trafficClass, absentClass -> new Share(environment, uplink, absentClass));
    }

    public Flow createFlow(TrafficClass trafficClass, long key, Endpoint source) {
        return new Flow(getShare(trafficClass), key, getSourceId(source), source);
    }

    /** Creates a flow for traffic that has no key, and is divided by source alone. */
    public Flow createFlow(TrafficClass trafficClass, Endpoint source) {
        return createFlow(trafficClass, getSourceId(source), source);
    }

    public FairRateLimit createRateLimit(int requestsPerSecond) {
        return new FairRateLimit(environment, requestsPerSecond, this::getSourceId);
    }

    /** Returns the class that pays for the reply to a request of {@code type}. */
    public TrafficClass classifyReply(RequestType type, Endpoint source, boolean hasAttachment) {
        TrafficClass trafficClass = TrafficClass.of(type, hasAttachment);
        return trafficClass == TrafficClass.CONTROL && isFloodfill.test(source)
                ? TrafficClass.MEMBERSHIP
                : trafficClass;
    }

    @Override
    public boolean mayStart(Priority priority) {
        return controller.mayStart(priority);
    }

    @Override
    public double getPressure() {
        return controller.getPressure();
    }

    @Override
    public boolean isOverloaded() {
        return controller.isOverloaded();
    }

    /** Returns whether the processor has time for a new tunnel, or for a fan-out as a last relay. */
    public boolean admitRelayWork(Priority priority) {
        return controller.admitWork(Stage.RELAY, priority);
    }

    /** Returns whether the processor has time to forward a cell, whose priority only the last relay sees. */
    public boolean admitForwarding() {
        return controller.admitWork(Stage.TRANSIT, Priority.FIRST_ATTEMPT);
    }

    /**
     * Runs {@code task}, which answers a query, now or after a short wait. Returns false, and never runs it, if the processor
     * is overloaded. Floodfills' upkeep is refused only by a full queue, so that overload causes no removal (O4).
     */
    public boolean submitQuery(Endpoint source, Priority priority, boolean isRelayed, Runnable task) {
        boolean isFloodfillUpkeep = !isRelayed && isFloodfillUpkeep(source, priority);
        return (controller.admitWork(Stage.TRANSIT, priority) || isFloodfillUpkeep)
                && submitTask(source, priority, isFloodfillUpkeep, task);
    }

    /** Returns whether a refusal may be sent, and accounts for it. A large overload cannot be refused query by query. */
    public boolean admitRefusal(Endpoint source, int datagramBytes) {
        Flow flow = createFlow(TrafficClass.REFUSAL, source);
        boolean admitted = recentRefusals.addWithinCapacity(
                        controller.isProcessorSaturated() ? SATURATED_REFUSAL_WEIGHT : 1,
                        REFUSAL_BURST_COUNT,
                        getNowMillis())
                && flow.admitRequest(Flow.DEFAULT_RANK);
        if (admitted) {
            flow.chargeDatagram(datagramBytes);
        }
        return admitted;
    }

    /** Records a round trip to {@code peer} that includes no retransmission and no intended delay. */
    public void recordRoundTrip(Endpoint peer, long roundTripMillis) {

        long processorMillis = environment.scheduler().estimateQueueingMillis(1);
        // The estimate of a longer delay can be wrong by more than the queue that is to be detected.
        if (processorMillis <= UplinkRateEstimator.MAX_QUEUE_MILLIS) {
            uplink.recordRoundTrip(peer, roundTripMillis, processorMillis);
        }
    }

    /** Records a reply without intended delay to a query of this router's own, which was sent at {@code sendMillis}. */
    public void recordDirectReply(long sendMillis) {
        pathDelay.recordReply(sendMillis, getNowMillis());
    }

    @Override
    public long getPathDelayMillis() {
        return pathDelay.getMillis(getNowMillis());
    }

    /** Returns the budget of the redundant work that belongs to no identity, such as a relay's retransmissions (O1). */
    public RedundancyBudget getRedundancyBudget() {
        return redundancyBudget;
    }

    /** Returns the {@code retry_after} of a refusal, which grows with the rate of refusals. */
    public int getRetryAfterMillis() {
        double pressure = Math.min(1, getShare(TrafficClass.REFUSAL).getPressure());
        return MIN_RETRY_AFTER_MILLIS + (int) (pressure * (MAX_RETRY_AFTER_MILLIS - MIN_RETRY_AFTER_MILLIS));
    }

    /**
     * Runs {@code task}, which starts with a key agreement, now or after a short wait. Returns false, and never runs it,
     * if the processor is overloaded.
     */
    public boolean submitHandshake(Endpoint source, Priority priority, Runnable task) {
        return submitTask(source, priority, isFloodfillUpkeep(source, priority), task);
    }

    private boolean submitTask(Endpoint source, Priority priority, boolean isFloodfillUpkeep, Runnable task) {
        if (handshakes.acquireInlineSlot()) {
            task.run();
            return true;
        }
        return handshakes.enqueueTask(source, priority, isFloodfillUpkeep, () -> environment.runDeferredTask(task));
    }

    private boolean isFloodfillUpkeep(Endpoint source, Priority priority) {
        return priority == Priority.UPKEEP && isFloodfill.test(source);
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }

    /** One host can use any port, and any address of its IPv6 /48. */
    private long getSourceId(Endpoint source) {
        long address = source.isIpv4() || !portsIgnored ? source.addressLow() : source.addressHigh() >>> Short.SIZE;
        return Hashes.mixBits(Hashes.mixBits(address) + (portsIgnored ? 0 : source.port()));
    }
}
