package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.plan.ServiceKeys;
import org.jspecify.annotations.Nullable;

/** The publishes of one key, and the floodfills around it in each epoch. */
final class KeyHistory {
    private final KeyId key;
    private final KeySpace keySpace;
    private final FloodfillTrie floodfills;
    private final FloodfillTrie seniors;
    private final ClockBounds clocks;

    /** A publisher that has lost its disk can sign a version twice. */
    private final NavigableMap<Long, List<Operation>> publishesByVersion = new TreeMap<>(Comparator.reverseOrder());

    private final NavigableMap<Rank, List<Operation>> publishesByRank = new TreeMap<>(Comparator.reverseOrder());

    private final Map<Long, ReplicaSet> replicasByEpoch = new TreeMap<>();

    KeyHistory(KeyId key, KeySpace keySpace, FloodfillTrie floodfills, FloodfillTrie seniors, ClockBounds clocks) {
        this.clocks = clocks;
        this.seniors = seniors;
        this.key = key;
        this.keySpace = keySpace;
        this.floodfills = floodfills;
    }

    void addPublish(Operation publish) {
        publishesByVersion
                .computeIfAbsent(publish.version(), unused -> new ArrayList<>(1))
                .add(publish);
        publishesByRank
                .computeIfAbsent(publish.getRank(), unused -> new ArrayList<>(1))
                .add(publish);
    }

    /** Returns the rank of {@code version}. One that is in no history is taken to have the term of the version before it. */
    Rank getRank(long version) {
        Operation publish = findPublish(version);
        if (publish != null) {
            return publish.getRank();
        }
        Operation previous = findPreviousPublish(version);
        return previous != null && previous.term().hasTerm()
                ? previous.term().withSequence(version)
                : TermRules.convertVersion(version);
    }

    /** Returns whether {@code version}, which is 0 for no record, has a lower rank than {@code publish} (T1). */
    boolean isBelow(long version, Operation publish) {
        return version != publish.version() && publish.getRank().isAbove(getRank(version));
    }

    List<Operation> getPublishes(long version) {
        return publishesByVersion.getOrDefault(version, List.of());
    }

    /** Returns a publish of {@code version}: a saved one, if there is any. */
    @Nullable
    Operation findPublish(long version) {
        return getPublishes(version).stream()
                .min(Comparator.comparing(publish -> publish.outcome().isFailure()))
                .orElse(null);
    }

    /** Returns whether the record of {@code otherVersion} supersedes that of {@code version}, which is 0 for no record (R1, R2). */
    boolean isOlder(long version, long otherVersion) {
        return getRank(otherVersion).isAbove(getRank(version))
                ? getPublishes(otherVersion).stream().noneMatch(higher -> isResumedBy(version, higher))
                : version != otherVersion
                        && !getPublishes(version).isEmpty()
                        && getPublishes(version).stream().allMatch(higher -> isResumedBy(otherVersion, higher));
    }

    private boolean isResumedBy(long version, Operation earlier) {
        return getPublishes(version).stream().anyMatch(later -> isResumedAfter(later, earlier));
    }

    /**
     * Returns whether the record of {@code later} supersedes that of {@code earlier} even with a lower version (R2). It must be dated a skew
     * after that one's expiry, also in true time, so that no wrong clock excuses a lower version.
     */
    private boolean isResumedAfter(Operation later, Operation earlier) {
        long lifetimeMillis = clocks.serviceLifetimeMillis();
        long dateMillis = Math.min(
                clocks.getExpiryMillis(later) - lifetimeMillis, later.endMicros() / 1000 + clocks.maxErrorMillis());
        return TermRules.mayYield(earlier.getRank())
                && !ServiceKeys.isLaterDelegation(earlier.getRank(), later.getRank())
                && dateMillis
                        >= clocks.getTrueExpiryMillis(earlier.expiresAtMillis(), earlier) + clocks.getMaxSkewMillis();
    }

    /** Returns the publish of the highest version below {@code version}. */
    @Nullable
    Operation findPreviousPublish(long version) {
        Map.Entry<Long, List<Operation>> entry = publishesByVersion.higherEntry(version);
        return entry == null ? null : entry.getValue().get(0);
    }

    /** Returns the newest publish that was saved before {@code timeMicros}. */
    @Nullable
    Operation findNewestSave(long timeMicros) {
        return findNewestSave(timeMicros, save -> true);
    }

    @Nullable
    Operation findNewestSave(long timeMicros, Predicate<Operation> filter) {
        return findNewest(
                publish -> !publish.outcome().isFailure() && publish.endMicros() < timeMicros && filter.test(publish));
    }

    /** Like {@link #findNewestSave(long)}, but a version that the seniors hold counts too if the closest group was hostile. */
    @Nullable
    Operation findNewestServedVersion(long timeMicros) {
        return findNewest(publish -> publish.endMicros() < timeMicros
                && (!publish.outcome().isFailure()
                        || (publish.outcome() == Outcome.HELD_BY_SENIORS && hasHostileClosestGroup(publish))));
    }

    private boolean hasHostileClosestGroup(Operation publish) {
        return getNeighborhoods(publish).stream()
                .anyMatch(group -> !group.isBelowOneThird(
                        replica -> replica.isHostile(publish.startMicros(), publish.endMicros()), publish.endMicros()));
    }

    @Nullable
    Operation findNewestConfirmedSave(long timeMicros) {
        return findNewest(publish -> publish.outcome().isConfirmed() && publish.endMicros() < timeMicros);
    }

    /**
     * Returns {@code save} if it is unexpired when {@code lookup} ends, and so is every later save, or else null. A clock error beyond the tolerated one counts only if
     * half of the floodfills share it: the reader's for any result but REJECTED, and that of a later publish for a failure.
     */
    @Nullable
    Operation retainIfLive(@Nullable Operation save, Operation lookup, GroundTruth truth) {
        long cutoffMillis =
                !lookup.isFound() && lookup.outcome() != Outcome.REJECTED && truth.sharesMajorityClockError(lookup)
                        ? Math.max(clocks.getExpiryCutoffMillis(lookup), lookup.getEndWallTimeMillis())
                        : clocks.getExpiryCutoffMillis(lookup);
        if (save == null || save.expiresAtMillis() <= cutoffMillis) {
            return null;
        }
        boolean replacedByExpired = !lookup.isFound()
                && publishesByRank.headMap(save.getRank()).values().stream()
                        .flatMap(List::stream)
                        .anyMatch(newer -> newer.startMicros() <= lookup.endMicros()
                                && !isResumedAfter(save, newer)
                                && clocks.getExpiryMillis(newer) <= cutoffMillis
                                && ((newer.outcome().isSave()
                                                && !clocks.isExpiredAtStart(newer)
                                                && lookup.outcome() != Outcome.REJECTED)
                                        || (!lookup.isAnswer() && truth.sharesMajorityClockError(newer))));
        return replacedByExpired ? null : save;
    }

    /**
     * Returns whether the newest save before the start of {@code lookup}, or a newer version from before its end, is dated beyond the
     * skew in the reader's future, because its publisher shared a clock error with half of the floodfills, or two tolerated errors add up.
     * No reader may accept it.
     */
    boolean isNewestVersionFutureDated(Operation lookup, GroundTruth truth) {
        Operation save = findNewestSave(lookup.startMicros());
        // A save that is itself dated so far ahead may have inherited the date of any earlier version.
        Rank minRank = save == null || truth.isServiceSaveFutureDated(save, lookup) ? Rank.NONE : save.getRank();
        return streamPublishes()
                .filter(publish -> publish.startMicros() <= lookup.endMicros() && !minRank.isAbove(publish.getRank()))
                .anyMatch(publish -> truth.isFutureDated(publish, lookup.getStartWallTimeMillis())
                        || truth.isFutureDatedByToleratedErrors(publish, lookup));
    }

    /** Returns the neighborhood in which a router whose clock shows {@code wallTimeMillis} looks for the key. */
    Neighborhood getNeighborhoodAt(long wallTimeMillis) {
        return getNeighborhood(keySpace.getEpoch(key, wallTimeMillis));
    }

    /** Returns the neighborhoods of all epochs between the start of {@code save} and its record's expiry. */
    List<Neighborhood> getNeighborhoods(Operation save) {
        return getReplicaSetsOfLifetime(save).stream().map(ReplicaSet::closest).toList();
    }

    /** Returns the replicas of all epochs between the start of {@code publish} and its record's expiry. */
    List<ReplicaSet> getReplicaSetsOfLifetime(Operation publish) {
        // A publisher whose system clock is behind signs by the floodfills' time.
        return getReplicaSets(
                Math.max(publish.getStartWallTimeMillis(), publish.startMicros() / 1000), publish.expiresAtMillis());
    }

    Stream<Operation> streamPublishes() {
        return publishesByRank.values().stream().flatMap(List::stream);
    }

    Stream<Operation> streamSaves() {
        return streamPublishes().filter(publish -> !publish.outcome().isFailure());
    }

    /** Returns the replicas of all epochs between two times. */
    List<ReplicaSet> getReplicaSets(long fromMillis, long untilMillis) {
        return LongStream.rangeClosed(keySpace.getEpoch(key, fromMillis), keySpace.getEpoch(key, untilMillis))
                .mapToObj(this::getReplicaSet)
                .toList();
    }

    /** Returns the replicas that {@code lookup} may have asked: two sets if it spans a rotation on its router's clock. */
    List<ReplicaSet> getReplicaSets(Operation lookup) {
        return getReplicaSets(lookup.getStartWallTimeMillis(), lookup.getEndWallTimeMillis());
    }

    private Neighborhood getNeighborhood(long epoch) {
        return getReplicaSet(epoch).closest();
    }

    private ReplicaSet getReplicaSet(long epoch) {
        return replicasByEpoch.computeIfAbsent(epoch, unused -> {
            long position = keySpace.getPosition(key, epoch);
            long retentionMillis = key.kind() == KeyId.Kind.ROUTER
                    ? clocks.maxRetentionMillis()
                    : clocks.serviceLifetimeMillis() + 2 * clocks.maxErrorMillis();
            return new ReplicaSet(
                    floodfills.findNeighborhood(position),
                    seniors.findNeighborhood(position),
                    retentionMillis * 1000,
                    lossMicros -> findGapClosingSaveMicros(epoch, lossMicros));
        });
    }

    /** Replicas acknowledge a service's version only after their catch-up. A router's ends it if it is dated a skew later (R7). */
    private long findGapClosingSaveMicros(long epoch, long lossMicros) {
        long marginMicros = key.kind() == KeyId.Kind.ROUTER
                ? (clocks.maxErrorMillis() + clocks.usualErrorMillis()) * 1000 + FaultInterval.RECOVERY_MICROS
                : 0;
        return streamSaves()
                .filter(save -> save.startMicros() > lossMicros + marginMicros
                        && getNeighborhoods(save).contains(getNeighborhood(epoch)))
                .mapToLong(Operation::endMicros)
                .min()
                .orElse(FaultInterval.NEVER);
    }

    private @Nullable Operation findNewest(Predicate<Operation> predicate) {
        Operation newest = null;
        for (List<Operation> publishes : publishesByRank.values()) {
            for (Operation publish : publishes) {
                if ((newest == null || isResumedAfter(publish, newest)) && predicate.test(publish)) {
                    newest = publish;
                    if (!TermRules.mayYield(newest.getRank())) {
                        return newest;
                    }
                }
            }
        }
        return newest;
    }
}
