package net.redwater.netdb.router;

import static net.redwater.netdb.router.HostingHistory.KEY_RETIRED;
import static net.redwater.netdb.router.HostingHistory.MASTER_KEY;
import static net.redwater.netdb.router.HostingOrder.CALL_TIMEOUT_MILLIS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.router.HostingHistory.Call;
import net.redwater.netdb.router.HostingHistory.Kind;
import net.redwater.netdb.router.HostingHistory.Listing;
import net.redwater.netdb.router.HostingHistory.Lookup;
import net.redwater.netdb.router.HostingHistory.Moment;
import net.redwater.netdb.router.HostingHistory.Report;
import net.redwater.netdb.router.HostingHistory.Signature;
import org.jspecify.annotations.Nullable;

/** Checks a {@link HostingHistory} against what docs/services.md and docs/guarantees.md promise to a service's hosts and readers. */
final class HostingOracle {
    private static final int SAVE_QUORUM = 4;
    private static final int CONFIRMED_QUORUM = 6;

    /** The results of calls that are no rejections only because they have changed something, or may have. */
    private static final Pattern INVALID_CHANGE_PATTERN = Pattern.compile(
            "cannot be (published|withdrawn)|issued after this withdrawal|either record may take effect");

    enum Rule {
        /** Every call ends within 10 s, without an exception. */
        CALL_ENDS,
        /** Without a fault, a call is neither BUSY nor UNAVAILABLE, unless another call has overtaken it. */
        CALL_SUCCEEDS,
        /** A quorum holds the version that SAVED reports, and it is of that call or of a later one of the same key. */
        SAVED_IS_STORED,
        /** A lookup answers with a record that no earlier save has replaced. */
        LOOKUP_IS_CURRENT,
        /** A call signs nothing once a later call has signed, or has ended its registration or publication. */
        ONLY_LATEST_CALL_SIGNS,
        /** A retired key saves nothing, and signs nothing once its host knows. No other key is reported as retired. */
        RETIREMENT_HOLDS,
        /** A standby signs nothing while another host's record is live beyond the takeover time. */
        STANDBY_WAITS,
        /** A rejected call's record is neither registered nor found, and the previous registration stays. */
        REJECTED_CHANGES_NOTHING,
        /** A registration lasts until a later call replaces or ends it, and no longer. */
        REGISTRATION_IS_DURABLE,
        /** No record gains a reader without a call's permission. */
        READERS_DO_NOT_WIDEN,
        /** A call is not rejected for its readers if the current record has them all. */
        CURRENT_READERS_ARE_ACCEPTED,
        /** A lookup lists every primary whose saved entry point is live, unless a later call has replaced all hosts. */
        ACTIVE_HOSTS_ARE_LISTED,
        /** A record carries one entry point of each other host: of its own key, for no further reader, and for no longer than that host gave it. */
        CARRIED_HOSTS_ARE_VALID,
        /** Once the faults have ended, a host that reports no rejection keeps the service live. */
        SERVICE_STAYS_LIVE
    }

    record Violation(Rule rule, long millis, String description) {}

    private final HostingHistory history;
    private final NetworkParameters parameters;
    private final HostingOrder order;
    private final List<Violation> violations = new ArrayList<>();
    private final Map<Signature, Call> signingCalls = new HashMap<>();
    private final Map<String, Integer> counts;

    /** Adds the number of checks of each rule, and that of each excuse, to {@code counts}. */
    HostingOracle(HostingHistory history, NetworkParameters parameters, Map<String, Integer> counts) {
        this.history = history;
        this.parameters = parameters;
        this.counts = counts;
        order = new HostingOrder(history, parameters);
    }

    /** Returns the violations in the order of their times. */
    List<Violation> findViolations() {
        history.signatures.forEach(this::checkSignature);
        history.calls.forEach(this::checkCall);
        history.reports.forEach(this::checkReport);
        history.lookups.forEach(this::checkLookup);
        history.listings.forEach(this::checkListing);
        new ReaderOracle(history, order, this).checkRecords();
        new EntryPointOracle(history, order, this).checkRecords();
        violations.sort(Comparator.comparingLong(Violation::millis));
        return violations;
    }

    void checkRule(Rule rule, boolean holds, long millis, Supplier<String> description) {
        counts.merge("checks of " + rule, 1, Integer::sum);
        if (!holds) {
            violations.add(new Violation(rule, millis, description.get()));
        }
    }

    void countExcuse(String limit) {
        counts.merge("excused: " + limit, 1, Integer::sum);
    }

    private void checkSignature(Signature signature) {
        Moment moment = signature.moment;
        Call call = signature.call != null ? signature.call : findWithdrawalCall(signature);
        checkRule(
                Rule.ONLY_LATEST_CALL_SIGNS,
                call != null,
                moment.millis(),
                () -> signature + " is of no pending withdrawal");
        if (call == null) {
            return;
        }
        Optional<Call> successor = findSigningSuccessor(call, moment).or(() -> findEndingCall(call, moment));
        checkRule(
                Rule.ONLY_LATEST_CALL_SIGNS,
                successor.isEmpty(),
                moment.millis(),
                () -> call + " signs " + signature + " after " + successor.get());
        signingCalls.put(signature, call);
        checkRule(
                Rule.RETIREMENT_HOLDS,
                history.reports.stream()
                        .noneMatch(report -> report.key() == signature.key
                                && report.result().equals(KEY_RETIRED)
                                && report.moment().precedes(moment)
                                && report.moment().writeLossCount() == moment.writeLossCount()),
                moment.millis(),
                () -> signature + " is signed after its host has reported the key as retired");
        if (call.kind.isHosted()
                && streamCallsSince(call, moment)
                        .allMatch(later -> !later.kind.isHosted() || later.arguments.standby())) {
            checkStandbySignature(signature);
        }
    }

    /** The standby's lookup began at most one timeout earlier. */
    private void checkStandbySignature(Signature signature) {
        long millis = signature.moment.millis();
        long startMillis = millis - CALL_TIMEOUT_MILLIS;
        long takeoverMillis = (long) (0.07 * parameters.serviceLifetimeMillis()) + order.dateErrorMillis;
        List<Signature> candidates = order.listCandidates(startMillis, millis);
        checkRule(
                Rule.STANDBY_WAITS,
                order.listSavedBefore(startMillis).isEmpty()
                        || candidates.stream()
                                .anyMatch(other -> other.moment.host() == signature.moment.host()
                                        || other.lapseMillis - takeoverMillis <= millis
                                        || (other.key != signature.key && signature.key != MASTER_KEY)),
                millis,
                () -> "a standby signs " + signature + " beside " + candidates);
    }

    /** Returns the earliest withdrawal that can have signed {@code signature}, or else the latest one in progress. */
    private @Nullable Call findWithdrawalCall(Signature signature) {
        Moment moment = signature.moment;
        List<Call> pendingCalls = history.calls.stream()
                .filter(call -> call.kind.isWithdrawal()
                        && call.arguments.key() == signature.key
                        && call.start.precedes(moment)
                        && call.start.startCount() == moment.startCount()
                        && (call.end == null || moment.precedes(call.end)))
                .toList();
        return pendingCalls.stream()
                .filter(call -> findSigningSuccessor(call, moment).isEmpty())
                .findFirst()
                .orElse(pendingCalls.isEmpty() ? null : pendingCalls.get(pendingCalls.size() - 1));
    }

    /** Returns a later call that has signed in the process of {@code moment}. Only the signatures before {@code moment} are attributed yet. */
    private Optional<Call> findSigningSuccessor(Call call, Moment moment) {
        return history.signatures.stream()
                .filter(earlier ->
                        earlier.moment.precedes(moment) && earlier.moment.startCount() == moment.startCount())
                .map(signingCalls::get)
                .filter(other -> other != null && other.id > call.id)
                .findFirst();
    }

    /** Returns a call that has certainly replaced or ended the registration or publication of {@code call} before {@code moment}. */
    private Optional<Call> findEndingCall(Call call, Moment moment) {
        return streamCallsSince(call, moment)
                .filter(later -> later.id > call.id && call.kind.isHosted())
                .filter(later -> (later.kind.endsCallsOf(call.kind)
                                && !later.isRejectedAtOnce()
                                // A publication stays open, so its earlier calls take their turns before the
                                // withdrawal.
                                && (later.kind != Kind.WITHDRAW_PUBLICATION
                                        || (later.end != null && later.end.precedes(moment)))
                                && (later.start.writeLossCount() == moment.writeLossCount()
                                        || hasSucceeded(later, moment)))
                        || (later.kind == call.kind && hasSucceeded(later, moment)))
                .findFirst();
    }

    private void checkCall(Call call) {
        Moment end = call.end;
        long deadlineMillis = computeDeadlineMillis(call);
        boolean isOverdue = end != null
                ? end.millis() > deadlineMillis
                : history.listings.stream()
                        .map(Listing::moment)
                        .anyMatch(moment -> call.start.precedes(moment)
                                && moment.startCount() == call.start.startCount()
                                && moment.millis() > deadlineMillis);
        boolean hasThrown =
                call.result instanceof Failure failure && failure.message().startsWith(HostingHistory.EXCEPTION_PREFIX);
        if (!isOverdue && end != null && end.millis() > call.start.millis() + CALL_TIMEOUT_MILLIS) {
            countExcuse("a call is late because its router was paused");
        }
        checkRule(
                Rule.CALL_ENDS,
                !isOverdue && !hasThrown,
                deadlineMillis,
                () -> call + " is late, or has thrown an exception");
        if (end != null && !history.hasFault(end.host(), call.start.millis(), end.millis())) {
            checkSuccess(call, end);
        }
        if (end != null && call.result instanceof PublishResult.Saved saved) {
            Optional<Signature> stored = order.findSavedSignature(end, saved);
            checkRule(
                    Rule.SAVED_IS_STORED,
                    stored.filter(signature -> signature.key == call.arguments.key()
                                    && call.start.precedes(signature.moment)
                                    && (signature.call != null
                                            ? signature.call.id >= call.id
                                            : streamCallsSince(call, signature.moment)
                                                    .anyMatch(later -> later.kind.isWithdrawal())))
                            .isPresent(),
                    end.millis(),
                    () -> call + " is SAVED with " + stored
                            + ", which is neither its record nor a later one of its key");
        }
    }

    /** Each pause of the router before the deadline postpones it by the pause's duration. */
    private long computeDeadlineMillis(Call call) {
        long deadlineMillis = call.start.millis() + CALL_TIMEOUT_MILLIS;
        for (Moment pause : history.pauses) {
            if (call.start.precedes(pause) && pause.millis() <= deadlineMillis) {
                deadlineMillis += history.resumes.stream()
                        .filter(resume -> pause.precedes(resume) && resume.startCount() == call.start.startCount())
                        .mapToLong(resume -> resume.millis() - pause.millis())
                        .findFirst()
                        .orElse(0);
            }
        }
        return deadlineMillis;
    }

    private void checkSuccess(Call call, Moment end) {
        boolean isOvertaken = streamCallsSince(call, end)
                .anyMatch(later -> later.id > call.id
                        && (later.kind.endsCallsOf(call.kind)
                                || later.arguments.key() != call.arguments.key()
                                || later.arguments.standby()
                                || call.arguments.standby()));
        boolean isInvalid = call.result instanceof Failure failure
                && (INVALID_CHANGE_PATTERN.matcher(failure.message()).find()
                        || (failure.message().contains("unverified clock")
                                && history.isStarting(end.host(), call.start.millis(), end.millis())));
        checkRule(
                Rule.CALL_SUCCEEDS,
                isOvertaken
                        || isInvalid
                        || !(call.result instanceof Failure.Unavailable || call.result instanceof Failure.Busy),
                end.millis(),
                () -> call + " fails without a fault: " + call.result);
    }

    private void checkReport(Report report) {
        long millis = report.moment().millis();
        if (report.result() instanceof PublishResult.Saved saved) {
            Optional<Signature> stored = order.findSavedSignature(report.moment(), saved);
            long copyCount =
                    stored.map(signature -> signature.countCopies(millis)).orElse(0L);
            checkRule(
                    Rule.SAVED_IS_STORED,
                    copyCount >= (saved.confirmed() ? CONFIRMED_QUORUM : SAVE_QUORUM),
                    millis,
                    () -> stored + " is SAVED, but " + copyCount + " floodfills have stored it");
            stored.ifPresent(signature -> checkRule(
                    Rule.RETIREMENT_HOLDS,
                    order.listSavedBefore(signature.moment.millis()).stream()
                            .noneMatch(earlier -> order.isRetiredBy(signature.key, earlier)),
                    millis,
                    () -> signature + " of a retired key is SAVED"));
        } else if (report.result().equals(KEY_RETIRED)) {
            checkRule(
                    Rule.RETIREMENT_HOLDS,
                    Stream.concat(history.signatures.stream(), history.claims.stream())
                            .anyMatch(signature -> signature.moment.millis() <= millis
                                    && order.mayBeRetiredBy(report.key(), signature)),
                    millis,
                    () -> "no record retires key " + report.key());
        }
    }

    private void checkLookup(Lookup lookup) {
        long millis = lookup.endMillis();
        List<Signature> candidates = order.listCandidates(lookup.startMillis(), millis);
        Supplier<String> description = () ->
                "a lookup gives " + lookup.result().getStatus() + ", but the current record is among " + candidates;
        if (lookup.result() instanceof OperationResult.Found found) {
            Signature signature = history.findSignature(found.record());
            Call call = Objects.requireNonNull(signature.call);
            checkRule(
                    Rule.LOOKUP_IS_CURRENT,
                    candidates.contains(signature)
                            && lookup.startMillis() < signature.lapseMillis + order.dateErrorMillis
                            && (call.arguments.readers() & lookup.reader()) != 0,
                    millis,
                    description);
            checkRule(
                    Rule.REJECTED_CHANGES_NOTHING,
                    !call.isRejected()
                            || lookup.startMillis()
                                    <= Objects.requireNonNull(call.end).millis(),
                    millis,
                    () -> "a lookup finds " + signature + " of the rejected " + call);
        } else if (lookup.result() instanceof OperationResult.NotFound) {
            checkRule(
                    Rule.LOOKUP_IS_CURRENT,
                    order.listSavedBefore(lookup.startMillis()).isEmpty()
                            || candidates.stream()
                                    .anyMatch(signature -> signature.lapseMillis <= millis + order.dateErrorMillis),
                    millis,
                    description);
        } else if (lookup.result() instanceof OperationResult.Rejected rejected) {
            checkRule(
                    Rule.LOOKUP_IS_CURRENT,
                    rejected.reason() == RejectionReason.NOT_AUTHORIZED
                            && candidates.stream()
                                    .anyMatch(signature -> signature.call != null
                                            && (signature.call.arguments.readers() & lookup.reader()) == 0),
                    millis,
                    description);
        }
        if (lookup.startMillis() >= history.settledMillis) {
            checkAvailability(lookup, candidates);
        }
    }

    private void checkAvailability(Lookup lookup, List<Signature> candidates) {
        Set<Integer> workingHosts = new TreeSet<>();
        history.listings.forEach(listing -> workingHosts.add(listing.moment().host()));
        history.listings.stream()
                .filter(listing -> listing.moment().millis() >= history.settledMillis && !listing.isHosting())
                .forEach(listing -> workingHosts.remove(listing.moment().host()));
        OperationResult.Status status = lookup.result().getStatus();
        List<Signature> expiringRecords = candidates.stream()
                .filter(signature -> signature.expiryMillis
                                < signature.moment.millis() + parameters.serviceLifetimeMillis() - order.dateErrorMillis
                        && signature.expiryMillis <= lookup.endMillis() + order.dateErrorMillis
                        && signature.moment.millis() > lookup.startMillis() - parameters.serviceLifetimeMillis())
                .toList();
        List<Integer> hostsOfExpiringKeys = expiringRecords.stream()
                .map(signature -> signature.moment.host())
                .toList();
        // Such a host reports the expiry only at its next publish.
        workingHosts.removeAll(hostsOfExpiringKeys);
        if (status == OperationResult.Status.NOT_FOUND
                && !workingHosts.isEmpty()
                && !hostsOfExpiringKeys.isEmpty()
                && workingHosts.stream().noneMatch(host -> isStandbyWithoutExpiringKey(host, expiringRecords))) {
            // docs/services.md: all hosts need the same key file, and a primary replaces another host's record only at
            // its next publish.
            countExcuse("a host with an expiring key has superseded one with another key");
            return;
        }
        checkRule(
                Rule.SERVICE_STAYS_LIVE,
                status == OperationResult.Status.FOUND
                        || status == OperationResult.Status.REJECTED
                        || (status == OperationResult.Status.NOT_FOUND && workingHosts.isEmpty()),
                lookup.endMillis(),
                () -> "a lookup gives " + status + " without a fault, and these hosts report no rejection: "
                        + workingHosts);
    }

    /** Such a host must take over before {@code expiringRecords} lapse. */
    private boolean isStandbyWithoutExpiringKey(int host, List<Signature> expiringRecords) {
        return history.listings.stream()
                .filter(listing -> listing.moment().host() == host)
                .reduce((first, second) -> second)
                .map(Listing::registration)
                .filter(call -> call.arguments.standby()
                        && expiringRecords.stream().noneMatch(signature -> signature.key == call.arguments.key()))
                .isPresent();
    }

    private void checkListing(Listing listing) {
        Moment moment = listing.moment();
        Call registered = listing.registration();
        if (registered != null) {
            checkRule(
                    Rule.REJECTED_CHANGES_NOTHING,
                    !registered.isRejected()
                            || !Objects.requireNonNull(registered.end).precedes(moment),
                    moment.millis(),
                    () -> "the rejected " + registered + " is registered");
            Optional<Call> endingCall = findEndingCall(registered, moment);
            checkRule(
                    Rule.REGISTRATION_IS_DURABLE,
                    endingCall.isEmpty(),
                    moment.millis(),
                    () -> registered + " is registered after " + endingCall.get());
        } else {
            history.calls.stream()
                    .filter(call -> call.kind == Kind.REGISTER && hasSucceeded(call, moment))
                    .reduce((first, second) -> second)
                    .ifPresent(call -> checkRule(
                            Rule.REGISTRATION_IS_DURABLE,
                            streamCallsSince(call, moment)
                                    .anyMatch(later -> later.kind.endsCallsOf(Kind.REGISTER) && !later.isRejected()),
                            moment.millis(),
                            () -> "the registration of " + call + " is lost"));
        }
    }

    /** Returns {@code call} and its host's later calls that began before {@code moment}. */
    private Stream<Call> streamCallsSince(Call call, Moment moment) {
        return history.calls.stream().skip(call.id).filter(later -> later.start.precedes(moment));
    }

    private static boolean hasSucceeded(Call call, Moment moment) {
        return call.end != null && call.end.precedes(moment) && !(call.result instanceof Failure);
    }
}
