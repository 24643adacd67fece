package net.redwater.netdb.core.client;

/** Observes a record that is republished automatically. Called on the router's thread. */
public interface PublicationListener {
    /** Receives the result of every publish, failed ones included. */
    default void handleResult(OperationResult result) {}

    /** Warns that republishing is overdue, and that the saved record lapses at {@code expiresAtMillis}. */
    default void handleLapseWarning(long expiresAtMillis) {}
}
