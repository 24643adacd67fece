package net.redwater.netdb.router;

import java.time.Instant;

/** The outcome of a publish or a withdrawal. */
public sealed interface PublishResult permits PublishResult.Saved, Failure {
    /** The version is on its replicas' disks: on full quorums of them if {@code confirmed}, else on at least 3. */
    record Saved(boolean confirmed, long version, Instant expiresAt) implements PublishResult {}
}
