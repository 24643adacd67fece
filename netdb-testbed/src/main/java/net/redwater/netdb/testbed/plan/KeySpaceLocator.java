package net.redwater.netdb.testbed.plan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.testbed.scenario.ScenarioEvent;

/** Locates routers and services in the key space, for the events that aim at a service. */
final class KeySpaceLocator {
    /** Gives each event a range of nonces of its own. */
    private static final int NONCE_BITS_PER_EVENT = 40;

    private final Identities identities;
    private final NetworkDefinition network;
    private final long measuredStartMillis;
    private final Queue<Long> precomputedNonces;

    KeySpaceLocator(
            Identities identities, NetworkDefinition network, long measuredStartMillis, List<Long> precomputedNonces) {
        this.identities = identities;
        this.network = network;
        this.measuredStartMillis = measuredStartMillis;
        this.precomputedNonces = new ArrayDeque<>(precomputedNonces);
    }

    /** Sorts {@code routers} by their distance from the routing key that a service has at {@code millis}. */
    List<PlannedRouter> sortByDistance(List<PlannedRouter> routers, int rank, long millis) {
        long position = getServicePosition(rank, millis);
        return routers.stream()
                .sorted(Comparator.comparing(router -> getPosition(router) ^ position, Long::compareUnsigned))
                .toList();
    }

    /** Returns the nonces of an event's Sybils, which are closer to their targets than all of {@code floodfills}. */
    List<Long> findSybilNonces(int eventIndex, ScenarioEvent.Sybil event, List<PlannedRouter> floodfills) {
        if (!precomputedNonces.isEmpty()) {
            return Stream.generate(precomputedNonces::remove)
                    .limit(event.count())
                    .toList();
        }
        int targetCount = event.targetRanks().size();
        List<SybilGrinder.Target> targets = new ArrayList<>();
        for (int rank : event.targetRanks()) {
            long position = getServicePosition(rank, event.routingKeyAtMillis());
            long distanceToBeat = floodfills.stream()
                    .map(floodfill -> getPosition(floodfill) ^ position)
                    .min(Long::compareUnsigned)
                    .orElse(-1L);
            int sybilCount = event.count() / targetCount + (targets.size() < event.count() % targetCount ? 1 : 0);
            targets.add(new SybilGrinder.Target(position, distanceToBeat, sybilCount));
        }
        return SybilGrinder.findNonces(
                targets,
                (long) eventIndex << NONCE_BITS_PER_EVENT,
                Math.max(targetCount, floodfills.size()),
                identities::deriveSybilPosition);
    }

    private long getPosition(PlannedRouter router) {
        return identities.getRouterKey(router.index()).getPosition();
    }

    private long getServicePosition(int rank, long millis) {
        RecordKey key = identities.getServiceAddress(rank - 1).key();
        return identities
                .applyCrypto(crypto -> network.getRoutingKeyAt(crypto, key, measuredStartMillis + millis))
                .position();
    }
}
