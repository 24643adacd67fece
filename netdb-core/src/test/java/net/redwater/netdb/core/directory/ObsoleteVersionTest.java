package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.routing.ReplicaGroups;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The master key publishes again after a delegated version, which is higher than its own, has expired (R2). */
class ObsoleteVersionTest extends ProxyTestBase {
    private static final long RETENTION_MILLIS = TestRecords.PARAMETERS.getRetentionMillis(RecordType.SERVICE);

    private final ServiceIdentity delegatedKey =
            fixture.records.delegate(fixture.getWallMillis(), TestRecords.DAY_MILLIS);
    private final SignedRecord delegated = fixture.records.signDelegated(delegatedKey, 7, fixture.getWallMillis());

    ObsoleteVersionTest() {
        super(24);
        fixture.store(replicas.get(0), fixture.routingKey, delegated);
    }

    @Test
    void publisherContinuesAboveAnObsoleteVersionThatReplicasShow() {
        makeObsolete(replicas);

        OperationResult.Saved saved = (OperationResult.Saved) fixture.publish(1);

        assertThat(saved.record().getStamp()).isGreaterThan(delegated.getStamp());
        fixture.assertFound(1, true);
    }

    @Test
    void reconciliationReplacesAnObsoleteVersionThatAFloodHasLeft() {
        DirectoryFixture.Router holder = replicas.get(0);
        makeObsolete(List.of(holder));
        SignedRecord record = fixture.records.signDelegated(delegatedKey, 3, fixture.getWallMillis());

        fixture.store(replicas.get(1), fixture.routingKey, record);
        fixture.advanceTime(45_000);

        assertThat(findRecord(holder).getStamp()).isEqualTo(record.getStamp());
    }

    @Test
    void expiredVersionDoesNotConfirmAPublishThatALaterOneHasSuperseded() {
        makeObsolete(replicas);
        Publisher publisher = fixture.clientRouter.createPublisher();
        List<OperationResult> laterResults = new ArrayList<>();

        OperationResult result = fixture.awaitResult(callback -> {
            publisher.publish(TestRecords.createBody(1), callback);
            publisher.publish(TestRecords.createBody(2), laterResults::add);
        });

        assertThat(result).isInstanceOf(OperationResult.Saved.class);
        assertThat(fixture.getClosest())
                .filteredOn(replica -> findRecord(replica).getStamp().isNewerThan(delegated.getStamp()))
                .hasSizeGreaterThanOrEqualTo(6);
    }

    @ParameterizedTest(name = "replicas that still hold it: {0}")
    @ValueSource(ints = {0, 2})
    void proxiesThatHaveServedAnObsoleteVersionServeTheMasterKeysRecord(int holderCount) {
        fixture.floodfills
                .values()
                .forEach(proxy ->
                        fixture.<Response>awaitResult(callback -> sendProxyQuery(proxy, fixture.routingKey, callback)));
        makeObsolete(List.of());
        assertThat(fixture.publish(1)).isInstanceOf(OperationResult.Saved.class);
        for (DirectoryFixture.Router holder : replicas.subList(0, holderCount)) {
            attestAnswer(
                    holder,
                    new DirectoryReply.Answer(delegated.getStamp(), fixture.getWallMillis()),
                    delegated.getBytes());
        }
        refuseLookups(replicas);

        assertFound(lookup(client), 1);
    }

    @Test
    void clientThatHasReadAnObsoleteVersionFromProxiesGetsTheMasterKeysRecordInOneAnswer() {
        makeObsolete(replicas);
        keepKeyHot();
        assertThat(lookup(client)).isEqualTo(new OperationResult.NotFound(true));

        SignedRecord record = fixture.records.signAt(fixture.getWallMillis());
        DirectoryReply.Answer answer = new DirectoryReply.Answer(
                record.getStamp(), ReplicaGroups.ALL_GROUPS, referral, fixture.getWallMillis());
        replicas.forEach(replica -> attestAnswer(replica, answer, record.getBytes()));

        long answerCount = sumCounters("proxy_answers");

        // The body of that record is opaque.
        assertThat(lookup(client)).isEqualTo(new OperationResult.Rejected(RejectionReason.MALFORMED));
        assertThat(sumCounters("proxy_answers")).isEqualTo(answerCount + 1);
    }

    /** A restart begins a new retention, so only {@code holders} keep the delegated version. */
    private void makeObsolete(List<DirectoryFixture.Router> holders) {
        fixture.advanceTime(RETENTION_MILLIS / 2);
        holders.forEach(DirectoryFixture.Router::restart);
        fixture.advanceTime(RETENTION_MILLIS / 2 + 60_000);
        assertThat(replicas).filteredOn(replica -> findRecord(replica) != null).isEqualTo(holders);
    }

    private SignedRecord findRecord(DirectoryFixture.Router replica) {
        return replica.server.getRecords().get(fixture.routingKey);
    }
}
