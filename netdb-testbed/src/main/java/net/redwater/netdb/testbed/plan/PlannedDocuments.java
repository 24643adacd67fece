package net.redwater.netdb.testbed.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.document.DocumentChain;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.OperatorKey;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.Operators;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioEvent;

/** The operator key of a scenario with {@code change_parameters} events, and the document of each. */
public final class PlannedDocuments {
    private final List<ParameterChange> changes = new ArrayList<>();
    private final Map<Long, SignedDocument> documentsByMillis = new TreeMap<>();
    private final NetworkDefinition network;

    PlannedDocuments(Scenario scenario, CryptoSuite crypto, NetworkDefinition file, long measuredStartMillis) {
        SigningKeyPair keyPair = crypto.deriveSigningKeyPair(new byte[Identity.SEED_BYTES]);
        List<ScenarioEvent.ChangeParameters> events = scenario.getEvents(ScenarioEvent.ChangeParameters.class);
        if (events.isEmpty()) {
            network = file;
            return;
        }
        NetworkDefinition operated = file.withOperators(new Operators(List.of(OperatorKey.of(keyPair.publicKey())), 1));
        DocumentChain chain = DocumentChain.of(crypto, operated);
        for (ScenarioEvent.ChangeParameters event : events) {
            changes.add(new ParameterChange(
                    measuredStartMillis + event.effectiveMillis(),
                    file.parameters().probationMillis(),
                    event.lifetimeMillis(),
                    event.lifetimeMillis(),
                    event.rotation().periodMillis(),
                    event.rotation().spreadMillis()));
            SignedDocument document = new SignedDocument(chain.createDraft().withChanges(changes), List.of())
                    .addSignature(crypto, keyPair);
            chain = chain.addDocument(crypto, document);
            documentsByMillis.put(event.interval().fromMillis(), document);
        }
        network = operated.withChanges(() -> changes, () -> 0);
    }

    /** Returns the network with the epochs of all changes, and the initial parameters. A router ignores those changes until it has their documents. */
    NetworkDefinition getNetwork() {
        return network;
    }

    /** Returns the documents by the scenario time of their submission. */
    public Map<Long, SignedDocument> getSubmissions() {
        return Collections.unmodifiableMap(documentsByMillis);
    }

    /** Returns the longest lifetime that any record of the run has. */
    public long getMaxLifetimeMillis(RecordType type) {
        return changes.stream()
                .mapToLong(change -> change.getLifetimeMillis(type))
                .reduce(network.parameters().getLifetimeMillis(type), Math::max);
    }
}
