package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Volunteers announce themselves to one side of a partition, which ends after their listing was due. */
class AdmissionAfterSplitTest {
    private static final long SERVICE_LIFETIME_MILLIS = 120_000;

    @Test
    void briefReconnectionAtTheActivationTimeGivesNoWrongAnswer() {
        Fixture fixture = new Fixture(9, 4, 4);
        SimulatedNetwork network = fixture.network;
        fixture.advanceToActivation(-8000);
        network.removePartitions();
        fixture.advanceToActivation(1500);
        network.partitionRouters(fixture.uninformedSide);
        // After a removal of the smaller side, its successors would lack a source for one retention.
        network.advanceTime(90_000 + network.getDefinition().parameters().getRetentionMillis(RecordType.SERVICE));

        List<OperationResult.Status> statuses = new ArrayList<>();
        for (int index = 0; index < 16; index++) {
            ServiceIdentity service = network.createService();
            if (network.getRouter(20).publish(service, network.createRecord()) instanceof OperationResult.Saved) {
                statuses.add(fixture.uninformedReader.lookup(service.address()).getStatus());
            }
        }

        assertThat(statuses).as("lookups of saved records").containsOnly(OperationResult.Status.UNAVAILABLE);
    }

    @Test
    void volunteersThatMissTheirListingAreEstablishedSoonAfterTheSplit() {
        Fixture fixture = new Fixture(9, 4, 4);
        SimulatedNetwork network = fixture.network;
        fixture.advanceToActivation(-45_000);

        network.removePartitions();
        network.advanceTime(
                SlotSchedule.GOSSIP_MILLIS + SlotSchedule.LISTING_LEAD_MILLIS + 2 * SlotSchedule.SLOT_MILLIS);

        assertThat(network.getRouters())
                .extracting(
                        router -> router.getNode().getMembership().getTable().size())
                .containsOnly(13);
    }

    /** The partition outlasts the time in which the other floodfills accept the volunteers' opt-in times. */
    @Test
    @KnownIssue(bug = "461", failure = "publish after the partition")
    void listingByAMinorityFailsNoPublish() {
        Fixture fixture = new Fixture(9, 5, 10);
        SimulatedNetwork network = fixture.network;
        SimulatedRouter publisher = network.getRouter(8);
        fixture.advanceToActivation(60_000);
        network.removePartitions();
        network.advanceTime(5000);
        MembershipView membership = publisher.getNode().getMembership();
        network.runUntil(() -> membership.getWriteTables().size() > 1, 60_000);
        network.advanceTime(3000);

        List<OperationResult.Status> statuses = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            publisher
                    .getPublisher(network.createService())
                    .publish(network.createRecord(), result -> statuses.add(result.getStatus()));
        }
        network.advanceTime(10_000);

        assertThat(statuses).as("publish after the partition").containsOnly(OperationResult.Status.SAVED);
    }

    private static final class Fixture {
        final SimulatedNetwork network;
        final List<SimulatedRouter> uninformedSide;
        final SimulatedRouter uninformedReader;

        /** The network's time at the activation that the volunteers announce first. */
        final long activationMillis;

        /** Separates {@code uninformedCount} of the founders and 3 relays, and starts the volunteers on the other side. */
        Fixture(int founderCount, int uninformedCount, int volunteerCount) {
            NetworkParameters defaults = NetworkParameters.createDefault(1);
            network = SimulatedNetwork.builder()
                    .floodfillCount(founderCount)
                    .parameters(new NetworkParameters(
                            1,
                            1000,
                            SERVICE_LIFETIME_MILLIS,
                            defaults.routerLifetimeMillis(),
                            defaults.maxClockSkewMillis(),
                            false))
                    .start();
            List<SimulatedRouter> routers = List.copyOf(network.getRouters());
            uninformedReader = routers.get(founderCount);
            uninformedSide = Stream.concat(
                            routers.stream().limit(uninformedCount),
                            routers.stream().skip(founderCount).limit(3))
                    .toList();
            network.advanceTime(41_000 - network.getTimeMillis() % SlotSchedule.SLOT_MILLIS);
            List<SimulatedRouter> volunteers = Stream.generate(
                            () -> network.addRouter(Reachability.PUBLIC, FloodfillMode.ON))
                    .limit(volunteerCount)
                    .toList();
            network.partitionRouters(uninformedSide);
            volunteers.forEach(SimulatedRouter::start);
            activationMillis = SlotSchedule.getEarliestActivationMillis(network.getTimeMillis());
        }

        void advanceToActivation(long offsetMillis) {
            network.advanceTime(activationMillis + offsetMillis - network.getTimeMillis());
        }
    }
}
