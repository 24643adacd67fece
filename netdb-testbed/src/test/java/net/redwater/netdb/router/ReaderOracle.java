package net.redwater.netdb.router;

import static net.redwater.netdb.router.HostingHistory.ALL_READERS;
import static net.redwater.netdb.router.HostingHistory.NEVER;
import static net.redwater.netdb.router.HostingHistory.READERS_WIDENED;
import static net.redwater.netdb.router.HostingOrder.CALL_TIMEOUT_MILLIS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.router.HostingHistory.Call;
import net.redwater.netdb.router.HostingHistory.Lookup;
import net.redwater.netdb.router.HostingHistory.Moment;
import net.redwater.netdb.router.HostingHistory.Signature;
import net.redwater.netdb.router.HostingOracle.Rule;

/** Checks that no record that takes effect has a reader whom its predecessors exclude, unless a call has permitted that. */
final class ReaderOracle {
    private final HostingHistory history;
    private final HostingOrder order;
    private final HostingOracle oracle;

    /** The readers that a successor of each record may keep. */
    private final Map<Signature, Integer> admittedReaders = new HashMap<>();

    ReaderOracle(HostingHistory history, HostingOrder order, HostingOracle oracle) {
        this.history = history;
        this.order = order;
        this.oracle = oracle;
    }

    void checkRecords() {
        Map<Signature, Long> effectMillis = new HashMap<>();
        history.signatures.forEach(signature -> effectMillis.put(signature, order.getSaveMillis(signature)));
        for (Lookup lookup : history.lookups) {
            if (lookup.result() instanceof OperationResult.Found found) {
                effectMillis.merge(history.findSignature(found.record()), lookup.endMillis(), Math::min);
            }
        }
        history.signatures.stream()
                .sorted(Comparator.comparingLong(signature -> signature.moment.millis()))
                .forEach(signature -> checkRecord(signature, effectMillis.get(signature)));
        history.lookups.forEach(this::checkConcurrentRemovals);
        history.calls.forEach(this::checkRejection);
    }

    /** No record without a permission replaces a concurrent removal of a reader, whatever its key is. */
    private void checkConcurrentRemovals(Lookup lookup) {
        if (!(lookup.result() instanceof OperationResult.Found found)) {
            return;
        }
        Signature signature = history.findSignature(found.record());
        for (Signature removal : order.listSavedBefore(lookup.startMillis())) {
            if (removal.call != null
                    && (Objects.requireNonNull(signature.call).arguments.readers() & ~removal.call.arguments.readers())
                            != 0
                    && order.getSaveMillis(removal) >= signature.moment.millis()
                    && !hasPermission(signature, signature.call)
                    && !isWidenedAfter(removal, lookup)) {
                oracle.checkRule(
                        Rule.READERS_DO_NOT_WIDEN,
                        false,
                        lookup.endMillis(),
                        () -> signature + " has replaced the narrower " + removal);
            }
        }
    }

    /** Returns whether a record with a permission may have followed {@code removal}, so that another may keep its readers. */
    private boolean isWidenedAfter(Signature removal, Lookup lookup) {
        return history.signatures.stream()
                .anyMatch(other -> other.call != null
                        && other.moment.millis() <= lookup.endMillis()
                        && other.record.getStamp().isNewerThan(removal.record.getStamp())
                        && hasPermission(other, other.call));
    }

    /** A host also remembers whom its own unsaved records exclude. */
    private void checkRejection(Call call) {
        Moment end = call.end;
        if (end == null
                || !READERS_WIDENED.equals(call.result)
                || call.isRejectedAtOnce()
                || history.hasFault(end.host(), call.start.millis(), end.millis())) {
            return;
        }
        List<Signature> known = new ArrayList<>(order.listCandidates(call.start.millis(), end.millis()));
        boolean isLive = !order.listSavedBefore(call.start.millis()).isEmpty()
                && known.stream()
                        .allMatch(signature -> signature.call != null && signature.expiryMillis > end.millis());
        long ownSaveMillis = order.listSavedBefore(call.start.millis()).stream()
                .filter(signature -> signature.call != null && signature.moment.precedes(end))
                .mapToLong(signature -> signature.moment.millis())
                .max()
                .orElse(0);
        history.signatures.stream()
                .filter(signature -> signature.moment.precedes(end)
                        && signature.moment.millis() >= ownSaveMillis
                        && order.getSaveMillis(signature) > call.start.millis())
                .forEach(known::add);
        // A standby's permission ends when it finds another host's live record.
        boolean mayWiden = call.arguments.widens()
                && history.calls.stream()
                        .skip(call.id)
                        .noneMatch(later -> later.start.precedes(end) && later.arguments.standby());
        if (isLive) {
            oracle.checkRule(
                    Rule.CURRENT_READERS_ARE_ACCEPTED,
                    !mayWiden
                            && known.stream()
                                    .anyMatch(signature -> signature.call == null
                                            || (call.arguments.readers() & ~signature.call.arguments.readers()) != 0),
                    end.millis(),
                    () -> call + " is rejected for its readers, although it may widen them, or " + known
                            + " have them all");
        }
    }

    /** {@code effectMillis} is when it was first saved or found, if ever. */
    private void checkRecord(Signature signature, long effectMillis) {
        long millis = signature.moment.millis();
        List<Signature> predecessors = order.listCandidates(millis, millis);
        int inheritedReaders = order.listSavedBefore(millis).isEmpty()
                ? ALL_READERS
                : predecessors.stream()
                        .mapToInt(other -> admittedReaders.getOrDefault(other, 0))
                        .reduce(0, (first, second) -> first | second);
        Call call = signature.call;
        int readers = call == null ? ALL_READERS : call.arguments.readers();
        if ((readers & ~inheritedReaders) == 0 || (call != null && hasPermission(signature, call))) {
            admittedReaders.put(signature, readers);
        } else {
            admittedReaders.put(signature, readers & inheritedReaders);
        }
        if (call != null && effectMillis != NEVER) {
            oracle.checkRule(
                    Rule.READERS_DO_NOT_WIDEN,
                    admittedReaders.get(signature) == readers,
                    effectMillis,
                    () -> signature + " has the readers " + readers + ", but " + predecessors + " admit only "
                            + inheritedReaders);
        }
    }

    /** A permission lasts until the first save, also across a host's updates that add no reader. */
    private boolean hasPermission(Signature signature, Call call) {
        return history.calls.stream()
                .filter(widening -> widening.arguments.widens()
                        && (widening.id == call.id
                                || (call.kind.isHosted()
                                        && widening.kind == call.kind
                                        && widening.start.precedes(call.start)))
                        && (call.arguments.readers() & ~widening.arguments.readers()) == 0)
                .anyMatch(widening -> order.listSavedBefore(signature.moment.millis() - CALL_TIMEOUT_MILLIS).stream()
                        .noneMatch(saved -> saved.call != null
                                && saved.call.id >= widening.id
                                && saved.moment.precedes(signature.moment)
                                && saved.moment.writeLossCount() == signature.moment.writeLossCount()));
    }
}
