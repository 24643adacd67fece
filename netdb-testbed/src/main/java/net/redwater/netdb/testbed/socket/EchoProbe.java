package net.redwater.netdb.testbed.socket;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;
import net.redwater.netdb.testbed.driver.RouterHost;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.network.LinkModel;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.RandomStream;
import net.redwater.netdb.testbed.scenario.Range;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.telemetry.EchoSample;

/**
 * Measures the latency floor of a run with echoes over 4 random links and back. They use the routers' sockets, event loops
 * and link delays, but stay below the nodes, the faults, NAT, loss, uplink limits and the traffic counters. Thread-safe.
 *
 * <p>An echo is {@link #MARKER}, its scheduled time, the number of links that it has crossed, and its path's router indexes.
 */
final class EchoProbe {
    /** An echo takes 8 datagrams and a lookup about 28, so echoes add 0.6% to the traffic. */
    private static final double ECHOES_PER_LOOKUP = 0.02;

    private static final double MIN_ECHOES_PER_SECOND = 5;

    /** Begins with no datagram type of the protocol. */
    private static final long MARKER = 0xEEC4_0EC4_0EC4_0EC4L;

    private static final int PATH_LENGTH = EchoSample.LINK_COUNT + 1;
    private static final int TIME_OFFSET = Long.BYTES;
    private static final int HOP_OFFSET = TIME_OFFSET + Long.BYTES;
    private static final int PATH_OFFSET = HOP_OFFSET + 1;
    private static final int ECHO_BYTES = PATH_OFFSET + PATH_LENGTH * Integer.BYTES;

    private record EchoId(int originIndex, long scheduledMicros) {}

    private final Scenario scenario;
    private final int routerCount;
    private final LinkModel links;
    private final double meanIntervalMicros;
    private final Map<EchoId, Long> linkDelaysByPendingEcho = new ConcurrentHashMap<>();
    private final Queue<EchoSample> returnedEchoes = new ConcurrentLinkedQueue<>();

    EchoProbe(Scenario scenario) {
        this.scenario = scenario;
        routerCount = scenario.network().routerCount();
        Range rttMillis = scenario.network().linkRttMillis();
        links = new LinkModel(scenario.seed(), rttMillis.min(), rttMillis.max(), 0);
        double echoesPerSecond = Math.max(
                MIN_ECHOES_PER_SECOND, ECHOES_PER_LOOKUP * scenario.load().lookupsPerSecond());
        meanIntervalMicros = 1e6 * routerCount / echoesPerSecond;
    }

    /** Starts the echoes of one router's machine. Must be called on its thread. Paths have initial routers only. */
    void startEchoes(int routerIndex, RouterHost host) {
        if (routerIndex < routerCount) {
            scheduleEcho(
                    routerIndex,
                    host,
                    RandomStream.ECHOES.createGenerator(scenario, routerIndex),
                    Math.max(Plan.START_MICROS, host.getTimeMicros()));
        }
    }

    /** Forwards or records {@code datagram} if it is an echo, and returns whether it is one. */
    boolean handleDatagram(int routerIndex, RouterHost host, byte[] datagram) {
        if (datagram.length != ECHO_BYTES || ByteBuffer.wrap(datagram).getLong(0) != MARKER) {
            return false;
        }
        ByteBuffer echo = ByteBuffer.wrap(datagram);
        int hopCount = Byte.toUnsignedInt(echo.get(HOP_OFFSET));
        if (hopCount < 2 * EchoSample.LINK_COUNT) {
            forwardEcho(routerIndex, host, datagram, hopCount);
            return true;
        }
        long scheduledMicros = echo.getLong(TIME_OFFSET);
        Long linkDelayMicros = linkDelaysByPendingEcho.remove(new EchoId(routerIndex, scheduledMicros));
        if (linkDelayMicros != null) {
            // A timer may run half a millisecond early, which exceeds a round trip without link delays.
            long roundTripMicros = Math.max(0, host.getTimeMicros() - scheduledMicros);
            returnedEchoes.add(new EchoSample(
                    scheduledMicros,
                    linkDelayMicros,
                    roundTripMicros > Operation.DEADLINE_MICROS ? EchoSample.LOST : roundTripMicros));
        }
        return true;
    }

    /** Returns the echoes that have returned, or have passed the deadline of a call, since the previous call. */
    List<EchoSample> drainSamples(long nowMicros) {
        List<EchoSample> samples = new ArrayList<>();
        for (EchoSample sample = returnedEchoes.poll(); sample != null; sample = returnedEchoes.poll()) {
            samples.add(sample);
        }
        linkDelaysByPendingEcho.forEach((id, linkDelayMicros) -> {
            if (nowMicros - id.scheduledMicros() > Operation.DEADLINE_MICROS
                    && linkDelaysByPendingEcho.remove(id) != null) {
                samples.add(new EchoSample(id.scheduledMicros(), linkDelayMicros, EchoSample.LOST));
            }
        });
        return samples;
    }

    /** Echoes are an open-loop Poisson process, like lookups, so a late timer counts toward the round trip. */
    private void scheduleEcho(int routerIndex, RouterHost host, RandomGenerator random, long previousMicros) {
        long scheduledMicros = previousMicros + 1 + (long) (random.nextExponential() * meanIntervalMicros);
        host.scheduleAt(scheduledMicros, () -> {
            sendEcho(routerIndex, host, random, scheduledMicros);
            scheduleEcho(routerIndex, host, random, scheduledMicros);
        });
    }

    private void sendEcho(int originIndex, RouterHost host, RandomGenerator random, long scheduledMicros) {
        ByteBuffer echo = ByteBuffer.allocate(ECHO_BYTES);
        echo.putLong(MARKER).putLong(scheduledMicros).put((byte) 0).putInt(originIndex);
        long oneWayMicros = 0;
        int routerIndex = originIndex;
        for (int linkIndex = 0; linkIndex < EchoSample.LINK_COUNT; linkIndex++) {
            int nextIndex = (routerIndex + random.nextInt(1, routerCount)) % routerCount;
            oneWayMicros += links.getOneWayDelayMicros(routerIndex, nextIndex);
            echo.putInt(nextIndex);
            routerIndex = nextIndex;
        }
        linkDelaysByPendingEcho.put(new EchoId(originIndex, scheduledMicros), 2 * oneWayMicros);
        forwardEcho(originIndex, host, echo.array(), 0);
    }

    private void forwardEcho(int routerIndex, RouterHost host, byte[] echo, int hopCount) {
        int pathIndex = EchoSample.LINK_COUNT - Math.abs(hopCount + 1 - EchoSample.LINK_COUNT);
        int nextIndex = ByteBuffer.wrap(echo).getInt(PATH_OFFSET + pathIndex * Integer.BYTES);
        if (nextIndex >= 0 && nextIndex < routerCount) {
            echo[HOP_OFFSET] = (byte) (hopCount + 1);
            host.send(nextIndex, echo, links.getOneWayDelayMicros(routerIndex, nextIndex));
        }
    }
}
