package net.redwater.netdb.core.catchup;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.routing.KeyRegion;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.ClockJump;
import org.jspecify.annotations.Nullable;

/** Closes the gaps for which the session reports suffice, and asks for the sessions that the others need (R7). */
final class CatchUp {
    private static final int MAX_PUBLISHED_KEY_COUNT = 65_536;

    private final Clock clock;
    private final LongSupplier suspendedMillis;
    private final NetworkParameters parameters;
    private final PeerSessions sessions;
    private final Supplier<GapEvaluator> evaluatorFactory;
    private final LossSources lossSources = new LossSources();

    /** The monotonic time at which a publisher last stored the held version of a key, while the key was in a gap. */
    private final Map<RoutingKey, Long> publishMillisByKey = new BoundedMap<>(MAX_PUBLISHED_KEY_COUNT);

    /** For each replica that was missing when restarted disks or provisional peers were counted, one of the gaps that closed without it. */
    private final Map<Long, Gap> closedGapsByUnheardPosition = new HashMap<>();

    /** The gaps are evaluated again only at this time, or for a new report, because an outage may leave hundreds open for long. */
    private long nextGapEvaluationMillis = Long.MIN_VALUE;

    private long evaluatedReportRevision;

    /** By position, the start times of the gaps that another session with that peer may help to close. */
    private Map<Long, Set<Long>> neededStartTimes = Map.of();

    /** Whether a report leaves out single keys, so that a gap may be closed for the others. */
    private boolean hasSkippedKeys;

    CatchUp(
            Clock clock,
            LongSupplier suspendedMillis,
            NetworkParameters parameters,
            PeerSessions sessions,
            Supplier<GapEvaluator> evaluatorFactory) {
        this.clock = clock;
        this.suspendedMillis = suspendedMillis;
        this.parameters = parameters;
        this.sessions = sessions;
        this.evaluatorFactory = evaluatorFactory;
    }

    boolean isEvaluationDue() {
        return clock.getMonotonicMillis() >= nextGapEvaluationMillis
                || sessions.getReportRevision() != evaluatedReportRevision;
    }

    long getEvaluationDelayMillis() {
        long nowMillis = clock.getMonotonicMillis();
        return Math.max(nextGapEvaluationMillis, nowMillis + 1) - nowMillis;
    }

    /** Makes an evaluation due, because the gaps or this floodfill's own coverage have changed. */
    void invalidateEvaluation() {
        nextGapEvaluationMillis = Long.MIN_VALUE;
    }

    /** Returns the gaps that stay open, with the floodfills that their peers await. */
    List<Gap> findOpenGaps(List<Gap> gaps) {
        long nowMillis = clock.getMonotonicMillis();
        GapEvaluator evaluator = evaluatorFactory.get();
        List<Gap> openGaps = new ArrayList<>();
        neededStartTimes = new LinkedHashMap<>();
        nextGapEvaluationMillis = Long.MAX_VALUE;
        for (Gap gap : gaps) {
            assert gap.groupMask() != 0 && (!gap.isRestart() || gap.groupMask() == ReplicaGroups.ALL_GROUPS);
            // After the longest retention, every version and fence that the gap may lack has expired.
            long endMillis = getExpiryMillis(
                    gap, Math.max(parameters.getMaxRetentionMillis(), parameters.getFenceRetentionMillis()));
            boolean isCopied = nowMillis < endMillis && evaluator.isClosed(gap, gap.region(), nowMillis);
            if (isCopied) {
                lossSources.recordClosedGap(gap, evaluator);
            }
            if (nowMillis < endMillis && !isCopied) {
                long overdueMillis = gap.startMillis() + CatchUpRules.SLOW_PEER_TIMEOUT_MILLIS;
                long repairMillis = getRepairMillis(gap);
                openGaps.add(gap.withAwaitedPositions(evaluator.findInheritedPositions(gap))
                        .withRepairable(gap.isRepairable()
                                || (nowMillis >= repairMillis && evaluator.hasRepairRead(gap, gap.region()))));
                evaluator
                        .findNeededPositions(gap)
                        .forEach(position -> neededStartTimes
                                .computeIfAbsent(position, unused -> new TreeSet<>())
                                .add(gap.startMillis()));
                nextGapEvaluationMillis = LongStream.of(overdueMillis, repairMillis, endMillis)
                        .filter(dueMillis -> nowMillis < dueMillis)
                        .reduce(nextGapEvaluationMillis, Math::min);
            } else if ((gap.isRestart() && (evaluator.isNetworkRestart() || !evaluator.hasReadyQuorum(gap)))
                    || evaluator.dependsOnProvisionalPeers(gap)) {
                // The restarts may have been rollbacks, also those of the replicas that are ready by now. Only the
                // missing peers can show that.
                sessions.expediteFirstReports();
                evaluator
                        .findUnheardPositions(gap, gap.region())
                        .forEach(position -> closedGapsByUnheardPosition.put(position, gap));
            }
        }
        if (openGaps.isEmpty()) {
            publishMillisByKey.clear();
        }
        evaluatedReportRevision = sessions.getReportRevision();
        hasSkippedKeys = neededStartTimes.keySet().stream()
                .map(sessions::findReport)
                .anyMatch(report -> report != null && !report.skippedPositions().isEmpty());
        return openGaps;
    }

    /** Returns the replicas that were missing when restarted disks or provisional peers were counted, until they are copied or their records have expired. */
    Set<Long> findUnheardPositions() {
        closedGapsByUnheardPosition.entrySet().removeIf(entry -> {
            SessionReport report = sessions.findReport(entry.getKey());
            Gap gap = entry.getValue();
            return (report != null && report.startMillis() >= gap.startMillis())
                    || clock.getMonotonicMillis() >= getExpiryMillis(gap, parameters.getMaxRetentionMillis());
        });
        return closedGapsByUnheardPosition.keySet();
    }

    /** Takes note that the gaps of a lost disk have been opened, to start at {@code startMillis}. */
    void recordLoss(long startMillis) {
        lossSources.startCatchUp(startMillis, parameters.getMaxRetentionMillis());
    }

    /** Returns whether the catch-up of this floodfill's lost disk has relied on the peer at {@code position}, which has reported a loss {@code restartAgeMillis} after its start. */
    boolean revokeSource(long position, long restartAgeMillis) {
        return lossSources.revokePeer(
                position, restartAgeMillis, clock.getMonotonicMillis() - suspendedMillis.getAsLong());
    }

    void recordPublish(RoutingKey routingKey) {
        publishMillisByKey.put(routingKey, clock.getMonotonicMillis());
    }

    /**
     * Returns whether {@code gap} permits acknowledging {@code record} to its publisher without a repair (T9). A lost fence outlasts the lost records, and
     * until then only a term that was claimed after the gap opened is known to exceed it.
     */
    boolean mayAcknowledge(Gap gap, RoutingKey routingKey, SignedRecord record) {
        if (record.getHeader().type() != RecordType.SERVICE) {
            return isKeyRecovered(gap, routingKey, record);
        }
        return clock.getMonotonicMillis() >= getExpiryMillis(gap, parameters.getFenceRetentionMillis())
                || (hasRetentionPassed(gap, RecordType.SERVICE)
                        && TermRules.isClaimedAfterGap(record.getHeader().rank(), computeMaxClockTerm(gap)))
                || isKeyRecovered(gap, routingKey, null);
    }

    /** Returns whether an answer with {@code record} counts in spite of {@code gap}, because its service has repaired the key (T11). */
    boolean isRepairedBy(Gap gap, RoutingKey routingKey, @Nullable SignedRecord record) {
        return record != null && !record.isClaim() && isRepairTerm(gap, routingKey, record.getHeader());
    }

    /** Returns whether {@code gap} has had a repair read for {@code routingKey}, and {@code header} is of a fresh term (T11). */
    boolean isRepairTerm(Gap gap, RoutingKey routingKey, RecordHeader header) {
        return header.type() == RecordType.SERVICE
                && TermRules.isRepairTerm(header.rank(), header.publishTimeMillis(), computeMaxClockTerm(gap))
                && !mayClockVersionsHaveFallen()
                && (gap.isRepairable() || hasRepairReadOfKey(gap, routingKey));
    }

    /** After a removal in two steps, a survivor may have a gap for other keys of the region (bug 1001). */
    private boolean hasRepairReadOfKey(Gap gap, RoutingKey routingKey) {
        return clock.getMonotonicMillis() >= getRepairMillis(gap)
                && evaluatorFactory.get().hasRepairRead(gap, KeyRegion.of(routingKey));
    }

    /** No accurate clock gives a fresh term earlier. By then every peer that runs has been copied too. */
    private long getRepairMillis(Gap gap) {
        return gap.startMillis() + CatchUpRules.SLOW_PEER_TIMEOUT_MILLIS + 2 * parameters.maxClockSkewMillis();
    }

    /** Returns the highest term number that a tolerated clock gave when {@code gap} opened. */
    private long computeMaxClockTerm(Gap gap) {
        long ageMillis = clock.getMonotonicMillis() - gap.startMillis();
        return clock.getWallTimeMillis() - ageMillis + 2 * parameters.maxClockSkewMillis();
    }

    /** Returns whether {@code gap} is closed for lookups of one key, under which {@code record} is held. */
    boolean isKeyRecovered(Gap gap, RoutingKey routingKey, @Nullable SignedRecord record) {
        long nowMillis = clock.getMonotonicMillis();
        if (record != null) {
            RecordHeader header = record.getHeader();
            long ageMillis = nowMillis - gap.startMillis();
            if (hasRetentionPassed(gap, header.type())
                    || (!mayClockVersionsHaveFallen()
                            && CatchUpRules.supersedesEarlierSaves(
                                    header,
                                    publishMillisByKey.getOrDefault(routingKey, Long.MIN_VALUE) >= gap.startMillis(),
                                    clock.getWallTimeMillis() - ageMillis + parameters.maxClockSkewMillis()))) {
                return true;
            }
        }
        // A full store leaves out single keys of a region.
        return hasSkippedKeys && evaluatorFactory.get().isClosed(gap, KeyRegion.of(routingKey), nowMillis);
    }

    /**
     * Returns whether a live router record may have a version above the present time, so that no date places another above it. A jump
     * states only the sum of its steps, so any that is no clear advance may hide a forward step that has been undone.
     */
    boolean mayClockVersionsHaveFallen() {
        long retentionMillis = parameters.getRetentionMillis(RecordType.ROUTER);
        ClockJump jump = clock.getSharedJump()
                .retainIfRecent(clock.getWallTimeMillis() + parameters.maxClockSkewMillis(), retentionMillis);
        return clock.getRecentAdjustmentMillis(retentionMillis) < -parameters.maxClockSkewMillis()
                || (!jump.equals(ClockJump.NONE) && jump.offsetMillis() <= parameters.maxClockSkewMillis());
    }

    /** Returns whether every version of {@code recordType} that {@code gap} may lack has expired. */
    boolean hasRetentionPassed(Gap gap, RecordType recordType) {
        return clock.getMonotonicMillis() >= getExpiryMillis(gap, parameters.getRetentionMillis(recordType));
    }

    void requestSessions() {
        neededStartTimes.forEach((position, startTimes) ->
                startTimes.forEach(startMillis -> sessions.requestSession(position, startMillis)));
    }

    /** Shortens the backoff of the peers that {@code gap} needs, because it has caused a refusal. */
    void expediteSessions(Gap gap) {
        gap.getAllPositions().stream()
                .filter(neededStartTimes::containsKey)
                .forEach(position -> sessions.expediteRetry(position, gap.startMillis()));
    }

    /** A shared clock step looks like a suspend, and must not end a gap. So no suspend of this process counts. */
    private long getExpiryMillis(Gap gap, long retentionMillis) {
        return gap.startMillis() + retentionMillis + suspendedMillis.getAsLong();
    }
}
