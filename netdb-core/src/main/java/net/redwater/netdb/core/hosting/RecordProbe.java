package net.redwater.netdb.core.hosting;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import net.redwater.netdb.core.client.AttemptScheduler;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.LookupRequest;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.ResultTimeCheck;
import net.redwater.netdb.core.client.VersionMemory;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** Looks up a service's record for one of its hosts, through the service's own tunnels. */
final class RecordProbe {
    private final ClientContext context;
    private final DirectoryClient client;
    private final LookupTarget target;
    private final VersionMemory.Slot versionSlot;

    private @Nullable SignedRecord lastReadRecord;
    private long readCount;

    /**
     * The newest version, which may be a withdrawal or have expired, or {@link VersionStamp#NONE}.
     *
     * @param lapseAtMillis the wall time from which lookups find no entry point, or 0 if they find none now
     * @param lifetimeMillis the time from its publication until then
     * @param record the one that has this version, or null if the replicas have shown none
     */
    record Version(
            VersionStamp stamp,
            long lapseAtMillis,
            long lifetimeMillis,
            @Nullable SignedRecord record) {}

    RecordProbe(
            ClientContext context,
            ServiceIdentity service,
            VersionMemory versionMemory,
            Consumer<SignedRecord> recordObserver) {
        this.context = context;
        CryptoSuite crypto = context.environment().crypto();
        byte[] identitySecret = crypto.deriveKey(service.seed(), "netdb observed versions");
        client = new DirectoryClient(context, versionMemory, identitySecret, record -> {
            lastReadRecord = record;
            readCount++;
            recordObserver.accept(record);
        });
        target = service.deriveHostTarget(crypto);
        versionSlot = versionMemory.getSlot(identitySecret, target.getKey());
    }

    long getHighestGeneration() {
        return versionSlot.getHighestGeneration();
    }

    VersionStamp getSeenStamp() {
        return versionSlot.getHighestVersion().stamp();
    }

    /** Remembers a record that a replica has shown outside a lookup as if a lookup had found it, and the generation of a claim. */
    void saveHeader(SignedRecord header) {
        if (header.isClaim()
                || context.validator().isFutureDated(header.getHeader())
                || versionSlot.isSuperseded(header)
                || versionSlot.isRetired(header)) {
            versionSlot.saveGeneration(header);
        } else {
            lastReadRecord = header;
            versionSlot.saveVersion(header, Storage.WriteCallback.NONE);
        }
    }

    /** Returns the newest of {@code signedVersion} and the versions that lookups have read, also before a restart. */
    Version findKnownVersion(VersionMemory.SeenVersion signedVersion) {
        VersionMemory.SeenVersion seen = versionSlot.getHighestVersion();
        VersionMemory.SeenVersion newest = signedVersion.stamp().isNewerThan(seen.stamp()) ? signedVersion : seen;
        return lastReadRecord != null && lastReadRecord.getStamp().equals(newest.stamp())
                ? describeRecord(lastReadRecord)
                : new Version(
                        newest.stamp(),
                        Math.max(0, newest.liveUntilMillis()),
                        context.network().parameters().serviceLifetimeMillis(),
                        null);
    }

    /** Returns the version of an authentic {@code record}. */
    Version describeRecord(SignedRecord record) {
        return record.isWithdrawal()
                ? new Version(record.getStamp(), 0, 0, record)
                : createVersion(record, decodeBody(record));
    }

    /** Returns whether this host can read the record of {@code version}, and that lists no entry point. */
    boolean lacksEntryPoints(Version version) {
        SignedRecord record = version.record();
        return record != null
                && !record.isWithdrawal()
                && decodeBody(record) instanceof ServiceRecord body
                && body.entryPoints().isEmpty();
    }

    private @Nullable RecordBody decodeBody(SignedRecord record) {
        try {
            return BodyCodec.decode(context.environment().crypto(), target, record);
        } catch (MalformedMessageException exception) {
            return null;
        }
    }

    /** {@code failureCallback} also gets the last version that was read, if the lookup has failed only after a read quorum. */
    Cancellable findNewestVersion(
            Consumer<Version> callback, BiConsumer<OperationResult, @Nullable Version> failureCallback) {
        long previousReadCount = readCount;
        long startMillis = context.getMonotonicMillis();
        return client.lookup(new LookupRequest(target, false, true), result -> {
            SignedRecord readRecord = readCount > previousReadCount ? lastReadRecord : null;
            Version version = readRecord != null && isAbsenceWithheld(result, readRecord, startMillis)
                    ? new Version(readRecord.getStamp(), 0, 0, readRecord)
                    : toVersion(result, readRecord);
            if (version == null) {
                failureCallback.accept(
                        result,
                        hasReadReplicas(result, startMillis)
                                ? findKnownVersion(new VersionMemory.SeenVersion(VersionStamp.NONE, 0))
                                : null);
            } else {
                callback.accept(version);
            }
        });
    }

    /** Lets the lookups in progress end with provisional answers, without asking for the missing replicas any further. */
    void endSearches() {
        client.endSearches();
    }

    /**
     * If the replicas hold just a retirement, the host may resume as if they held nothing.
     */
    private boolean isAbsenceWithheld(OperationResult result, SignedRecord readRecord, long startMillis) {
        return hasReadReplicas(result, startMillis)
                && context.environment().clock().getWallTimeMillis()
                        >= readRecord.getHeader().publishTimeMillis()
                                + context.network().parameters().getRetentionMillis(RecordType.SERVICE);
    }

    /** A lookup that fails long before its timeout has read the replicas, and only the disk or a disputed time withheld its result. */
    private boolean hasReadReplicas(OperationResult result, long startMillis) {
        return result instanceof OperationResult.Unavailable
                && context.getMonotonicMillis() - startMillis < AttemptScheduler.OPERATION_TIMEOUT_MILLIS / 2;
    }

    /** {@code body} is null if this host cannot read it. */
    private Version createVersion(SignedRecord record, @Nullable RecordBody body) {
        RecordHeader header = record.getHeader();
        // Readers refuse a record beyond the network's lifetime, which may have been shortened since it was signed.
        long expiresAtMillis = Math.min(
                header.expiresAtMillis(),
                context.network().parameters().getExpiryMillis(header.type(), header.publishTimeMillis()));
        long lapseAtMillis = body instanceof ServiceRecord service
                ? service.entryPoints().stream()
                        .mapToLong(entryPoint -> Math.min(entryPoint.expiresAtMillis(), expiresAtMillis))
                        .max()
                        .orElse(expiresAtMillis)
                : expiresAtMillis;
        return new Version(record.getStamp(), lapseAtMillis, lapseAtMillis - header.publishTimeMillis(), record);
    }

    private @Nullable Version toVersion(OperationResult result, @Nullable SignedRecord readRecord) {
        if (result instanceof OperationResult.Found found) {
            return createVersion(found.record(), found.body());
        }
        // A lookup saves the newest version before it ends (R2), also one that it does not return.
        VersionMemory.SeenVersion seen = versionSlot.getHighestVersion();
        boolean outlived = readRecord != null
                && result instanceof OperationResult.Unavailable
                && !readRecord
                        .getHeader()
                        .isExpired(context.environment().clock().getWallTimeMillis())
                && context.network()
                        .parameters()
                        .hasExceededLifetime(
                                readRecord.getHeader(),
                                context.environment().clock().getWallTimeMillis());
        if (result instanceof OperationResult.NotFound || result.equals(ResultTimeCheck.EXPIRED_EARLY) || outlived) {
            return new Version(seen.stamp(), 0, 0, readRecord);
        }
        boolean unreadable = result instanceof OperationResult.Rejected rejected
                && (rejected.reason() == RejectionReason.NOT_AUTHORIZED
                        || rejected.reason() == RejectionReason.MALFORMED);
        return unreadable
                ? new Version(
                        seen.stamp(),
                        seen.liveUntilMillis(),
                        context.network().parameters().serviceLifetimeMillis(),
                        readRecord)
                : null;
    }
}
