package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A key loses replicas that make a save, and keeps 5 or 6 seats. Only a fresh term of a valid key closes its gap (T10, T11). */
class KeyRepairTest extends KeyLossTestBase {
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
        loseAllButSurvivors();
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

    private void hostService(ServiceIdentity key, ServiceRecord body, HostRole role) {
        host.getPublisher(key).hostService(body, role, ReaderPolicy.KEEP_RESTRICTION, new PublicationListener() {
            @Override
            public void handleResult(OperationResult result) {
                results.add(result);
            }
        });
    }

    private ServiceRecord createPrivateRecord() {
        return network.createRecord().withAuthorizedClients(List.of());
    }
}
