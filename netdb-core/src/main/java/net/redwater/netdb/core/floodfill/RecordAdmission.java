package net.redwater.netdb.core.floodfill;

import java.util.stream.LongStream;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordValidator;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;

/** Decides whether received bytes may be stored under a routing key as at least the version that was announced. */
final class RecordAdmission {
    /** No lifetime exceeds the rotation period of its network file. This bounds the hashes that one record can cost. */
    private static final int MAX_LIVE_EPOCH_COUNT = 16;

    private final Environment environment;
    private final NetworkDefinition network;
    private final SettingsHistory history;
    private final RecordValidator validator;

    RecordAdmission(Environment environment, NetworkDefinition network, SettingsHistory history) {
        this.history = history;
        this.environment = environment;
        this.network = network;
        validator = new RecordValidator(environment.crypto(), environment.clock(), network.parameters());
    }

    SignedRecord admitPublished(RoutingKey routingKey, VersionStamp announcedStamp, byte[] bytes)
            throws InvalidRecordException {
        SignedRecord record = validator.validateLive(bytes);
        return requireMatch(
                announcedStamp, record, history.getRoutingKeys(record).contains(routingKey));
    }

    /** Also admits an expired record, which must keep superseding older versions on every replica (R2). */
    SignedRecord admitReplicated(RoutingKey routingKey, VersionStamp announcedStamp, byte[] bytes)
            throws InvalidRecordException {
        SignedRecord record = validator.validateHeader(bytes);
        RecordValidator.requireLifetime(
                record.getHeader(),
                history.getMaxLifetimeMillis(record.getHeader().type()));
        requireMatch(announcedStamp, record, history.getRoutingKeys(record).contains(routingKey));
        if (!network.parameters()
                .isRetained(record.getHeader(), environment.clock().getWallTimeMillis())) {
            throw new InvalidRecordException(RejectionReason.EXPIRED);
        }
        return record;
    }

    /**
     * Admits a peer's record of any age and lifetime, which a catch-up must not leave out (R7): both clocks may be ahead, and a new disk
     * knows no earlier network file. Its retention does not depend on its own lifetime.
     */
    SignedRecord admitCopied(RoutingKey routingKey, VersionStamp announcedStamp, byte[] bytes)
            throws InvalidRecordException {
        SignedRecord record = validator.validateHeader(bytes);
        return requireMatch(
                announcedStamp,
                record,
                history.getRoutingKeys(record).contains(routingKey) || isKeyOfFormerLifetime(record, routingKey));
    }

    private static SignedRecord requireMatch(VersionStamp announcedStamp, SignedRecord record, boolean hasRoutingKey)
            throws InvalidRecordException {
        if (announcedStamp.isNewerThan(record.getStamp())
                || announcedStamp.rank().isClaim() != record.isClaim()
                || !hasRoutingKey) {
            throw new InvalidRecordException(RejectionReason.WRONG_KEY);
        }
        return record;
    }

    /** A record is stored in the epochs up to its own expiry, and in the next one if the version that it replaces reaches that. */
    private boolean isKeyOfFormerLifetime(SignedRecord record, RoutingKey routingKey) {
        RecordHeader header = record.getHeader();
        EpochSchedule schedule = network.epochSchedule();
        long leadMillis =
                record.isClaim() ? network.parameters().computeFenceRetentionMillis(header.getLifetimeMillis()) : 0;
        long firstEpoch = schedule.getEpoch(record.getKey(), header.publishTimeMillis() - leadMillis);
        return LongStream.rangeClosed(firstEpoch, schedule.getEpoch(record.getKey(), header.expiresAtMillis()) + 1)
                .limit(MAX_LIVE_EPOCH_COUNT)
                .anyMatch(epoch -> network.getRoutingKey(environment.crypto(), record, epoch)
                        .equals(routingKey));
    }
}
