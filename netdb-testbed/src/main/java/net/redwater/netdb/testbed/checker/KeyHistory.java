package net.redwater.netdb.testbed.checker;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import org.jspecify.annotations.Nullable;

/** The publishes of one key, and the floodfills around it in each epoch. */
final class KeyHistory {
    private final KeyId key;
    private final KeySpace keySpace;
    private final FloodfillTrie floodfills;
    private final NavigableMap<Long, Operation> publishesByVersion = new TreeMap<>(Comparator.reverseOrder());
    private final Map<Long, Neighborhood> neighborhoodsByEpoch = new TreeMap<>();

    KeyHistory(KeyId key, KeySpace keySpace, FloodfillTrie floodfills) {
        this.key = key;
        this.keySpace = keySpace;
        this.floodfills = floodfills;
    }

    void addPublish(Operation publish) {
        publishesByVersion.put(publish.version(), publish);
    }

    @Nullable
    Operation findPublish(long version) {
        return publishesByVersion.get(version);
    }

    /** Returns the publish of the highest version below {@code version}. */
    @Nullable
    Operation findPreviousPublish(long version) {
        return findNewest(publish -> publish.version() < version);
    }

    /** Returns the publish of the highest version that was saved before {@code timeMicros}. */
    @Nullable
    Operation findNewestSave(long timeMicros) {
        return findNewestSave(timeMicros, save -> true);
    }

    @Nullable
    Operation findNewestSave(long timeMicros, Predicate<Operation> filter) {
        return findNewest(
                publish -> !publish.outcome().isFailure() && publish.endMicros() < timeMicros && filter.test(publish));
    }

    @Nullable
    Operation findNewestConfirmedSave(long timeMicros) {
        return findNewest(publish -> publish.outcome().isConfirmed() && publish.endMicros() < timeMicros);
    }

    /** Returns the neighborhood in which a router whose clock shows {@code wallTimeMillis} looks for the key. */
    Neighborhood getNeighborhoodAt(long wallTimeMillis) {
        return getNeighborhood(keySpace.getEpoch(key, wallTimeMillis));
    }

    /** Returns the neighborhoods of all epochs between the start of {@code save} and its record's expiry. */
    List<Neighborhood> getNeighborhoods(Operation save) {
        return LongStream.rangeClosed(
                        keySpace.getEpoch(key, save.getStartWallTimeMillis()),
                        keySpace.getEpoch(key, save.expiresAtMillis()))
                .mapToObj(this::getNeighborhood)
                .toList();
    }

    Stream<Operation> streamPublishes() {
        return publishesByVersion.values().stream();
    }

    Stream<Operation> streamSaves() {
        return streamPublishes().filter(publish -> !publish.outcome().isFailure());
    }

    private Neighborhood getNeighborhood(long epoch) {
        return neighborhoodsByEpoch.computeIfAbsent(
                epoch, unused -> floodfills.findNeighborhood(keySpace.getPosition(key, epoch)));
    }

    private @Nullable Operation findNewest(Predicate<Operation> predicate) {
        for (Operation publish : publishesByVersion.values()) {
            if (predicate.test(publish)) {
                return publish;
            }
        }
        return null;
    }
}
