package net.redwater.netdb.core.client;

/** Follows one publish after its first signature. */
@FunctionalInterface
public interface PublishObserver {
    /** Called when the publish signs its body again, because the replicas hold a version that is not lower (R1). */
    default void handleNewVersion(long version) {}

    void handleResult(OperationResult result);
}
