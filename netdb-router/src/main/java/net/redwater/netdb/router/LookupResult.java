package net.redwater.netdb.router;

import java.time.Instant;
import net.redwater.netdb.core.record.RecordBody;

/**
 * The outcome of a lookup. A result is {@code confirmed} if full quorums of the key's replicas answered. An unconfirmed
 * record is still authentic and unexpired, but a newer version may exist on replicas that stayed silent.
 */
public sealed interface LookupResult permits LookupResult.Found, LookupResult.NotFound, Failure {
    /** The newest version. {@code body} is a {@code ServiceRecord} for an address, a {@code RouterRecord} for a key. */
    record Found(boolean confirmed, long version, Instant expiresAt, RecordBody body) implements LookupResult {}

    /** Nothing was published, or the newest version has expired or was withdrawn. */
    record NotFound(boolean confirmed) implements LookupResult {}
}
