package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.floodfill.StoreLimits;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Storage;
import org.junit.jupiter.api.Test;

/** A store is limited by bytes, whatever the number of its keys. Every floodfill is a replica of every key. */
class StoreLimitsTest {
    private static final int MAX_BYTES = 100_000;
    private static final int LARGE_RECORD_BYTES = 4100;
    private static final int SMALL_RECORD_BYTES = 200;

    /** Each takes 4,700 bytes of heap. */
    private static final int MAX_LARGE_RECORD_COUNT = 21;

    private final DirectoryFixture fixture = new DirectoryFixture(4);
    private final List<DirectoryFixture.Router> floodfills = fixture.getClosest();
    private final DirectoryFixture.Router floodfill = floodfills.get(0);

    @Test
    void largeRecordsRaiseThePriceOfNewKeys() {
        restartFloodfills(MAX_BYTES);
        List<DirectoryReply> replies = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            replies.add(storeRecord(signRecord(index, LARGE_RECORD_BYTES)));
        }

        assertThat(replies.subList(0, 11)).hasOnlyElementsOfType(DirectoryReply.Stored.class);
        assertHasSpacePrice(replies.get(11));
    }

    @Test
    void heldKeyPaysOnlyToGrowBeyondTheFreeSize() {
        putLargeRows(floodfills, 12);
        floodfills.forEach(router -> putRow(router, signRecord(100, SMALL_RECORD_BYTES)));
        restartFloodfills(MAX_BYTES);

        assertThat(storeRecord(signRecord(0, LARGE_RECORD_BYTES))).isInstanceOf(DirectoryReply.Stored.class);
        assertThat(storeRecord(signRecord(100, 1024))).isInstanceOf(DirectoryReply.Stored.class);
        assertHasSpacePrice(storeRecord(signRecord(100, 1025)));
    }

    @Test
    void publisherPaysForALargerRecord() {
        putLargeRows(floodfills, 11);
        restartFloodfills(MAX_BYTES);
        assertThat(fixture.publish(1)).isInstanceOf(OperationResult.Saved.class);
        ServiceRecord body =
                new ServiceRecord(TestRecords.createBody(2).entryPoints(), Map.of("padding", "x".repeat(2000)));

        assertThat(fixture.<OperationResult>awaitResult(
                        callback -> fixture.clientRouter.createPublisher().publish(body, callback)))
                .isInstanceOf(OperationResult.Saved.class);
    }

    @Test
    void storeAtItsLimitTakesOnlyVersionsThatAreNoLarger() {
        putLargeRows(floodfills, MAX_LARGE_RECORD_COUNT);
        floodfills.forEach(router -> putRow(router, signRecord(100, SMALL_RECORD_BYTES)));
        restartFloodfills(MAX_BYTES);

        assertThat(storeRecord(signRecord(0, LARGE_RECORD_BYTES))).isInstanceOf(DirectoryReply.Stored.class);
        for (SignedRecord record : List.of(signRecord(100, 1000), signRecord(101, SMALL_RECORD_BYTES))) {
            assertThat(storeRecord(record))
                    .isInstanceOfSatisfying(
                            DirectoryReply.Busy.class,
                            busy -> assertThat(busy.priceBits()).isZero());
        }
    }

    @Test
    void onePeerCannotEnlargeHeldKeysThroughReconciliation() {
        for (int index = 0; index < 20; index++) {
            SignedRecord record = signRecord(index, SMALL_RECORD_BYTES);
            floodfills.forEach(router -> putRow(router, record));
        }
        restartFloodfills(MAX_BYTES);
        floodfills.subList(2, 4).forEach(router -> router.host.crashProcess());
        putLargeRows(floodfills.subList(1, 2), 20);
        floodfills.get(1).restart();
        fixture.advanceTime(100_000);

        // 75% of the 96,500 bytes for new keys are in use after the 15th.
        assertThat(floodfill.server.getRecords().values())
                .filteredOn(record -> record.getBytes().length == LARGE_RECORD_BYTES)
                .hasSize(15);
    }

    @Test
    void startWithMoreRowsThanFitAnswersBusyAndChangesNoRow() {
        List<SignedRecord> records = putLargeRows(floodfills, 30);
        restartFloodfills(MAX_BYTES * 10);
        floodfill.storeLimits = new StoreLimits(DirectoryFixture.MAX_RECORD_COUNT, MAX_BYTES);
        floodfill.restart();
        fixture.advanceTime(70_000);

        assertThat(floodfill.server.findProblem()).contains("BUSY", "a heap of 17 MiB");
        assertThat(floodfill.server.findLatestPublishTimeMillis())
                .hasValue(records.get(0).getHeader().publishTimeMillis());
        for (int index = 0; index < records.size(); index++) {
            assertThat(fixture.query(floodfill, getRoutingKey(records.get(index))))
                    .isInstanceOf(DirectoryReply.Busy.class);
            assertThat(storeRecord(signRecord(index, SMALL_RECORD_BYTES))).isInstanceOf(DirectoryReply.Busy.class);
        }
        assertThat(fixture.publish(1)).isInstanceOf(OperationResult.Saved.class);
        fixture.assertFound(1, true);
        assertThat(floodfill
                        .host
                        .getStorage()
                        .getDurableEntries(Storage.Table.RECORDS)
                        .values())
                .containsExactlyInAnyOrderElementsOf(
                        records.stream().map(SignedRecord::getBytes).toList());
    }

    @Test
    void largerHeapServesAllRecordsAfterAllFloodfillsHadTooSmallAHeap() {
        assertThat(fixture.publish(1)).isInstanceOf(OperationResult.Saved.class);
        List<SignedRecord> records = putLargeRows(floodfills, 30);
        restartFloodfills(MAX_BYTES * 10);
        restartFloodfills(MAX_BYTES);
        OperationResult resultWithSmallHeap = fixture.lookup();

        restartFloodfills(MAX_BYTES * 10);

        fixture.assertFound(1, true);
        for (SignedRecord record : records) {
            assertThat(fixture.query(floodfill, getRoutingKey(record)))
                    .isInstanceOfSatisfying(
                            DirectoryReply.Answer.class,
                            answer -> assertThat(answer.stamp()).isEqualTo(record.getStamp()));
        }
        assertThat(resultWithSmallHeap).isInstanceOf(OperationResult.Busy.class);
    }

    @Test
    void rowsThatDoNotFitAreDeletedAfterTheirRetentionAndTheReplicasResume() {
        // More rows than one scan deletes.
        putLargeRows(floodfills, 250);
        restartFloodfills(MAX_BYTES * 100);
        restartFloodfills(MAX_BYTES);
        fixture.advanceTime(TestRecords.PARAMETERS.getLifetimeMillis(RecordType.SERVICE)
                + 2 * TestRecords.PARAMETERS.maxClockSkewMillis()
                - 16_000);
        assertThat(floodfill.host.getStorage().getDurableEntries(Storage.Table.RECORDS))
                .hasSize(250);

        fixture.advanceTime(30_000);

        assertThat(floodfill.host.getStorage().getDurableEntries(Storage.Table.RECORDS))
                .isEmpty();
        assertThat(floodfill.server.findProblem()).isNull();
        assertThat(fixture.publish(1)).isInstanceOf(OperationResult.Saved.class);
        fixture.assertFound(1, true);
    }

    private static void assertHasSpacePrice(DirectoryReply reply) {
        assertThat(reply).isInstanceOfSatisfying(DirectoryReply.Busy.class, busy -> {
            assertThat(busy.priceBits()).isPositive();
            assertThat(busy.isSpacePrice()).isTrue();
        });
    }

    private void restartFloodfills(long maxBytes) {
        for (DirectoryFixture.Router router : floodfills) {
            router.storeLimits = new StoreLimits(DirectoryFixture.MAX_RECORD_COUNT, maxBytes);
            router.restart();
        }
        fixture.advanceTime(15_000);
    }

    private List<SignedRecord> putLargeRows(List<DirectoryFixture.Router> routers, int recordCount) {
        List<SignedRecord> records = new ArrayList<>();
        for (int index = 0; index < recordCount; index++) {
            SignedRecord record = signRecord(index, LARGE_RECORD_BYTES);
            routers.forEach(router -> putRow(router, record));
            records.add(record);
        }
        return records;
    }

    private void putRow(DirectoryFixture.Router router, SignedRecord record) {
        router.host
                .getStorage()
                .getDurableEntries(Storage.Table.RECORDS)
                .put(getRoutingKey(record).toByteArray(), record.getBytes());
    }

    private SignedRecord signRecord(int serviceIndex, int recordBytes) {
        long nowMillis = floodfill.host.getEnvironment().clock().getWallTimeMillis();
        return SignedRecord.sign(
                fixture.records.crypto,
                TestRecords.PARAMETERS,
                new TestRecords("service " + serviceIndex).service,
                nowMillis,
                nowMillis,
                new byte[recordBytes - SignedRecord.OVERHEAD_BYTES]);
    }

    private DirectoryReply storeRecord(SignedRecord record) {
        return fixture.store(floodfill, getRoutingKey(record), record);
    }

    private RoutingKey getRoutingKey(SignedRecord record) {
        return fixture.definition.getRoutingKey(fixture.records.crypto, record.getKey(), 0);
    }
}
