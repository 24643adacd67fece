package net.redwater.netdb.core.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.NetworkClock;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.TestHost;
import org.junit.jupiter.api.Test;

class VersionMemoryTest {
    private static final long DAY_MILLIS = TestRecords.DAY_MILLIS;
    private static final long NOW_MILLIS = 20_000 * DAY_MILLIS;
    private static final byte[] SECRET = new byte[32];

    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final TestHost host = network.addHost();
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

    private VersionMemory.Slot loadSlot(Environment environment) {
        return new VersionMemory(environment, TestRecords.PARAMETERS)
                .getSlot(SECRET, records.service.address().getKey());
    }

    private SignedRecord signDelegated(long issuedAtMillis, long versionIndex) {
        return records.signDelegated(records.delegate(issuedAtMillis, 30 * DAY_MILLIS), versionIndex, NOW_MILLIS);
    }
}
