package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** All replicas of a key resume just after their removal, of which readers learn only from their next polls. */
class ReturnAfterRemovalTest {
    private static final int FLOODFILL_COUNT = 40;

    private final SimulatedNetwork network =
            SimulatedNetwork.builder().floodfillCount(FLOODFILL_COUNT).start();

    @Test
    @KnownIssue(bug = "463", failure = "lookups after the return")
    void readersWithTheFormerTableFindTheRecord() {
        ServiceIdentity service = Stream.generate(network::createService)
                .limit(50)
                .min(Comparator.comparingInt(candidate -> getReplicas(candidate).size()))
                .orElseThrow();
        List<SimulatedRouter> replicas = getReplicas(service);
        List<SimulatedRouter> others = network.getRouters().stream()
                .filter(router -> !replicas.contains(router))
                .toList();
        DirectoryAssertions.assertSaved(others.get(0), service, network.createRecord());
        replicas.forEach(replica -> replica.setPaused(true));
        // A silent third delays the removal until the replicas' own tables are obsolete.
        List<SimulatedRouter> otherPaused = others.subList(1, 1 + FLOODFILL_COUNT / 3 + 1 - replicas.size());
        otherPaused.forEach(router -> router.setPaused(true));
        network.advanceTime(100_000);
        otherPaused.forEach(router -> router.setPaused(false));
        network.advanceTime(SlotSchedule.roundUpToSlot(network.getTimeMillis()) - network.getTimeMillis());
        List<SimulatedRouter> readers = others.subList(FLOODFILL_COUNT - replicas.size(), others.size());
        for (int slot = 0; others.get(0).getNode().getMembership().getTable().size() == FLOODFILL_COUNT; slot++) {
            assertThat(slot).as("slots until the removal").isLessThan(12);
            // The readers poll just before each slot, so that they learn of its removals as late as possible.
            network.advanceTime(SlotSchedule.SLOT_MILLIS - 500 - network.getTimeMillis() % SlotSchedule.SLOT_MILLIS);
            readers.forEach(reader -> reader.getNode().getMembership().checkForChanges());
            network.advanceTime(2000);
        }
        replicas.forEach(replica -> replica.setPaused(false));
        network.advanceTime(10_000);

        List<OperationResult.Status> statuses = new ArrayList<>();
        readers.forEach(
                reader -> reader.getClient().lookup(service.address(), result -> statuses.add(result.getStatus())));
        network.advanceTime(10_000);

        assertThat(statuses).as("lookups after the return").containsOnly(OperationResult.Status.FOUND);
    }

    private List<SimulatedRouter> getReplicas(ServiceIdentity service) {
        return network.resolveContacts(network.getRouter(0)
                .getNode()
                .getReplicas(service.address().getKey())
                .getMembers());
    }
}
