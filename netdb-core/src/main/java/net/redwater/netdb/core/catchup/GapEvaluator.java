package net.redwater.netdb.core.catchup;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.KeyRegion;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link CatchUpRules#isGapClosed} to the latest session reports, for a gap's whole region or for one key of it.
 *
 * @param ownCoverage lets this floodfill count in the groups in which it is ready, such as those before a table change
 */
record GapEvaluator(
        PeerSessions sessions,
        long ownPosition,
        Coverage ownCoverage,
        boolean isNetworkRestart,
        RecoveryCatchUp recovery,
        DiskVerifier diskVerifier) {
    boolean isClosed(Gap gap, KeyRegion region, long nowMillis) {
        if (nowMillis < gap.startMillis()) {
            return false;
        }
        boolean isWaiting = nowMillis < gap.startMillis() + CatchUpRules.SLOW_PEER_TIMEOUT_MILLIS
                && findUnheardPositions(gap, region).stream().anyMatch(gap::isCurrentMember);
        return !isWaiting
                && (CatchUpRules.isGapClosed(gap.sources(), new ReportEvidence(this, gap, region))
                        || hasCopiedSurvivors(gap, region));
    }

    /** Returns whether ready replicas make a read for {@code gap}, so that no restarted disk has to be trusted. */
    boolean hasReadyQuorum(Gap gap) {
        return hasReadyQuorum(gap, Set.of());
    }

    /** Returns the members of {@code groups} that count as ready for {@code gap}. */
    List<Long> findReadyPositions(Gap gap, ReplicaGroups groups) {
        return Gap.getPositions(groups).stream()
                .filter(position -> isCounted(gap, gap.region(), groups, position, false))
                .toList();
    }

    /** Returns whether the ready replicas that have been copied meet every wide save in {@code region} (T11). */
    boolean hasRepairRead(Gap gap, KeyRegion region) {
        return gap.sources().stream()
                .anyMatch(groups -> QuorumPolicy.isRepairRead(
                        groups, member -> isCounted(gap, region, groups, member.getPosition(), false)));
    }

    /** Returns whether a read for {@code gap} needs a peer whose own answers are provisional for a replica that is unheard here too. */
    boolean dependsOnProvisionalPeers(Gap gap) {
        List<Long> unheardPositions = findUnheardPositions(gap, gap.region());
        Set<Long> provisionalPositions = new HashSet<>();
        for (long position : gap.getAllPositions()) {
            Coverage coverage = findCoverage(gap, gap.region(), position);
            if (coverage != null && !Collections.disjoint(coverage.unheardPositions(), unheardPositions)) {
                provisionalPositions.add(position);
            }
        }
        return !provisionalPositions.isEmpty() && !hasReadyQuorum(gap, provisionalPositions);
    }

    private boolean hasReadyQuorum(Gap gap, Set<Long> excludedPositions) {
        return gap.sources().stream()
                .anyMatch(groups -> QuorumPolicy.isRead(
                        groups,
                        member -> !excludedPositions.contains(member.getPosition())
                                && isCounted(gap, gap.region(), groups, member.getPosition(), false)));
    }

    /** Returns the floodfills with which another session may help to close {@code gap}. */
    List<Long> findNeededPositions(Gap gap) {
        Stream<Long> uncopiedSurvivorPositions = recovery.getSurvivorPositions(gap).stream()
                .filter(position -> findCoverage(gap, gap.region(), position) == null);
        return Stream.concat(gap.getAllPositions().stream(), uncopiedSurvivorPositions)
                .distinct()
                .filter(position -> findCoverage(gap, gap.region(), position) == null
                        || !gap.sources().stream()
                                .allMatch(groups -> isCounted(gap, gap.region(), groups, position, false)))
                .toList();
    }

    List<Long> findUnheardPositions(Gap gap, KeyRegion region) {
        return gap.getAllPositions().stream()
                .filter(position -> findCoverage(gap, region, position) == null)
                .toList();
    }

    /** Returns the former replicas that the peers of {@code gap} wait for. */
    List<Long> findInheritedPositions(Gap gap) {
        return gap.getAllPositions().stream()
                .filter(position -> position != ownPosition)
                .map(sessions::findReport)
                .filter(report -> report != null && report.startMillis() >= gap.startMillis())
                .map(SessionReport::coverage)
                .filter(Objects::nonNull)
                .flatMap(coverage -> coverage.getAwaitedPositions(gap.region()).stream())
                .toList();
    }

    private boolean hasCopiedSurvivors(Gap gap, KeyRegion region) {
        List<Long> positions = recovery.getSurvivorPositions(gap);
        return !positions.isEmpty()
                && positions.stream().allMatch(position -> findCoverage(gap, region, position) != null)
                && hasCopiedCurrentMembers(gap, region);
    }

    /** A current member that does not know its groups yet cannot tell whom it has to wait for. */
    private boolean hasCopiedCurrentMembers(Gap gap, KeyRegion region) {
        ReplicaGroups groups = gap.getCurrentGroups();
        return Gap.getPositions(groups).stream().allMatch(position -> {
            Coverage coverage = findCoverage(gap, region, position);
            return coverage != null && coverage.knowsGroups(position, region, groups);
        });
    }

    private boolean isCounted(Gap gap, KeyRegion region, ReplicaGroups groups, long position, boolean trustsKeptDisk) {
        Coverage coverage = findCoverage(gap, region, position);
        boolean areCurrent = groups.equals(gap.getCurrentGroups());
        return coverage != null && coverage.isCounted(position, region, groups, areCurrent, trustsKeptDisk);
    }

    /** Returns the coverage of the floodfill at {@code position}, if its records in {@code region} have been copied. */
    private @Nullable Coverage findCoverage(Gap gap, KeyRegion region, long position) {
        if (position == ownPosition) {
            return ownCoverage;
        }
        SessionReport report = sessions.findReport(position);
        long minStartMillis = Math.max(gap.startMillis(), diskVerifier.getPeerLossMillis(position));
        return report != null && report.includes(region, minStartMillis) ? report.coverage() : null;
    }

    private record ReportEvidence(GapEvaluator evaluator, Gap gap, KeyRegion region) implements CatchUpRules.Evidence {
        @Override
        public boolean isReady(ReplicaGroups groups, Contact member) {
            return evaluator.isCounted(gap, region, groups, member.getPosition(), false);
        }

        @Override
        public boolean isKept(ReplicaGroups groups, Contact member) {
            return evaluator.isCounted(gap, region, groups, member.getPosition(), true);
        }

        /** A restart's gap needs no source where the gap of a lost disk stays open. */
        @Override
        public boolean hasCopiedAll() {
            Map<Long, Coverage> coverages = findRequiredCoverages();
            return coverages != null
                    && ((gap.isRestart() && !evaluator.ownCoverage.hasKeptRecords(region)) || hasSource(coverages))
                    && evaluator.hasCopiedCurrentMembers(gap, region);
        }

        @Override
        public boolean isNetworkRestart() {
            return evaluator.isNetworkRestart;
        }

        /**
         * Returns whether the copies show what was saved. A replica that was down may have missed a save, so its disk counts only
         * among enough kept ones for a read. Of former replicas whose groups are unknown, that takes a majority.
         */
        private boolean hasSource(Map<Long, Coverage> coverages) {
            Predicate<Long> isKept =
                    position -> Objects.requireNonNull(coverages.get(position)).hasKeptRecords(region);
            Set<Long> formerPositions = new HashSet<>(coverages.keySet());
            gap.getMembers().map(Contact::getPosition).forEach(formerPositions::remove);
            return coverages.values().stream().anyMatch(coverage -> coverage.hasKeptRecordsWithoutDowntime(region))
                    || gap.sources().stream()
                            .anyMatch(
                                    groups -> QuorumPolicy.isRead(groups, member -> isKept.test(member.getPosition())))
                    || 2 * formerPositions.stream().filter(isKept).count() > formerPositions.size();
        }

        /** Returns those of the replicas of the gap, and in turn of all whom they await, or null if one has not been copied. */
        private @Nullable Map<Long, Coverage> findRequiredCoverages() {
            Map<Long, Coverage> coverages = new HashMap<>();
            List<Long> requiredPositions = new ArrayList<>(gap.getAllPositions());
            for (int index = 0; index < requiredPositions.size(); index++) {
                Coverage coverage = evaluator.findCoverage(gap, region, requiredPositions.get(index));
                if (coverage == null) {
                    return null;
                }
                coverages.put(requiredPositions.get(index), coverage);
                for (long position : coverage.getAwaitedPositions(region)) {
                    if (!requiredPositions.contains(position)) {
                        requiredPositions.add(position);
                    }
                }
            }
            return coverages;
        }
    }
}
