package net.redwater.netdb.core.attestation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.TestHost;
import org.junit.jupiter.api.Test;

class AttesterTest {
    private static final long NETWORK_ID = 7;
    private static final long TIME_MILLIS = 9000;
    private static final DirectoryReply.Answer ANSWER =
            new DirectoryReply.Answer(new VersionStamp(5, 6), 2, new Referral(7, 80), TIME_MILLIS);

    private final CryptoSuite crypto = new TestRecords("service").crypto;
    private final InMemoryNetwork network = new InMemoryNetwork(1, crypto);
    private final TestHost host = network.addHost();
    private final RouterIdentity identity = RouterIdentity.derive(crypto, new byte[32]);
    private final Contact replica = Contact.of(identity, host.getEndpoint());
    private final long wallMillis = host.getEnvironment().clock().getWallTimeMillis();
    private double queueDelayMillis;
    private final Attester attester = new Attester(
            host.getEnvironment(),
            NETWORK_ID,
            identity.signingKeyPair(),
            new KeyCapacity(() -> 128_000),
            () -> queueDelayMillis);
    private final ProxyQuery query =
            new ProxyQuery(new RoutingKey(1, 2), new byte[ProxyQuery.NONCE_BYTES], VersionStamp.NONE, 100);

    @Test
    void attestationCountsOnlyForItsNetworkKeyNonceAndReplica() {
        ProxyAnswer answer = createAnswer(requestAttestation(ANSWER).attestation());
        ProxyQuery otherKey = new ProxyQuery(new RoutingKey(1, 3), query.nonce(), VersionStamp.NONE, 100);
        ProxyQuery otherNonce = new ProxyQuery(
                query.routingKey(),
                host.getEnvironment().generateRandomBytes(ProxyQuery.NONCE_BYTES),
                VersionStamp.NONE,
                100);
        Contact otherReplica =
                new Contact(new RecordKey(replica.getPosition(), 0, 0, 0), replica.encryptionKey(), replica.endpoint());

        assertThat(answer.verifyAnswers(crypto, NETWORK_ID, query, List.of(replica), wallMillis))
                .isEqualTo(Map.of(replica, ANSWER));
        assertThat(answer.verifyAnswers(crypto, NETWORK_ID + 1, query, List.of(replica), wallMillis))
                .isEmpty();
        assertThat(answer.verifyAnswers(crypto, NETWORK_ID, otherKey, List.of(replica), wallMillis))
                .isEmpty();
        assertThat(answer.verifyAnswers(crypto, NETWORK_ID, otherNonce, List.of(replica), wallMillis))
                .isEmpty();
        assertThat(answer.verifyAnswers(crypto, NETWORK_ID, query, List.of(otherReplica), wallMillis))
                .isEmpty();
    }

    @Test
    void signatureCoversEveryFieldOfTheAnswer() {
        Attestation signed = requestAttestation(ANSWER).attestation();

        for (DirectoryReply.Answer answer : List.of(
                new DirectoryReply.Answer(ANSWER.stamp(), 2, ANSWER.referral(), TIME_MILLIS + 1000),
                new DirectoryReply.Answer(VersionStamp.NONE, 2, ANSWER.referral(), TIME_MILLIS),
                new DirectoryReply.Answer(ANSWER.stamp(), ReplicaGroups.ALL_GROUPS, ANSWER.referral(), TIME_MILLIS),
                new DirectoryReply.Answer(
                        ANSWER.stamp(), 2, false, ANSWER.referral(), TIME_MILLIS, HotKeyList.EMPTY, false, true),
                new DirectoryReply.Answer(ANSWER.stamp(), 2, Referral.NONE, TIME_MILLIS))) {
            Attestation altered = new Attestation(answer, signed.publicKey(), signed.signature());
            assertThat(createAnswer(altered).verifyAnswers(crypto, NETWORK_ID, query, List.of(replica), wallMillis))
                    .isEmpty();
        }
    }

    /** The answer's time wraps after 2^21 s. */
    @Test
    void attestationDoesNotCountForAReaderWhoseTimeDiffersByOneWrap() {
        ProxyAnswer answer = createAnswer(requestAttestation(new DirectoryReply.Answer(ANSWER.stamp(), wallMillis))
                .attestation());
        assertThat(answer.verifyAnswers(crypto, NETWORK_ID, query, List.of(replica), wallMillis + 60_000))
                .hasSize(1);
        assertThat(answer.verifyAnswers(crypto, NETWORK_ID, query, List.of(replica), wallMillis + (1000L << 21)))
                .isEmpty();
    }

    @Test
    void repeatedAttestationCountsOnce() {
        Attestation signed = requestAttestation(ANSWER).attestation();

        assertThat(createAnswer(signed, signed).verifyAnswers(crypto, NETWORK_ID, query, List.of(replica), wallMillis))
                .hasSize(1);
    }

    @Test
    void intervalAllowsForThePlannedProxiesAtOnce() {
        DirectoryReply.Answer answer = new DirectoryReply.Answer(
                VersionStamp.NONE, ReplicaGroups.ALL_GROUPS, new Referral(200, 100), TIME_MILLIS);

        assertThat(200 * 190.0 / requestAttestation(answer).intervalMillis()).isBetween(128 * 0.39, 128 * 0.41);
    }

    @Test
    void intervalGrowsWithTheQueueOfTheUplink() {
        queueDelayMillis = 100;

        assertThat(requestAttestation(ANSWER).intervalMillis()).isBetween(400, 410);
    }

    @Test
    void intervalGrowsWithUnplannedProxiesAndShrinksAfterTheCrowd() {
        int proxyCount = 100;
        int intervalMillis = 0;
        for (int roundIndex = 0; roundIndex < 500; roundIndex++) {
            for (int index = 0; index < proxyCount / 20; index++) {
                intervalMillis = requestAttestation(ANSWER).intervalMillis();
            }
            network.getScheduler().advanceTime(intervalMillis / 20);
        }
        assertThat(proxyCount * 176.0 / intervalMillis).isBetween(128 * 0.35, 128 * 0.45);

        network.getScheduler().advanceTime(2L * BatchWindow.MAX_MILLIS);

        assertThat(requestAttestation(ANSWER).intervalMillis()).isEqualTo(BatchWindow.MIN_MILLIS);
    }

    private AttestReply requestAttestation(DirectoryReply.Answer answer) {
        Challenge challenge =
                new Challenge(query.routingKey(), new MerkleTree(crypto, List.of(query.nonce())).getRoot());
        return AttestReply.decode(attester.createReply(challenge, answer));
    }

    private static ProxyAnswer createAnswer(Attestation... attestations) {
        return new ProxyAnswer(BatchWindow.MIN_MILLIS, List.of(), List.of(attestations), new byte[0]);
    }
}
