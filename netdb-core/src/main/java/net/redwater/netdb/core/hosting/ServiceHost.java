package net.redwater.netdb.core.hosting;

import java.util.List;
import java.util.Objects;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.client.ShownRecords;
import net.redwater.netdb.core.client.VersionMemory;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordValidator;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SharedRecord;
import net.redwater.netdb.core.record.SharedRecordCodec;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Environment;
import org.jspecify.annotations.Nullable;

/** What one key of a service knows on this router: its term, the service's readers, and the records of other hosts. */
final class ServiceHost {
    final HostTerm term;
    final ReaderGuard readers;
    final RecordProbe probe;
    final KeyRepair repair;
    final OtherHosts otherHosts;

    private final ClientContext context;
    private final ServiceIdentity service;
    private final RecordSigner signer;

    /** The last record that this key has signed in this process or resumed, with its plaintext. That is null for a withdrawal. */
    private record Signature(Rank term, @Nullable ServiceRecord body) {}

    private @Nullable Signature lastSignature;
    private Rank savedRank = Rank.NONE;

    /** A live record of the last grants that an expired one outranks. It binds too, because that one may be of an evicted generation (T4). */
    private @Nullable SignedRecord outrankedRecord;

    /** Whether the service has had a record that replicas keep as a retirement. Every later one must replace that (T7). */
    private boolean isRetained;

    /** The highest generation of any header that the replicas have shown to this publisher, and of any record among those. */
    private long shownGeneration;

    private long shownRecordGeneration;

    /** The latest generation in which a delegated key is known to have signed, and the earliest running time at which it existed. */
    private long delegatedGeneration;

    private long delegationMillis = Long.MIN_VALUE;

    /** Whether retirements that earlier publishers have stored count. */
    private boolean remembersRetirement = true;

    ServiceHost(
            ClientContext context,
            ServiceIdentity service,
            RecordSigner signer,
            VersionMemory versionMemory,
            RestrictionMemory restrictionMemory,
            int hostLabel) {
        this.context = context;
        this.service = service;
        this.signer = signer;
        term = new HostTerm(context, signer, service.delegation());
        repair = new KeyRepair(context);
        readers = new ReaderGuard(context.environment().crypto(), service, restrictionMemory);
        otherHosts = new OtherHosts(context, service, readers, hostLabel);
        probe = new RecordProbe(context, service, versionMemory, this::handleObservedRecord);
    }

    void ignoreStoredRetirement() {
        remembersRetirement = false;
    }

    /** Returns why this key cannot publish {@code body} now, or null if it can. A null body is a withdrawal. */
    @Nullable
    RejectionReason findRejection(@Nullable ServiceRecord body) {
        return RecordValidator.findPublishRejection(
                context.network().parameters(),
                service,
                body,
                context.environment().clock().getWallTimeMillis());
    }

    /** Returns whether this router has seen a header that retires this delegated key, also before a restart. */
    boolean isKeyRetired() {
        return isRetiredBy(remembersRetirement ? getKnownGeneration() : shownGeneration);
    }

    boolean isKeyRetiredByRecord() {
        return isRetiredBy(shownRecordGeneration);
    }

    private boolean isRetiredBy(long generation) {
        Delegation delegation = service.delegation();
        return delegation != null && TermRules.isRetired(delegation.getGeneration(), new Rank(generation, 0, 0, 0));
    }

    /** Returns the highest generation that this key has signed in or seen, also before a restart. */
    long getKnownGeneration() {
        return Math.max(shownGeneration, Math.max(signer.getSignedGeneration(), probe.getHighestGeneration()));
    }

    long getDelegatedGeneration() {
        return delegatedGeneration;
    }

    /** Returns whether this key has signed or seen a record within the last retention of running time. */
    boolean remembersRecord() {
        return !probe.findKnownVersion(signer.getLastVersion()).stamp().equals(VersionStamp.NONE);
    }

    /** Like {@link #getKnownGeneration}, without the claims that this publisher was shown. */
    long getRecordGeneration() {
        return Math.max(shownRecordGeneration, signer.getSignedGeneration());
    }

    boolean hasObservedDelegationAfter(long runningMillis) {
        return delegationMillis > runningMillis;
    }

    /** Null {@code clients} stands for everyone. */
    boolean isWidenedBy(@Nullable List<ClientPublicKey> clients) {
        return readers.isWidenedBy(clients)
                || (outrankedRecord != null && readers.isRecordWidenedBy(outrankedRecord, clients));
    }

    /** Returns the term in which {@code body} may be signed without a claim, or null. A null body is a withdrawal. */
    @Nullable
    Rank findNextTerm(@Nullable ServiceRecord body, long minGeneration) {
        Rank heldTerm = term.findNextTerm(false);
        if (heldTerm == null || heldTerm.generation() < minGeneration) {
            return null;
        }
        if (lastSignature == null || !lastSignature.term.equals(heldTerm)) {
            return heldTerm;
        }
        if (otherHosts.isDepositionLikely()) {
            return null;
        }
        ServiceRecord previous = lastSignature.body;
        return term.findNextTerm(
                (previous == null || body == null)
                        ? (previous == null) != (body == null)
                        : (body.hasReaderOutside(previous) || previous.hasReaderOutside(body)));
    }

    /** Returns whether {@code body} may be signed only after a lookup or a grant that began after its call (T6). */
    boolean needsLookup(@Nullable ServiceRecord body) {
        Rank heldTerm = term.findNextTerm(false);
        ServiceRecord previous =
                lastSignature != null && lastSignature.term.equals(heldTerm) ? lastSignature.body : null;
        return body != null
                && (previous == null
                        || TermRules.needsLookup(
                                body.authorizedClients() == null && previous.authorizedClients() == null,
                                body.entryPoints().equals(previous.entryPoints())
                                        && body.options().equals(previous.options()),
                                body.hasReaderOutside(previous)));
    }

    /** {@code role} is null unless this router republishes {@code body}. */
    SignedRecord signRecord(Rank nextTerm, @Nullable ServiceRecord body, @Nullable HostRole role) {
        Environment environment = context.environment();
        SharedRecord shared = body == null
                ? null
                : otherHosts.mergeRecord(
                        Objects.requireNonNull(
                                        body.findLivePart(environment.clock().getWallTimeMillis()))
                                .resolveLifetimes(signer.getPublishTimeMillis()),
                        role,
                        term);
        byte[] encodedBody = shared == null
                ? readers.encodeWithdrawal(environment, outrankedRecord)
                : SharedRecordCodec.encode(environment, service, shared);
        isRetained |=
                readers.isRestricted() || (body == null ? encodedBody.length > 0 : body.authorizedClients() != null);
        outrankedRecord = null;
        SignedRecord record = signer.signServiceRecord(nextTerm, isRetained, encodedBody);
        otherHosts.handleOwnRecord(record, shared == null ? List.of() : shared.otherHosts());
        return recordSignature(record, body);
    }

    /** Applies {@link RecordSigner#redateRecord} if the term of {@code record} is still held. */
    @Nullable
    SignedRecord redateRecord(SignedRecord record, @Nullable ServiceRecord body) {
        SignedRecord redatedRecord = record.getHeader().rank().getTerm().equals(term.findNextTerm(false))
                ? signer.redateRecord(record)
                : null;
        if (redatedRecord == null) {
            return null;
        }
        otherHosts.handleOwnRecord(redatedRecord);
        return recordSignature(redatedRecord, body);
    }

    /** {@code record} is an earlier process's save of {@code body}, and the last that this key has signed on this disk. */
    void resumeTerm(SignedRecord record, ServiceRecord body) {
        term.resumeTerm(record);
        otherHosts.handleOwnRecord(record);
        lastSignature = new Signature(record.getHeader().rank().getTerm(), body);
        isRetained |= TermRules.isRetained(
                record.getHeader().rank(), record.getHeader().retained());
    }

    void handleSavedRecord(SignedRecord record, long signMonotonicMillis) {
        signer.handleObservedRecord(record);
        readers.handleSavedRecord(record);
        term.handleSavedRecord(record, signMonotonicMillis);
        savedRank = savedRank.max(record.getHeader().rank());
    }

    /** Learns from the grants of a claim, and returns their newest version. */
    RecordProbe.Version handleGrants(ShownRecords records) {
        SignedRecord newestRecord = records.findNewestRecord();
        SignedRecord highestRecord = records.findHighestRecord();
        outrankedRecord = highestRecord == null || highestRecord.equals(newestRecord) ? null : highestRecord;
        if (newestRecord == null) {
            return new RecordProbe.Version(VersionStamp.NONE, 0, 0, null);
        }
        handleShownHeader(newestRecord);
        return probe.describeRecord(newestRecord);
    }

    /** Learns from a record or a claim that a replica has shown outside a lookup. */
    void handleShownHeader(SignedRecord header) {
        probe.saveHeader(header);
        if (header.isClaim()) {
            handleRank(header.getHeader());
        } else {
            handleObservedRecord(header);
        }
    }

    private void handleObservedRecord(SignedRecord record) {
        RecordHeader header = record.getHeader();
        signer.handleObservedRecord(record);
        otherHosts.handleShownRecord(record);
        handleRank(header);
        Rank announcedRank = readers.readAnnouncedRank(record);
        term.handleShownClaim(announcedRank);
        shownRecordGeneration =
                Math.max(shownRecordGeneration, header.rank().max(announcedRank).generation());
        shownGeneration = Math.max(shownGeneration, shownRecordGeneration);
        isRetained |= TermRules.isRetained(header.rank(), header.retained());
        // A lookup that began before the save of a widening must not restore the earlier readers.
        if (!term.isOwnStamp(record.getStamp()) || !savedRank.isAbove(header.rank())) {
            readers.handleObservedRecord(record);
        }
    }

    private void handleRank(RecordHeader header) {
        term.handleShownRank(header.rank());
        shownGeneration = Math.max(shownGeneration, header.rank().generation());
        Delegation delegation = header.delegation();
        if (delegation != null && delegation.getGeneration() > delegatedGeneration) {
            delegatedGeneration = delegation.getGeneration();
            // The master key's clock may be ahead, so a header can precede the issue time of its delegation.
            Clock clock = context.environment().clock();
            long ageMillis =
                    clock.getPublishTimeMillis() - Math.min(delegation.getIssuedAtMillis(), header.publishTimeMillis());
            delegationMillis = clock.getRunningMillis() - Math.max(0, ageMillis);
        }
    }

    private SignedRecord recordSignature(SignedRecord record, @Nullable ServiceRecord body) {
        term.handleSignedRecord(record);
        lastSignature = new Signature(record.getHeader().rank().getTerm(), body);
        if (body != null) {
            readers.handleSignedRecord(record, body.authorizedClients());
        }
        return record;
    }
}
