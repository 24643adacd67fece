package net.redwater.netdb.core.client;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.ReaderRestriction;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** Decides whether a host's record would widen its service's readers, from the records that the host has seen and signed. */
final class ReaderGuard {
    private final CryptoSuite crypto;
    private final ServiceIdentity service;
    private final RestrictionMemory memory;

    /** That of the last record that the replicas showed, which also counts if it is older than the remembered one. */
    private @Nullable ReaderRestriction observedRestriction;

    ReaderGuard(CryptoSuite crypto, ServiceIdentity service, RestrictionMemory memory) {
        this.crypto = crypto;
        this.service = service;
        this.memory = memory;
    }

    /** Null {@code clients} stands for everyone. */
    boolean isWidenedBy(@Nullable List<ClientPublicKey> clients) {
        RestrictionMemory.Entry entry = memory.findEntry(service.address());
        return Stream.of(observedRestriction, entry == null ? null : entry.restriction())
                .filter(Objects::nonNull)
                .anyMatch(restriction -> restriction.isWidenedBy(crypto, service, clients));
    }

    /** A withdrawal, an expiry and a body that no one can read lift no restriction. Only a newer readable record does. */
    void handleObservedRecord(SignedRecord record) {
        try {
            observedRestriction = ReaderRestriction.find(crypto, service.address(), record);
        } catch (MalformedMessageException exception) {
            return;
        }
        RestrictionMemory.Entry entry = memory.findEntry(service.address());
        if (entry == null || record.getHeader().version() > entry.version()) {
            memory.saveRestriction(service.address(), record, observedRestriction);
        }
    }

    /** {@code record} is no withdrawal. Its readers count from now on, whether or not it is saved. */
    void handleSignedRecord(SignedRecord record) {
        observedRestriction = null;
        memory.saveRestriction(service.address(), record, ReaderRestriction.find(crypto, service.address(), record));
    }
}
