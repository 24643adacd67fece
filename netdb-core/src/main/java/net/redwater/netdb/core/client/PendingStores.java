package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import net.redwater.netdb.core.routing.RoutingKey;

/** A router's stores in progress. The save of a version makes its signing key's earlier ones obsolete, so they share its attempts (O3). */
final class PendingStores {
    /** In the order of their ranks. */
    private final Map<RoutingKey, List<StoreOperation>> storesByRoutingKey = new HashMap<>();

    void addStore(StoreOperation store) {

        List<StoreOperation> stores =
                storesByRoutingKey.computeIfAbsent(store.getRoutingKey(), unused -> new ArrayList<>(1));
        stores.add(store);
        stores.sort(Comparator.comparing(StoreOperation::getRank));
    }

    void removeStore(StoreOperation store) {

        storesByRoutingKey.computeIfPresent(store.getRoutingKey(), (unused, stores) -> {
            stores.remove(store);
            return stores.isEmpty() ? null : stores;
        });
    }

    /** Returns whether a later version's store is ahead of {@code store}, or as far if neither has made progress. */
    boolean isOvertaken(StoreOperation store) {
        int progress = store.getProgress();
        return findSiblings(store).stream()
                .dropWhile(other -> !other.equals(store))
                .skip(1)
                .anyMatch(later -> progress == 0 || later.getProgress() > progress);
    }

    /**
     * Returns whether a lower version's first attempt is about to be answered. If {@code store} overtook it, the replicas would refuse
     * that version, and in a steady stream of calls none would reach a quorum.
     */
    boolean isPredecessorInFlight(StoreOperation store) {
        return findSiblings(store).stream()
                .takeWhile(other -> !other.equals(store))
                .anyMatch(StoreOperation::isAwaitingFirstResponse);
    }

    /** Returns whether the store of a later version is in progress. */
    boolean hasSuccessor(StoreOperation store) {
        return findSiblings(store).stream().anyMatch(other -> other.getRank().isAbove(store.getRank()));
    }

    /** Passes the stores of lower versions under the routing key of {@code store} to {@code action}, which may remove any. */
    void forEachPredecessor(StoreOperation store, Consumer<StoreOperation> action) {
        findSiblings(store).stream()
                .takeWhile(other -> !other.equals(store))
                .filter(other -> getStores(store.getRoutingKey()).contains(other))
                .forEachOrdered(action);
    }

    private List<StoreOperation> findSiblings(StoreOperation store) {
        return getStores(store.getRoutingKey()).stream()
                .filter(store::hasSameSigner)
                .toList();
    }

    private List<StoreOperation> getStores(RoutingKey routingKey) {
        return storesByRoutingKey.getOrDefault(routingKey, List.of());
    }
}
