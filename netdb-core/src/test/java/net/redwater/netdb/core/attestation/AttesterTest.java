package net.redwater.netdb.core.attestation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.TestHost;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class AttesterTest {
    private static final long NETWORK_ID = 7;
    private static final DirectoryReply.Answer ANSWER = new DirectoryReply.Answer(new VersionStamp(5, 6), true);

    private final CryptoSuite crypto = new TestRecords("service").crypto;
    private final InMemoryNetwork network = new InMemoryNetwork(1, crypto);
    private final TestHost host = network.addHost();
    private final RouterIdentity identity = RouterIdentity.derive(crypto, new byte[32]);
    private final Contact replica = Contact.of(identity, host.getEndpoint());
    private final Attester attester = new Attester(host.getEnvironment(), NETWORK_ID, identity.signingKeyPair(), 128);
    private final ProxyQuery query = new ProxyQuery(new RoutingKey(1, 2), new byte[ProxyQuery.NONCE_BYTES]);

    @Test
    void attestationCountsOnlyForItsNetworkKeyNonceAndReplica() {
        ProxyAnswer answer = createAnswer(requestAttestation(host.getEndpoint()).attestation());
        ProxyQuery otherKey = new ProxyQuery(new RoutingKey(1, 3), query.nonce());
        ProxyQuery otherNonce =
                new ProxyQuery(query.routingKey(), host.getEnvironment().generateRandomBytes(ProxyQuery.NONCE_BYTES));
        Contact otherReplica =
                new Contact(new RecordKey(replica.getPosition(), 0, 0, 0), replica.encryptionKey(), replica.endpoint());

        assertThat(answer.verifyAnswers(crypto, NETWORK_ID, query, List.of(replica)))
                .isEqualTo(Map.of(replica, ANSWER));
        assertThat(answer.verifyAnswers(crypto, NETWORK_ID + 1, query, List.of(replica)))
                .isEmpty();
        assertThat(answer.verifyAnswers(crypto, NETWORK_ID, otherKey, List.of(replica)))
                .isEmpty();
        assertThat(answer.verifyAnswers(crypto, NETWORK_ID, otherNonce, List.of(replica)))
                .isEmpty();
        assertThat(answer.verifyAnswers(crypto, NETWORK_ID, query, List.of(otherReplica)))
                .isEmpty();
    }

    @Test
    void signatureCoversTheStampAndTheProvisionalFlag() {
        Attestation signed = requestAttestation(host.getEndpoint()).attestation();

        for (Attestation altered : List.of(
                new Attestation(VersionStamp.NONE, true, signed.publicKey(), signed.signature()),
                new Attestation(signed.stamp(), false, signed.publicKey(), signed.signature()))) {
            assertThat(createAnswer(altered).verifyAnswers(crypto, NETWORK_ID, query, List.of(replica)))
                    .isEmpty();
        }
    }

    @Test
    void repeatedAttestationCountsOnce() {
        Attestation signed = requestAttestation(host.getEndpoint()).attestation();

        assertThat(createAnswer(signed, signed).verifyAnswers(crypto, NETWORK_ID, query, List.of(replica)))
                .hasSize(1);
    }

    @Test
    void intervalGrowsWithTheProxyCountAndShrinksAfterTheCrowd() {
        int proxyCount = 200;
        int intervalMillis = 0;
        for (int index = 0; index < proxyCount; index++) {
            intervalMillis = requestAttestation(network.addHost().getEndpoint()).intervalMillis();
        }
        double bytesPerMilli = proxyCount * 173.0 / intervalMillis;
        assertThat(bytesPerMilli).isBetween(128 * 0.35, 128 * 0.45);

        network.getScheduler().advanceTime(2L * BatchWindow.MAX_MILLIS);
        assertThat(requestAttestation(host.getEndpoint()).intervalMillis()).isEqualTo(BatchWindow.MIN_MILLIS);
    }

    private AttestReply requestAttestation(Endpoint proxy) {
        Challenge challenge =
                new Challenge(query.routingKey(), new MerkleTree(crypto, List.of(query.nonce())).getRoot());
        return AttestReply.decode(attester.createReply(proxy, challenge, ANSWER));
    }

    private static ProxyAnswer createAnswer(Attestation... attestations) {
        return new ProxyAnswer(BatchWindow.MIN_MILLIS, List.of(), List.of(attestations), new byte[0]);
    }
}
