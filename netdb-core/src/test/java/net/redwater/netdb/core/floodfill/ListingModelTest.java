package net.redwater.netdb.core.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import net.redwater.netdb.core.catchup.WriteToken;
import net.redwater.netdb.core.floodfill.ReconcileQuery.CopiedPrefix;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * An exhaustive search of one floodfill's sessions with one peer, for two keys. A catch-up must copy every version in its range (R7),
 * although the peer leaves out what earlier sessions have listed. The range grows and shrinks, the peer stores versions and restarts, a
 * full store skips keys, and the shared clock passes the retention and steps back. A session is one step, and no digests match.
 */
class ListingModelTest {
    enum Rule {
        PREFIX_HAS_A_RANGE,
        PREFIX_HAS_A_CURSOR,
        PREFIX_BELONGS_TO_ONE_PROCESS,
        PREFIX_LACKS_OBSOLETE_VERSIONS,
        CLOCK_STEP_DISCARDS_THE_PREFIX,
        SKIPPED_KEY_KEEPS_THE_PROGRESS
    }

    private static final ReplicaRange FIRST_KEY = createRange(new byte[] {8});
    private static final ReplicaRange BOTH_KEYS = createRange(new byte[0]);
    private static final List<Long> KEY_POSITIONS = List.of(0L, Long.MIN_VALUE);
    private static final long RETENTION_END_MILLIS = 1;
    private static final int MAX_SEQUENCE = 4;
    private static final int MAX_LOG_ID = 2;

    /** As {@link Reconciler.Progress}. */
    private record Progress(
            ReplicaRange range, long logId, long cursor, boolean hasObsoleteVersions, boolean hasClockStepped) {
        static final Progress NONE = new Progress(ReplicaRange.EMPTY, 0, 0, false, false);
    }

    /** {@code sequences} has the number of each key's commit in the peer's log. */
    private record Peer(long logId, List<Integer> sequences) {
        int getLastSequence() {
            return Math.max(sequences.get(0), sequences.get(1));
        }
    }

    /** {@code missingMask} has the keys of which the floodfill lacks the peer's version. */
    private record State(Peer peer, int missingMask, Progress progress, long timeMillis) {}

    private Set<Rule> rules = EnumSet.allOf(Rule.class);
    private boolean hasMissedVersion;
    private boolean hasOmittedCopiedVersion;

    @Test
    void catchUpMissesNoVersion() {
        System.out.println(searchAllStates() + " states");

        assertThat(hasMissedVersion).isFalse();
        assertThat(hasOmittedCopiedVersion).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void catchUpMissesAVersionWithoutTheRule(Rule rule) {
        rules = EnumSet.complementOf(EnumSet.of(rule));

        searchAllStates();

        assertThat(hasMissedVersion).isTrue();
    }

    private int searchAllStates() {
        Set<State> visited = new HashSet<>(Set.of(new State(new Peer(1, List.of(1, 2)), 3, Progress.NONE, 0)));
        Queue<State> queue = new ArrayDeque<>(visited);
        while (!queue.isEmpty()) {
            State state = queue.remove();
            List<State> successors = listEnvironmentSteps(state);
            for (ReplicaRange range : List.of(FIRST_KEY, BOTH_KEYS)) {
                for (int skippedMask = 0; skippedMask <= 3; skippedMask++) {
                    successors.add(runSession(state, range, false, skippedMask));
                    successors.add(runSession(state, range, true, skippedMask));
                }
            }
            successors.stream().filter(visited::add).forEach(queue::add);
        }
        return visited.size();
    }

    private static List<State> listEnvironmentSteps(State state) {
        List<State> steps = new ArrayList<>();
        Peer peer = state.peer;
        Progress progress = state.progress;
        for (int key = 0; key < KEY_POSITIONS.size() && peer.getLastSequence() < MAX_SEQUENCE; key++) {
            List<Integer> sequences = new ArrayList<>(peer.sequences);
            sequences.set(key, peer.getLastSequence() + 1);
            steps.add(new State(
                    new Peer(peer.logId, sequences), state.missingMask | 1 << key, progress, state.timeMillis));
        }
        if (peer.logId < MAX_LOG_ID) {
            for (List<Integer> sequences : List.of(List.of(1, 2), List.of(2, 1))) {
                steps.add(
                        new State(new Peer(peer.logId + 1, sequences), state.missingMask, progress, state.timeMillis));
            }
        }
        steps.add(new State(peer, state.missingMask, progress, RETENTION_END_MILLIS));
        steps.add(new State(
                peer,
                state.missingMask,
                new Progress(progress.range, progress.logId, progress.cursor, progress.hasObsoleteVersions, true),
                0));
        return steps;
    }

    private State runSession(State state, ReplicaRange range, boolean isCatchUp, int skippedMask) {
        ReconcileQuery query = createQuery(state, range, isCatchUp);
        if (query.isOutdated(state.peer.logId)
                && (query.cursor() != 0 || rules.contains(Rule.PREFIX_BELONGS_TO_ONE_PROCESS))) {
            return new State(state.peer, state.missingMask, Progress.NONE, state.timeMillis);
        }
        int listedMask = 0;
        int rangeMask = 0;
        for (int key = 0; key < KEY_POSITIONS.size(); key++) {
            RecordStore.Entry entry = new RecordStore.Entry(
                    KEY_POSITIONS.get(key),
                    0,
                    VersionStamp.NONE,
                    0,
                    state.peer.sequences.get(key),
                    0,
                    RETENTION_END_MILLIS,
                    0,
                    0);
            if (range.contains(entry.getRoutingKey())) {
                boolean isCopied = query.copied()
                        .contains(entry, rules.contains(Rule.PREFIX_LACKS_OBSOLETE_VERSIONS) ? state.timeMillis : 0);
                boolean isListed = entry.sequence() > query.cursor()
                        && !isCopied
                        && (isCatchUp || state.timeMillis < RETENTION_END_MILLIS);
                hasOmittedCopiedVersion |= isCopied;
                rangeMask |= 1 << key;
                listedMask |= isListed ? 1 << key : 0;
            }
        }
        // The report names the skipped keys, which stay in their gap.
        hasMissedVersion |= isCatchUp && (state.missingMask & rangeMask & ~listedMask) != 0;
        boolean keepsProgress = (listedMask & skippedMask) != 0 && rules.contains(Rule.SKIPPED_KEY_KEEPS_THE_PROGRESS);
        return new State(
                state.peer,
                state.missingMask & ~(listedMask & ~skippedMask),
                keepsProgress
                        ? state.progress
                        : new Progress(range, state.peer.logId, state.peer.getLastSequence(), isCatchUp, false),
                state.timeMillis);
    }

    private ReconcileQuery createQuery(State state, ReplicaRange range, boolean isCatchUp) {
        Progress progress = state.progress;
        boolean isResumed = progress.range.covers(range)
                && !progress.hasClockStepped
                && (progress.hasObsoleteVersions || !isCatchUp);
        CopiedPrefix copied =
                isResumed || (progress.hasClockStepped && rules.contains(Rule.CLOCK_STEP_DISCARDS_THE_PREFIX))
                        ? CopiedPrefix.NONE
                        : new CopiedPrefix(
                                rules.contains(Rule.PREFIX_HAS_A_RANGE) ? progress.range : range,
                                rules.contains(Rule.PREFIX_HAS_A_CURSOR) ? progress.cursor : MAX_SEQUENCE);
        return new ReconcileQuery(
                0,
                new WriteToken.Exchange(WriteToken.NONE, WriteToken.NONE, 0, 0),
                new ReconcileQuery.Window(range, range, 0, state.timeMillis, 0),
                progress.logId,
                isResumed ? progress.cursor : 0,
                copied,
                isCatchUp,
                new BucketDigests(),
                ReconcileQuery.Comparison.NONE,
                null);
    }

    private static ReplicaRange createRange(byte[] siblingCounts) {
        return ReplicaRange.read(new ByteReader(new ByteWriter()
                .writeLong(0)
                .writeU8(1)
                .writeU8(siblingCounts.length)
                .writeBytes(siblingCounts)
                .toByteArray()));
    }
}
