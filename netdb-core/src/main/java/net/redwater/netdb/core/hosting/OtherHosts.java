package net.redwater.netdb.core.hosting;

import java.util.Arrays;
import java.util.List;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SharedRecord;
import net.redwater.netdb.core.record.SharedRecord.HostEntries;
import net.redwater.netdb.core.record.SharedRecordCodec;
import net.redwater.netdb.core.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/**
 * The entry points of a service's other active hosts, which this host's records carry (T13). They are those of the newest record that it has
 * signed or was shown. A claim shows every earlier save and prevents every later one of a lower term, so no host's save is lost.
 */
final class OtherHosts {
    private final ClientContext context;
    private final ServiceIdentity service;
    private final ReaderGuard readers;
    private final int label;

    private @Nullable SignedRecord newestRecord;

    /** From this wall time on, a host of this one's last record has probably claimed a term. */
    private long depositionMillis = Long.MAX_VALUE;

    /** Whether {@code newestRecord} is this host's own, and has no other host. Most renewals then decode nothing. */
    private boolean isSoleHost;

    OtherHosts(ClientContext context, ServiceIdentity service, ReaderGuard readers, int label) {
        this.context = context;
        this.service = service;
        this.readers = readers;
        this.label = label;
    }

    void handleShownRecord(SignedRecord record) {
        if (newestRecord == null || context.network().parameters().isNewer(record, newestRecord, getWallTimeMillis())) {
            newestRecord = record;
            isSoleHost = false;
        }
    }

    /** {@code record} is this key's latest signature on this router, of an earlier process or with a new date. */
    void handleOwnRecord(SignedRecord record) {
        handleOwnRecord(record, decodeOtherHosts(record));
    }

    /** {@code record} has just been signed, and carries {@code hosts}. */
    void handleOwnRecord(SignedRecord record, List<HostEntries> hosts) {
        newestRecord = record;
        isSoleHost = hosts.isEmpty();
        long halfLifeMillis =
                record.getHeader().publishTimeMillis() + record.getHeader().getLifetimeMillis() / 2;
        depositionMillis = hosts.stream()
                .mapToLong(host -> Math.min(halfLifeMillis, host.getLastExpiryMillis()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns whether a store in the held term would probably be fenced, so that a claim saves a round trip. */
    boolean isDepositionLikely() {
        return getWallTimeMillis() >= depositionMillis;
    }

    /**
     * Returns {@code body} with the entry points that it must carry. A single publish, whose {@code role} is null, carries none. A standby
     * replaces only hosts that are about to lapse, so it carries only what its own record does, as after a demotion. A standby's entry points
     * are carried only while {@code body} has none to replace them.
     */
    SharedRecord mergeRecord(ServiceRecord body, @Nullable HostRole role, HostTerm term) {
        SignedRecord newest = newestRecord;
        boolean carriesHosts = newest != null
                && !isSoleHost
                && (role == HostRole.PRIMARY || (role == HostRole.STANDBY && term.isOwnStamp(newest.getStamp())))
                && SharedRecord.carriesOtherHosts(
                        hasSameKey(newest), readers.isRecordWidenedBy(newest, body.authorizedClients()));
        int signerLabel = role == null
                ? SharedRecord.NO_LABEL
                : role == HostRole.PRIMARY ? label : label & ~SharedRecord.PRIMARY_BIT;
        return newest == null || !carriesHosts
                ? new SharedRecord(body, signerLabel, List.of())
                : SharedRecord.merge(
                        body,
                        signerLabel,
                        decodeOtherHosts(newest).stream()
                                .filter(host ->
                                        host.isPrimary() || body.entryPoints().isEmpty())
                                .toList(),
                        getWallTimeMillis(),
                        SignedRecord.MAX_BYTES - (service.delegation() == null ? 0 : Delegation.BYTES));
    }

    /** Returns whether {@code record} is that of a primary with this key, and hides nothing that this host has saved. That is null before a save. */
    boolean isSharedRecord(SignedRecord record, @Nullable ServiceRecord savedBody) {
        return decodeHosts(record).stream()
                .filter(HostEntries::isPrimary)
                .anyMatch(host -> savedBody == null
                        || savedBody.entryPoints().isEmpty()
                        || host.label() == label
                        || host.overlaps(savedBody.entryPoints()));
    }

    private List<HostEntries> decodeOtherHosts(SignedRecord record) {
        return decodeHosts(record).stream()
                .filter(host -> (host.label() | SharedRecord.PRIMARY_BIT) != label)
                .toList();
    }

    private List<HostEntries> decodeHosts(SignedRecord record) {
        // A record may be future-dated, or older than a shortening of the lifetime.
        long maxExpiryMillis = context.network()
                .parameters()
                .getExpiryMillis(
                        record.getHeader().type(),
                        Math.min(
                                record.getHeader().publishTimeMillis(),
                                getWallTimeMillis()
                                        + context.network().parameters().maxClockSkewMillis()));
        return hasSameKey(record)
                ? SharedRecordCodec.decodeHosts(context.environment().crypto(), service, record, maxExpiryMillis)
                : List.of();
    }

    private boolean hasSameKey(SignedRecord record) {
        Delegation signer = record.getHeader().delegation();
        return signer == null
                ? service.delegation() == null
                : Arrays.equals(signer.signingKey(), service.signingKeyPair().publicKey());
    }

    private long getWallTimeMillis() {
        return context.environment().clock().getWallTimeMillis();
    }
}
