package net.redwater.netdb.core.floodfill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.TestHost;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class RetirementStoreTest {
    private static final int MAX_ENTRY_COUNT = 2;
    private static final int LARGE_HEAP_ENTRY_COUNT = 20;

    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final TestHost host = network.addHost();
    private final NetworkDefinition definition =
            new NetworkDefinition(TestRecords.PARAMETERS, EpochSchedule.DEFAULT, List.of(), List.of());
    private RetirementStore store = createStore();

    @Test
    void fullStoreEvictsForALaterRetirementOnlyAfterThirtyDays() {
        SignedRecord oldest = putRetirement("oldest", 29);
        SignedRecord second = putRetirement("second", 10);

        putRetirement("refused", 1);
        assertHeld(oldest, second);

        network.getScheduler().advanceTime(2 * TestRecords.DAY_MILLIS);
        assertHeld(second, putRetirement("admitted", 1));
    }

    /** At a rotation, a retirement must displace those that were created to keep it out. */
    @Test
    void fullStoreEvictsTheNewestForAnEarlierRetirement() {
        SignedRecord first = putRetirement("first", 2);
        putRetirement("newest", 1);

        assertHeld(first, putRetirement("earlier", 5));
    }

    @Test
    @KnownIssue(bug = "43", failure = "retirement of the service")
    void retirementIsKeptAlthoughEarlierOnesFillTheStore() {
        putRetirement("first", 3);
        putRetirement("second", 2);

        SignedRecord record = putRetirement("service", 1);

        assertThat(store.findRetirement(getRoutingKey(record)))
                .as("retirement of the service")
                .isNotNull();
    }

    @Test
    void startWithASmallerHeapLoadsTheOldestRowsThatFitAndDeletesNone() {
        store = createStore(LARGE_HEAP_ENTRY_COUNT);
        List<SignedRecord> records = IntStream.range(0, LARGE_HEAP_ENTRY_COUNT)
                .mapToObj(index -> putRetirement("service " + index, LARGE_HEAP_ENTRY_COUNT - index))
                .toList();

        store = createStore();
        network.getScheduler().advanceTime(1000);

        assertThat(store.getCount()).isBetween(MAX_ENTRY_COUNT, LARGE_HEAP_ENTRY_COUNT / 2);
        assertThat(records.subList(0, store.getCount())).allMatch(record -> store.findEntry(record.getKey()) != null);
        store = createStore(LARGE_HEAP_ENTRY_COUNT);
        assertHeld(records.toArray(SignedRecord[]::new));
    }

    @Test
    void higherVersionIsKeptAfterAStartWithMoreRowsThanTheLimit() {
        store = createStore(LARGE_HEAP_ENTRY_COUNT);
        SignedRecord first = putRetirement("first", 5);
        SignedRecord second = putRetirement("second", 4);
        putRetirement("service", 3);

        store = createStore();

        assertHeld(first, second, putRetirement("service", 1));
    }

    @Test
    void lowerVersionReplacesNoRetirement() {
        SignedRecord later = putRetirement("service", 1);

        putRetirement("service", 2);

        assertHeld(later);
    }

    @Test
    void futureDatedRetirementIsKeptButNotInForce() {
        SignedRecord record = putRetirement("service", -1);

        store = createStore();

        assertHeld(record);
        assertThat(store.findRetirement(getRoutingKey(record))).isNull();
    }

    @Test
    void damagedRowIsDeleted() {
        SignedRecord record = putRetirement("service", 1);
        byte[] damaged = record.getBytes().clone();
        damaged[damaged.length - 1] ^= 1;
        host.getStorage().getDurableEntries(Storage.Table.RETIREMENTS).replaceAll((key, value) -> damaged);

        store = createStore();
        network.getScheduler().advanceTime(1000);

        assertHeld();
    }

    @Test
    void offerOfAnotherKeyOrOfAMillisecondVersionIsInvalid() {
        SignedRecord record = putRetirement("service", 1);
        SignedRecord other = putRetirement("other", 1);
        SignedRecord plain =
                new TestRecords("service").signAt(network.getScheduler().getWallTimeMillis());

        for (SignedRecord offered : List.of(other, plain)) {
            assertThatThrownBy(() -> store.validateRetirement(getRoutingKey(record), offered.getBytes()))
                    .isInstanceOf(InvalidRecordException.class);
        }
    }

    private RetirementStore createStore() {
        return createStore(MAX_ENTRY_COUNT);
    }

    private RetirementStore createStore(int maxEntryCount) {
        return new RetirementStore(host.getEnvironment(), definition, maxEntryCount);
    }

    private SignedRecord putRetirement(String serviceName, int ageDays) {
        TestRecords records = new TestRecords(serviceName);
        long publishMillis = network.getScheduler().getWallTimeMillis() - ageDays * TestRecords.DAY_MILLIS;
        SignedRecord record =
                records.signDelegated(records.delegate(publishMillis, TestRecords.DAY_MILLIS), 0, publishMillis);
        store.putRetirement(record, Storage.WriteCallback.NONE);
        network.getScheduler().advanceTime(1000);
        return record;
    }

    private RoutingKey getRoutingKey(SignedRecord record) {
        return definition.getRoutingKeyAt(
                network.getCrypto(), record.getKey(), network.getScheduler().getWallTimeMillis());
    }

    private void assertHeld(SignedRecord... records) {
        assertThat(store.getCount()).isEqualTo(records.length);
        assertThat(host.getStorage().getDurableEntries(Storage.Table.RETIREMENTS))
                .hasSize(records.length);
        for (SignedRecord record : records) {
            assertThat(store.findEntry(record.getKey()).record.getStamp()).isEqualTo(record.getStamp());
        }
    }
}
