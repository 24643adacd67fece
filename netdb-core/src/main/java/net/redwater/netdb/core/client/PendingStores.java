package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One publisher's stores in progress. The save of a version makes the earlier ones obsolete, so they share its attempts (O3). The
 * oldest store of a routing key continues too, or a stream of publishes would allow none a second attempt.
 */
final class PendingStores {
    /** In the order of their versions. */
    private final List<StoreOperation> stores = new ArrayList<>(1);

    void addStore(StoreOperation store) {
        stores.add(store);
    }

    void removeStore(StoreOperation store) {
        stores.remove(store);
    }

    /** Returns whether {@code store} is neither the oldest nor the newest of its routing key. */
    boolean isIntermediate(StoreOperation store) {
        List<StoreOperation> siblings = findSiblings(store);
        int index = siblings.indexOf(store);
        return index > 0 && index < siblings.size() - 1;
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
