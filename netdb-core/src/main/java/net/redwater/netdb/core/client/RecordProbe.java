package net.redwater.netdb.core.client;

import java.util.function.Consumer;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** Looks up a service's record for one of its hosts, through the service's own tunnels. */
final class RecordProbe {
    private final ClientContext context;
    private final DirectoryClient client;
    private final LookupTarget target;
    private final VersionMemory.Slot versionSlot;

    /**
     * The newest version, which may be a withdrawal or have expired, or {@link VersionStamp#NONE}.
     *
     * @param lapseAtMillis the wall time from which lookups find no entry point, or 0 if they find none now
     * @param lifetimeMillis the time from its publication until then
     */
    record Version(VersionStamp stamp, long lapseAtMillis, long lifetimeMillis) {}

    RecordProbe(
            ClientContext context,
            ServiceIdentity service,
            VersionMemory versionMemory,
            Consumer<SignedRecord> recordObserver) {
        this.context = context;
        CryptoSuite crypto = context.environment().crypto();
        byte[] identitySecret = crypto.deriveKey(service.seed(), "netdb observed versions");
        client = new DirectoryClient(context, versionMemory, identitySecret, recordObserver);
        target = service.deriveHostTarget(crypto);
        versionSlot = versionMemory.getSlot(identitySecret, target.getKey());
    }

    Cancellable findNewestVersion(Consumer<Version> callback, Consumer<OperationResult> failureCallback) {
        return client.lookup(target, result -> {
            Version version = toVersion(result);
            if (version == null) {
                failureCallback.accept(result);
            } else {
                callback.accept(version);
            }
        });
    }

    private @Nullable Version toVersion(OperationResult result) {
        if (result instanceof OperationResult.Found found) {
            RecordHeader header = found.record().getHeader();
            long lapseAtMillis = ((ServiceRecord) found.body())
                    .entryPoints().stream()
                            .mapToLong(entryPoint -> Math.min(entryPoint.expiresAtMillis(), header.expiresAtMillis()))
                            .max()
                            .orElse(header.expiresAtMillis());
            return new Version(found.record().getStamp(), lapseAtMillis, lapseAtMillis - header.publishTimeMillis());
        }
        // A lookup saves the newest version before it ends (R2), also one that it does not return.
        VersionMemory.SeenVersion seen = versionSlot.getHighestVersion();
        if (result instanceof OperationResult.NotFound) {
            return new Version(seen.stamp(), 0, 0);
        }
        boolean unreadable = result instanceof OperationResult.Rejected rejected
                && (rejected.reason() == RejectionReason.NOT_AUTHORIZED
                        || rejected.reason() == RejectionReason.MALFORMED);
        return unreadable
                ? new Version(
                        seen.stamp(),
                        seen.liveUntilMillis(),
                        context.network().parameters().serviceLifetimeMillis())
                : null;
    }
}
