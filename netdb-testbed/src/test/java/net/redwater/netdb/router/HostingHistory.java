package net.redwater.netdb.router;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/** What happened to one service in a run of {@link HostingWorkload}. Times are true milliseconds since the run's start. */
final class HostingHistory {
    /** Sets of readers are bit masks. The highest bit stands for everyone who has only the address. */
    static final int CLIENT_COUNT = 3;

    static final int ALL_READERS = (1 << (CLIENT_COUNT + 1)) - 1;
    static final long NEVER = Long.MAX_VALUE;

    /** Key 0 is the master key, and the delegations follow in the order of their issue. */
    static final int MASTER_KEY = 0;

    static final Failure KEY_RETIRED = new Failure.Rejected(RejectionReason.DELEGATION_SUPERSEDED.getDescription());
    static final Failure READERS_WIDENED = new Failure.Rejected(RejectionReason.READERS_WIDENED.getDescription());
    static final Failure ENTRY_POINTS_EXPIRED =
            new Failure.Rejected(RejectionReason.ENTRY_POINTS_EXPIRED.getDescription());

    /** Starts the message of the rejection that stands for an unexpected exception. */
    static final String EXCEPTION_PREFIX = "exception: ";

    /** How long the effect of a fault may outlast it, as by a floodfill's readmission or by tunnels that count as unreliable. */
    private static final long FAULT_RECOVERY_MILLIS = 30_000;

    final List<Call> calls = new ArrayList<>();
    final List<Signature> signatures = new ArrayList<>();
    final List<Signature> claims = new ArrayList<>();
    final List<Report> reports = new ArrayList<>();
    final List<Lookup> lookups = new ArrayList<>();
    final List<Listing> listings = new ArrayList<>();
    final List<Moment> starts = new ArrayList<>();
    final List<Moment> pauses = new ArrayList<>();
    final List<Moment> resumes = new ArrayList<>();
    final List<Fault> faults = new ArrayList<>();
    final List<Long> keyIssueMillis = new ArrayList<>(List.of(0L));

    /** From this time on, every fault has ended and every host has had the time to publish. */
    long settledMillis = NEVER;

    /** Bounds the error of each host's system clock. */
    long maxClockErrorMillis;

    private final List<Line> lines = new ArrayList<>();
    private long momentCount;

    private record Line(long millis, String text) {}

    enum Kind {
        PUBLISH_ONCE,
        WITHDRAW_ONCE,
        REGISTER,
        UNREGISTER,
        WITHDRAW_REGISTRATION,
        UPDATE_PUBLICATION,
        CLOSE_PUBLICATION,
        WITHDRAW_PUBLICATION;

        boolean isWithdrawal() {
            return this == WITHDRAW_ONCE || this == WITHDRAW_REGISTRATION || this == WITHDRAW_PUBLICATION;
        }

        boolean isHosted() {
            return this == REGISTER || this == UPDATE_PUBLICATION;
        }

        boolean endsCallsOf(Kind other) {
            return other == REGISTER
                    ? this == UNREGISTER || this == WITHDRAW_REGISTRATION
                    : other == UPDATE_PUBLICATION && (this == CLOSE_PUBLICATION || this == WITHDRAW_PUBLICATION);
        }
    }

    /**
     * A point in one host's execution.
     *
     * @param sequenceNumber orders the moments of one host
     * @param startCount identifies the process
     * @param writeLossCount how many crashes have discarded unsynced writes
     */
    record Moment(int host, long millis, long sequenceNumber, int startCount, int writeLossCount) {
        boolean precedes(Moment other) {
            return host == other.host && sequenceNumber < other.sequenceNumber;
        }
    }

    /** The arguments of a call. Its entry point has a lifetime unless that is 0, or an expiry unless that is {@link #NEVER}. */
    record Arguments(
            int key, int readers, boolean widens, boolean standby, long entryLifetimeMillis, long entryExpiryMillis) {
        @Override
        public String toString() {
            return "with key " + key + ", readers " + readers + (widens ? ", widening" : "")
                    + (standby ? ", as a standby" : "")
                    + (entryLifetimeMillis == 0 ? "" : ", entry point for " + entryLifetimeMillis / 1000.0)
                    + (entryExpiryMillis == NEVER ? "" : ", entry point until " + entryExpiryMillis / 1000.0);
        }
    }

    /** A fault of one host, or of the floodfills if {@code host} is -1. */
    record Fault(int host, long startMillis, long endMillis) {}

    /** A call of the Java API. Its record has {@code id} as its tunnel ID. */
    static final class Call {
        final int id;
        final Kind kind;
        final Arguments arguments;
        final Moment start;

        /** Null if the process crashed first. */
        @Nullable
        Moment end;

        /** Null until the end, and for the success of a call that publishes nothing. */
        @Nullable
        PublishResult result;

        Call(int id, Kind kind, Arguments arguments, Moment start) {
            this.id = id;
            this.kind = kind;
            this.arguments = arguments;
            this.start = start;
        }

        /** A registration or a publication with an outdated list of readers stays, and is published once that list is current. */
        boolean isRejected() {
            return result instanceof Failure.Rejected
                    && (isRejectedAtOnce() || !kind.isHosted() || !result.equals(READERS_WIDENED));
        }

        boolean isRejectedAtOnce() {
            return result instanceof Failure.Rejected
                    && Objects.requireNonNull(end).millis() == start.millis();
        }

        @Override
        public String toString() {
            return "call " + id;
        }
    }

    /** A signed record. */
    static final class Signature {
        final int id;
        final Moment moment;
        final int key;
        final SignedRecord record;

        /** Null for a withdrawal, whose record does not name its call. */
        final @Nullable Call call;

        /** The signer's, and then those of other hosts. */
        final List<EntryPoint> entryPoints;

        /** When its last entry point expires. */
        final long lapseMillis;

        final long expiryMillis;

        /** When each floodfill first had it on disk, by router index. */
        final Map<Integer, Long> storeMillis = new TreeMap<>();

        Signature(
                int id,
                Moment moment,
                int key,
                SignedRecord record,
                @Nullable Call call,
                List<EntryPoint> entryPoints,
                long lapseMillis,
                long expiryMillis) {
            this.id = id;
            this.moment = moment;
            this.key = key;
            this.record = record;
            this.call = call;
            this.entryPoints = entryPoints;
            this.lapseMillis = lapseMillis;
            this.expiryMillis = expiryMillis;
        }

        long countCopies(long millis) {
            return storeMillis.values().stream().filter(time -> time <= millis).count();
        }

        @Override
        public String toString() {
            return "record " + id;
        }
    }

    /** A result that the observer of a publication or a registration has received. */
    record Report(Moment moment, int key, PublishResult result) {}

    /** A lookup by the client with the bit {@code reader}. */
    record Lookup(long startMillis, long endMillis, int reader, OperationResult result) {}

    /** A host's registered call, if any, and whether it has a registration or a publication whose last result is no rejection. */
    record Listing(Moment moment, @Nullable Call registration, boolean isHosting) {}

    Moment createMoment(int host, long millis, int startCount, int writeLossCount) {
        return new Moment(host, millis, momentCount++, startCount, writeLossCount);
    }

    Signature findSignature(SignedRecord record) {
        return signatures.stream()
                .filter(signature -> Arrays.equals(signature.record.getBytes(), record.getBytes()))
                .findFirst()
                .orElseThrow(() -> new AssertionError("no host has signed the record " + record.getStamp()));
    }

    /** Returns whether a fault can have affected {@code host} from {@code startMillis} to {@code endMillis}. */
    boolean hasFault(int host, long startMillis, long endMillis) {
        return faults.stream()
                .anyMatch(fault -> (fault.host == host || fault.host < 0)
                        && fault.startMillis <= endMillis
                        && startMillis <= fault.endMillis + FAULT_RECOVERY_MILLIS);
    }

    /** Returns whether {@code host} can have lacked a verified clock or tunnels after a start, from {@code startMillis} to {@code endMillis}. */
    boolean isStarting(int host, long startMillis, long endMillis) {
        return starts.stream()
                .anyMatch(start -> start.host == host
                        && start.millis <= endMillis
                        && startMillis <= start.millis + HostingOrder.CALL_TIMEOUT_MILLIS);
    }

    void addLine(long millis, String text) {
        lines.add(new Line(millis, text));
    }

    /** Returns one line for each event until {@code endMillis}. */
    String formatEvents(long endMillis) {
        return lines.stream()
                .filter(line -> line.millis <= endMillis)
                .sorted(Comparator.comparingLong(Line::millis))
                .map(line -> String.format(Locale.ROOT, "%9.3f %s", line.millis / 1000.0, line.text))
                .collect(Collectors.joining("\n"));
    }
}
