package net.redwater.netdb.router;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.RecordHeader;

/** Converts the core's results to the API's. */
final class ResultMapper {
    private ResultMapper() {}

    static LookupResult toLookupResult(OperationResult result) {
        if (result instanceof OperationResult.Found found) {
            return toFound(found);
        }
        return result instanceof OperationResult.NotFound notFound
                ? new LookupResult.NotFound(notFound.confirmed())
                : toFailure(result);
    }

    static PublishResult toPublishResult(OperationResult result) {
        if (result instanceof OperationResult.Saved saved) {
            RecordHeader header = saved.record().getHeader();
            return new PublishResult.Saved(
                    saved.confirmed(),
                    header.version(),
                    Instant.ofEpochMilli(header.expiresAtMillis()),
                    Instant.ofEpochMilli(header.publishTimeMillis()));
        }
        return toFailure(result);
    }

    private static LookupResult.Found toFound(OperationResult.Found found) {
        RecordHeader header = found.record().getHeader();
        return new LookupResult.Found(
                found.confirmed(),
                header.version(),
                Instant.ofEpochMilli(header.expiresAtMillis()),
                found.body(),
                EncodedRecord.of(found.record().getBytes()));
    }

    static Failure toFailure(OperationResult result) {
        if (result instanceof OperationResult.Busy busy) {
            return new Failure.Busy(Duration.ofMillis(busy.retryAfterMillis()), busy.message());
        }
        if (result instanceof OperationResult.Rejected rejected) {
            return new Failure.Rejected(rejected.reason().getDescription());
        }
        OperationResult.Unavailable unavailable = (OperationResult.Unavailable) result;
        return new Failure.Unavailable(
                unavailable.message(),
                Optional.ofNullable(unavailable.lastKnown()).map(ResultMapper::toFound));
    }

    static OperationResult toOperationResult(Failure.Busy refusal) {
        return new OperationResult.Busy(refusal.retryAfter().toMillis(), refusal.message());
    }
}
