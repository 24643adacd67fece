package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.AuthorizedAddress;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.FailureRate;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Which results are confirmed after the holders of a save have been removed. */
class RemovedHoldersTest extends KeyLossTestBase {
    /** Of the 7 surviving seats, which make no read, 4 miss a confirmed save, and the others confirm and discard it (bug 961). */
    @Test
    // A liar's own reconciliation may copy the save before its holders crash. The retired key is then rejected.
    @FailureRate(runCount = 6, maxFailureCount = 5, failure = "repair by the key")
    void repairBesideLiarsConfirmsNothing() {
        ServiceIdentity retiredKey = delegateKey();
        assertSaved(otherHost, retiredKey, network.createRecord());
        network.advanceTime(2000);
        removeHoldersOfConfirmedSave(delegateKey(), network.createRecord(), selectLiarsWithThreeSeats());
        network.advanceTime(REPAIR_MILLIS);

        assertUnconfirmedRepair(retiredKey);

        List<SimulatedRouter> successors = listSuccessors();
        successors.forEach(SimulatedRouter::crash);
        successors.get(0).eraseDisk();
        successors.forEach(SimulatedRouter::start);
        network.advanceTime(REPAIR_MILLIS);
        assertUnconfirmedRepair(retiredKey);
    }

    /** The first step gives a survivor a gap for other keys of the region that the second step hands over (bug 1001). */
    @Test
    void repairAfterTwoRemovalsIsUnconfirmedUntilTheRetention() {
        assertSaved(host, service, network.createRecord());
        loseAllButFiveSeats();
        lostReplicas.stream().skip(3).forEach(SimulatedRouter::crash);
        network.advanceTime(30_000);
        removeLostReplicas();
        network.advanceTime(REPAIR_MILLIS);

        assertUnconfirmedRepair(service);

        network.advanceTime(
                network.getDefinition().parameters().getRetentionMillis(RecordType.SERVICE) - REPAIR_MILLIS + 10_000);

        assertThat(Outcome.of(host.publish(service, network.createRecord()))).isEqualTo(Outcome.SAVED);
        assertThat(Outcome.of(reader.lookup(service.address()))).isEqualTo(Outcome.FOUND);
    }

    /** A restart's gap has only the current groups as sources, in which a promoted survivor has a gap too. */
    @Test
    @KnownIssue(bug = "1061", failure = "repair by the key")
    void fiveSeatsRepairAKeyAfterARestartOfTheSuccessors() {
        assertSaved(host, service, network.createRecord());
        loseAllButFiveSeats();
        removeLostReplicas();
        List<SimulatedRouter> successors = listSuccessors();
        successors.forEach(SimulatedRouter::crash);
        successors.forEach(SimulatedRouter::start);
        network.advanceTime(REPAIR_MILLIS);

        assertUnconfirmedRepair(service);
    }

    /** No surviving replica can show {@code otherHost} that the client has been removed. */
    @Test
    @KnownIssue(bug = "1060", failure = "lookup by the removed client")
    void repairBesideLiarsAdmitsNoRemovedClient() {
        ClientKey client = ClientKey.of(network.getCrypto().hash(new byte[1]));
        ServiceRecord earlierBody =
                network.createRecord().withAuthorizedClients(List.of(client.derivePublicKey(network.getCrypto())));
        assertSaved(otherHost, service, earlierBody);
        removeHoldersOfConfirmedSave(
                service, earlierBody.withAuthorizedClients(List.of()), selectLiarsWithThreeSeats());
        network.advanceTime(REPAIR_MILLIS);

        otherHost.publish(service, earlierBody);
        otherHost.publish(service, earlierBody);

        assertThat(reader.lookup(new AuthorizedAddress(service.address(), client)))
                .as("lookup by the removed client")
                .isNotInstanceOf(OperationResult.Found.class);
    }

    /** Two liars in both groups and the 4 replicas that miss the save make a read, from which the successors catch up. */
    @Test
    @KnownIssue(bug = "1000", failure = "confirmed record")
    void catchUpBesideTwoLiarsConfirmsNoStaleRecord() {
        assertSaved(host, service, network.createRecord());
        List<SimulatedRouter> liars =
                network.getSeniorReplicas(service.address()).subList(0, 2);
        assertThat(network.getClosestReplicas(service.address())).containsAll(liars);
        SignedRecord savedRecord = removeHoldersOfConfirmedSave(service, network.createRecord(), liars);
        network.advanceTime(10_000);

        if (reader.lookup(service.address()) instanceof OperationResult.Found found && found.confirmed()) {
            assertThat(found.record()).as("confirmed record").isEqualTo(savedRecord);
        }
    }

    /** The silent and the removed replicas could hold a save, so the others make no read. */
    @Test
    @KnownIssue(bug = "830", failure = "lookup by")
    void lookupSucceedsBesideTwoSilentAndTwoRemovedOfTheClosest() {
        ServiceRecord body = network.createRecord();
        assertSaved(host, service, body);
        List<SimulatedRouter> juniors = listClosestJuniors();
        juniors.subList(0, 2)
                .forEach(replica -> replica.getMisbehavior().setFloodfillMode(MisbehaviorMode.EVASIVE_DROP));
        lostReplicas.addAll(juniors.subList(2, 4));
        lostReplicas.addAll(network.getSeniorReplicas(service.address()).subList(3, 8));
        removeLostReplicas();
        network.advanceTime(30_000);

        assertFound(reader, service, body);
    }

    /** The holder's first call may only show it that gaps refuse its term. */
    private void assertUnconfirmedRepair(ServiceIdentity key) {
        ServiceRecord body = network.createRecord();
        List<Outcome> outcomes = List.of(
                Outcome.of(otherHost.publish(key, body)),
                Outcome.of(otherHost.publish(key, body)),
                Outcome.of(reader.lookup(service.address())));
        assertThat(outcomes).as("confirmed results").noneMatch(Outcome::isConfirmed);
        assertThat(outcomes).as("repair by the key").endsWith(Outcome.SAVED_UNCONFIRMED, Outcome.FOUND_UNCONFIRMED);
    }

    /** Saves a record that 2 replicas of each group miss and {@code liars} discard, and has all other replicas removed. */
    private SignedRecord removeHoldersOfConfirmedSave(
            ServiceIdentity key, ServiceRecord body, List<SimulatedRouter> liars) {
        List<SimulatedRouter> missingReplicas =
                new ArrayList<>(network.getSeniorReplicas(service.address()).subList(6, 8));
        missingReplicas.addAll(listClosestJuniors().subList(0, 2));
        survivors.addAll(missingReplicas);
        survivors.addAll(liars);
        loseAllButSurvivors();
        liars.forEach(liar -> liar.getMisbehavior().setFloodfillMode(MisbehaviorMode.ACK_AND_DROP));
        network.partitionRouters(missingReplicas);
        OperationResult result = host.publish(key, body);
        assertThat(Outcome.of(result)).isEqualTo(Outcome.SAVED);
        lostReplicas.forEach(SimulatedRouter::crash);
        // The last relay repeats the store for replicas that have not confirmed it.
        network.advanceTime(10_000);
        network.removePartitions();
        liars.forEach(liar -> liar.getMisbehavior().setFloodfillMode(null));
        removeLostReplicas();
        return ((OperationResult.Saved) result).record();
    }

    private void loseAllButFiveSeats() {
        survivors.addAll(network.getSeniorReplicas(service.address()).subList(6, 8));
        survivors.addAll(listClosestJuniors().subList(0, 3));
        loseAllButSurvivors();
    }

    private List<SimulatedRouter> selectLiarsWithThreeSeats() {
        return List.of(
                listClosestJuniors().get(2),
                network.getSeniorReplicas(service.address()).get(0));
    }

    private List<SimulatedRouter> listSuccessors() {
        return network
                .resolveContacts(
                        reader.getNode().getReplicas(service.address().getKey()).getMembers())
                .stream()
                .filter(replica -> !survivors.contains(replica))
                .toList();
    }

    private List<SimulatedRouter> listClosestJuniors() {
        List<SimulatedRouter> seniors = network.getSeniorReplicas(service.address());
        return network.getClosestReplicas(service.address()).stream()
                .filter(replica -> !seniors.contains(replica))
                .toList();
    }
}
