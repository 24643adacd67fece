package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One publisher's stores in progress. The save of a version makes the earlier ones obsolete, so they share its attempts (O3). */
final class PendingStores {
    /** In the order of their versions. */
    private final List<StoreOperation> stores = new ArrayList<>(1);

    void addStore(StoreOperation store) {
        stores.add(store);
    }

    void removeStore(StoreOperation store) {
        stores.remove(store);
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

    /** Passes the stores of lower versions under the routing key of {@code store} to {@code action}, which may remove any. */
    void forEachPredecessor(StoreOperation store, Consumer<StoreOperation> action) {
        findSiblings(store).stream()
                .takeWhile(other -> !other.equals(store))
                .filter(stores::contains)
                .forEachOrdered(action);
    }

    private List<StoreOperation> findSiblings(StoreOperation store) {
        return stores.stream()
                .filter(other -> other.getRoutingKey().equals(store.getRoutingKey()))
                .toList();
    }
}
