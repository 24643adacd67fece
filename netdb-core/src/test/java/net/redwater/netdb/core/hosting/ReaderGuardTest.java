package net.redwater.netdb.core.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.ClientEnvelopeTest;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.TestHost;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReaderGuardTest {
    private static final long DAY_MILLIS = TestRecords.DAY_MILLIS;
    private static final long NOW_MILLIS = 20_000 * DAY_MILLIS;
    private static final long EARLIER_MILLIS = NOW_MILLIS - 3_600_000;

    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final TestHost host = network.addHost();
    private final TestRecords records = new TestRecords("stored");
    private final ServiceIdentity master = records.service;
    private final ServiceIdentity retiredKey = records.delegate(NOW_MILLIS - 2 * DAY_MILLIS, 30 * DAY_MILLIS);
    private final ServiceIdentity key = records.delegate(NOW_MILLIS - DAY_MILLIS, 30 * DAY_MILLIS);
    private final SignedRecord unboundRecord =
            SignedRecord.decode(records.crypto, Base64.getMimeDecoder().decode(ClientEnvelopeTest.STORED_RECORD));
    private final long nowOffsetMillis =
            NOW_MILLIS - host.getEnvironment().clock().getWallTimeMillis();
    private final byte[] routerSeed = new byte[32];
    private final ReaderGuard guard = loadGuard();

    @BeforeEach
    void setWallTime() {
        host.setClockOffsetMillis(nowOffsetMillis);
    }

    @Test
    void publicRecordLiftsTheRestrictionOnlyOnceItIsSaved() {
        guard.handleSavedRecord(signRecord(key, 1, listClients(0)));
        SignedRecord record = signRecord(key, 2, null);
        assertThat(findStoredReaders()).containsExactly(0);

        guard.handleSavedRecord(record);
        assertThat(findStoredReaders()).containsExactly(0, 1, 2);
    }

    @Test
    void signatureRemovesAClientAtOnceAndAddsOneWhenItsRecordIsObserved() {
        guard.handleSavedRecord(signRecord(key, 1, listClients(0, 1)));
        SignedRecord record = signRecord(key, 2, listClients(1, 2));
        assertThat(findStoredReaders()).containsExactly(1);

        guard.handleObservedRecord(record);
        assertThat(findStoredReaders()).containsExactly(1, 2);
    }

    @Test
    void signatureOfARetiredKeyChangesNothing() {
        guard.handleSavedRecord(signRecord(key, 1, listClients(0)));
        signRecord(retiredKey, 2, null);
        signRecord(retiredKey, 3, listClients(1));

        assertThat(findStoredReaders()).containsExactly(0);
    }

    @Test
    void lateSaveDoesNotUndoALaterRemoval() {
        SignedRecord firstRecord = signRecord(key, 1, listClients(0, 1, 2));
        SignedRecord secondRecord = signRecord(key, 2, listClients(0, 1));
        guard.handleSavedRecord(firstRecord);
        assertThat(findStoredReaders()).containsExactly(0, 1);

        guard.handleObservedRecord(createRecord(key, 3, NOW_MILLIS, listClients(0)));
        guard.handleSavedRecord(secondRecord);
        assertThat(findStoredReaders()).containsExactly(0);
    }

    @Test
    void saveReplacesTheReadersOfAHigherUnsavedVersion() {
        signRecord(key, 1, listClients(0));
        guard.handleSavedRecord(signRecord(master, NOW_MILLIS, listClients(0, 1)));

        assertThat(findStoredReaders()).containsExactly(0, 1);
    }

    @Test
    void removalBelowAnUnsavedVersionIsStored() {
        signRecord(key, 100, listClients(0, 1));
        guard.handleObservedRecord(createRecord(key, 50, NOW_MILLIS, listClients(0, 2)));

        assertThat(findStoredReaders()).containsExactly(0);
    }

    @Test
    void resumedRecordReplacesTheReadersAndNeitherTheObsoleteOneNorARetiredKeyRestoresThem() {
        SignedRecord obsoleteRecord = createRecord(key, 100, EARLIER_MILLIS, listClients(0, 1));
        guard.handleObservedRecord(obsoleteRecord);
        guard.handleObservedRecord(createRecord(master, NOW_MILLIS, NOW_MILLIS, listClients(0, 2)));
        assertThat(findStoredReaders()).containsExactly(0, 2);

        ReaderGuard restartedGuard = loadGuard();
        restartedGuard.handleObservedRecord(createRecord(retiredKey, 1, NOW_MILLIS, null));
        assertThat(findStoredReaders()).containsExactly(0, 2);
        restartedGuard.handleObservedRecord(obsoleteRecord);
        assertThat(findStoredReaders()).containsExactly(0);
    }

    @Test
    void rowThatEndsAfterItsRestrictionIsLoaded() {
        guard.handleObservedRecord(createRecord(key, 1, NOW_MILLIS, listClients(1)));
        network.getScheduler().advanceTime(100);
        host.getStorage()
                .getDurableEntries(Storage.Table.RESTRICTIONS)
                .replaceAll((index, value) -> value.length == CryptoSuite.KEY_BYTES
                        ? value
                        : Arrays.copyOf(value, value.length - Long.BYTES));

        assertThat(findStoredReaders()).containsExactly(1);
    }

    @Test
    void rowWithoutTheStoredIndexKeyOutlastsTheIdentityAfterOneStart() {
        guard.handleObservedRecord(createRecord(key, 1, NOW_MILLIS, listClients(1)));
        network.getScheduler().advanceTime(100);
        host.getStorage()
                .getDurableEntries(Storage.Table.RESTRICTIONS)
                .values()
                .removeIf(value -> value.length == CryptoSuite.KEY_BYTES);
        assertThat(findStoredReaders()).containsExactly(1);

        routerSeed[0]++;

        assertThat(findStoredReaders()).containsExactly(1);
    }

    @Test
    void damagedRowPermitsNoClientUntilARecordReplacesIt() {
        SignedRecord record = createRecord(key, 1, NOW_MILLIS, listClients(1));
        guard.handleObservedRecord(record);
        network.getScheduler().advanceTime(100);
        host.getStorage().getDurableEntries(Storage.Table.RESTRICTIONS).replaceAll((index, value) -> new byte[0]);
        assertThat(findStoredReaders()).isEmpty();

        loadGuard().handleObservedRecord(record);
        assertThat(findStoredReaders()).containsExactly(1);
    }

    @Test
    void unsavedSignatureOfANewKeyDoesNotHideARemovalByTheLiveKey() {
        guard.handleObservedRecord(createRecord(retiredKey, 1, NOW_MILLIS, listClients(0, 1)));
        signRecord(key, 1, listClients(0, 1));
        guard.handleObservedRecord(createRecord(retiredKey, 50, NOW_MILLIS, listClients(0)));

        assertThat(findStoredReaders()).containsExactly(0);
    }

    @Test
    void removalThatIsDatedTooEarlyKeepsItsPredecessorSuperseded() {
        SignedRecord predecessor = createRecord(key, 1, NOW_MILLIS, listClients(0, 1));
        guard.handleObservedRecord(predecessor);
        host.setClockOffsetMillis(nowOffsetMillis + EARLIER_MILLIS - NOW_MILLIS);
        guard.handleSavedRecord(signRecord(key, 50, EARLIER_MILLIS, listClients(0)));
        host.setClockOffsetMillis(nowOffsetMillis);

        guard.handleObservedRecord(predecessor);

        assertThat(findStoredReaders()).containsExactly(0);
    }

    @Test
    void unknownReadersPermitNoClient() {
        guard.restoreReaders(new VersionStamp(1, 1), listClients(0, 1));
        guard.handleObservedRecord(unboundRecord);
        assertThat(findStoredReaders()).isEmpty();

        // A registration that was refused for this record did not sign it.
        ReaderGuard restartedGuard = loadGuard();
        restartedGuard.restoreReaders(unboundRecord.getStamp(), listClients(0, 1));
        restartedGuard.handleObservedRecord(unboundRecord);
        assertThat(findStoredReaders()).isEmpty();
    }

    @Test
    void registrationThatSignedARecordWithUnknownReadersKeepsItsListAfterAnUnsavedRenewal() {
        guard.restoreReaders(unboundRecord.getStamp(), listClients(0));
        guard.handleObservedRecord(unboundRecord);
        assertThat(findStoredReaders()).containsExactly(0);

        signRecord(master, unboundRecord.getHeader().version() + 1, listClients(0));
        network.getScheduler().advanceTime(100);
        loadGuard().handleObservedRecord(unboundRecord);
        assertThat(findStoredReaders()).containsExactly(0);
    }

    /** Returns which of the clients 0 to 2 a restarted router permits. */
    private List<Integer> findStoredReaders() {
        network.getScheduler().advanceTime(100);
        ReaderGuard restartedGuard = loadGuard();
        return IntStream.range(0, 3)
                .filter(index -> !restartedGuard.isWidenedBy(listClients(index)))
                .boxed()
                .toList();
    }

    private ReaderGuard loadGuard() {
        return new ReaderGuard(
                records.crypto,
                master,
                new RestrictionMemory(host.getEnvironment(), TestRecords.PARAMETERS, routerSeed));
    }

    private SignedRecord signRecord(
            ServiceIdentity signer, long versionIndex, @Nullable List<ClientPublicKey> clients) {
        return signRecord(signer, versionIndex, NOW_MILLIS, clients);
    }

    private SignedRecord signRecord(
            ServiceIdentity signer,
            long versionIndex,
            long publishTimeMillis,
            @Nullable List<ClientPublicKey> clients) {
        SignedRecord record = createRecord(signer, versionIndex, publishTimeMillis, clients);
        guard.handleSignedRecord(record, clients);
        return record;
    }

    private SignedRecord createRecord(
            ServiceIdentity signer,
            long versionIndex,
            long publishTimeMillis,
            @Nullable List<ClientPublicKey> clients) {
        ServiceRecord body = TestRecords.createBody(1);
        return SignedRecord.sign(
                records.crypto,
                TestRecords.PARAMETERS,
                signer,
                versionIndex
                        + (signer.delegation() == null
                                ? 0
                                : TermRules.computeFirstVersion(
                                        signer.delegation().getGeneration())),
                publishTimeMillis,
                BodyCodec.encode(
                        host.getEnvironment(), signer, clients == null ? body : body.withAuthorizedClients(clients)));
    }

    private List<ClientPublicKey> listClients(int... clientIndexes) {
        return IntStream.of(clientIndexes)
                .mapToObj(index -> ClientKey.of(records.crypto.hash(new byte[] {(byte) index}))
                        .derivePublicKey(records.crypto))
                .toList();
    }
}
