package net.redwater.netdb.core.membership.state;

/** What a reply states about its sender's clock. */
public interface PeerTime {
    /** Returns the sender's system time, uncorrected, so that no correction feeds another. */
    long wallMillis();

    /** Returns whether the sender's own peers have confirmed that system clock since its latest step. */
    boolean clockVerified();
}
