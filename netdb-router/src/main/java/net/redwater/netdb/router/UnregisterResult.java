package net.redwater.netdb.router;

/** The outcome for one address of {@link ServiceRegistry#unregisterAllWithoutWithdrawal}. */
public sealed interface UnregisterResult permits UnregisterResult.Completed, Failure {
    /** The service is not registered, and its key is not on the disk. */
    record Completed(boolean wasRegistered) implements UnregisterResult {}
}
