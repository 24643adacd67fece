package net.redwater.netdb.core.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.NetworkClock;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.TestHost;
import net.redwater.netdb.core.wire.ByteWriter;
import org.junit.jupiter.api.Test;

class VersionMemoryTest {
    private static final long DAY_MILLIS = TestRecords.DAY_MILLIS;
    private static final long NOW_MILLIS = 20_000 * DAY_MILLIS;
    private static final long RESUME_MILLIS =
            NOW_MILLIS + TestRecords.PARAMETERS.serviceLifetimeMillis() + TestRecords.PARAMETERS.maxClockSkewMillis();
    private static final long SERVICE_RETENTION_MILLIS = TestRecords.PARAMETERS.getRetentionMillis(RecordType.SERVICE);
    private static final long RUN_MILLIS = 61_000;
    private static final byte[] SECRET = new byte[32];

    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final TestHost host = network.addHost();
    private final List<Cancellable> runTimers = new ArrayList<>();
    private final TestRecords records = new TestRecords("service");
    private final SignedRecord olderKeysRecord = signDelegated(NOW_MILLIS - DAY_MILLIS, 7);
    private final SignedRecord newerKeysRecord = signDelegated(NOW_MILLIS, 7);

    @Test
    void stepThatPassesForASuspendDeletesNoVersion() {
        Environment base = host.getEnvironment();
        NetworkClock clock = new NetworkClock(base.clock(), base.scheduler());
        VersionMemory.Slot slot = loadSlot(new Environment(
                clock, clock, base.random(), base.crypto(), base.transport(), base.storage(), base.metrics()));
        slot.saveVersion(records.signAt(NOW_MILLIS), Storage.WriteCallback.NONE);

        host.setClockOffsetMillis(DAY_MILLIS);
        clock.adjustTime(-clock.getCorrectionMillis(), DAY_MILLIS);
        network.getScheduler().advanceTime(120_000);

        assertThat(slot.getHighestVersion().stamp().version()).isEqualTo(NOW_MILLIS);
    }

    @Test
    void olderDelegationStaysRetiredAfterTheRetentionAndARestart() {
        loadSlot(host.getEnvironment()).saveVersion(newerKeysRecord, Storage.WriteCallback.NONE);
        network.getScheduler().advanceTime(DAY_MILLIS);
        VersionMemory.Slot slot = loadSlot(host.getEnvironment());
        assertThat(slot.getHighestVersion()).isEqualTo(VersionMemory.SeenVersion.NONE);
        slot.saveVersion(records.signAt(NOW_MILLIS), Storage.WriteCallback.NONE);

        assertThat(slot.isRetired(olderKeysRecord)).isTrue();
        assertThat(slot.isRetired(signDelegated(NOW_MILLIS, 0)))
                .as("a new host of the newer key")
                .isFalse();
        assertThat(slot.isRetired(records.signAt(NOW_MILLIS)))
                .as("the master key")
                .isFalse();
    }

    @Test
    void masterKeysVersionAboveADelegationRetiresIt() {
        VersionMemory.Slot slot = loadSlot(host.getEnvironment());
        long version = newerKeysRecord.getHeader().version();
        slot.saveVersion(
                SignedRecord.sign(
                        records.crypto, TestRecords.PARAMETERS, records.service, version, NOW_MILLIS, new byte[0]),
                Storage.WriteCallback.NONE);

        assertThat(slot.isRetired(olderKeysRecord)).isTrue();
        assertThat(slot.isRetired(signDelegated(NOW_MILLIS + 1000, 0))).isFalse();
    }

    @Test
    void delegatedVersionYieldsToTheMasterKeyOnlyAClockSkewAfterItsExpiry() {
        VersionMemory.Slot slot = loadSlot(host.getEnvironment());
        slot.saveVersion(newerKeysRecord, Storage.WriteCallback.NONE);
        long resumeMillis = newerKeysRecord.getHeader().expiresAtMillis() + TestRecords.PARAMETERS.maxClockSkewMillis();
        setWallTime(resumeMillis);

        assertThat(slot.isSuperseded(records.signAt(resumeMillis - 1))).isTrue();
        assertThat(slot.isSuperseded(records.signAt(resumeMillis))).isFalse();
    }

    /** As the highest version, the obsolete record would yield to every earlier record of the master key that is still live. */
    @Test
    void obsoleteDelegatedVersionDoesNotReplaceTheMasterKeysLaterVersion() {
        host.setClockOffsetMillis(
                NOW_MILLIS + DAY_MILLIS - host.getEnvironment().clock().getWallTimeMillis());
        VersionMemory.Slot slot = loadSlot(host.getEnvironment());
        slot.saveVersion(records.signAt(NOW_MILLIS + DAY_MILLIS), Storage.WriteCallback.NONE);

        assertThat(slot.isSuperseded(newerKeysRecord)).isTrue();
    }

    @Test
    void expiredVersionYieldsToItsOwnDelegationButNotToARetiredOne() {
        VersionMemory.Slot slot = loadSlot(host.getEnvironment());
        slot.saveVersion(newerKeysRecord, Storage.WriteCallback.NONE);
        setWallTime(RESUME_MILLIS);
        SignedRecord resumed = signDelegated(NOW_MILLIS, 3, RESUME_MILLIS);

        assertThat(slot.isSuperseded(signDelegated(NOW_MILLIS - DAY_MILLIS, 3, RESUME_MILLIS)))
                .isTrue();
        assertThat(slot.isSuperseded(signDelegated(NOW_MILLIS, 3, RESUME_MILLIS - 1)))
                .isTrue();
        assertThat(slot.isSuperseded(resumed)).isFalse();
        slot.saveVersion(resumed, Storage.WriteCallback.NONE);
        assertThat(slot.isSuperseded(newerKeysRecord)).isTrue();
        assertThat(slot.isSuperseded(signDelegated(NOW_MILLIS, 2, RESUME_MILLIS)))
                .isTrue();
    }

    @Test
    void versionThatIsDatedTooEarlyReadmitsNoPredecessorAfterARestart() {
        VersionMemory.Slot slot = loadSlot(host.getEnvironment());
        slot.saveVersion(newerKeysRecord, Storage.WriteCallback.NONE);
        slot.saveVersion(signDelegated(NOW_MILLIS, 8, NOW_MILLIS - 3_600_000), Storage.WriteCallback.NONE);
        network.getScheduler().advanceTime(100);
        setWallTime(NOW_MILLIS);

        assertThat(loadSlot(host.getEnvironment()).isSuperseded(newerKeysRecord))
                .isTrue();
    }

    @Test
    void masterKeysVersionInsideARangeDoesNotRetireItsDelegation() {
        VersionMemory.Slot slot = loadSlot(host.getEnvironment());
        long version = newerKeysRecord.getHeader().version();
        slot.saveVersion(
                SignedRecord.sign(
                        records.crypto, TestRecords.PARAMETERS, records.service, version, NOW_MILLIS, new byte[] {1}),
                Storage.WriteCallback.NONE);

        assertThat(slot.isRetired(signDelegated(NOW_MILLIS, 3, RESUME_MILLIS))).isFalse();
    }

    @Test
    void refusedRecordRetiresEarlierDelegations() {
        setWallTime(RESUME_MILLIS);
        VersionMemory.Slot slot = loadSlot(host.getEnvironment());
        SignedRecord retiredKeysRecord = signDelegated(NOW_MILLIS - DAY_MILLIS, 0, RESUME_MILLIS);
        slot.saveVersion(retiredKeysRecord, Storage.WriteCallback.NONE);

        slot.handleRefusedRecord(newerKeysRecord);

        assertThat(slot.isRetired(retiredKeysRecord)).isTrue();
    }

    @Test
    void withdrawalRowWithoutExpiryYieldsAfterTheBoundOfTheFirstRefusal() {
        putWithdrawalRowWithoutExpiry(newerKeysRecord.getStamp());
        setWallTime(NOW_MILLIS);
        VersionMemory.Slot slot = loadSlot(host.getEnvironment());
        assertThat(slot.isSuperseded(records.signAt(NOW_MILLIS))).isTrue();
        slot.handleRefusedRecord(records.signAt(NOW_MILLIS));
        network.getScheduler().advanceTime(100);

        long resumeMillis = RESUME_MILLIS + TestRecords.PARAMETERS.maxClockSkewMillis();
        setWallTime(resumeMillis);
        VersionMemory.Slot restartedSlot = loadSlot(host.getEnvironment());
        assertThat(restartedSlot.isSuperseded(records.signAt(resumeMillis - 1))).isTrue();
        assertThat(restartedSlot.isSuperseded(records.signAt(resumeMillis))).isFalse();
    }

    @Test
    void withdrawalRowWithoutExpiryYieldsARetentionAfterTheStartAndKeepsItsRetirements() {
        putWithdrawalRowWithoutExpiry(newerKeysRecord.getStamp());
        setWallTime(NOW_MILLIS);
        VersionMemory.Slot slot = loadSlot(host.getEnvironment());
        long retentionMillis = TestRecords.PARAMETERS.getRetentionMillis(RecordType.SERVICE);
        network.getScheduler().advanceTime(retentionMillis);
        SignedRecord resumed = records.signAt(NOW_MILLIS + retentionMillis);

        assertThat(slot.isSuperseded(resumed)).isFalse();
        slot.saveVersion(resumed, Storage.WriteCallback.NONE);
        assertThat(slot.isRetired(olderKeysRecord)).isTrue();
    }

    @Test
    void sweepDeletesManyRowsInSeveralBatches() {
        Map<byte[], byte[]> rows = host.getStorage().getDurableEntries(Storage.Table.VERSIONS);
        for (int index = 0; index < 25_000; index++) {
            rows.put(new VersionMemory.Index(0, index).encode(), new byte[32]);
        }
        loadSlot(host.getEnvironment());

        network.getScheduler().advanceTime(TestRecords.PARAMETERS.getMaxRetentionMillis() + 490);
        assertThat(rows.size()).isEqualTo(15_000);
        network.getScheduler().advanceTime(2000);
        assertThat(rows).isEmpty();
    }

    @Test
    void completedWriteDoesNotMakeALaterValueDurable() {
        VersionTable table = new VersionTable(host.getEnvironment(), DAY_MILLIS, 10);
        VersionMemory.Index index = new VersionMemory.Index(1, 2);
        List<Boolean> durableStates = new ArrayList<>();
        for (int count = 0; count < 2; count++) {
            byte[] value = host.getEnvironment().generateRandomBytes(32);
            table.putValue(index, null, value, DAY_MILLIS, durable -> durableStates.add(table.isDurable(index)));
        }
        network.getScheduler().advanceTime(1000);

        assertThat(durableStates).containsExactly(false, true);
    }

    @Test
    void refusesToLoadMoreVersionsThanTheHeapHolds() {
        VersionTable table =
                new VersionTable(host.getEnvironment(), DAY_MILLIS, ClientLimits.DEFAULT.maxVersionCount());

        assertThatThrownBy(() -> LongStream.range(0, 1_080_001)
                        .forEach(index -> table.loadEntry(new VersionMemory.Index(index, index / 64), new byte[32])))
                .hasMessageContainingAll("1080000 versions", "-Xmx");
    }

    @Test
    void fullTableEvictsTheLeastRecentlyUsedDelegation() {
        DelegationMemory memory = new DelegationMemory(host.getEnvironment(), 2);
        List<byte[]> slotKeys = Stream.generate(() -> host.getEnvironment().generateRandomBytes(32))
                .limit(3)
                .toList();
        for (int keyIndex : List.of(0, 1, 0, 2)) {
            memory.retireDelegations(slotKeys.get(keyIndex), newerKeysRecord, Storage.WriteCallback.NONE);
            network.getScheduler().advanceTime(100);
        }

        assertThat(slotKeys)
                .map(slotKey -> memory.isRetired(slotKey, olderKeysRecord))
                .containsExactly(true, false, true);
        assertThat(host.getStorage().getDurableEntries(Storage.Table.VERSIONS)).hasSize(2);
    }

    @Test
    void deletesRowsOfInvalidLength() {
        Map<byte[], byte[]> rows = host.getStorage().getDurableEntries(Storage.Table.VERSIONS);
        rows.put(new byte[14], new byte[32]);
        rows.put(new byte[16], new byte[5]);

        new VersionMemory(host.getEnvironment(), TestRecords.PARAMETERS);
        network.getScheduler().advanceTime(10);

        assertThat(rows).isEmpty();
    }

    @Test
    void oneIdentityRemembersEveryRecordOfTheLargestNetworkAndLeavesCapacityToOthers() {
        VersionTable table =
                new VersionTable(host.getEnvironment(), DAY_MILLIS, ClientLimits.DEFAULT.maxVersionCount());
        VersionMemory.Index identity = new VersionMemory.Index(1, 1);
        int entryCount = 0;
        while (table.hasCapacity(new VersionMemory.Index(0, entryCount), identity)) {
            table.putValue(new VersionMemory.Index(0, entryCount++), identity, new byte[32], DAY_MILLIS, durable -> {});
        }

        assertThat(entryCount).isEqualTo(240_000);
        assertThat(table.isFull()).isTrue();
        assertThat(table.hasCapacity(new VersionMemory.Index(0, 0), identity)).isTrue();
        assertThat(table.hasCapacity(new VersionMemory.Index(2, 0), new VersionMemory.Index(2, 2)))
                .isTrue();
    }

    @Test
    void fullMemoryStillSavesTheRoutersOwnKeysAndRecoversAfterTheRetention() {
        VersionMemory memory = new VersionMemory(host.getEnvironment(), TestRecords.PARAMETERS, 1);
        SignedRecord record = records.signAt(NOW_MILLIS);
        memory.getLimitedSlot(SECRET, new RecordKey(1, 1, 1, 1)).saveVersion(record, Storage.WriteCallback.NONE);
        VersionMemory.Slot slot = memory.getLimitedSlot(SECRET, new RecordKey(2, 2, 2, 2));

        assertThat(slot.hasCapacity()).isFalse();
        assertThat(memory.getSlot(SECRET, new RecordKey(3, 3, 3, 3)).hasCapacity())
                .isTrue();
        network.getScheduler().advanceTime(SERVICE_RETENTION_MILLIS + 60_000);
        assertThat(slot.hasCapacity()).isTrue();
        assertThat(memory.isFull()).isFalse();
    }

    @Test
    void retentionAddsUpAcrossRestartsAndIsNeverShortened() {
        VersionMemory.Slot slot = loadSlot(createRunEnvironment());
        slot.saveVersion(records.signAt(NOW_MILLIS), Storage.WriteCallback.NONE);

        assertThat(runWithRestartsUntilDeletion())
                .isBetween(SERVICE_RETENTION_MILLIS, SERVICE_RETENTION_MILLIS + 4 * RUN_MILLIS);
    }

    @Test
    void rowWithoutDeletionTimeLastsOneLongestRetentionAcrossRestarts() {
        putWithdrawalRowWithoutExpiry(records.signAt(NOW_MILLIS).getStamp());
        long retentionMillis = TestRecords.PARAMETERS.getMaxRetentionMillis();

        assertThat(runWithRestartsUntilDeletion()).isBetween(retentionMillis, retentionMillis + 4 * RUN_MILLIS);
    }

    /** Returns the running time until the slot is empty, or a day. */
    private long runWithRestartsUntilDeletion() {
        long elapsedMillis = 0;
        while (elapsedMillis < DAY_MILLIS) {
            network.getScheduler().advanceTime(10);
            if (loadSlot(createRunEnvironment()).getHighestVersion().equals(VersionMemory.SeenVersion.NONE)) {
                break;
            }
            network.getScheduler().advanceTime(RUN_MILLIS);
            elapsedMillis += RUN_MILLIS;
        }
        return elapsedMillis;
    }

    /** Returns an environment whose timers end when the next one is created, as at a restart. */
    private Environment createRunEnvironment() {
        runTimers.forEach(Cancellable::cancel);
        runTimers.clear();
        Environment base = host.getEnvironment();
        Scheduler scheduler = (delayMillis, task) -> {
            Cancellable timer = base.scheduler().schedule(delayMillis, task);
            runTimers.add(timer);
            return timer;
        };
        return new Environment(
                base.clock(),
                scheduler,
                base.random(),
                base.crypto(),
                base.transport(),
                base.storage(),
                base.metrics());
    }

    private VersionMemory.Slot loadSlot(Environment environment) {
        return new VersionMemory(environment, TestRecords.PARAMETERS)
                .getSlot(SECRET, records.service.address().getKey());
    }

    private SignedRecord signDelegated(long issuedAtMillis, long versionIndex) {
        return signDelegated(issuedAtMillis, versionIndex, NOW_MILLIS);
    }

    private SignedRecord signDelegated(long issuedAtMillis, long versionIndex, long publishTimeMillis) {
        return records.signDelegated(
                records.delegate(issuedAtMillis, 30 * DAY_MILLIS), versionIndex, publishTimeMillis);
    }

    private void setWallTime(long wallTimeMillis) {
        host.setClockOffsetMillis(0);
        host.setClockOffsetMillis(wallTimeMillis - host.getEnvironment().clock().getWallTimeMillis());
    }

    private void putWithdrawalRowWithoutExpiry(VersionStamp stamp) {
        byte[] slotKey =
                records.crypto.hmac(SECRET, records.service.address().getKey().toByteArray());
        ByteWriter writer = new ByteWriter().writeLong(1);
        stamp.write(writer);
        host.getStorage()
                .getDurableEntries(Storage.Table.VERSIONS)
                .put(
                        VersionMemory.Index.decode(records.crypto.hash(slotKey)).encode(),
                        VersionMemory.applyMask(
                                records.crypto, slotKey, writer.writeLong(0).toByteArray()));
    }
}
