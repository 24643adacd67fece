package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.LookupRequest;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.record.TestRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Promise 2 for records that a peer has passed on, and for an identity's earlier answers. */
class AnswersWithoutLookupTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final DirectoryFixture fixture = new DirectoryFixture(8);
    private final ServiceAddress address = fixture.records.service.address();
    private final DirectoryClient client = createClient("reader");

    @Test
    void noMixOfCallsAndRestartsReturnsAnOlderVersionOrShowsAnotherIdentitysVersion() {
        Random random = new Random(1);
        List<String> names = List.of("first", "second");
        List<SignedRecord> records = new ArrayList<>(List.of(publishRecord(0)));
        List<DirectoryClient> clients = names.stream().map(this::createClient).toList();
        int[] highestIndexes = new int[names.size()];
        int reusedCount = 0;
        for (int step = 0; step < 300; step++) {
            int identity = random.nextInt(names.size());
            DirectoryClient reader = clients.get(identity);
            OperationResult result = null;
            switch (random.nextInt(12)) {
                case 0, 1 -> records.add(publishRecord(records.size()));
                case 2 -> {
                    fixture.clientRouter.host.crashProcess();
                    fixture.clientRouter.restart();
                    clients = names.stream().map(this::createClient).toList();
                }
                case 3 -> result = fixture.awaitResult(callback -> reader.lookup(address, callback));
                case 4, 5 -> result = lookupAndKeepAnswer(reader, address);
                case 6, 7, 8 -> {
                    result = reader.findRecentAnswer(address, HOUR_MILLIS);
                    reusedCount += result == null ? 0 : 1;
                }
                default -> {
                    int index = Math.max(0, records.size() - 1 - random.nextInt(3));
                    OperationResult verdict = verifyRecord(reader, records.get(index));
                    if (index < highestIndexes[identity]) {
                        assertThat(verdict).isEqualTo(new OperationResult.Rejected(RejectionReason.ROLLED_BACK));
                    } else {
                        result = verdict;
                    }
                }
            }
            if (result != null) {
                assertThat(getTunnelId(result)).as("step %d", step).isGreaterThanOrEqualTo(highestIndexes[identity]);
                highestIndexes[identity] = getTunnelId(result);
            }
        }
        assertThat(reusedCount).isGreaterThan(10);
    }

    @ParameterizedTest
    @EnumSource(
            names = {"OVERSIZED", "WRONG_NETWORK", "FUTURE_DATED", "EXPIRED", "FORGED", "WRONG_KEY", "DELEGATION_FORGED"
            })
    void invalidPassedRecordIsRejected(RejectionReason reason) {
        assertThat(verifyRecord(client, fixture.records.createInvalid(reason, fixture.getWallMillis())))
                .isEqualTo(new OperationResult.Rejected(reason));
    }

    @Test
    void passedRecordOfARetiredKeyIsRejected() {
        long nowMillis = fixture.getWallMillis();
        SignedRecord older = signDelegated(fixture.records.delegate(nowMillis - HOUR_MILLIS, 2 * HOUR_MILLIS), 1);
        SignedRecord newer = signDelegated(fixture.records.delegate(nowMillis, 2 * HOUR_MILLIS), 2);

        assertThat(getTunnelId(verifyRecord(client, newer))).isEqualTo(2);
        assertThat(verifyRecord(client, older))
                .isEqualTo(new OperationResult.Rejected(RejectionReason.DELEGATION_SUPERSEDED));
    }

    @Test
    void passedRecordThatTheReplicasLackAnswersLaterLookups() {
        publishRecord(1);
        SignedRecord unsaved = signDelegated(fixture.records.delegate(fixture.getWallMillis(), HOUR_MILLIS), 2);

        assertThat(verifyRecord(client, unsaved))
                .isInstanceOfSatisfying(
                        OperationResult.Found.class,
                        found -> assertThat(found.confirmed()).isFalse());
        assertThat(getTunnelId(lookupAndKeepAnswer(client, address))).isEqualTo(2);
    }

    @Test
    void unreadablePassedRecordIsNotRemembered() {
        publishRecord(1);
        ServiceIdentity host = fixture.records.delegate(fixture.getWallMillis(), HOUR_MILLIS);

        assertThat(verifyRecord(client, fixture.records.signDelegated(host, 0, fixture.getWallMillis())))
                .isEqualTo(new OperationResult.Rejected(RejectionReason.MALFORMED));
        assertThat(getTunnelId(lookupAndKeepAnswer(client, address))).isEqualTo(1);
    }

    @Test
    void passedRecordIsNotAcceptedBeforeItsVersionIsDurable() {
        SignedRecord record = publishRecord(1);
        fixture.clientRouter.host.getStorage().setFailing(true);

        assertThat(verifyRecord(client, record)).isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void ageCountsFromTheStartOfTheLookupAndEndsWithTheRecord() {
        SignedRecord record = publishRecord(1);
        long startMillis = fixture.getWallMillis();
        lookupAndKeepAnswer(client, address);
        long ageMillis = fixture.getWallMillis() - startMillis;

        assertThat(client.findRecentAnswer(address, ageMillis)).isNull();
        assertThat(getTunnelId(client.findRecentAnswer(address, ageMillis + 1))).isEqualTo(1);
        fixture.advanceTime(record.getHeader().expiresAtMillis() - fixture.getWallMillis());
        assertThat(client.findRecentAnswer(address, HOUR_MILLIS)).isNull();
    }

    @Test
    void earlierAnswerNeedsTheSameIdentityAndTheSecret() {
        publishRecord(1);
        lookupAndKeepAnswer(client, address);

        assertThat(createClient("other").findRecentAnswer(address, HOUR_MILLIS)).isNull();
        assertThat(client.findRecentAnswer(new ServiceAddress(address.key(), 1, 2), HOUR_MILLIS))
                .isNull();
    }

    @Test
    void earlierAbsenceEndsOnceTheIdentityHasSeenARecord() {
        lookupAndKeepAnswer(client, address);
        SignedRecord record = publishRecord(1);
        assertThat(client.findRecentAnswer(address, HOUR_MILLIS)).isEqualTo(new OperationResult.NotFound(true));

        verifyRecord(createClient("reader"), record);
        assertThat(client.findRecentAnswer(address, HOUR_MILLIS)).isNull();
    }

    @Test
    void earlierRecordEndsOnceTheIdentityHasSeenTheWithdrawal() {
        publishRecord(1);
        lookupAndKeepAnswer(client, address);
        fixture.<OperationResult>awaitResult(fixture.clientRouter.createPublisher()::withdraw);

        assertThat(fixture.lookup()).isInstanceOf(OperationResult.NotFound.class);
        assertThat(client.findRecentAnswer(address, HOUR_MILLIS)).isNull();
    }

    @Test
    void oldestAnswersAreEvictedOnlyByTheirOwnIdentity() {
        DirectoryClient other = createClient("other");
        lookupAndKeepAnswer(other, address);
        lookupAndKeepAnswer(client, address);
        Random random = new Random(1);
        for (int count = 0; count < 4200; count++) {
            lookupAndKeepAnswer(client, new RecordKey(random.nextLong(), 0, 0, 0));
        }

        assertThat(client.findRecentAnswer(address, HOUR_MILLIS)).isNull();
        assertThat(other.findRecentAnswer(address, HOUR_MILLIS)).isNotNull();
    }

    private DirectoryClient createClient(String name) {
        return fixture.clientRouter.factory.createClient(name, fixture.clientRouter);
    }

    private SignedRecord publishRecord(long tunnelId) {
        return ((OperationResult.Saved) fixture.publish(tunnelId)).record();
    }

    private SignedRecord signDelegated(ServiceIdentity host, long tunnelId) {
        return SignedRecord.sign(
                fixture.records.crypto,
                TestRecords.PARAMETERS,
                host,
                TermRules.computeFirstVersion(host.delegation().getGeneration()),
                fixture.getWallMillis(),
                BodyCodec.encode(fixture.clientRouter.host.getEnvironment(), host, TestRecords.createBody(tunnelId)));
    }

    private OperationResult verifyRecord(DirectoryClient reader, SignedRecord record) {
        return fixture.awaitResult(callback -> reader.verifyRecord(address, record.getBytes(), callback));
    }

    private OperationResult lookupAndKeepAnswer(DirectoryClient reader, LookupTarget target) {
        return fixture.awaitResult(callback -> reader.lookupAndKeepAnswer(new LookupRequest(target, false), callback));
    }

    private static int getTunnelId(OperationResult result) {
        assertThat(result).isInstanceOf(OperationResult.Found.class);
        return (int) ((ServiceRecord) ((OperationResult.Found) result).body())
                .entryPoints()
                .get(0)
                .tunnelId();
    }
}
