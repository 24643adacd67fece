package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import net.redwater.netdb.core.catchup.Coverage;
import net.redwater.netdb.core.catchup.DiskVerifier;
import net.redwater.netdb.core.catchup.SessionReport;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** Pulls from a peer every record and claim in a range that is newer than this floodfill's own, and in a catch-up the retirements. */
final class Reconciler {
    private static final int MAX_FIRST_ATTEMPT_COUNT = 2;
    private static final int MAX_ATTEMPT_COUNT = 6;
    private static final long MIN_BUSY_DELAY_MILLIS = 500;

    /** Ends a session with a peer that lists or serves without end. */
    private static final long MAX_SESSION_MILLIS = 120_000;

    /** Reconciliation carries no proof of work, so above this occupancy a new key must be listed by an honest peer. */
    private static final double MAX_FREE_OCCUPANCY = 0.75;

    /** The rest is left to stores that pay, to a catch-up, and to keys whose listers make a save (promise 3). */
    private static final double MAX_REPAIR_OCCUPANCY = 0.9;

    private final Environment environment;
    private final NetworkParameters parameters;
    private final Channel channel;
    private final MembershipView membership;
    private final RecordAdmission admission;
    private final RecordStore store;
    private final RetirementStore retirements;
    private final DiskVerifier diskVerifier;
    private final FetchPacer pacer;
    private ReplyListener replyListener = (peerPosition, isRefusal) -> {};

    /** Learns of each reply to RECONCILE. {@code isRefusal} is whether the peer has not found this floodfill in its tables. */
    interface ReplyListener {
        void handleReply(long peerPosition, boolean isRefusal);
    }

    /** What the sessions with one peer carry over: how far its log has been copied. */
    static final class Progress {
        private ReplicaRange range = ReplicaRange.EMPTY;
        private long logId;
        private long cursor;
        private long sinceMillis;

        /** Only a catch-up lists the versions that are obsolete by the clock, which is that of {@code clockRevision}. */
        private boolean hasObsoleteVersions;

        private int clockRevision;
    }

    private record Copy(SignedRecord record, long maxRetentionMillis, boolean isRetirement) {}

    Reconciler(
            Environment environment,
            NetworkParameters parameters,
            Channel channel,
            MembershipView membership,
            RecordAdmission admission,
            RecordStore store,
            RetirementStore retirements,
            DiskVerifier diskVerifier,
            FetchPacer pacer) {
        this.pacer = pacer;
        this.environment = environment;
        this.parameters = parameters;
        this.channel = channel;
        this.membership = membership;
        this.admission = admission;
        this.store = store;
        this.retirements = retirements;
        this.diskVerifier = diskVerifier;
    }

    void setReplyListener(ReplyListener listener) {
        replyListener = listener;
    }

    /** Starts a session without a report. With an empty {@code range}, it only exchanges the tokens. */
    void reconcileOnce(Contact peer, ReplicaRange range) {
        reconcileRange(peer, new Progress(), range, false, routingKey -> Set.of(), report -> {});
    }

    /**
     * Starts a session.
     *
     * @param listerFinder returns the positions of the peers whose latest sessions have skipped a key
     * @param callback gets null if the peer was silent, refused or sent invalid data, or if the local disk failed
     */
    void reconcileRange(
            Contact peer,
            Progress progress,
            ReplicaRange range,
            boolean coverageRequested,
            Function<RoutingKey, Set<Long>> listerFinder,
            Consumer<@Nullable SessionReport> callback) {
        new Session(peer, progress, range, coverageRequested, listerFinder, callback).requestFirstPage();
    }

    /** Returns false if {@code reply} announces an attachment that has not arrived. */
    private static boolean isPageComplete(Response.Reply reply) {
        try {
            return reply.attachment() != null
                    || !ReconcileReply.decode(reply.payload()).attached();
        } catch (MalformedMessageException exception) {
            return true; // A refusal or invalid data, which another attempt would only repeat.
        }
    }

    /** Alternates between listing a page and fetching that page's newer records. */
    private final class Session {
        private final Contact peer;
        private final Progress progress;
        private final ReplicaRange range;
        private final boolean coverageRequested;
        private final Function<RoutingKey, Set<Long>> listerFinder;
        private final Consumer<@Nullable SessionReport> callback;
        private final long startMillis = environment.clock().getMonotonicMillis();
        private final long startWallMillis = environment.clock().getWallTimeMillis();
        private final int clockRevision = environment.clock().getRevision();
        private final List<StampedKey> listedVersions = new ArrayList<>();
        private final Set<Long> skippedPositions = new HashSet<>();
        private @Nullable Coverage coverage;
        private long listedLogId;
        private boolean hasReplied;
        private boolean storeFull;
        private int pendingWriteCount;
        private boolean writeFailed;

        /** Runs when the listed versions have been fetched. */
        private Runnable continuation = () -> {};

        Session(
                Contact peer,
                Progress progress,
                ReplicaRange range,
                boolean coverageRequested,
                Function<RoutingKey, Set<Long>> listerFinder,
                Consumer<@Nullable SessionReport> callback) {
            this.peer = peer;
            this.progress = progress;
            this.range = range;
            this.coverageRequested = coverageRequested;
            this.listerFinder = listerFinder;
            this.callback = callback;
        }

        void requestFirstPage() {
            boolean isResumed = progress.range.covers(range)
                    && progress.clockRevision == clockRevision
                    && (progress.hasObsoleteVersions || !coverageRequested);
            if (!pacer.tryStartSession()) {
                pacer.scheduleRetry(this::requestFirstPage);
                return;
            }
            ReconcileQuery.Window window = new ReconcileQuery.Window(
                    range,
                    membership.getTable().getRange(peer.getPosition()),
                    isResumed ? progress.sinceMillis : 0,
                    startWallMillis,
                    environment.random().nextLong());
            requestPage(new ReconcileQuery(
                    diskVerifier.getPosition(),
                    diskVerifier.createTokens(peer.getPosition()),
                    window,
                    progress.logId,
                    isResumed ? progress.cursor : 0,
                    isResumed || progress.clockRevision != clockRevision
                            ? ReconcileQuery.CopiedPrefix.NONE
                            : new ReconcileQuery.CopiedPrefix(progress.range, progress.cursor),
                    coverageRequested,
                    window.computeDigests(store),
                    ReconcileQuery.Comparison.NONE,
                    createRetirementListing(window, 0)));
        }

        private ReconcileQuery.@Nullable RetirementListing createRetirementListing(
                ReconcileQuery.Window window, long cursor) {
            return coverageRequested
                    ? new ReconcileQuery.RetirementListing(cursor, window.computeDigests(retirements, store))
                    : null;
        }

        private void requestPage(ReconcileQuery query) {
            sendRequest(query.encode(), Reconciler::isPageComplete, reply -> handlePage(query, reply));
        }

        /** A peer that has replied in this session is probably slow, and a new session would repeat every request. */
        private void sendRequest(
                byte[] payload, Predicate<Response.Reply> isComplete, Consumer<Response.Reply> replyHandler) {
            int maxAttemptCount = hasReplied ? MAX_ATTEMPT_COUNT : MAX_FIRST_ATTEMPT_COUNT;
            new RetriedRequest(
                            environment.scheduler(), channel, peer, payload, isComplete, maxAttemptCount, response -> {
                                if (environment.clock().getMonotonicMillis() - startMillis > MAX_SESSION_MILLIS) {
                                    callback.accept(null);
                                } else if (!response.refusals().isEmpty()) {
                                    // A busy peer is alive (O4), and the next session might be a whole period away.
                                    long delayMillis = Math.max(
                                            MIN_BUSY_DELAY_MILLIS,
                                            response.refusals().get(0).retryAfterMillis());
                                    environment
                                            .scheduler()
                                            .schedule(
                                                    delayMillis, () -> sendRequest(payload, isComplete, replyHandler));
                                } else if (response.replies().isEmpty()) {
                                    callback.accept(null);
                                } else {
                                    hasReplied = true;
                                    replyHandler.accept(response.replies().get(0));
                                }
                            })
                    .sendAttempt();
        }

        private void handlePage(ReconcileQuery query, Response.Reply response) {
            replyListener.handleReply(
                    peer.getPosition(), Arrays.equals(response.payload(), new DirectoryReply.NotReady().encode()));
            ReconcileReply reply;
            try {
                reply = ReconcileReply.decode(response.payload());
                diskVerifier.handleTokens(peer.getPosition(), reply.tokens());
                if (query.isOutdated(reply.logId())) {
                    // The peer has restarted, so neither the cursor nor a coverage from an earlier page holds.
                    progress.range = ReplicaRange.EMPTY;
                    progress.cursor = 0;
                    progress.sinceMillis = 0;
                    requestFirstPage();
                    return;
                }
                listedLogId = reply.logId();
                readPage(query, reply, response.attachment());
            } catch (MalformedMessageException exception) {
                callback.accept(null);
                return;
            }
            continuation = reply.lastPage()
                    ? () -> finishSession(reply)
                    : () -> requestPage(new ReconcileQuery(
                            query.requesterPosition(),
                            query.tokens(),
                            query.window(),
                            reply.logId(),
                            reply.cursor(),
                            query.copied(),
                            coverageRequested,
                            null,
                            reply.comparison(),
                            createRetirementListing(query.window(), reply.retirementCursor())));
            fetchListedVersions();
        }

        private void readPage(ReconcileQuery query, ReconcileReply reply, byte @Nullable [] attachment) {
            if (reply.attached() && attachment == null) {
                throw new MalformedMessageException("the announced attachment is missing");
            }
            ByteReader page = new ByteReader(attachment == null ? new byte[0] : attachment);
            if (query.isCoverageRequested()) {
                coverage = Coverage.decode(page.readSizedBytes());
            }
            while (page.getRemaining() > 0) {
                boolean isRetirement = page.getPosition() >= reply.retirementOffset();
                StampedKey version = StampedKey.read(page);
                if (!range.contains(version.routingKey())) {
                    throw new MalformedMessageException("a listed routing key is outside the requested range");
                }
                if (isRetirement && retirements.holdsDurably(version)) {
                    continue;
                }
                // Concurrent sessions list the same records; in random order they rarely fetch the same ones.
                listedVersions.add(environment.random().nextInt(listedVersions.size() + 1), version);
            }
        }

        private void finishSession(ReconcileReply reply) {
            if (skippedPositions.isEmpty()) {
                progress.range = range;
                progress.hasObsoleteVersions = coverageRequested;
                progress.clockRevision = clockRevision;
                progress.logId = reply.logId();
                progress.cursor = reply.cursor();
                progress.sinceMillis = startWallMillis - parameters.maxClockSkewMillis();
            }
            callback.accept(new SessionReport(startMillis, range, coverage, skippedPositions, storeFull));
        }

        private void fetchListedVersions() {
            int index = 0;
            while (index < Math.min(FetchQuery.MAX_KEY_COUNT, listedVersions.size())) {
                StampedKey version = listedVersions.get(index);
                if (!store.mayBeSupersededBy(version) || skipIfNoRoom(version.routingKey())) {
                    listedVersions.remove(index);
                } else {
                    index++;
                }
            }
            if (listedVersions.isEmpty()) {
                continuation.run();
                return;
            }
            if (!pacer.tryStartFetch()) {
                pacer.scheduleRetry(this::fetchListedVersions);
                return;
            }
            List<RoutingKey> routingKeys = listedVersions.stream()
                    .limit(FetchQuery.MAX_KEY_COUNT)
                    .map(StampedKey::routingKey)
                    .toList();
            sendRequest(
                    new FetchQuery(diskVerifier.getPosition(), routingKeys).encode(),
                    reply -> reply.attachment() != null || reply.payload().length != Long.BYTES,
                    this::handleRecords);
        }

        private void handleRecords(Response.Reply reply) {
            Map<RoutingKey, Copy> records = new LinkedHashMap<>();
            ByteReader attachment = new ByteReader(Objects.requireNonNullElse(reply.attachment(), new byte[0]));
            try {
                if (new ByteReader(reply.payload()).readLong() != listedLogId) {
                    // The peer has restarted, so a listed record that it lacks may have been lost with its disk (R7).
                    callback.accept(null);
                    return;
                }
                do {
                    readRecord(
                            listedVersions.remove(0),
                            attachment.readSizedBytes(),
                            attachment.readU32() * 1000,
                            records);
                } while (attachment.getRemaining() > 0 && !listedVersions.isEmpty());
            } catch (MalformedMessageException | InvalidRecordException exception) {
                callback.accept(null);
                return;
            }
            pendingWriteCount = 1;
            records.forEach(this::writeRecord);
            handleWrite(true);
        }

        private void readRecord(
                StampedKey version, byte[] bytes, long retentionLeftMillis, Map<RoutingKey, Copy> records)
                throws InvalidRecordException {
            if (bytes.length == 0) {
                return; // Its retention has ended since the listing.
            }
            if (retentionLeftMillis == FetchQuery.RETIREMENT_SECONDS * 1000) {
                readRetirement(version.routingKey(), bytes, records);
                return;
            }
            try {
                SignedRecord record = admission.admitCopied(version.routingKey(), version.stamp(), bytes);
                // A new retention would let replicas pass an obsolete record among them without end.
                boolean isRetained = parameters.isRetained(
                        record.getHeader(), environment.clock().getWallTimeMillis());
                if (isRetained || retentionLeftMillis > 0) {
                    records.put(
                            version.routingKey(),
                            new Copy(record, isRetained ? Long.MAX_VALUE : retentionLeftMillis, false));
                }
            } catch (InvalidRecordException exception) {
                RejectionReason reason = exception.getReason();
                if (reason == RejectionReason.WRONG_NETWORK) {
                    // The peer has kept it from a previous network. Routing keys derive from the network ID, so no
                    // reader asks for this one, and no gap depends on it.
                    return;
                }
                if (reason != RejectionReason.FUTURE_DATED
                        && reason != RejectionReason.LIFETIME_TOO_LONG
                        && reason != RejectionReason.WRONG_KEY) {
                    throw exception;
                }
                // An honest peer may have admitted it with another clock or an earlier network file, or have a damaged
                // routing key.
                skipKey(version.routingKey());
            }
        }

        private void readRetirement(RoutingKey routingKey, byte[] bytes, Map<RoutingKey, Copy> records) {
            try {
                records.put(routingKey, new Copy(retirements.validateRetirement(routingKey, bytes), 0, true));
            } catch (InvalidRecordException ignored) {
                // By another clock an honest peer may hold it under this key. Its holders offer it again.
            }
        }

        private void writeRecord(RoutingKey routingKey, Copy copy) {
            if (copy.isRetirement()) {
                pendingWriteCount++;
                // A full store refuses it, which must not keep the gap open.
                retirements.putRetirement(copy.record(), durable -> handleWrite(true));
                return;
            }

            // Concurrent sessions may have taken the room since this record was requested.
            if (!store.hasRoom(routingKey, copy.record())) {
                storeFull = true;
                skipKey(routingKey);
            } else if (!skipIfNoRoom(routingKey) && !skipIfEnlarged(routingKey, copy.record())) {
                pendingWriteCount++;
                store.putRecord(routingKey, copy.record(), copy.maxRetentionMillis(), this::handleWrite);
            }
        }

        private void handleWrite(boolean durable) {
            writeFailed |= !durable;
            if (--pendingWriteCount > 0) {
                return;
            }
            if (writeFailed) {
                callback.accept(null);
            } else {
                fetchListedVersions();
            }
        }

        private boolean skipIfNoRoom(RoutingKey routingKey) {
            return store.isNewKey(routingKey) && skipUnlessListed(routingKey, store.getOccupancy());
        }

        private boolean skipIfEnlarged(RoutingKey routingKey, SignedRecord record) {
            return store.isEnlarged(routingKey, record) && skipUnlessListed(routingKey, store.getByteOccupancy());
        }

        private boolean skipUnlessListed(RoutingKey routingKey, double occupancy) {
            if (occupancy < MAX_FREE_OCCUPANCY) {
                return false;
            }
            Set<Long> listerPositions = new HashSet<>(listerFinder.apply(routingKey));
            listerPositions.add(peer.getPosition());
            ReplicaGroups groups = membership.getTable().getReplicas(routingKey);
            boolean isListedEnough = (coverageRequested || occupancy < MAX_REPAIR_OCCUPANCY)
                    ? listerPositions.size() > QuorumPolicy.getMaxFaultCount(groups.closest())
                    : QuorumPolicy.isSave(groups, member -> listerPositions.contains(member.getPosition()));
            if (occupancy < 1 && isListedEnough) {
                return false;
            }
            storeFull |= occupancy >= 1;
            skipKey(routingKey);
            return true;
        }

        private void skipKey(RoutingKey routingKey) {
            if (skippedPositions.size() < SessionReport.MAX_SKIPPED_KEY_COUNT) {
                skippedPositions.add(routingKey.position());
            }
        }
    }
}
