package net.redwater.netdb.router;

import static net.redwater.netdb.router.HostingHistory.MASTER_KEY;
import static net.redwater.netdb.router.HostingHistory.NEVER;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.router.HostingHistory.Moment;
import net.redwater.netdb.router.HostingHistory.Report;
import net.redwater.netdb.router.HostingHistory.Signature;

/**
 * Which records of a {@link HostingHistory} can be current. It compares no versions: it knows only the real-time order of signatures
 * and saves, and the order in which the keys were issued. A record that is stored but not saved may take effect at any later time.
 */
final class HostingOrder {
    static final long CALL_TIMEOUT_MILLIS = 10_000;

    /** Bounds the difference between a record's dates and the true time, which is a service's clock offset and the error of the network's time. */
    final long dateErrorMillis;

    private final HostingHistory history;
    private final long skewMillis;
    private final Map<Signature, Long> saveMillis = new HashMap<>();

    HostingOrder(HostingHistory history, NetworkParameters parameters) {
        this.history = history;
        skewMillis = parameters.maxClockSkewMillis();
        dateErrorMillis = skewMillis / 30 + 500 + history.maxClockErrorMillis;
        for (Report report : history.reports) {
            if (report.result() instanceof PublishResult.Saved saved) {
                findSavedSignature(report.moment(), saved)
                        .ifPresent(signature -> saveMillis.putIfAbsent(
                                signature, report.moment().millis()));
            }
        }
    }

    /** Returns the host's last record before {@code moment} with the version and the expiry of {@code saved}. */
    Optional<Signature> findSavedSignature(Moment moment, PublishResult.Saved saved) {
        return history.signatures.stream()
                .filter(signature -> signature.moment.precedes(moment)
                        && signature.record.getHeader().version() == saved.version()
                        && signature.record.getHeader().expiresAtMillis()
                                == saved.expiresAt().toEpochMilli())
                .reduce((first, second) -> second);
    }

    /** Returns when a host first reported {@code signature} as saved, or {@link HostingHistory#NEVER}. */
    long getSaveMillis(Signature signature) {
        return saveMillis.getOrDefault(signature, NEVER);
    }

    List<Signature> listSavedBefore(long millis) {
        return history.signatures.stream()
                .filter(signature -> getSaveMillis(signature) < millis)
                .toList();
    }

    /** Returns the records that can be current at some time from {@code startMillis} to {@code endMillis}. */
    List<Signature> listCandidates(long startMillis, long endMillis) {
        List<Signature> saved = listSavedBefore(startMillis);
        return history.signatures.stream()
                .filter(signature -> signature.countCopies(endMillis) > 0
                        && saved.stream().noneMatch(later -> isReplacedBy(signature, later)))
                .toList();
    }

    /** Returns whether the save of {@code signature} is certain to retire {@code key}. */
    boolean isRetiredBy(int key, Signature signature) {
        if (key == MASTER_KEY) {
            return false;
        }
        return signature.key == MASTER_KEY
                ? signature.call == null
                        && history.keyIssueMillis.get(key) + dateErrorMillis < findEarliestCallMillis(signature)
                : key < signature.key;
    }

    /** Returns whether {@code signature} may retire {@code key}. The master key continues above any delegation that it finds. */
    boolean mayBeRetiredBy(int key, Signature signature) {
        if (key == MASTER_KEY || signature.key != MASTER_KEY) {
            return isRetiredBy(key, signature);
        }
        // A claim of the master key retires delegations only for a withdrawal.
        return Stream.concat(history.signatures.stream(), history.claims.stream())
                .anyMatch(earlier -> earlier.moment.millis() <= signature.moment.millis()
                        && (earlier.key == MASTER_KEY
                                ? earlier.call == null
                                        && findEarliestCallMillis(earlier) > 0
                                        && history.keyIssueMillis.get(key)
                                                < earlier.moment.millis() + 1000 + dateErrorMillis
                                : key < earlier.key));
    }

    private long findEarliestCallMillis(Signature withdrawal) {
        return history.calls.stream()
                .filter(call -> call.kind.isWithdrawal() && call.start.precedes(withdrawal.moment))
                .mapToLong(call -> call.start.millis())
                .filter(millis -> millis >= withdrawal.moment.millis() - CALL_TIMEOUT_MILLIS)
                .min()
                .orElse(0);
    }

    /** Returns whether the save of {@code saved} must end the effect of {@code signature}. */
    private boolean isReplacedBy(Signature signature, Signature saved) {
        Moment moment = signature.moment;
        return isRetiredBy(signature.key, saved)
                || getSaveMillis(signature) < saved.moment.millis()
                || (moment.precedes(saved.moment)
                        && signature.key == saved.key
                        && moment.writeLossCount() == saved.moment.writeLossCount())
                || (signature.expiryMillis + skewMillis + dateErrorMillis < saved.moment.millis()
                        && !mayBeRetiredBy(saved.key, signature));
    }
}
