package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Most floodfills are restored together, and those that remember their later state are heard only after the catch-up. */
class LateRollbackProofTest {
    private static final int FOUNDER_COUNT = 13;

    @Test
    void observersWithoutTheRecordProveTheRollbackWhenTheyReturn() {
        Fixture fixture = new Fixture(1);
        ServiceIdentity service = fixture.createServiceWithFewestReplicas();
        fixture.loseSaveWhileObserversAreCutOff(service);

        fixture.reconnectObservers();

        assertThat(fixture.reader.lookup(service.address())).isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void saveBeforeTheProofDoesNotReplaceALostLaterDelegation() {
        assertThat(lookUpSaveThatPrecedesTheProof(-600)).isInstanceOf(OperationResult.Unavailable.class);
    }

    /** The restored disks and the proof are as in the previous test, so an answer here would be a retired key's record there. */
    @Test
    @KnownIssue(bug = "460", failure = "lookup after the proof")
    void saveBeforeTheProofIsFoundIfNoLostVersionIsHigher() {
        assertThat(lookUpSaveThatPrecedesTheProof(-100))
                .as("lookup after the proof")
                .isInstanceOf(OperationResult.Found.class);
    }

    /** The lost save is that of a delegation with an issue offset of -300 s. */
    private static OperationResult lookUpSaveThatPrecedesTheProof(long issueOffsetSeconds) {
        Fixture fixture = new Fixture(1);
        ServiceIdentity service = fixture.createServiceWithFewestReplicas();
        ServiceIdentity survivingKey = fixture.createDelegatedKey(service, issueOffsetSeconds);
        fixture.loseSaveWhileObserversAreCutOff(fixture.createDelegatedKey(service, -300));
        DirectoryAssertions.assertSaved(
                fixture.network.getRouter(FOUNDER_COUNT + 2), survivingKey, fixture.network.createRecord());

        fixture.reconnectObservers();

        return fixture.reader.lookup(service.address());
    }

    @Test
    void volunteerThatARestoreHasDroppedProvesItWhenItReturns() {
        Fixture fixture = new Fixture(1);
        List<ServiceIdentity> services = fixture.restoreToBeforeAnAdmission();
        fixture.network.partitionRouters(List.of(fixture.getLatestVolunteer()));
        fixture.network.advanceTime(40_000);

        fixture.network.removePartitions();
        fixture.network.advanceTime(10_000);

        assertThat(fixture.lookUpServices(services))
                .hasSameSizeAs(services)
                .doesNotContain(OperationResult.Status.NOT_FOUND);
    }

    @Test
    void restoreToBeforeAnAdmissionDeniesNoRecord() {
        for (long seed = 1; seed <= 4; seed++) {
            Fixture fixture = new Fixture(seed);
            List<ServiceIdentity> services = fixture.restoreToBeforeAnAdmission();
            fixture.network.advanceTime(4000);

            assertThat(fixture.lookUpServices(services))
                    .as("lookups after the restore")
                    .doesNotContain(OperationResult.Status.NOT_FOUND);
        }
    }

    /** The first floodfills catch up from the others, which are proven later and must not catch up from the first. */
    @Test
    void proofsThatArriveInTwoRoundsDenyNoRecord() {
        Fixture fixture = new Fixture(1);
        List<ServiceIdentity> services = fixture.restoreToBeforeAnAdmission();
        fixture.floodfills
                .subList(3, FOUNDER_COUNT + 1)
                .forEach(router -> fixture.endpointsWithoutVolunteerLink.add(
                        router.getContact().endpoint()));
        fixture.network.advanceTime(10_000);

        fixture.endpointsWithoutVolunteerLink.clear();
        fixture.network.advanceTime(40_000);

        assertThat(fixture.lookUpServices(services))
                .as("lookups after all proofs")
                .doesNotContain(OperationResult.Status.NOT_FOUND);
    }

    /** Each floodfill catches up from peers that are restored only afterwards (bug 930). */
    @Test
    void successiveRestoresRevokeNoCatchUp() {
        Fixture fixture = new Fixture(1);
        fixture.network.advanceTime(10_000);
        List<Integer> backupIds =
                fixture.floodfills.stream().map(SimulatedRouter::createBackup).toList();
        for (int index = 0; index < 12; index++) {
            DirectoryAssertions.assertSaved(
                    fixture.host, fixture.network.createService(), fixture.network.createRecord());
        }
        fixture.network.advanceTime(45_000);

        for (int index = 0; index < FOUNDER_COUNT; index++) {
            fixture.restoreBackups(fixture.floodfills.subList(index, index + 1), backupIds.subList(index, index + 1));
            fixture.network.advanceTime(10_000);
        }

        // A proof that arrives after the gaps of the restart have opened starts a second catch-up.
        assertThat(fixture.floodfills)
                .extracting(router -> router.getMetrics()
                        .getCounter("floodfill_catch_ups", "")
                        .getValue())
                .as("catch-ups of each floodfill")
                .allMatch(catchUpCount -> catchUpCount == 1 || catchUpCount == 2);
    }

    @Test
    @KnownIssue(bug = "257", failure = "table after the restore")
    void volunteerStaysListedAfterARestoreToBeforeItsAdmission() {
        Fixture fixture = new Fixture(1);
        fixture.restoreToBeforeAnAdmission();
        fixture.network.advanceTime(60_000);

        assertThat(fixture.reader.getNode().getMembership().getTable().size())
                .as("table after the restore")
                .isEqualTo(fixture.floodfills.size());
    }

    private static final class Fixture {
        final SimulatedNetwork network;
        final List<SimulatedRouter> floodfills;
        final SimulatedRouter host;
        final SimulatedRouter reader;

        /** Every datagram that the latest volunteer sends to these is lost. */
        final Set<Endpoint> endpointsWithoutVolunteerLink = new HashSet<>();

        Fixture(long seed) {
            NetworkParameters defaults = NetworkParameters.createDefault(1);
            network = SimulatedNetwork.builder()
                    .seed(seed)
                    .floodfillCount(FOUNDER_COUNT)
                    .parameters(new NetworkParameters(
                            1,
                            1000,
                            defaults.serviceLifetimeMillis(),
                            defaults.routerLifetimeMillis(),
                            defaults.maxClockSkewMillis(),
                            false))
                    .customizer(new NodeCustomizer() {
                        @Override
                        public Environment customizeEnvironment(int routerIndex, Environment environment) {
                            return environment.withTransport((destination, datagram) -> {
                                if (!endpointsWithoutVolunteerLink.contains(destination)
                                        || routerIndex != getLatestVolunteer().getIndex()) {
                                    environment.transport().send(destination, datagram);
                                }
                            });
                        }
                    })
                    .start();
            floodfills = new ArrayList<>(network.getRouters().subList(0, FOUNDER_COUNT));
            host = network.getRouter(FOUNDER_COUNT);
            reader = network.getRouter(FOUNDER_COUNT + 1);
        }

        ServiceIdentity createServiceWithFewestReplicas() {
            return Stream.generate(network::createService)
                    .limit(50)
                    .min(Comparator.comparingInt(
                            candidate -> getReplicas(candidate).size()))
                    .orElseThrow();
        }

        ServiceIdentity createDelegatedKey(ServiceIdentity service, long issueOffsetSeconds) {
            Instant issuedAt = Instant.ofEpochMilli(network.getTimeMillis()).plusSeconds(issueOffsetSeconds);
            return service.delegate(network.getCrypto(), issuedAt, issuedAt.plusSeconds(86_400));
        }

        /** Restores all floodfills to before a save, except 2 that are no replicas of {@code service}. */
        void loseSaveWhileObserversAreCutOff(ServiceIdentity service) {
            List<SimulatedRouter> observers = floodfills.stream()
                    .filter(router -> !getReplicas(service).contains(router))
                    .limit(2)
                    .toList();
            assertThat(observers).hasSize(2);
            List<SimulatedRouter> restored = floodfills.stream()
                    .filter(router -> !observers.contains(router))
                    .toList();
            network.advanceTime(10_000);
            List<Integer> backupIds =
                    restored.stream().map(SimulatedRouter::createBackup).toList();
            DirectoryAssertions.assertSaved(host, service, network.createRecord());
            network.advanceTime(45_000);
            network.partitionRouters(observers);
            restoreBackups(restored, backupIds);
            network.advanceTime(20_000);
        }

        void reconnectObservers() {
            network.removePartitions();
            network.advanceTime(5000);
        }

        /** The backups have a later member, because founders without one would restore the roster from the volunteer. */
        List<ServiceIdentity> restoreToBeforeAnAdmission() {
            admitVolunteer();
            List<SimulatedRouter> restored = List.copyOf(floodfills);
            List<Integer> backupIds =
                    restored.stream().map(SimulatedRouter::createBackup).toList();
            admitVolunteer();
            List<ServiceIdentity> services =
                    Stream.generate(network::createService).limit(12).toList();
            services.forEach(service -> DirectoryAssertions.assertSaved(host, service, network.createRecord()));
            restoreBackups(restored, backupIds);
            return services;
        }

        SimulatedRouter getLatestVolunteer() {
            return floodfills.get(floodfills.size() - 1);
        }

        void admitVolunteer() {
            SimulatedRouter volunteer = network.addRouter(Reachability.PUBLIC, FloodfillMode.ON);
            volunteer.start();
            floodfills.add(volunteer);
            network.runUntil(() -> host.getNode().getMembership().getTable().size() == floodfills.size(), 200_000);
            network.advanceTime(70_000);
        }

        void restoreBackups(List<SimulatedRouter> routers, List<Integer> backupIds) {
            host.crash();
            routers.forEach(SimulatedRouter::crash);
            // A request that is still in flight would carry a proof.
            network.advanceTime(500);
            IntStream.range(0, routers.size())
                    .forEach(index -> routers.get(index).restoreBackup(backupIds.get(index)));
            routers.forEach(SimulatedRouter::start);
        }

        List<SimulatedRouter> getReplicas(ServiceIdentity service) {
            return network.resolveContacts(
                    reader.getNode().getReplicas(service.address().getKey()).getMembers());
        }

        List<OperationResult.Status> lookUpServices(List<ServiceIdentity> services) {
            List<OperationResult.Status> statuses = new ArrayList<>();
            services.forEach(service ->
                    reader.getClient().lookup(service.address(), result -> statuses.add(result.getStatus())));
            network.advanceTime(10_000);
            return statuses;
        }
    }
}
