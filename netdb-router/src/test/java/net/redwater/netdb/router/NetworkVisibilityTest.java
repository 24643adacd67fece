package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.document.DocumentChain;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.OperatorKey;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.Operators;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.ListedFloodfill.ReplyState;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.runtime.LoopbackPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees of the floodfills, and of the cause when none replies. The suite network-namespaces has the other causes. */
@Timeout(180)
final class NetworkVisibilityTest {
    @TempDir
    private Path directory;

    @Test
    void tableShowsWhichFloodfillHasStopped() throws IOException {
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            Router observer = network.getFounders().get(0);
            Router stopped = network.getFounders().get(1);
            LoopbackNetwork.waitUntil(
                    "all floodfills answer",
                    () -> listKeys(observer, ReplyState.ANSWERING).size()
                            == network.getFounders().size());

            stopped.close();

            LoopbackNetwork.waitUntil(
                    "only the stopped floodfill is silent",
                    () -> listKeys(observer, ReplyState.SILENT).equals(List.of(stopped.getKey())));
            assertThat(observer.getMonitor().scrapeMetrics().join())
                    .contains("netdb_floodfills_by_reply_state{state=\"silent\"} 1.0")
                    .contains("netdb_floodfills_by_version{version=\"1\"} "
                            + network.getFounders().size())
                    .contains("netdb_largest_address_prefix "
                            + network.getFounders().size())
                    .contains("netdb_largest_key_space_cluster ");
        }
    }

    @Test
    void listIncludesTheCandidates() throws IOException {
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            Router observer = network.getFounders().get(0);

            Router volunteer = network.startRouter("volunteer", FloodfillMode.ON);

            LoopbackNetwork.waitUntil(
                    "only the volunteer is listed as a candidate",
                    () -> observer.getFloodfills().join().stream()
                            .filter(ListedFloodfill::candidate)
                            .map(ListedFloodfill::key)
                            .toList()
                            .equals(List.of(volunteer.getKey())));
        }
    }

    @Test
    void anotherNetworkAndDepartedSeedsAreToldApart() throws IOException {
        NetworkDefinition definition;
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            definition = network.getDefinition();
            NetworkParameters otherParameters = new NetworkParameters(
                    definition.parameters().networkId() + 1, 86_400_000, 660_000, 3_960_000, 60_000, false);

            assertFirstProblem(
                    "other",
                    new NetworkDefinition(
                            otherParameters, definition.epochSchedule(), definition.founders(), definition.seeds()),
                    "The seeds belong to another network");
        }

        assertFirstProblem("late", definition, "The seeds and known floodfills have departed");
    }

    @Test
    void diagnosisProbesTheSeedsOfTheDocument() throws IOException {
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            NetworkDefinition running = network.getDefinition();
            CryptoSuite crypto = new StandardCryptoSuite();
            SigningKeyPair keyPair = crypto.deriveSigningKeyPair(new byte[CryptoSuite.KEY_BYTES]);
            List<Floodfill> departed = new ArrayList<>();
            for (Contact seed : running.seeds()) {
                departed.add(new Floodfill(
                        new Contact(seed.routerKey(), seed.encryptionKey(), LoopbackPorts.reserveEndpoint()), 0));
            }
            DocumentChain chain = DocumentChain.of(
                    crypto,
                    new NetworkDefinition(
                                    new NetworkParameters(
                                            running.parameters().networkId() + 1,
                                            86_400_000,
                                            660_000,
                                            3_960_000,
                                            60_000,
                                            false),
                                    running.epochSchedule(),
                                    departed,
                                    departed.stream().map(Floodfill::contact).toList())
                            .withOperators(new Operators(List.of(OperatorKey.of(keyPair.publicKey())), 1)));
            SignedDocument document = new SignedDocument(chain.createDraft().withSeeds(running.seeds()), List.of())
                    .addSignature(crypto, keyPair);

            assertFirstProblem(
                    "other", chain.addDocument(crypto, document).toDefinition(), "The seeds belong to another network");
        }
    }

    private void assertFirstProblem(String name, NetworkDefinition definition, String expectedStart)
            throws IOException {
        RouterConfig config = RouterConfig.builder()
                .udpListen(Endpoint.ofLoopback(0))
                .reachability(Reachability.FIREWALLED)
                .floodfill(FloodfillMode.OFF)
                .build();
        try (Router router = Router.start(directory.resolve(name), definition, config)) {
            LoopbackNetwork.waitUntil(
                    "the first problem starts with: " + expectedStart,
                    () -> router.getStatus().join().problems().get(0).startsWith(expectedStart));
        }
    }

    private static List<RecordKey> listKeys(Router router, ReplyState state) {
        return router.getFloodfills().join().stream()
                .filter(floodfill -> floodfill.replyState() == state)
                .map(ListedFloodfill::key)
                .toList();
    }
}
