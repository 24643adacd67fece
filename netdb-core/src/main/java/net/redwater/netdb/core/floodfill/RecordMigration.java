package net.redwater.netdb.core.floodfill;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import net.redwater.netdb.core.catchup.CatchUpRules;
import net.redwater.netdb.core.catchup.DiskVerifier;
import net.redwater.netdb.core.catchup.Placement;
import net.redwater.netdb.core.catchup.SessionReport;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.KeyRegion;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/**
 * Moves the records and retirements to their new replicas after a change of the network file has changed the routing keys (R7). Each floodfill lists
 * what it holds under the new keys. Any of them may hold a record of this one's range, so it reconciles with all, and is ready
 * once it has read the former groups of every key.
 */
final class RecordMigration {
    private static final int MAX_SESSION_COUNT = 32;
    private static final long RETRY_INTERVAL_MILLIS = 500;

    /** Positions can be chosen so that the number of regions grows exponentially. */
    private static final int MAX_REGION_COUNT = 1 << 17;

    private final Environment environment;
    private final MembershipView membership;
    private final Placement placement;
    private final Channel channel;
    private final Reconciler reconciler;
    private final RetirementStore retirements;
    private final SettingsHistory history;
    private final DiskVerifier diskVerifier;
    private final boolean hadGaps;
    private final long completeFromMillis;

    private final Queue<Contact> waitingPeers = new ArrayDeque<>();
    private final Map<Long, RecordKey> nextRetirementKeysByPosition = new HashMap<>();
    private final Set<Long> copiedPositions = new HashSet<>();

    /** The copied floodfills that had every record which they have acknowledged, or taken over from another. */
    private final Set<Long> completePositions = new HashSet<>();

    private final Map<Long, Set<Long>> skippedKeysByPosition = new HashMap<>();

    /** The write tables when the table was first readable. Later ones may lack removed floodfills that hold the only copies. */
    private List<FloodfillTable> tables = List.of();

    private ReplicaRange range = ReplicaRange.EMPTY;
    private Runnable finishListener = () -> {};
    private int sessionCount;
    private int unaskedCount;
    private long evaluationMillis = Long.MAX_VALUE;
    private int evaluatedCount;

    RecordMigration(
            Environment environment,
            MembershipView membership,
            Placement placement,
            Channel channel,
            Reconciler reconciler,
            RetirementStore retirements,
            SettingsHistory history,
            DiskVerifier diskVerifier,
            boolean hadGaps) {
        this.environment = environment;
        this.membership = membership;
        this.placement = placement;
        this.channel = channel;
        this.reconciler = reconciler;
        this.retirements = retirements;
        this.history = history;
        this.diskVerifier = diskVerifier;
        this.hadGaps = hadGaps;
        completeFromMillis = environment.clock().getRunningMillis() + history.getMaxRetentionMillis();
    }

    void setFinishListener(Runnable listener) {
        finishListener = listener;
    }

    boolean isFinished() {
        return !history.isMigrationPending();
    }

    /** Starts when the table is first readable, which shows that most floodfills share the settings. */
    void handleMembershipChange() {
        if (!tables.isEmpty() || !membership.isReadable()) {
            return;
        }
        tables = List.copyOf(membership.getWriteTables());
        history.confirmSettings(() -> finishListener.run());
        if (isFinished()) {
            return;
        }
        range = tables.stream().map(placement::getRange).reduce(ReplicaRange.EMPTY, ReplicaRange::merge);
        List<Contact> peers = tables.stream()
                .flatMap(table -> table.getFloodfills().stream())
                .map(Floodfill::contact)
                .filter(contact -> contact.getPosition() != placement.getPosition())
                .distinct()
                .toList();
        // In the same order, all floodfills would ask the same peer at once.
        waitingPeers.addAll(RandomSelection.selectElements(environment.random(), peers, peers.size()));
        unaskedCount = peers.size();
        copiedPositions.add(placement.getPosition());
        evaluateProgress();
    }

    /** Tells a floodfill with the same settings whether this disk is complete, and sends a page of the retirements in its range. */
    void handleRequest(IncomingRequest request) {
        ByteReader reader = RequestType.createReader(request.getPayload());
        int checksum = reader.readInt();
        ReplicaRange requesterRange = ReplicaRange.read(reader);
        RecordKey firstKey = RecordKey.read(reader);
        reader.requireEnd();
        if (placement.isSentByFloodfill(request) && checksum == history.computeSettingsChecksum()) {
            ByteWriter writer = new ByteWriter().writeBoolean(isDiskComplete());
            byte[] attachment =
                    RetirementPage.list(retirements, requesterRange, firstKey).write(writer);
            request.reply(writer.toByteArray(), attachment);
        } else {
            request.refuse(new DirectoryReply.NotReady().encode());
        }
    }

    /** A catch-up under the new routing keys restores no record of the former ones, so a loss counts until those have expired. */
    private boolean isDiskComplete() {
        return !(hadGaps || diskVerifier.isRolledBack())
                || environment.clock().getRunningMillis() >= completeFromMillis;
    }

    private void evaluateProgress() {
        if (isFinished()) {
            return;
        }
        boolean isDue = environment.clock().getMonotonicMillis() >= evaluationMillis
                || tables.stream()
                        .flatMap(table -> table.getFloodfills().stream())
                        .allMatch(member -> isCopied(member.contact()));
        if (range.isEmpty() || (isDue && copiedPositions.size() > evaluatedCount && areAllGroupsRead())) {
            history.finishMigration();
            finishListener.run();
            return;
        }
        startSessions();
        environment.scheduler().schedule(RETRY_INTERVAL_MILLIS, this::evaluateProgress);
    }

    private void startSessions() {
        while (!isFinished() && sessionCount < MAX_SESSION_COUNT && !waitingPeers.isEmpty()) {
            sessionCount++;
            if (--unaskedCount == 0) {
                // Liars in a bare read quorum may have hidden a version.
                evaluationMillis = environment.clock().getMonotonicMillis() + CatchUpRules.SLOW_PEER_TIMEOUT_MILLIS;
            }
            Contact peer = waitingPeers.remove();
            ByteWriter writer = RequestType.MIGRATION.createWriter().writeInt(history.computeSettingsChecksum());
            range.write(writer);
            nextRetirementKeysByPosition
                    .getOrDefault(peer.getPosition(), RetirementPage.FIRST_KEY)
                    .write(writer);
            Contact contact = Objects.requireNonNullElse(placement.findFormerReplica(peer.getPosition()), peer);
            channel.send(
                    Request.createSingle(contact, writer.toByteArray(), RetriedRequest.ATTEMPT_INTERVAL_MILLIS),
                    response -> handleResponse(contact, response));
        }
    }

    private void handleResponse(Contact peer, Response response) {
        boolean isComplete = false;
        RetirementPage page = null;
        if (!response.replies().isEmpty()) {
            Response.Reply reply = response.replies().get(0);
            try {
                ByteReader reader = new ByteReader(reply.payload());
                isComplete = reader.readBoolean();
                page = RetirementPage.read(reader, reply.attachment());
            } catch (MalformedMessageException ignored) {
                // The peer is asked again, like one that has not replied.
            }
        }
        if (page == null) {
            handleReport(peer, false, null);
        } else {
            copyRetirements(peer, isComplete, page);
        }
    }

    /** Waits for the writes, so that the pages arrive no faster than the disk takes them. */
    private void copyRetirements(Contact peer, boolean isComplete, RetirementPage page) {
        AtomicInteger pendingCount = new AtomicInteger(page.records().size() + 1);
        Runnable writeCallback = () -> {
            if (pendingCount.decrementAndGet() == 0) {
                continueSession(peer, isComplete, page.nextKey());
            }
        };
        page.records().forEach(bytes -> retirements.copyRetirement(bytes, range, writeCallback));
        writeCallback.run();
    }

    private void continueSession(Contact peer, boolean isComplete, @Nullable RecordKey nextKey) {
        if (nextKey == null) {
            reconciler.reconcileRange(
                    peer,
                    new Reconciler.Progress(),
                    range,
                    true,
                    this::findListerPositions,
                    report -> handleReport(peer, isComplete, report));
            return;
        }
        // Each page waits for its turn, so a peer that never sends its last one delays no other.
        nextRetirementKeysByPosition.put(peer.getPosition(), nextKey);
        waitingPeers.add(peer);
        sessionCount--;
        startSessions();
    }

    private void handleReport(Contact peer, boolean isComplete, @Nullable SessionReport report) {
        sessionCount--;
        if (report != null) {
            skippedKeysByPosition.put(peer.getPosition(), report.skippedPositions());
        }
        if (report == null || !report.skippedPositions().isEmpty()) {
            environment.scheduler().schedule(RETRY_INTERVAL_MILLIS, () -> waitingPeers.add(peer));
        } else {
            copiedPositions.add(peer.getPosition());
            if (isComplete) {
                completePositions.add(peer.getPosition());
            }
        }
        startSessions();
    }

    private Set<Long> findListerPositions(RoutingKey routingKey) {
        return skippedKeysByPosition.entrySet().stream()
                .filter(entry -> entry.getValue().contains(routingKey.position()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private boolean areAllGroupsRead() {
        evaluatedCount = copiedPositions.size();
        return tables.stream().allMatch(this::areGroupsRead);
    }

    /** Splits the key space into regions with the same groups, except where the members that do not count are too few for a save. */
    private boolean areGroupsRead(FloodfillTable table) {
        List<ReplicaRange> uncountedRanges = table.getFloodfills().stream()
                .map(Floodfill::contact)
                .filter(Predicate.not(this::isCounted))
                .map(member -> table.getRange(member.getPosition()))
                .toList();
        Queue<KeyRegion> regions = new ArrayDeque<>(List.of(KeyRegion.ALL));
        for (int regionCount = 0; !regions.isEmpty() && regionCount < MAX_REGION_COUNT; regionCount++) {
            KeyRegion region = regions.remove();
            long bit = Long.highestOneBit(table.findUndecidedBit(region));
            if (bit == 0) {
                ReplicaGroups groups = table.getReplicas(region.getSampleKey());
                if (!QuorumPolicy.isRead(groups, this::isCounted)
                        && !groups.getMembers().stream().allMatch(this::isCopied)) {
                    return false;
                }
            } else if (uncountedRanges.stream()
                            .filter(uncounted -> uncounted.intersects(region))
                            .count()
                    >= QuorumPolicy.MIN_REPLICA_COUNT) {
                regions.addAll(region.splitAt(bit));
            }
        }
        return regions.isEmpty();
    }

    private boolean isCopied(Contact member) {
        return copiedPositions.contains(member.getPosition());
    }

    private boolean isCounted(Contact member) {
        return member.getPosition() == placement.getPosition()
                ? isDiskComplete()
                : completePositions.contains(member.getPosition());
    }
}
