package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.ClientKeyFile;
import net.redwater.netdb.router.config.ServiceKeyFile;
import net.redwater.netdb.router.storage.DatabaseFiles;
import net.redwater.netdb.router.storage.WriteFault;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a call reports about a service still holds after a failed write or a restart, and a rejected call changes nothing. */
@Timeout(120)
class ServiceRegistryTest {
    @TempDir
    private static Path directory;

    private static LoopbackNetwork network;
    private static int hostCount;

    private String hostName;
    private Router host;
    private Path stateFile;
    private ServiceIdentity master;
    private ServiceIdentity delegated;

    @BeforeAll
    static void startNetwork() throws IOException {
        network = new LoopbackNetwork(directory);
    }

    @AfterAll
    static void stopNetwork() {
        network.close();
    }

    @BeforeEach
    void startHost() throws IOException {
        hostName = "host" + hostCount++;
        host = network.startRouter(hostName);
        stateFile = directory.resolve(hostName).resolve("state.db");
        master = ServiceKeyFile.create(directory.resolve(hostName + ".key"));
        delegated = master.delegate(
                new StandardCryptoSuite(),
                Instant.now().minusSeconds(60),
                Instant.now().plusSeconds(3600));
        waitUntilHealthy();
    }

    @AfterEach
    void stopHost() {
        host.close();
    }

    @Test
    void failedKeyReplacementIsCompletedOnceWritesSucceed() throws Exception {
        assertSaved(registerService(master, 1));
        WriteFault fault = new WriteFault(stateFile);
        assertThat(registerService(delegated, 2)).isEqualTo(DurabilityGate.NOT_DURABLE);
        fault.close();
        waitUntilHealthy();

        host.close();
        assertThat(DatabaseFiles.toText(Files.readAllBytes(stateFile)).contains(DatabaseFiles.toText(master.seed())))
                .as("state.db has the replaced key")
                .isFalse();
        restartHost();
        assertRegistered(delegated, 2);
    }

    @Test
    void unwrittenRegistrationIsNotListedAsSaved() throws Exception {
        WriteFault fault = new WriteFault(stateFile);
        assertThat(registerService(master, 1)).isEqualTo(DurabilityGate.NOT_DURABLE);

        LoopbackNetwork.waitUntil(
                "the publish has a result",
                () -> host.getServices().list().join().get(0).lastResult().isPresent());

        assertThat(host.getServices().list().join().get(0).lastResult()).contains(DurabilityGate.NOT_DURABLE);
        fault.close();
    }

    @Test
    void noRetryOfAWithdrawalSucceedsUntilItsErasureIsDurable() throws Exception {
        assertSaved(registerService(master, 1));
        WriteFault fault = new WriteFault(stateFile);

        assertThat(host.getServices().unregister(master.address()).join()).contains(DurabilityGate.NOT_DURABLE);
        assertThat(host.getServices().unregister(master.address()).join()).contains(DurabilityGate.NOT_DURABLE);
        assertThat(host.withdraw(master).join()).isEqualTo(DurabilityGate.NOT_DURABLE);
        assertThat(host.getStatus().join().problems())
                .anyMatch(problem -> problem.contains("state.db cannot be written"));

        fault.close();
        assertSaved(host.withdraw(master).join());
        restartHost();
        assertThat(host.getServices().list().join()).isEmpty();
    }

    @Test
    void restrictedPublishIsNotSavedUntilItsRestrictionIsDurable() throws Exception {
        ServiceRecord privateRecord =
                createRecord(1).withAuthorizedClients(List.of(ClientKeyFile.create(directory.resolve("client.key"))));
        CompletableFuture<PublishResult> observedResult = new CompletableFuture<>();
        PublicationObserver observer = new PublicationObserver() {
            @Override
            public void handleResult(PublishResult result) {
                observedResult.complete(result);
            }
        };
        WriteFault fault = new WriteFault(stateFile);
        try (Publication publication = host.publish(master, privateRecord, observer)) {
            assertThat(publication.getFirstResult().join()).isEqualTo(DurabilityGate.NOT_DURABLE);
            assertThat(observedResult.join()).isEqualTo(DurabilityGate.NOT_DURABLE);
        }
        fault.close();
        assertSaved(host.withdraw(master).join());

        restartHost();

        assertRejected(host.publishOnce(master, createRecord(2)).join(), RejectionReason.READERS_WIDENED);
    }

    @Test
    void keyThatThisHostRetiredDoesNotReplaceTheRegistration() throws IOException {
        assertSaved(host.withdraw(master).join());
        assertSaved(registerService(master, 1));

        assertRejected(registerService(delegated, 2), RejectionReason.DELEGATION_SUPERSEDED);

        assertRegistered(master, 1);
        restartHost();
        assertRegistered(master, 1);
    }

    @Test
    void keyThatAnotherHostRetiredDoesNotReplaceTheRegistration() {
        assertSaved(registerService(master, 1));
        withdrawOnOtherHost();

        assertRejected(registerService(delegated, 2), RejectionReason.DELEGATION_SUPERSEDED);

        assertRegistered(master, 1);
    }

    @Test
    void shortTimeoutDoesNotSkipTheValidationOfAKey() {
        assertSaved(registerService(master, 1));
        withdrawOnOtherHost();

        registerWithShortTimeout(host, delegated, createRecord(2), ReaderPolicy.KEEP_RESTRICTION);

        assertSaved(registerService(master, 3));
        assertRegistered(master, 3);
    }

    @Test
    void rejectedFirstRegistrationIsNotKeptAfterAShortTimeout() {
        withdrawOnOtherHost();

        registerWithShortTimeout(host, delegated, createRecord(1), ReaderPolicy.KEEP_RESTRICTION);

        LoopbackNetwork.waitUntil(
                "the registration is removed",
                () -> host.getServices().list().join().isEmpty());
    }

    @Test
    void unsavedWideningIsSavedAfterARestart() throws Exception {
        ServiceRecord privateRecord = createRecord(1).withAuthorizedClients(List.of());
        assertSaved(host.publishOnce(master, privateRecord).join());
        host.close();
        Path offlineDirectory = directory.resolve(hostName + "-offline");
        try (LoopbackNetwork stoppedNetwork = new LoopbackNetwork(offlineDirectory)) {
            stoppedNetwork.getFounders().forEach(Router::close);
            try (Router offlineHost = stoppedNetwork.startRouter(hostName)) {
                registerWithShortTimeout(offlineHost, master, createRecord(2), ReaderPolicy.WIDEN);
                assertThat(offlineHost.getServices().list().join()).hasSize(1);
            }
        }
        DatabaseFiles.copyRows(offlineDirectory.resolve(hostName).resolve("state.db"), stateFile, "namespace = 1");

        restartHost();
        assertSaved(waitForLastResult());

        // The permission has ended, and another host restricts the service again.
        host.close();
        assertSaved(
                network.getFounders().get(0).publishOnce(master, privateRecord).join());
        restartHostWithoutSchedules();
        assertRejected(waitForLastResult(), RejectionReason.READERS_WIDENED);
    }

    @Test
    void waitingStandbyDoesNotWithdrawTheRecordOfTheActiveHost() {
        registerWaitingStandby();

        assertThat(host.getServices().unregister(master.address()).join()).containsInstanceOf(Failure.Rejected.class);

        assertRegistered(master, 2);
        assertThat(registerService(master, 2)).isInstanceOf(PublishResult.Standby.class);
    }

    @Test
    void standbyThatHasTakenOverWithdrawsItsRecord() {
        assertSaved(host.getServices()
                .register(master, createRecord(1), HostRole.STANDBY)
                .join());

        assertSaved(host.getServices().unregister(master.address()).join().orElseThrow());
    }

    @Test
    void demotedPrimaryWithdrawsBeforeItsFirstSave() {
        CompletableFuture<PublishResult> primaryResult = host.getServices().register(master, createRecord(1));
        CompletableFuture<PublishResult> standbyResult =
                host.getServices().register(master, createRecord(2), HostRole.STANDBY);

        assertSaved(host.getServices().unregister(master.address()).join().orElseThrow());

        assertThat(List.of(primaryResult.join(), standbyResult.join()))
                .doesNotHaveAnyElementsOfTypes(Failure.Rejected.class);
    }

    @Test
    void updateKeepsTheRoleUnlessItNamesOne() {
        registerWaitingStandby();
        assertSaved(network.getFounders()
                .get(0)
                .publishOnce(delegated, createRecord(1))
                .join());

        assertThat(registerService(delegated, 3)).isInstanceOf(PublishResult.Standby.class);

        assertSaved(host.getServices()
                .register(delegated, createRecord(4), HostRole.PRIMARY)
                .join());
    }

    @Test
    void lifetimeOfAnEntryPointOutlastsARestart() throws IOException {
        ServiceRecord record = new ServiceRecord(
                List.of(new EntryPoint(new RecordKey(1, 2, 3, 4), 1, EntryPoint.RECORD_EXPIRY, 40_000)), Map.of());
        assertSaved(host.getServices().register(master, record).join());

        restartHost();

        assertThat(host.getServices().list().join())
                .extracting(RegisteredService::record)
                .containsExactly(record);
    }

    @Test
    void updateWithTheRegisteredButRetiredKeyChangesNothing() throws IOException {
        assertSaved(registerService(delegated, 1));
        long version = withdrawOnOtherHost().version();
        // The host signs at once. A replica that has only the withdrawal's claim would make the update unavailable.
        LoopbackNetwork.waitUntil(
                "every replica has the withdrawal",
                () -> network.getFounders().stream()
                        .allMatch(founder -> RouterInternals.hasStoredVersion(
                                founder, master.address().key(), version)));

        assertRejected(registerService(delegated, 2), RejectionReason.DELEGATION_SUPERSEDED);

        assertRegistered(delegated, 1);
        restartHost();
        assertRegistered(delegated, 1);
    }

    @Test
    void registrationThatCannotBePublishedIsAProblemUntilItIsRemoved() throws Exception {
        assertSaved(registerService(delegated, 1));
        withdrawOnOtherHost();
        restartHostWithoutSchedules();

        LoopbackNetwork.waitUntil(
                "the host reports the service",
                () -> host.getStatus().join().problems().stream()
                        .anyMatch(problem -> problem.startsWith("Registered services that cannot be published: 1.")));

        assertThat(host.getServices()
                        .unregisterWithoutWithdrawal(master.address())
                        .join())
                .isTrue();
        waitUntilHealthy();
    }

    @Test
    void rejectedFirstRegistrationIsNotKept() throws IOException {
        withdrawOnOtherHost();

        assertRejected(registerService(delegated, 1), RejectionReason.DELEGATION_SUPERSEDED);

        assertThat(host.getServices().list().join()).isEmpty();
        restartHost();
        assertThat(host.getServices().list().join()).isEmpty();
    }

    @Test
    void updatesKeepTheirOrderWhileANewKeyIsValidated() {
        assertSaved(registerService(master, 1));

        CompletableFuture<PublishResult> keyChange = host.getServices().register(delegated, createRecord(2));
        CompletableFuture<PublishResult> outdatedUpdate = host.getServices().register(master, createRecord(3));

        assertSaved(keyChange.join());
        assertThat(outdatedUpdate.join()).isInstanceOf(Failure.Rejected.class);
        assertRegistered(delegated, 2);
    }

    @Test
    void expiredUpdateChangesNothingWhileTheClockIsUnverified() throws IOException {
        host.close();
        try (LoopbackNetwork stoppedNetwork = new LoopbackNetwork(directory.resolve("stopped"))) {
            stoppedNetwork.getFounders().forEach(Router::close);
            host = stoppedNetwork.startRouter(hostName);
            ServiceRecord expiredRecord =
                    new ServiceRecord(List.of(new EntryPoint(new RecordKey(1, 2, 3, 4), 3, 1_000_000)), Map.of());

            for (ServiceRecord record : List.of(createRecord(1), createRecord(2), expiredRecord)) {
                assertThat(host.getServices()
                                .register(
                                        master,
                                        record,
                                        HostRole.PRIMARY,
                                        ReaderPolicy.KEEP_RESTRICTION,
                                        CallTimeout.parse("1ms"))
                                .join())
                        .isInstanceOf(Failure.Unavailable.class);
            }
            assertThat(host.getServices().register(master, expiredRecord).join())
                    .isInstanceOf(Failure.Unavailable.class);

            assertRegistered(master, 2);
        }
    }

    private static ServiceRecord createRecord(int tunnelId) {
        return new ServiceRecord(
                List.of(new EntryPoint(new RecordKey(1, 2, 3, 4), tunnelId, EntryPoint.RECORD_EXPIRY)), Map.of());
    }

    private PublishResult registerService(ServiceIdentity key, int tunnelId) {
        return host.getServices().register(key, createRecord(tunnelId)).join();
    }

    private static void registerWithShortTimeout(
            Router router, ServiceIdentity key, ServiceRecord record, ReaderPolicy policy) {
        assertThat(router.getServices()
                        .register(key, record, HostRole.PRIMARY, policy, CallTimeout.parse("1ms"))
                        .join())
                .isInstanceOf(Failure.class);
    }

    private void registerWaitingStandby() {
        assertSaved(network.getFounders()
                .get(0)
                .publishOnce(master, createRecord(1))
                .join());
        assertThat(host.getServices()
                        .register(master, createRecord(2), HostRole.STANDBY)
                        .join())
                .isInstanceOf(PublishResult.Standby.class);
    }

    /** Returns the registration's first result that the network has not failed. */
    private PublishResult waitForLastResult() {
        Supplier<Optional<PublishResult>> lastResult = () -> host.getServices()
                .list()
                .join()
                .get(0)
                .lastResult()
                .filter(result -> result instanceof PublishResult.Saved || result instanceof Failure.Rejected);
        LoopbackNetwork.waitUntil(
                "the registration is saved or rejected", () -> lastResult.get().isPresent());
        return lastResult.get().orElseThrow();
    }

    private PublishResult.Saved withdrawOnOtherHost() {
        PublishResult result = network.getFounders().get(0).withdraw(master).join();
        assertSaved(result);
        return (PublishResult.Saved) result;
    }

    private void restartHost() throws IOException {
        host.close();
        host = network.startRouter(hostName);
    }

    private void restartHostWithoutSchedules() throws Exception {
        host.close();
        DatabaseFiles.deleteSchedules(stateFile);
        restartHost();
    }

    private void waitUntilHealthy() {
        LoopbackNetwork.waitUntil(
                "the host is healthy", () -> host.getStatus().join().isHealthy());
    }

    private void assertRegistered(ServiceIdentity key, int tunnelId) {
        assertThat(host.getServices().list().join()).singleElement().satisfies(service -> {
            assertThat(service.record()).isEqualTo(createRecord(tunnelId));
            assertThat(service.delegationExpiresAt().isPresent()).isEqualTo(key.delegation() != null);
        });
    }

    private static void assertSaved(PublishResult result) {
        assertThat(result).isInstanceOf(PublishResult.Saved.class);
    }

    private static void assertRejected(PublishResult result, RejectionReason reason) {
        assertThat(result).isEqualTo(new Failure.Rejected(reason.getDescription()));
    }
}
