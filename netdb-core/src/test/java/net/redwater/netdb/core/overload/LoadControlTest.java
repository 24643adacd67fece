package net.redwater.netdb.core.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testing.FailureRate;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadControlTest {
    private static final int BYTES_PER_SECOND = 128_000;
    private static final int WIRE_BYTES = 200;
    private static final int PAYLOAD_BYTES = WIRE_BYTES - 28;

    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final Environment environment = network.addHost().getEnvironment();
    private final RandomGenerator random = environment.random();
    private final LoadControl loadControl =
            new LoadControl(environment, NetworkParameters.createDefault(1), BYTES_PER_SECOND, source -> false);

    @Test
    void transportSendsAtMostTheLimitAndABurstOfOneSecond() {
        for (int millis = 0; millis < 10_000; millis++) {
            loadControl.getTransport().send(drawSource(), new byte[PAYLOAD_BYTES]);
            network.getScheduler().advanceTime(1);
        }

        assertThat(network.getCapturedDatagrams().size() * WIRE_BYTES)
                .isBetween(10 * BYTES_PER_SECOND, 11 * BYTES_PER_SECOND);
        assertThat(loadControl.isSaturated()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "500, false"})
    void longRoundTripsLowerTheRateOnlyWithoutProcessorLag(long lagMillis, boolean expectedLowered) {
        List<Endpoint> peers = Stream.generate(this::drawSource).limit(10).toList();
        peers.forEach(peer -> loadControl.recordRoundTrip(peer, 50));
        network.getScheduler().advanceTime(5000);
        network.getScheduler().setLagMillis(lagMillis);

        for (int index = 0; index < 1000; index++) {
            loadControl.getTransport().send(drawSource(), new byte[PAYLOAD_BYTES]);
            loadControl.recordRoundTrip(peers.get(index % peers.size()), 1050);
            network.getScheduler().advanceTime(5);
        }

        assertThat(loadControl.getBytesPerSecond() < BYTES_PER_SECOND).isEqualTo(expectedLowered);
    }

    @Test
    void replicationTakesTheSpareBandwidthButNoReservation() {
        Map<TrafficClass, Double> fractions = new EnumMap<>(TrafficClass.class);
        for (int millis = 0; millis < 30_000; millis++) {
            for (TrafficClass trafficClass :
                    List.of(TrafficClass.LOOKUP, TrafficClass.STORE, TrafficClass.REPLICATION)) {
                if (offerRequest(trafficClass, random.nextLong(), drawSource())) {
                    fractions.merge(trafficClass, WIRE_BYTES / 30.0 / BYTES_PER_SECOND, Double::sum);
                }
            }
            network.getScheduler().advanceTime(1);
        }

        assertThat(fractions.get(TrafficClass.LOOKUP)).isGreaterThan(0.44);
        assertThat(fractions.get(TrafficClass.STORE)).isGreaterThan(0.09);
        assertThat(fractions.get(TrafficClass.REPLICATION)).isGreaterThan(0.4);
    }

    @Test
    @FailureRate(runCount = 24, maxFailureCount = 7, failure = "lookups admitted in short bursts")
    void floodsDoNotDisplaceShortBurstsOfLookups() {
        assertThat(countAdmittedLookups(300, true))
                .as("lookups admitted in short bursts")
                .isGreaterThan(countAdmittedLookups(300, false) * 97 / 100);
    }

    @Test
    @KnownIssue(bug = "1181", failure = "lookups admitted beside floods")
    void floodsDoNotDisplaceLongBurstsOfLookups() {
        assertThat(countAdmittedLookups(600, true))
                .as("lookups admitted beside floods")
                .isGreaterThan(countAdmittedLookups(600, false) * 95 / 100);
    }

    private int countAdmittedLookups(int burstMillis, boolean offersFloods) {
        int lookupCount = 0;
        for (int millis = 0; millis < 30_000; millis++) {
            for (int count = 0; millis % 1000 < burstMillis && count < 5; count++) {
                lookupCount += offerRequest(TrafficClass.LOOKUP, random.nextLong(), drawSource()) ? 1 : 0;
            }
            if (offersFloods) {
                offerRequest(TrafficClass.FLOOD, random.nextLong(), drawSource());
            }
            network.getScheduler().advanceTime(1);
        }
        network.getScheduler().advanceTime(10_000);
        return lookupCount;
    }

    @Test
    void burstsOfAllClassesDoNotAddUpToAStandingQueue() {
        for (int millis = 0; millis < 2000; millis++) {
            for (TrafficClass trafficClass : List.of(
                    TrafficClass.LOOKUP,
                    TrafficClass.ATTESTATION,
                    TrafficClass.PROXY,
                    TrafficClass.STORE,
                    TrafficClass.FLOOD,
                    TrafficClass.REPLICATION,
                    TrafficClass.REFUSAL)) {
                offerRequest(trafficClass, random.nextLong(), drawSource());
            }
            network.getScheduler().advanceTime(1);
        }

        assertThat(loadControl.getQueueDelayMillis()).isLessThan(400);
    }

    @Test
    void refusalsLetABurstOfAttachmentsDrain() {
        byte[] attachment = new byte[1000];
        attachment[0] = (byte) DatagramType.ATTACHMENT.getCode();
        for (int count = 0; count < 24; count++) {
            loadControl.getTransport().send(drawSource(), attachment);
        }
        for (int millis = 0; millis < 2000; millis++) {
            offerRequest(TrafficClass.REFUSAL, random.nextLong(), drawSource());
            network.getScheduler().advanceTime(1);
        }

        assertThat(loadControl.getQueueDelayMillis()).isLessThan(50);
    }

    @Test
    void onlyTheHotKeyIsOverItsFairShareAndOnlyWhileItIsHot() {
        for (int millis = 0; millis < 3000; millis++) {
            offerRequest(TrafficClass.LOOKUP, millis % 50 == 0 ? 2 : 1, drawSource());
            network.getScheduler().advanceTime(1);
        }
        Share share = loadControl.getShare(TrafficClass.LOOKUP);
        assertThat(share.isOverFairShare(1)).isTrue();
        assertThat(share.isOverFairShare(2)).isFalse();

        network.getScheduler().advanceTime(1000);
        assertThat(share.isOverFairShare(1)).isFalse();
    }

    @Test
    void portsOfOneAddressAreOneSource() {
        int refusedCount = 0;
        for (int millis = 0; millis < 5000; millis++) {
            offerRequest(TrafficClass.LOOKUP, random.nextLong(), Endpoint.ofIpv4(1, millis));
            offerRequest(TrafficClass.LOOKUP, random.nextLong(), Endpoint.ofIpv4(1, 5000 + millis));
            if (millis > 1000
                    && millis % 10 == 0
                    && !offerRequest(TrafficClass.LOOKUP, random.nextLong(), drawSource())) {
                refusedCount++;
            }
            network.getScheduler().advanceTime(1);
        }

        assertThat(refusedCount).isZero();
    }

    private boolean offerRequest(TrafficClass trafficClass, long key, Endpoint source) {
        Flow flow = loadControl.createFlow(trafficClass, key, source);
        boolean admitted = flow.admitRequest(random.nextDouble());
        if (admitted) {
            flow.chargeDatagram(PAYLOAD_BYTES);
            loadControl.getTransport().send(source, new byte[PAYLOAD_BYTES]);
        }
        return admitted;
    }

    private Endpoint drawSource() {
        return Endpoint.ofIpv4(random.nextInt(), 7000);
    }
}
