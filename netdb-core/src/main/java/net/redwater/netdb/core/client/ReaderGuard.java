package net.redwater.netdb.core.client;

import java.util.List;
import java.util.Objects;
import net.redwater.netdb.core.client.RestrictionMemory.Entry;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.ReaderRestriction;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a host's record would widen its service's readers (R16). The remembered readers narrow with each signature and each
 * observed record, and widen only through a saved record or a newer observed one. Null {@code clients} stands for everyone.
 */
final class ReaderGuard {
    private final CryptoSuite crypto;
    private final ServiceIdentity service;
    private final RestrictionMemory memory;

    /** The latest signature, and the restriction that was remembered after it. */
    private VersionStamp signedStamp = VersionStamp.NONE;

    private @Nullable ReaderRestriction signedRestriction;

    private VersionStamp restoredStamp = VersionStamp.NONE;
    private @Nullable List<ClientPublicKey> restoredClients;

    ReaderGuard(CryptoSuite crypto, ServiceIdentity service, RestrictionMemory memory) {
        this.crypto = crypto;
        this.service = service;
        this.memory = memory;
    }

    boolean isWidenedBy(@Nullable List<ClientPublicKey> clients) {
        Entry entry = memory.findEntry(service.address());
        return entry != null
                && entry.streamRestrictions()
                        .anyMatch(restriction -> restriction.isWidenedBy(crypto, service, clients));
    }

    /** States that this router signed {@code stamp} for {@code clients}, which an envelope without host tags cannot show. */
    void restoreReaders(VersionStamp stamp, @Nullable List<ClientPublicKey> clients) {
        restoredStamp = stamp;
        restoredClients = clients;
    }

    /** A withdrawal, an expiry and a body that no one can read lift no restriction. Only a newer readable record does. */
    void handleObservedRecord(SignedRecord record) {
        handleServedRecord(record, false);
    }

    /** The save of the latest signature also replaces the readers of a higher version that the replicas have never stored. */
    void handleSavedRecord(SignedRecord record) {
        handleServedRecord(
                record, record.getStamp().equals(signedStamp) && Objects.equals(findRestriction(), signedRestriction));
    }

    /** {@code record} is no withdrawal. It may take effect whatever its publish reports, so whom it excludes is excluded from now on. */
    void handleSignedRecord(SignedRecord record, @Nullable List<ClientPublicKey> clients) {
        Entry entry = memory.findEntry(service.address());
        if (clients != null && (entry == null || !entry.isRetired(record))) {
            ReaderRestriction restriction =
                    Objects.requireNonNull(ReaderRestriction.find(crypto, service.address(), record));
            List<ClientPublicKey> permittedClients = clients.stream()
                    .filter(client -> !isWidenedBy(List.of(client)))
                    .toList();
            memory.saveEntry(
                    service.address(),
                    entry == null || memory.isNewer(record, entry)
                            ? Entry.of(record, restriction.withReaders(crypto, service, permittedClients), entry)
                            : entry.withRestriction(
                                    entry.restriction().withReaders(crypto, service, permittedClients)));
        }
        signedStamp = record.getStamp();
        signedRestriction = findRestriction();
    }

    private void handleServedRecord(SignedRecord record, boolean isLatest) {
        Entry entry = memory.findEntry(service.address());
        if (entry != null && record.getHeader().version() > entry.highestVersion()) {
            entry = entry.withHighestVersion(record.getHeader().version());
            memory.saveEntry(service.address(), entry);
        }
        ReaderRestriction restriction;
        try {
            restriction = ReaderRestriction.find(crypto, service.address(), record);
        } catch (MalformedMessageException exception) {
            return;
        }
        boolean areReadersUnknown =
                restriction != null && restriction.hostTags().isEmpty();
        if (entry == null
                && restriction != null
                && areReadersUnknown
                && restoredClients != null
                && record.getStamp().equals(restoredStamp)) {
            restriction = restriction.withReaders(crypto, service, restoredClients);
        }
        if (entry == null
                || isLatest
                || memory.isNewer(record, entry)
                || (!areReadersUnknown && entry.isOfRecord(record, restriction))) {
            memory.saveEntry(service.address(), restriction == null ? null : Entry.of(record, restriction, entry));
        } else if (!areReadersUnknown && !entry.isRetired(record)) {
            memory.saveEntry(service.address(), entry.withObservedRestriction(restriction));
        }
    }

    private @Nullable ReaderRestriction findRestriction() {
        Entry entry = memory.findEntry(service.address());
        return entry == null ? null : entry.restriction();
    }
}
