package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.attestation.ProxyAnswer;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import org.junit.jupiter.api.Test;

class ProxyAnswerTest extends ProxyTestBase {
    /** Attestations that count in no group make the proxy ask all replicas, and none of them is surplus. */
    @Test
    void fullBatchWithTheLargestRecordAndSixteenAttestationsIsAnswered() {
        ServiceIdentity service = fixture.records.service;
        // The closest floodfills become the youngest, so that the two groups are disjoint.
        List<Contact> closest = fixture.table.getReplicas(fixture.routingKey).closest();
        fixture.table = FloodfillTable.of(fixture.floodfills.keySet().stream()
                .map(contact -> new Floodfill(contact, closest.contains(contact) ? 1 : 0))
                .toList());
        assertThat(getReplicas(fixture.routingKey)).hasSize(2 * ReplicaGroups.GROUP_SIZE);
        SignedRecord record = SignedRecord.sign(
                fixture.records.crypto,
                TestRecords.PARAMETERS,
                service,
                1,
                fixture.getWallMillis(),
                new byte[SignedRecord.MAX_BYTES - SignedRecord.OVERHEAD_BYTES]);

        List<ProxyAnswer> answers = queryProxy(getRoutingKey(service, 0), record, 0, 200);

        assertThat(answers).hasSize(200).allSatisfy(answer -> {
            assertThat(answer.record()).isEqualTo(record.getBytes());
            assertThat(answer.attestations()).hasSize(14);
        });
        assertThat(answers).anySatisfy(answer -> assertThat(answer.merklePath()).hasSize(8));
    }

    @Test
    void retirementOfAnEarlierEpochBacksAttestations() {
        long publishMillis = fixture.getWallMillis() - TestRecords.DAY_MILLIS;
        fixture.rotationMillis = fixture.getWallMillis() - TestRecords.DAY_MILLIS / 2;
        SignedRecord retirement = fixture.records.signDelegated(
                fixture.records.delegate(publishMillis, 2 * TestRecords.DAY_MILLIS), 0, publishMillis);

        List<ProxyAnswer> answers =
                queryProxy(getRoutingKey(fixture.records.service, 1), retirement, ReplicaGroups.ALL_GROUPS, 1);

        assertThat(answers).singleElement().satisfies(answer -> {
            assertThat(answer.record()).isEqualTo(retirement.getBytes());
            assertThat(answer.attestations()).isNotEmpty();
        });
    }

    /** Makes all replicas attest to {@code record}, and returns a proxy's answers to {@code queryCount} simultaneous queries. */
    private List<ProxyAnswer> queryProxy(RoutingKey routingKey, SignedRecord record, int groupMask, int queryCount) {
        List<Contact> members = getReplicas(routingKey);
        DirectoryReply.Answer answer = new DirectoryReply.Answer(record.getStamp(), groupMask, referral, 0);
        members.forEach(member -> attestAnswer(fixture.floodfills.get(member), answer, record.getBytes()));
        DirectoryFixture.Router proxy = fixture.floodfills.values().stream()
                .filter(router -> !members.contains(router.contact))
                .findFirst()
                .orElseThrow();
        List<Response.Reply> replies = new ArrayList<>();
        for (int count = 0; count < queryCount; count++) {
            sendProxyQuery(proxy, routingKey, response -> replies.addAll(response.replies()));
        }
        fixture.advanceTime(4000);
        return replies.stream()
                .map(reply -> ProxyAnswer.decode(reply.attachment()))
                .toList();
    }

    private RoutingKey getRoutingKey(ServiceIdentity service, long epoch) {
        return fixture.definition.getRoutingKey(
                fixture.records.crypto, service.address().key(), epoch);
    }

    private List<Contact> getReplicas(RoutingKey routingKey) {
        return fixture.table.getReplicas(routingKey).getMembers();
    }
}
