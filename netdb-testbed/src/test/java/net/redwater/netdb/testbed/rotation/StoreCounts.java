package net.redwater.netdb.testbed.rotation;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.simulator.StandInCryptoSuite;

/**
 * Counts the stores of 150,000 services on 2,500 floodfills in each 10 s around midnight. It uses the production code for
 * routing keys and replicas, and sends nothing.
 */
final class StoreCounts {
    static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private static final int SERVICE_COUNT = 150_000;
    private static final int FLOODFILL_COUNT = 2500;
    private static final long MIDNIGHT_MILLIS = 22_000 * DAY_MILLIS;
    private static final long START_MILLIS = MIDNIGHT_MILLIS - 895_000;
    private static final long WINDOW_MILLIS = 10_000;
    private static final int WINDOW_COUNT = 120;
    private static final long END_MILLIS = START_MILLIS + WINDOW_COUNT * WINDOW_MILLIS;
    private static final long REPUBLISH_INTERVAL_MILLIS = 600_000;
    private static final long MAX_CLOCK_OFFSET_MILLIS = 5000;

    /** How records reach the replicas of a new epoch. */
    enum Strategy {
        /** A publish goes to the current epoch only, and each service publishes again at midnight by its clock. */
        REPUBLISH_AT_MIDNIGHT,
        /** A publish goes to every epoch that its lifetime overlaps (R3). */
        OVERLAP
    }

    private final CryptoSuite crypto = new StandInCryptoSuite();
    private final NetworkDefinition network;
    private final FloodfillTable table;
    private final int[] periodicPublishCounts = new int[WINDOW_COUNT];
    private final int[] storeCounts = new int[WINDOW_COUNT];
    private final Map<RecordKey, int[]> storeCountsByFloodfill = new HashMap<>();

    StoreCounts(Strategy strategy, EpochSchedule schedule) {
        RandomGenerator random = new SplittableRandom(1);
        network = new NetworkDefinition(NetworkParameters.createDefault(1), schedule, List.of(), List.of());
        table = FloodfillTable.of(IntStream.range(0, FLOODFILL_COUNT)
                .mapToObj(index -> new Floodfill(
                        Contact.of(RouterIdentity.derive(crypto, generateSeed(random)), Endpoint.ofIpv4(index, 1)),
                        index))
                .toList());
        for (int index = 0; index < SERVICE_COUNT; index++) {
            addService(
                    strategy,
                    ServiceIdentity.derive(crypto, generateSeed(random)),
                    random.nextLong(REPUBLISH_INTERVAL_MILLIS),
                    random.nextLong(-MAX_CLOCK_OFFSET_MILLIS, MAX_CLOCK_OFFSET_MILLIS));
        }
    }

    /** Returns the highest ratio of a window's stores to those that it would have without any rotation. */
    double getPeakRatio() {
        return IntStream.range(0, WINDOW_COUNT)
                .mapToDouble(index -> (double) storeCounts[index] / periodicPublishCounts[index])
                .max()
                .orElseThrow();
    }

    double getPeakStoresPerSecond() {
        return getPeakRate(storeCounts);
    }

    double getBusiestFloodfillStoresPerSecond() {
        return storeCountsByFloodfill.values().stream()
                .mapToDouble(StoreCounts::getPeakRate)
                .max()
                .orElseThrow();
    }

    private void addService(Strategy strategy, ServiceIdentity service, long phaseMillis, long clockOffsetMillis) {
        RecordKey key = service.address().key();
        for (long millis = START_MILLIS + phaseMillis; millis < END_MILLIS; millis += REPUBLISH_INTERVAL_MILLIS) {
            long wallMillis = millis + clockOffsetMillis;
            periodicPublishCounts[getWindowIndex(millis)]++;
            addStores(
                    millis,
                    strategy == Strategy.OVERLAP
                            ? network.getRoutingKeys(
                                    crypto,
                                    SignedRecord.sign(
                                            crypto, network.parameters(), service, wallMillis, wallMillis, new byte[1]))
                            : List.of(network.getRoutingKeyAt(crypto, key, wallMillis)));
        }
        if (strategy == Strategy.REPUBLISH_AT_MIDNIGHT) {
            addStores(
                    MIDNIGHT_MILLIS - clockOffsetMillis,
                    List.of(network.getRoutingKeyAt(crypto, key, MIDNIGHT_MILLIS)));
        }
    }

    private void addStores(long millis, List<RoutingKey> routingKeys) {
        int windowIndex = getWindowIndex(millis);
        storeCounts[windowIndex] += routingKeys.size();
        for (RoutingKey routingKey : routingKeys) {
            for (Contact replica : table.getReplicas(routingKey).getMembers()) {
                storeCountsByFloodfill
                        .computeIfAbsent(replica.routerKey(), unused -> new int[WINDOW_COUNT])[windowIndex]++;
            }
        }
    }

    private static int getWindowIndex(long millis) {
        return (int) ((millis - START_MILLIS) / WINDOW_MILLIS);
    }

    private static double getPeakRate(int[] counts) {
        return IntStream.of(counts).max().orElseThrow() * 1000.0 / WINDOW_MILLIS;
    }

    private static byte[] generateSeed(RandomGenerator random) {
        byte[] seed = new byte[Identity.SEED_BYTES];
        random.nextBytes(seed);
        return seed;
    }
}
