package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A key loses replicas that make a save, and keeps 5 or 6 seats. Only a fresh term of a valid key closes its gap (T10, T11). */
class KeyRepairTest {
    private static final long REMOVAL_TIMEOUT_MILLIS = 180_000;

    /** From a removal: two skews, the margin, the window of the early publish, and two calls. A gap would last for 13 minutes. */
    private static final long REPAIR_MILLIS = 250_000;

    private final SimulatedNetwork network =
            SimulatedNetwork.builder().floodfillCount(48).start();
    private final ServiceIdentity service = network.createService();
    private final SimulatedRouter host = network.getRouter(48);
    private final SimulatedRouter otherHost = network.getRouter(49);
    private final SimulatedRouter reader = network.getRouter(50);
    private final Set<SimulatedRouter> survivors = new LinkedHashSet<>();
    private final Set<SimulatedRouter> lostReplicas = new LinkedHashSet<>();
    private final List<OperationResult> results = new ArrayList<>();

    @BeforeEach
    void chooseSurvivors() {
        List<SimulatedRouter> seniors = network.getSeniorReplicas(service.address());
        List<SimulatedRouter> seats = Stream.concat(
                        seniors.stream(), network.getClosestReplicas(service.address()).stream())
                .toList();
        survivors.addAll(seniors.subList(0, 3));
        for (SimulatedRouter replica : seats.subList(seniors.size(), seats.size())) {
            if (seats.stream().filter(survivors::contains).count() < 5) {
                survivors.add(replica);
            }
        }
        seats.stream().filter(replica -> !survivors.contains(replica)).forEach(lostReplicas::add);
    }

    /** A standby looks its key up before each publish, which fails while the key has no read. */
    @ParameterizedTest
    @EnumSource
    void hostRepairsItsKeyWithOnePublish(HostRole role) {
        ServiceRecord body = network.createRecord();
        hostService(delegateKey(), body, role);
        network.runUntil(() -> !results.isEmpty(), DirectoryAssertions.OPERATION_TIMEOUT_MILLIS);
        removeLostReplicas();
        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Unavailable.class);

        network.advanceTime(REPAIR_MILLIS);

        assertFound(reader, service, body);
        assertThat(results).hasSize(2).hasOnlyElementsOfType(OperationResult.Saved.class);
    }

    /** New plaintext of a private service needs a lookup or a grant (T6). */
    @Test
    void privateServiceThatIsUpdatedDuringTheGapRepairsItsKey() {
        hostService(service, createPrivateRecord(), HostRole.PRIMARY);
        network.runUntil(() -> !results.isEmpty(), DirectoryAssertions.OPERATION_TIMEOUT_MILLIS);
        removeLostReplicas();
        ServiceRecord body = createPrivateRecord();
        hostService(service, body, HostRole.PRIMARY);

        network.advanceTime(REPAIR_MILLIS);

        assertThat(reader.lookup(service.deriveHostTarget(network.getCrypto())))
                .isInstanceOfSatisfying(
                        OperationResult.Found.class,
                        found -> assertThat(((ServiceRecord) found.body()).entryPoints())
                                .isEqualTo(body.entryPoints()));
    }

    /** The table shows only one removal. The other replicas return with empty disks, and cannot copy that one. */
    @Test
    void storeThatGapsRefuseIsFollowedByAClaim() {
        ServiceRecord body = network.createRecord();
        assertSaved(host, service, network.createRecord());
        lostReplicas.forEach(SimulatedRouter::crash);
        lostReplicas.stream().skip(1).forEach(replica -> {
            replica.eraseDisk();
            replica.start();
        });
        network.advanceTime(REPAIR_MILLIS);
        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Unavailable.class);

        assertThat(host.publish(service, body)).isInstanceOf(OperationResult.Unavailable.class);
        assertSaved(host, service, body);
        assertFound(reader, service, body);
    }

    @Test
    void copiedRecordAndRetiredKeyCloseNoGap() {
        ServiceIdentity retiredKey = delegateKey();
        assertSaved(otherHost, retiredKey, network.createRecord());
        network.advanceTime(2000);
        ServiceIdentity key = delegateKey();
        assertSaved(host, key, network.createRecord());
        removeLostReplicas();
        network.advanceTime(REPAIR_MILLIS);

        for (int callCount = 0; callCount < 2; callCount++) {
            assertThat(otherHost.publish(retiredKey, network.createRecord()).getServedRecord())
                    .isNull();
        }
        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Unavailable.class);

        ServiceRecord body = network.createRecord();
        assertSaved(host, key, body);
        assertFound(reader, service, body);
    }

    /** The survivors could not refuse the earlier key, or show the restriction, in a repair. */
    @Test
    void changeThatTheSurvivorsMissIsNotSaved() {
        ServiceIdentity key = delegateKey();
        assertSaved(host, key, network.createRecord());
        survivors.forEach(replica -> replica.setPaused(true));

        assertSaved(host, key, network.createRecord());
        assertThat(host.publish(key, createPrivateRecord()))
                .isInstanceOfSatisfying(
                        OperationResult.Unavailable.class,
                        result -> assertThat(result.getServedRecord()).isNotNull());
        assertThat(otherHost.publish(delegateKey(), network.createRecord()).getServedRecord())
                .isNull();
    }

    /** The grants of its own first claim must not make a host's next claim an ordinary one. */
    @Test
    void newDelegationWithoutAWideSaveNamesTheCauseAlsoAfterARestart() {
        assertSaved(host, delegateKey(), network.createRecord());
        survivors.forEach(replica -> replica.setPaused(true));
        network.advanceTime(2000);
        ServiceIdentity key = delegateKey();

        List<OperationResult> calls = new ArrayList<>();
        calls.add(otherHost.publish(key, network.createRecord()));
        calls.add(otherHost.publish(key, network.createRecord()));
        otherHost.crash();
        otherHost.start();
        network.advanceTime(10_000);
        calls.add(otherHost.publish(key, network.createRecord()));

        assertThat(calls)
                .allSatisfy(call -> assertThat(call)
                        .isInstanceOfSatisfying(OperationResult.Unavailable.class, result -> {
                            assertThat(result.getServedRecord()).isNull();
                            assertThat(result.message()).contains("a new delegation or a withdrawal needs");
                        }));
    }

    @Test
    @KnownIssue(bug = "960", failure = "a key that can publish")
    void oneOfTwoDelegationsPublishesBesideSilentReplicas() {
        ServiceIdentity earlierKey = delegateKey();
        assertSaved(host, earlierKey, network.createRecord());
        survivors.forEach(replica -> replica.setPaused(true));
        network.advanceTime(2000);

        OperationResult laterResult = otherHost.publish(delegateKey(), network.createRecord());
        OperationResult earlierResult = host.publish(earlierKey, network.createRecord());

        assertThat(List.of(laterResult, earlierResult))
                .as("a key that can publish")
                .anyMatch(result -> result.getServedRecord() != null);
    }

    /** Of the 5 surviving seats, 4 miss a confirmed save, and the fifth confirms and discards it. */
    @Test
    @KnownIssue(bug = "961", failure = "record of the retired key")
    void oneLiarAmongTheSurvivorsLetsNoRetiredKeyRepair() {
        ServiceIdentity retiredKey = delegateKey();
        assertSaved(otherHost, retiredKey, network.createRecord());
        network.advanceTime(2000);
        List<SimulatedRouter> seniors = network.getSeniorReplicas(service.address());
        List<SimulatedRouter> closest = network.getClosestReplicas(service.address());
        List<SimulatedRouter> missingReplicas = new ArrayList<>(seniors.subList(6, 8));
        closest.stream().filter(replica -> !seniors.contains(replica)).limit(3).forEach(missingReplicas::add);
        SimulatedRouter liar = missingReplicas.remove(4);
        lostReplicas.addAll(survivors);
        lostReplicas.removeAll(missingReplicas);
        lostReplicas.remove(liar);
        liar.getMisbehavior().setFloodfillMode(MisbehaviorMode.ACK_AND_DROP);
        network.partitionRouters(missingReplicas);
        assertThat(host.publish(delegateKey(), network.createRecord()))
                .isInstanceOfSatisfying(
                        OperationResult.Saved.class,
                        saved -> assertThat(saved.confirmed()).isTrue());
        lostReplicas.forEach(SimulatedRouter::crash);
        // The last relay repeats the store for replicas that have not confirmed it.
        network.advanceTime(10_000);
        network.removePartitions();
        liar.getMisbehavior().setFloodfillMode(null);
        removeLostReplicas();
        network.advanceTime(REPAIR_MILLIS);

        assertThat(otherHost.publish(retiredKey, network.createRecord()).getServedRecord())
                .as("record of the retired key")
                .isNull();
    }

    private void hostService(ServiceIdentity key, ServiceRecord body, HostRole role) {
        host.getPublisher(key).hostService(body, role, ReaderPolicy.KEEP_RESTRICTION, new PublicationListener() {
            @Override
            public void handleResult(OperationResult result) {
                results.add(result);
            }
        });
    }

    private void removeLostReplicas() {
        lostReplicas.forEach(SimulatedRouter::crash);
        network.runUntil(
                () -> network.getRouters().stream()
                        .filter(router -> !lostReplicas.contains(router))
                        .allMatch(
                                router -> network
                                        .resolveContacts(router.getNode()
                                                .getReplicas(service.address().getKey())
                                                .getMembers())
                                        .stream()
                                        .noneMatch(lostReplicas::contains)),
                REMOVAL_TIMEOUT_MILLIS);
    }

    private ServiceIdentity delegateKey() {
        Instant now = Instant.ofEpochMilli(network.getTimeMillis());
        return service.delegate(network.getCrypto(), now, now.plusSeconds(86_400));
    }

    private ServiceRecord createPrivateRecord() {
        return network.createRecord().withAuthorizedClients(List.of());
    }
}
