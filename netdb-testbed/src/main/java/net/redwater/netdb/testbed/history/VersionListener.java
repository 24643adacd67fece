package net.redwater.netdb.testbed.history;

import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.SignedRecord;

/** Enters the versions of one publish into the history. */
@FunctionalInterface
public interface VersionListener {
    /** {@code expiresAtMillis} is 0 if no record of {@code rank} was signed. */
    void handleVersion(Rank rank, long expiresAtMillis);

    default void handleSignature(SignedRecord record) {
        handleVersion(record.getHeader().rank(), record.getHeader().expiresAtMillis());
    }
}
