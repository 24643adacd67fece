package net.redwater.netdb.core.hosting;

import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import org.jspecify.annotations.Nullable;

/** Tells one publisher's records from those of other hosts, and whether its next record may change the service's readers (R16). */
final class SigningHistory {
    /** As many as a publisher can have calls in progress. */
    private static final int MAX_STAMP_COUNT = 4096;

    private final NavigableSet<VersionStamp> ownStamps = new TreeSet<>();
    private VersionStamp observedStamp = VersionStamp.NONE;

    /** The authorized clients of the last signature. */
    private @Nullable List<ClientPublicKey> signedClients;

    /** From this version on, each signature had {@code signedClients}, and no other host's record was observed. */
    private long firstUnchangedVersion = Long.MAX_VALUE;

    private long savedVersion;
    private long signedVersion;

    /** The last version that this key signed on this router with other clients than {@code signedClients}, or with unknown ones. */
    private long otherClientsVersion;

    private @Nullable SignedRecord observedRecord;

    /** {@code previousStamp} is the last that an earlier publisher of the same key signed on this router. */
    SigningHistory(VersionStamp previousStamp) {
        ownStamps.add(previousStamp);
        signedVersion = previousStamp.version();
        otherClientsVersion = signedVersion;
    }

    boolean isOwnStamp(VersionStamp stamp) {
        return ownStamps.contains(stamp);
    }

    /** An older delegation does not count. A version that this host has signed but not saved may be higher, and must not hide the other host. */
    boolean isOtherHostsStamp(VersionStamp stamp, RecordSigner signer) {
        return !signer.isBelowRange(stamp.version()) && !isOwnStamp(stamp);
    }

    /** Returns whether this publisher has signed {@code stamp}, and saved a later version. */
    boolean isReplacedOwnStamp(VersionStamp stamp) {
        return isOwnStamp(stamp) && stamp.version() < savedVersion;
    }

    /** {@code clients} is null for a public record or a withdrawal. */
    void recordSignature(VersionStamp stamp, @Nullable List<ClientPublicKey> clients) {
        ownStamps.add(stamp);
        if (ownStamps.size() > MAX_STAMP_COUNT) {
            ownStamps.pollFirst();
        }
        firstUnchangedVersion = Objects.equals(clients, signedClients)
                ? Math.min(firstUnchangedVersion, stamp.version())
                : stamp.version();
        otherClientsVersion = findOtherClientsVersion(clients);
        signedVersion = stamp.version();
        signedClients = clients;
    }

    void recordObservation(SignedRecord record) {
        observedRecord = record;
        VersionStamp stamp = record.getStamp();
        if (!isOwnStamp(stamp)) {
            firstUnchangedVersion = Long.MAX_VALUE;
        } else if (stamp.isNewerThan(observedStamp)) {
            // A lookup that is still saving its version may return the previously observed stamp, but no older one.
            ownStamps.headSet(observedStamp).clear();
            observedStamp = stamp;
        }
    }

    void recordSave(long version) {
        savedVersion = Math.max(savedVersion, version);
    }

    /** Returns false only if {@code clients} are provably the readers of the newest known record. */
    boolean mayRemoveReaders(List<ClientPublicKey> clients, ReaderGuard readers) {
        if (clients.equals(signedClients) && savedVersion >= firstUnchangedVersion) {
            return false;
        }
        return observedRecord == null
                || observedRecord.getHeader().version() < findOtherClientsVersion(clients)
                || !readers.hasExactReaders(observedRecord, clients);
    }

    private long findOtherClientsVersion(@Nullable List<ClientPublicKey> clients) {
        return Objects.equals(clients, signedClients) ? otherClientsVersion : signedVersion;
    }
}
