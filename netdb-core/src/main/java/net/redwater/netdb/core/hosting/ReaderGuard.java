package net.redwater.netdb.core.hosting;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.hosting.RestrictionMemory.Entry;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.ReaderRestriction;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.record.WithdrawalCodec;
import net.redwater.netdb.core.runtime.Environment;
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

    /** For each client of the last restricted signature, the rank from which every signature has admitted it. */
    private Map<ClientPublicKey, Rank> admittedSinceRanks = Map.of();

    /** The rank from which every signature has been public. */
    private @Nullable Rank publicSinceRank;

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

    boolean isRestricted() {
        return memory.findEntry(service.address()) != null;
    }

    /** Returns whether a record for {@code clients} would have a reader that {@code record}, or the record that it withdraws, lacks. */
    boolean isRecordWidenedBy(SignedRecord record, @Nullable List<ClientPublicKey> clients) {
        return streamRestrictions(record).anyMatch(restriction -> restriction.isWidenedBy(crypto, service, clients));
    }

    private Stream<ReaderRestriction> streamRestrictions(SignedRecord record) {
        return record.isWithdrawal()
                ? WithdrawalCodec.decode(crypto, service.address(), record).restrictions().stream()
                : Stream.ofNullable(readRestriction(record));
    }

    /** Returns the body of a withdrawal, which carries the remembered restrictions and those of {@code bindingRecord}. */
    byte[] encodeWithdrawal(Environment environment, @Nullable SignedRecord bindingRecord) {
        List<ReaderRestriction> restrictions = Stream.concat(
                        Stream.ofNullable(memory.findEntry(service.address())).flatMap(Entry::streamRestrictions),
                        Stream.ofNullable(bindingRecord).flatMap(this::streamRestrictions))
                .toList();
        return restrictions.isEmpty()
                ? new byte[0]
                : WithdrawalCodec.encode(environment, service.address(), restrictions);
    }

    /** Returns the rank with which the master key was about to repeat {@code record}, if that is a withdrawal of format 1. */
    Rank readAnnouncedRank(SignedRecord record) {
        return record.isWithdrawal()
                ? TermRules.convertVersion(WithdrawalCodec.decode(crypto, service.address(), record)
                        .announcedVersion())
                : Rank.NONE;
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
        boolean isUnchanged = Objects.equals(findRestriction(), signedRestriction);
        if (isUnchanged && !record.isWithdrawal()) {
            admitSavedReaders(record.getHeader().rank());
        }
        handleServedRecord(record, isUnchanged && record.getStamp().equals(signedStamp));
    }

    /** {@code record} is no withdrawal. It may take effect whatever its publish reports, so whom it excludes is excluded from now on. */
    void handleSignedRecord(SignedRecord record, @Nullable List<ClientPublicKey> clients) {
        recordAdmissions(record.getHeader().rank(), clients);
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
                            ? memory.createEntry(
                                    record, restriction.withReaders(crypto, service, permittedClients), entry)
                            : entry.withRestriction(
                                    entry.restriction().withReaders(crypto, service, permittedClients)));
        }
        signedStamp = record.getStamp();
        signedRestriction = findRestriction();
    }

    private void recordAdmissions(Rank rank, @Nullable List<ClientPublicKey> clients) {
        if (!Objects.equals(findRestriction(), signedRestriction)) {
            // Another record has set the readers since the earlier signatures.
            admittedSinceRanks = Map.of();
            publicSinceRank = null;
        }
        Rank everyoneSinceRank = Objects.requireNonNullElse(publicSinceRank, rank);
        publicSinceRank = clients == null ? everyoneSinceRank : null;
        if (clients != null) {
            Map<ClientPublicKey, Rank> ranks = new LinkedHashMap<>();
            clients.forEach(client -> ranks.put(client, admittedSinceRanks.getOrDefault(client, everyoneSinceRank)));
            admittedSinceRanks = ranks;
        }
    }

    /** A signature that precedes the save of a widening lacks the added readers in memory. The save adds those that no later record excludes. */
    private void admitSavedReaders(Rank savedRank) {
        Entry entry = memory.findEntry(service.address());
        if (entry == null
                || !entry.rank().isAbove(savedRank)
                || entry.highestRank().isAbove(savedRank)) {
            return;
        }
        List<ClientPublicKey> clients = admittedSinceRanks.entrySet().stream()
                .filter(admission -> !admission.getValue().isAbove(savedRank)
                        || !entry.restriction().isWidenedBy(crypto, service, List.of(admission.getKey())))
                .map(Map.Entry::getKey)
                .toList();
        if (entry.restriction().isWidenedBy(crypto, service, clients)) {
            signedRestriction = entry.restriction().withReaders(crypto, service, clients);
            memory.saveEntry(service.address(), entry.withRestriction(signedRestriction));
        }
    }

    private void handleServedRecord(SignedRecord record, boolean isLatest) {
        Entry entry = memory.findEntry(service.address());
        if (entry != null) {
            entry = entry.withServedRecord(record);
            memory.saveEntry(service.address(), entry);
        }
        if (record.isWithdrawal()) {
            handleWithdrawal(record, entry);
            return;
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
            memory.saveEntry(
                    service.address(),
                    restriction == null
                            ? null
                            : memory.createEntry(record, restriction, entry).withServedRecord(record));
        } else if (!areReadersUnknown && !entry.isRetired(record)) {
            memory.saveEntry(
                    service.address(),
                    entry.withObservedRestrictions(
                            Stream.ofNullable(restriction).toList()));
        }
    }

    private void handleWithdrawal(SignedRecord withdrawal, @Nullable Entry entry) {
        List<ReaderRestriction> restrictions =
                WithdrawalCodec.decode(crypto, service.address(), withdrawal).restrictions();
        if (restrictions.isEmpty()
                && withdrawal.getBody().length > 0
                && entry != null
                && memory.isNewer(withdrawal, entry)) {
            // In formats 1 and 2, its signer had no lookup, so it may hide the removal of any reader.
            restrictions = List.of(ReaderRestriction.UNKNOWN);
        }
        if (!restrictions.isEmpty() && (entry == null || !entry.isRetired(withdrawal))) {
            Entry base = entry != null
                    ? entry
                    : memory.createEntry(withdrawal, restrictions.get(0), null).withServedRecord(withdrawal);
            memory.saveEntry(service.address(), base.withObservedRestrictions(restrictions));
        }
    }

    /** Returns null for a public record, and unknown readers for a withdrawal or a malformed body. */
    private @Nullable ReaderRestriction readRestriction(SignedRecord record) {
        try {
            return ReaderRestriction.find(crypto, service.address(), record);
        } catch (MalformedMessageException exception) {
            return ReaderRestriction.UNKNOWN;
        }
    }

    private @Nullable ReaderRestriction findRestriction() {
        Entry entry = memory.findEntry(service.address());
        return entry == null ? null : entry.restriction();
    }
}
