package net.redwater.netdb.testbed.plan;

import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** Searches for identities that are closer to routing keys than any other floodfill. */
final class SybilGrinder {
    /**
     * The work is inversely proportional to the distance to beat, so it has no finite mean. The search stops at this
     * multiple of the typical work, with the closest identities found.
     */
    private static final int MAX_WORK_FACTOR = 256;

    private record Candidate(long nonce, long distance) {}

    /** A routing key, and the closest candidates found for it so far. */
    static final class Target {
        private final long position;
        private final long distanceToBeat;
        private final int sybilCount;
        private final TreeSet<Candidate> candidates =
                new TreeSet<>((first, second) -> Long.compareUnsigned(first.distance(), second.distance()));

        Target(long position, long distanceToBeat, int sybilCount) {
            this.position = position;
            this.distanceToBeat = distanceToBeat;
            this.sybilCount = sybilCount;
        }

        private void offerCandidate(long nonce, long candidatePosition) {
            candidates.add(new Candidate(nonce, position ^ candidatePosition));
            if (candidates.size() > sybilCount) {
                candidates.pollLast();
            }
        }

        private boolean isSurrounded() {
            return candidates.size() == sybilCount
                    && Long.compareUnsigned(candidates.last().distance(), distanceToBeat) < 0;
        }
    }

    private SybilGrinder() {}

    /**
     * Returns the nonces of each target's Sybils, in the order of {@code targets}. Batches have a fixed size, so the
     * result does not depend on the number of cores.
     *
     * @param batchSize the number of floodfills, which is the typical number of attempts per Sybil
     */
    static List<Long> findNonces(
            List<Target> targets, long firstNonce, int batchSize, LongUnaryOperator derivePosition) {
        long maxBatchCount = (long) MAX_WORK_FACTOR * targets.get(0).sybilCount;
        long nonce = firstNonce;
        for (long batch = 0; batch < maxBatchCount && !targets.stream().allMatch(Target::isSurrounded); batch++) {
            for (long position : LongStream.range(nonce, nonce + batchSize)
                    .parallel()
                    .map(derivePosition)
                    .toArray()) {
                // One identity must not serve two targets.
                Collections.min(
                                targets,
                                (first, second) ->
                                        Long.compareUnsigned(first.position ^ position, second.position ^ position))
                        .offerCandidate(nonce++, position);
            }
        }
        return targets.stream()
                .flatMap(target -> target.candidates.stream())
                .map(Candidate::nonce)
                .toList();
    }
}
