package net.redwater.netdb.router;

import java.time.Instant;

/** The outcome of a publish or a withdrawal. */
public sealed interface PublishResult
        permits PublishResult.Saved, PublishResult.Standby, PublishResult.Superseded, Failure {
    /** The version is on the disks of a majority of its replicas. If {@code confirmed}, it also withstands 2 that lie. */
    record Saved(boolean confirmed, long version, Instant expiresAt, Instant publishedAt) implements PublishResult {}

    /** This standby publishes nothing, because another host's {@code version} is live until {@code expiresAt}. */
    record Standby(long version, Instant expiresAt) implements PublishResult {}

    /** Another host's {@code version} has replaced this host's, and lacks its entry points. A standby stops publishing; a primary publishes again on schedule. */
    record Superseded(long version, Instant expiresAt) implements PublishResult {}
}
