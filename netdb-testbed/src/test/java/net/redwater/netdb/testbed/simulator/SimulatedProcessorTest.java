package net.redwater.netdb.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.redwater.netdb.core.crypto.AgreementKeyPair;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.engine.EventEngine;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import org.junit.jupiter.api.Test;

class SimulatedProcessorTest {
    private final EventEngine engine = new EventEngine(0, 1000, 1);
    private final SimulatedProcessor.SocketBuffer buffer = new SimulatedProcessor.SocketBuffer();
    private final List<Long> runTimesMicros = new ArrayList<>();

    @Test
    void timerWaitsForEarlierDatagramsAndReportsItsLag() {
        SimulatedProcessor processor = createProcessor("datagram_us = 1000");
        processor.receiveDatagram(buffer, processor::sendDatagram);
        processor.receiveDatagram(buffer, () -> {});
        processor.runTimer(() -> recordRunTime(processor));
        engine.runUntil(10_000);
        assertThat(runTimesMicros).containsExactly(3000L);
        assertThat(processor.getLagMillis()).isEqualTo(3);
    }

    @Test
    void datagramsBeyondARoutersBufferAreDropped() {
        SimulatedProcessor processor = createProcessor("datagram_us = 1000");
        processor.sendDatagram();
        for (int index = 0; index < 2 * SimulatedProcessor.MAX_QUEUED_DATAGRAM_COUNT; index++) {
            processor.receiveDatagram(buffer, () -> recordRunTime(processor));
        }
        processor.receiveDatagram(new SimulatedProcessor.SocketBuffer(), () -> recordRunTime(processor));
        engine.runUntil(10_000_000);
        assertThat(runTimesMicros).hasSize(SimulatedProcessor.MAX_QUEUED_DATAGRAM_COUNT + 1);
    }

    @Test
    void datagramLeavesAfterThePrecedingPublicKeyOperationsAndHashes() {
        SimulatedProcessor processor = createProcessor("datagram_us = 10, key_agreement_us = 100");
        CryptoSuite crypto = processor.meterCrypto(new StandInCryptoSuite());
        AgreementKeyPair keyPair = crypto.generateAgreementKeyPair(new SplittableRandom(1));
        crypto.agree(keyPair, keyPair.getPublicKey());
        assertThat(processor.sendDatagram()).isEqualTo(160);
        for (int count = 0; count < SimulatedProcessor.HASHES_PER_KEY_AGREEMENT; count++) {
            crypto.hash(keyPair.getPublicKey());
        }
        assertThat(processor.sendDatagram()).isEqualTo(270);
    }

    @Test
    void membershipCacheMissesCostNoVirtualTime() {
        SimulatedProcessor processor = createProcessor("datagram_us = 10, key_agreement_us = 100");
        CryptoSuite crypto = processor.meterCrypto(new StandInCryptoSuite());
        Contact contact = new Contact(new RecordKey(1, 0, 0, 0), new byte[32], Endpoint.ofIpv4(1, 1));
        for (int count = 0; count < SimulatedProcessor.HASHES_PER_KEY_AGREEMENT; count++) {
            MembershipCache cache = new MembershipCache();
            Roster roster = cache.getTrustedRoster(crypto, List.of(new Floodfill(contact, 0)));
            cache.getTable(crypto, roster, 1);
        }
        assertThat(processor.sendDatagram()).isEqualTo(10);
    }

    @Test
    void jvmWarmsUpWithWorkAndIsColdOnceAllRoutersHaveStopped() {
        SimulatedProcessor processor = createProcessor("datagram_us = 1000, cold_factor = 5, warmup_work = '1ms'");
        processor.recordRouterState(true);
        assertThat(measureSendMicros(processor)).isEqualTo(5000);
        processor.recordRouterState(false);
        assertThat(measureSendMicros(processor)).isEqualTo(2472);
        processor.recordRouterState(false);
        processor.recordRouterState(true);
        assertThat(measureSendMicros(processor)).isEqualTo(5000);
    }

    @Test
    void anotherProgramRaisesCostsDuringItsPartOfEachPeriod() {
        SimulatedProcessor processor =
                createProcessor("datagram_us = 100, steal = { period = '2s', duration = '1s', percent = 75 }");
        assertThat(List.of(measureSendMicros(processor), measureSendMicros(processor), measureSendMicros(processor)))
                .containsExactly(400L, 100L, 400L);
    }

    /** Returns a processor with one running router. */
    private SimulatedProcessor createProcessor(String keys) {
        Scenario scenario = ScenarioFile.parse("test", """
                duration = "1s"
                network = { routers = 3, floodfills = 3, services = 1 }
                load = { lookups_per_second = 0 }
                processor = { %s }
                """.formatted(keys));
        SimulatedProcessor processor = new SimulatedProcessor(
                engine.createProcess(),
                scenario.processor(),
                1,
                new StallSchedule(scenario.processor().stalls(), 0, 1, 0));
        processor.recordRouterState(true);
        return processor;
    }

    /** Sends a datagram, and advances the time by one second. */
    private long measureSendMicros(SimulatedProcessor processor) {
        long micros = processor.sendDatagram();
        engine.runUntil(engine.getNowMicros() + 1_000_000);
        return micros;
    }

    private void recordRunTime(SimulatedProcessor processor) {
        runTimesMicros.add(processor.getProcess().getNowMicros());
    }
}
