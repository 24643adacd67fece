package net.redwater.netdb.router;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.HostingHistory.Call;
import net.redwater.netdb.router.HostingHistory.Lookup;
import net.redwater.netdb.router.HostingHistory.Signature;
import net.redwater.netdb.router.HostingOracle.Rule;

/** Checks the entry points that records carry for other hosts. Each call has one, whose tunnel ID is the call's. */
final class EntryPointOracle {
    private final HostingHistory history;
    private final HostingOrder order;
    private final HostingOracle oracle;

    EntryPointOracle(HostingHistory history, HostingOrder order, HostingOracle oracle) {
        this.history = history;
        this.order = order;
        this.oracle = oracle;
    }

    void checkRecords() {
        history.signatures.forEach(this::checkCarriedEntryPoints);
        history.lookups.forEach(this::checkLookup);
    }

    private void checkCarriedEntryPoints(Signature signature) {
        List<EntryPoint> entryPoints = signature.entryPoints;
        for (EntryPoint entryPoint : entryPoints.subList(Math.min(1, entryPoints.size()), entryPoints.size())) {
            Call signer = Objects.requireNonNull(signature.call);
            Call source = findCall(entryPoint);
            oracle.checkRule(
                    Rule.CARRIED_HOSTS_ARE_VALID,
                    signer.kind.isHosted()
                            && source.kind.isHosted()
                            && source.arguments.key() == signature.key
                            && (signer.arguments.readers() & ~source.arguments.readers()) == 0
                            && entryPoints.stream()
                                            .filter(other ->
                                                    findCall(other).start.host() == source.start.host())
                                            .count()
                                    == 1
                            && history.signatures.stream()
                                    .anyMatch(original -> original.call == source
                                            && original.id < signature.id
                                            && getOwnExpiryMillis(original) >= entryPoint.expiresAtMillis()),
                    signature.moment.millis(),
                    () -> signature + " carries the entry point of " + source + " wrongly");
        }
    }

    private void checkLookup(Lookup lookup) {
        if (!(lookup.result() instanceof OperationResult.Found found)) {
            return;
        }
        Signature current = history.findSignature(found.record());
        List<Call> listedCalls = ((ServiceRecord) found.body())
                .entryPoints().stream().map(this::findCall).toList();
        for (Signature saved : order.listSavedBefore(lookup.startMillis())) {
            if (saved.call != null
                    && saved.moment.host() != current.moment.host()
                    && saved.expiryMillis > lookup.endMillis()
                    && mustBeListed(saved, current, lookup.endMillis())) {
                oracle.checkRule(
                        Rule.ACTIVE_HOSTS_ARE_LISTED,
                        listedCalls.stream()
                                .anyMatch(call -> call.start.host() == saved.moment.host()
                                        && (call.id >= saved.call.id || hasLostWrites(saved, call))),
                        lookup.endMillis(),
                        () -> current + " lists " + listedCalls + ", and hides the host of the saved " + saved);
            }
        }
    }

    /** A host that has lost the write of an update continues with the previous registration. */
    private boolean hasLostWrites(Signature saved, Call call) {
        return history.signatures.stream()
                .anyMatch(later -> later.call == call && later.moment.writeLossCount() > saved.moment.writeLossCount());
    }

    /** It must be, unless a record since has replaced all hosts, or has given it an entry point that has expired. */
    private boolean mustBeListed(Signature saved, Signature current, long millis) {
        List<Signature> records = history.signatures.stream()
                .filter(other -> !saved.record.getStamp().isNewerThan(other.record.getStamp())
                        && !other.record.getStamp().isNewerThan(current.record.getStamp()))
                .sorted(Comparator.comparing(other -> other.record.getStamp()))
                .toList();
        int readers = HostingHistory.ALL_READERS;
        for (Signature record : records) {
            if (!isSignedByPrimary(record)
                    || record.key != saved.key
                    || (Objects.requireNonNull(record.call).arguments.readers() & ~readers) != 0
                    || (record.moment.host() == saved.moment.host()
                            && getOwnExpiryMillis(record)
                                            - record.record.getHeader().expiresAtMillis()
                                            + record.expiryMillis
                                    <= millis + order.dateErrorMillis)) {
                return false;
            }
            readers = record.call.arguments.readers();
        }
        return !records.isEmpty();
    }

    /** A pending publish takes the role of the host's latest call. */
    private boolean isSignedByPrimary(Signature signature) {
        return signature.call != null
                && signature.call.kind.isHosted()
                && history.calls.stream()
                        .skip(signature.call.id)
                        .noneMatch(later -> later.start.precedes(signature.moment) && later.arguments.standby());
    }

    /** Returns the Unix time at which the signer's entry point ends. */
    private static long getOwnExpiryMillis(Signature signature) {
        return Math.min(
                signature.entryPoints.get(0).expiresAtMillis(),
                signature.record.getHeader().expiresAtMillis());
    }

    private Call findCall(EntryPoint entryPoint) {
        return history.calls.get((int) entryPoint.tunnelId());
    }
}
