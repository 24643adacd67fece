package net.redwater.netdb.core.hosting;

import net.redwater.netdb.core.client.OperationResult;

/** Observes a record that is republished automatically. Called on the router's thread. */
public interface PublicationListener {
    /** Receives the result of every publish, failed ones included. */
    default void handleResult(OperationResult result) {}

    /** Receives the result of an earlier publish again, when its record is known to be live after a restart or an unverified clock. */
    default void handleRetainedResult(OperationResult result) {
        handleResult(result);
    }

    /** Warns that republishing is overdue or the delegation is ending, and that the saved record lapses at {@code expiresAtMillis}. */
    default void handleLapseWarning(long expiresAtMillis) {}

    /**
     * Reports that the live record is another host's, once for each of its versions that a check finds.
     *
     * @param superseded whether this host was publishing until then
     */
    default void handleOtherHost(long version, long expiresAtMillis, boolean superseded) {}
}
