package net.redwater.netdb.core.catchup;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import net.redwater.netdb.core.routing.ReplicaGroups;

/**
 * Remembers from whom a lost disk has caught up (R7). Those peers may have been restored too, and be proven only later. They would
 * then catch up from this floodfill, so it must give up its readiness with them.
 */
final class LossSources {
    private record Source(ReplicaGroups groups, Set<Long> readyPositions) {}

    private record ClosedGap(Map<Long, Long> restartAgeMillisByPosition, List<Source> sources) {}

    private final List<ClosedGap> closedGaps = new ArrayList<>();

    /** The monotonic times by which the gaps of the loss start, and from which everything that they may lack has expired. */
    private long gapStartMillis = Long.MIN_VALUE;

    private long endMillis = Long.MIN_VALUE;

    void startCatchUp(long startMillis, long retentionMillis) {
        closedGaps.clear();
        gapStartMillis = startMillis;
        endMillis = startMillis + retentionMillis;
    }

    /** {@code evaluator} has just found {@code gap} closed. */
    void recordClosedGap(Gap gap, GapEvaluator evaluator) {
        if (gap.startMillis() <= gapStartMillis) {
            closedGaps.add(new ClosedGap(
                    gap.getAllPositions().stream()
                            .collect(Collectors.toMap(
                                    position -> position, evaluator.diskVerifier()::getPeerRestartAgeMillis)),
                    gap.sources().stream()
                            .map(groups -> new Source(groups, new HashSet<>(evaluator.findReadyPositions(gap, groups))))
                            .toList()));
        }
    }

    /**
     * Stops counting the peer at {@code position}, which has reported a loss {@code restartAgeMillis} after its start, and returns
     * whether the catch-up must be repeated.
     */
    boolean revokePeer(long position, long restartAgeMillis, long nowMillis) {
        if (nowMillis >= endMillis) {
            closedGaps.clear();
        }
        List<ClosedGap> affectedGaps = closedGaps.stream()
                .filter(gap -> {
                    Long catchUpAgeMillis = gap.restartAgeMillisByPosition.get(position);
                    return catchUpAgeMillis != null
                            && CatchUpRules.mayLossAffectCatchUp(catchUpAgeMillis, restartAgeMillis);
                })
                .toList();
        affectedGaps.forEach(gap -> gap.sources.forEach(source -> source.readyPositions.remove(position)));
        return affectedGaps.stream()
                .anyMatch(gap -> gap.sources.stream()
                        .noneMatch(source -> CatchUpRules.outlastsLossOfSource(
                                source.groups, member -> source.readyPositions.contains(member.getPosition()))));
    }
}
