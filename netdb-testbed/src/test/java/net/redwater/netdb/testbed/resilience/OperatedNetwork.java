package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.document.DocumentChain;
import net.redwater.netdb.core.document.NetworkDocument;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.document.SubmissionResult;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.OperatorKey;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.routing.Operators;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;

/** A simulated network whose documents need 2 of 3 operator keys. Records live for 3 minutes, so that a change needs little notice. */
final class OperatedNetwork {
    static final long LIFETIME_MILLIS = 180_000;

    final SimulatedNetwork simulation;
    final NetworkDefinition file;

    private final int floodfillCount;
    private final Map<OperatorKey, SigningKeyPair> keyPairs = new HashMap<>();
    private DocumentChain chain;

    private OperatedNetwork(int floodfillCount, int relayCount, long probationMillis) {
        this.floodfillCount = floodfillCount;
        simulation = SimulatedNetwork.builder()
                .floodfillCount(floodfillCount)
                .relayCount(relayCount)
                .parameters(new NetworkParameters(1, probationMillis, LIFETIME_MILLIS, LIFETIME_MILLIS, 10_000, false))
                .build();
        file = simulation.getDefinition().withOperators(createOperators());
        chain = DocumentChain.of(simulation.getCrypto(), file);
    }

    static OperatedNetwork start(int floodfillCount, int relayCount) {
        return start(floodfillCount, relayCount, 0);
    }

    static OperatedNetwork start(int floodfillCount, int relayCount, long probationMillis) {
        OperatedNetwork network = new OperatedNetwork(floodfillCount, relayCount, probationMillis);
        network.getRouters().forEach(network::startRouter);
        network.simulation.runUntilHealthy();
        return network;
    }

    static int getVersion(SimulatedRouter router) {
        return router.getNode().getMembership().getDocuments().getStatus().version();
    }

    static int getTableSize(SimulatedRouter router) {
        return router.getNode().getMembership().getTable().size();
    }

    List<SimulatedRouter> getRouters() {
        return simulation.getRouters();
    }

    SimulatedRouter getRelay(int index) {
        return simulation.getRouter(floodfillCount + index);
    }

    DocumentChain getChain() {
        return chain;
    }

    /** Starts {@code router} with the first network file, which has no document. */
    void startRouter(SimulatedRouter router) {
        router.start(file);
    }

    /** Returns the file as if only the first floodfills were founders and seeds. */
    NetworkDefinition createFileWithFounders(int count) {
        return new NetworkDefinition(
                        file.parameters(),
                        file.epochSchedule(),
                        file.founders().subList(0, count),
                        file.seeds().subList(0, count))
                .withOperators(file.operators());
    }

    Operators createOperators() {
        List<OperatorKey> keys = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            SigningKeyPair keyPair = simulation
                    .getCrypto()
                    .deriveSigningKeyPair(simulation.createService().seed());
            keys.add(OperatorKey.of(keyPair.publicKey()));
            keyPairs.put(keys.get(count), keyPair);
        }
        return new Operators(keys, 2);
    }

    ParameterChange createChange(long delayMillis, long lifetimeMillis, long periodMillis) {
        return new ParameterChange(
                simulation.getTimeMillis() + delayMillis,
                0,
                lifetimeMillis,
                lifetimeMillis,
                periodMillis,
                periodMillis);
    }

    NetworkRecovery createRecovery(List<SimulatedRouter> survivors) {
        return new NetworkRecovery(
                simulation.getTimeMillis(),
                survivors.stream().map(router -> router.getIdentity().key()).collect(Collectors.toSet()));
    }

    /** Signs the next version, on which later ones build. */
    SignedDocument signDocument(UnaryOperator<NetworkDocument> edit) {
        SignedDocument document = addSignatures(edit.apply(chain.createDraft()));
        chain = chain.addDocument(simulation.getCrypto(), document);
        return document;
    }

    SignedDocument addSignatures(NetworkDocument content) {
        return addSignatures(chain, content);
    }

    SignedDocument addSignatures(DocumentChain base, NetworkDocument content) {
        SignedDocument document = new SignedDocument(content, List.of());
        for (OperatorKey key : base.getSigners(content).keys().subList(0, 2)) {
            document = document.addSignature(simulation.getCrypto(), keyPairs.get(key));
        }
        return document;
    }

    SubmissionResult trySubmission(SimulatedRouter router, SignedDocument document) {
        List<SubmissionResult> results = new ArrayList<>();
        router.getNode().getMembership().submitDocument(document, results::add);
        simulation.runUntil(() -> !results.isEmpty(), 10_000);
        return results.get(0);
    }

    void submitDocument(SimulatedRouter router, SignedDocument document) {
        assertThat(trySubmission(router, document)).isInstanceOf(SubmissionResult.Saved.class);
    }

    /** Bypasses the checks of a submission: {@code router} restarts with {@code document} in its network file. */
    void injectDocument(SimulatedRouter router, SignedDocument document) {
        router.start(file.withDocuments(List.of(document.toBase64())));
    }

    void waitForVersion(int version) {
        simulation.runUntil(
                () -> getRouters().stream()
                        .filter(SimulatedRouter::isActive)
                        .allMatch(router -> getVersion(router) == version),
                120_000);
    }

    long countDistinctRanks() {
        return getRouters().stream()
                .map(router -> router.getNode()
                        .getMembership()
                        .getDocuments()
                        .getStore()
                        .findChain()
                        .getRank())
                .distinct()
                .count();
    }
}
