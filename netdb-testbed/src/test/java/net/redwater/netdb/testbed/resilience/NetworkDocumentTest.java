package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import net.redwater.netdb.core.document.AddressRange;
import net.redwater.netdb.core.document.Denylist;
import net.redwater.netdb.core.document.DocumentChain;
import net.redwater.netdb.core.document.NetworkDocument;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.document.SubmissionResult;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The spread of network documents, and their effects other than a change of parameters. */
class NetworkDocumentTest {
    @Test
    void documentFromARelayReachesEveryRouterAndSurvivesARestartWithoutPeers() {
        OperatedNetwork network = OperatedNetwork.start(40, 8);

        network.submitDocument(network.getRelay(0), network.signDocument(draft -> draft));

        network.waitForVersion(1);
        network.getRouters().forEach(SimulatedRouter::crash);
        network.startRouter(network.getRelay(1));
        assertThat(OperatedNetwork.getVersion(network.getRelay(1))).isEqualTo(1);
    }

    @Test
    void submissionRefusesUnsignedOlderAndUnsafeDocuments() {
        OperatedNetwork network = OperatedNetwork.start(20, 4);
        SignedDocument first = network.signDocument(draft -> draft);
        network.submitDocument(network.getRelay(0), first);
        network.submitDocument(network.getRelay(0), network.signDocument(draft -> draft));
        NetworkDocument draft = network.getChain().createDraft();
        Denylist twoMembers = new Denylist(
                network.getRouters().stream()
                        .limit(2)
                        .map(router -> router.getContact().getPosition())
                        .toList(),
                List.of());
        NetworkRecovery recovery = network.createRecovery(network.getRouters().subList(0, 3));

        Map<String, SignedDocument> documentsByReason = Map.of(
                "has 0 of the 2 signatures", new SignedDocument(draft, List.of()),
                "already has version 2", first,
                "matches 2 of 20", network.addSignatures(draft.withDenylist(twoMembers)),
                "speak only up to 1", network.addSignatures(draft.withProtocolVersion(2)),
                "20 of 20 floodfills answer", network.addSignatures(draft.withRecovery(recovery)),
                "too late",
                        network.addSignatures(
                                draft.withChanges(List.of(network.createChange(200_000, 60_000, 900_000)))));

        new TreeMap<>(documentsByReason)
                .forEach((reason, document) -> assertThat(network.trySubmission(network.getRelay(0), document))
                        .isInstanceOfSatisfying(
                                SubmissionResult.Rejected.class,
                                result -> assertThat(result.message()).contains(reason)));
        network.waitForVersion(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoDocumentsOfOneVersionConverge(boolean changeKeys) {
        OperatedNetwork network = OperatedNetwork.start(12, 4);
        NetworkDocument draft = network.getChain().createDraft();
        network.simulation.partitionRouters(network.getRouters().subList(0, 6));
        for (int index : List.of(0, 6)) {
            SimulatedRouter router = network.getRouters().get(index);
            NetworkDocument content = draft.withSeeds(List.of(router.getContact()))
                    .withOperators(changeKeys ? network.createOperators() : draft.operators());
            assertThat(network.trySubmission(router, network.addSignatures(content)))
                    .isInstanceOf(SubmissionResult.Saved.class);
        }
        assertThat(network.countDistinctRanks()).isGreaterThanOrEqualTo(2);

        network.simulation.removePartitions();

        network.simulation.runUntil(() -> network.countDistinctRanks() == 1, 1_200_000);
        network.waitForVersion(1);
    }

    @Test
    void absentAndNewRoutersFollowSeveralKeyChangesAndRetiredKeysChangeNothing() {
        OperatedNetwork network = OperatedNetwork.start(8, 5);
        SimulatedRouter absent = network.getRelay(4);
        absent.crash();
        DocumentChain initial = network.getChain();
        SignedDocument takeover = network.addSignatures(initial.createDraft().withOperators(network.createOperators()));
        for (int count = 0; count < 6; count++) {
            boolean changeKeys = count % 2 == 0;
            network.submitDocument(
                    network.getRelay(0),
                    network.signDocument(draft -> changeKeys ? draft.withOperators(network.createOperators()) : draft));
        }

        // The thief of the first keys runs a floodfill with a longer chain.
        DocumentChain stolen = initial.addDocument(network.simulation.getCrypto(), takeover);
        for (int count = 0; count < 7; count++) {
            stolen = stolen.addDocument(
                    network.simulation.getCrypto(),
                    network.addSignatures(stolen, stolen.createDraft().withOperators(network.createOperators())));
        }
        network.startRouter(absent);
        network.startRouter(network.simulation.addRouter(Reachability.PUBLIC, FloodfillMode.OFF));
        network.waitForVersion(6);
        SimulatedRouter thief = network.getRouters().get(0);
        thief.eraseDisk();
        thief.start(stolen.toDefinition());
        assertThat(OperatedNetwork.getVersion(thief)).isEqualTo(8);

        for (int second = 0; second < 120; second++) {
            network.simulation.advanceTime(1000);
            assertThat(network.getRouters().stream().skip(1).map(OperatedNetwork::getVersion))
                    .containsOnly(6);
        }
    }

    @Test
    void deniedFloodfillIsRemovedWithoutLosingRecordsAndReturnsOnceItIsAllowed() {
        OperatedNetwork network = OperatedNetwork.start(20, 4);
        ServiceIdentity service = network.simulation.createService();
        ServiceRecord record = network.simulation.createRecord();
        assertSaved(network.getRelay(0), service, record);
        SimulatedRouter denied =
                network.simulation.getClosestReplicas(service.address()).get(0);
        Denylist denylist = new Denylist(
                List.of(),
                List.of(new AddressRange(
                        denied.getContact().endpoint(),
                        denied.getContact().endpoint().isIpv4() ? 32 : 128)));

        network.submitDocument(network.getRelay(0), network.signDocument(draft -> draft.withDenylist(denylist)));

        for (int count = 0; count < 30; count++) {
            network.simulation.advanceTime(10_000);
            assertFound(network.getRelay(1), service, record);
            record = network.simulation.createRecord();
            assertSaved(network.getRelay(0), service, record);
        }
        assertThat(network.getRouters()).allMatch(router -> OperatedNetwork.getTableSize(router) == 19);
        assertThat(denied.getNode().getStatus().problems()).anyMatch(problem -> problem.contains("denies this router"));
        network.submitDocument(network.getRelay(0), network.signDocument(draft -> draft.withDenylist(Denylist.EMPTY)));
        network.simulation.runUntil(() -> OperatedNetwork.getTableSize(network.getRelay(1)) == 20, 900_000);
    }

    /** The denial precedes the announcement, the last probe, or only the listing. */
    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, 200_000, 68_000})
    void deniedVolunteerThatIgnoresTheDocumentIsNeverEstablished(long probationLeftMillis) {
        OperatedNetwork network = OperatedNetwork.start(8, 4, 300_000);
        SimulatedRouter denied = network.simulation.addRouter(Reachability.PUBLIC, FloodfillMode.ON);
        SimulatedRouter allowed = network.simulation.addRouter(Reachability.PUBLIC, FloodfillMode.ON);
        Denylist denylist = new Denylist(List.of(denied.getContact().getPosition()), List.of());
        NetworkDefinition fileWithoutKeys = network.simulation.getDefinition();
        network.startRouter(allowed);
        if (probationLeftMillis != Long.MAX_VALUE) {
            denied.start(fileWithoutKeys);
            network.simulation.advanceTime(30_000);
            network.simulation.advanceTime(
                    denied.getNode().getStatus().probationRemainingMillis() - probationLeftMillis);
        }

        network.submitDocument(network.getRelay(0), network.signDocument(draft -> draft.withDenylist(denylist)));
        if (probationLeftMillis == Long.MAX_VALUE) {
            denied.start(fileWithoutKeys);
        }

        network.simulation.advanceTime(480_000);
        assertThat(network.getRelay(1).getNode().getMembership().getTable().getFloodfills())
                .extracting(Floodfill::contact)
                .contains(allowed.getContact())
                .doesNotContain(denied.getContact());
    }

    @Test
    void denylistBeyondTheLimitRemovesNoOneEvenIfItBypassesTheSubmission() {
        OperatedNetwork network = OperatedNetwork.start(20, 4);
        Denylist denylist = new Denylist(
                network.getRouters().stream()
                        .limit(2)
                        .map(router -> router.getContact().getPosition())
                        .toList(),
                List.of());

        network.injectDocument(network.getRelay(0), network.signDocument(draft -> draft.withDenylist(denylist)));

        network.waitForVersion(1);
        network.simulation.advanceTime(240_000);
        assertThat(network.getRouters()).allMatch(router -> OperatedNetwork.getTableSize(router) == 20);
    }

    @Test
    void oneLiveSeedDeliversTheSignedSeeds() {
        OperatedNetwork network = OperatedNetwork.start(12, 4);
        List<Contact> contacts =
                network.getRouters().stream().map(SimulatedRouter::getContact).toList();
        network.submitDocument(
                network.getRelay(0), network.signDocument(draft -> draft.withSeeds(contacts.subList(6, 10))));
        network.waitForVersion(1);
        network.getRouters().subList(0, 2).forEach(SimulatedRouter::crash);
        SimulatedRouter router = network.simulation.addRouter(Reachability.PUBLIC, FloodfillMode.OFF);

        router.start(network.createFileWithFounders(3));

        network.simulation.runUntil(() -> router.getNode().getStatus().isHealthy(), 30_000);
        assertThat(OperatedNetwork.getTableSize(router)).isEqualTo(12);
    }

    @Test
    void departedSeedsBesideLiveOnesDoNoHarm() {
        SimulatedNetwork network =
                SimulatedNetwork.builder().floodfillCount(8).relayCount(4).start();
        List<Contact> seeds = new ArrayList<>(network.getDefinition().seeds().subList(5, 8));
        List<Floodfill> founders = new ArrayList<>();
        for (int count = 0; count < 12; count++) {
            seeds.add(network.addRouter(Reachability.PUBLIC, FloodfillMode.OFF).getContact());
            founders.add(new Floodfill(seeds.get(seeds.size() - 1), 0));
        }
        SimulatedRouter router = network.addRouter(Reachability.PUBLIC, FloodfillMode.OFF);
        NetworkDefinition file = network.getDefinition();

        router.start(new NetworkDefinition(file.parameters(), file.epochSchedule(), founders, seeds));

        network.runUntil(() -> router.getNode().getStatus().isHealthy(), 15_000);
        assertThat(OperatedNetwork.getTableSize(router)).isEqualTo(8);
    }

    @Test
    void recoveryNeedsOnlyARestartOfTheSurvivors() {
        OperatedNetwork network = OperatedNetwork.start(24, 5);
        List<SimulatedRouter> survivors = network.getRouters().subList(21, 24);
        network.getRouters().subList(0, 21).forEach(SimulatedRouter::crash);
        network.simulation.advanceTime(150_000);

        network.submitDocument(
                network.getRelay(0),
                network.signDocument(draft -> draft.withRecovery(network.createRecovery(survivors))));

        assertThat(survivors)
                .allSatisfy(
                        survivor -> assertThat(survivor.getNode().getStatus().problems())
                                .anyMatch(problem -> problem.contains("Restart this floodfill")));
        survivors.forEach(network::startRouter);
        network.waitForVersion(1);
        network.simulation.runUntilHealthy();
        ServiceIdentity service = network.simulation.createService();
        ServiceRecord record = network.simulation.createRecord();
        network.simulation.advanceTime(70_000);
        assertSaved(network.getRelay(1), service, record);
        assertFound(network.getRelay(2), service, record);
    }

    @Test
    void floodfillsWithAShortLifetimeAcceptStoresThroughoutTheirFirstMinute() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(4)
                .relayCount(4)
                .parameters(new NetworkParameters(1, 0, 25_000, 25_000, 2000, false))
                .start();

        for (int second = 0; second < 60; second++) {
            network.advanceTime(1000);
            assertThat(network.getRouters().subList(0, 4))
                    .allMatch(router -> router.getNode().getStatus().isHealthy());
        }
    }

    @Test
    void activatedProtocolVersionStopsRoutersThatLackIt() {
        OperatedNetwork network = OperatedNetwork.start(5, 4);

        network.injectDocument(network.getRelay(0), network.signDocument(draft -> draft.withProtocolVersion(2)));

        network.waitForVersion(1);
        assertThat(network.getRouters())
                .allMatch(router -> router.getNode().getStatus().protocol().isUpgradeRequired());
        network.submitDocument(network.getRelay(0), network.signDocument(draft -> draft.withProtocolVersion(1)));
        network.waitForVersion(2);
        network.simulation.runUntil(
                () -> network.getRelay(1).getNode().getStatus().isHealthy(), 300_000);
    }
}
