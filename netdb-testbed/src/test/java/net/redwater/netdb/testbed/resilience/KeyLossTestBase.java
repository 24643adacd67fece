package net.redwater.netdb.testbed.resilience;

import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.Set;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;

/** A network in which some replicas of one service are removed. */
abstract class KeyLossTestBase {
    private static final long REMOVAL_TIMEOUT_MILLIS = 180_000;

    /** From a removal: two skews, the margin, the window of the early publish, and two calls. A gap would last for 13 minutes. */
    static final long REPAIR_MILLIS = 250_000;

    final SimulatedNetwork network =
            SimulatedNetwork.builder().floodfillCount(48).start();
    final ServiceIdentity service = network.createService();
    final SimulatedRouter host = network.getRouter(48);
    final SimulatedRouter otherHost = network.getRouter(49);
    final SimulatedRouter reader = network.getRouter(50);
    final Set<SimulatedRouter> survivors = new LinkedHashSet<>();
    final Set<SimulatedRouter> lostReplicas = new LinkedHashSet<>();

    void loseAllButSurvivors() {
        lostReplicas.addAll(network.getSeniorReplicas(service.address()));
        lostReplicas.addAll(network.getClosestReplicas(service.address()));
        lostReplicas.removeAll(survivors);
    }

    void removeLostReplicas() {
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

    ServiceIdentity delegateKey() {
        Instant now = Instant.ofEpochMilli(network.getTimeMillis());
        return service.delegate(network.getCrypto(), now, now.plusSeconds(86_400));
    }
}
