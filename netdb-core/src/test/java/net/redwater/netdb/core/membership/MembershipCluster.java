package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.TestHost;
import net.redwater.netdb.core.wire.Endpoint;

/** Founders, of which the first three are the seeds, and any later routers, on links of 20 to 200 ms round trip. */
final class MembershipCluster {
    static final long PROBATION_MILLIS = 150_000;
    static final long ESTABLISHMENT_MILLIS = PROBATION_MILLIS + 15_000;
    static final long RETURN_MILLIS =
            SlotSchedule.GOSSIP_MILLIS + SlotSchedule.LISTING_LEAD_MILLIS + SlotSchedule.SLOT_MILLIS;
    static final long LIFETIME_MILLIS = 300_000;
    static final NetworkParameters PARAMETERS =
            new NetworkParameters(7, PROBATION_MILLIS, LIFETIME_MILLIS, LIFETIME_MILLIS, 40_000, true);

    static final long LOSS_TIMEOUT_MILLIS = PARAMETERS.getRetentionMillis(RecordType.SERVICE) + 180_000;

    /** {@code -Dmembership.seed=N} runs the tests with other identities, samples and losses. */
    private static final long SEED = Long.getLong("membership.seed", 1);

    private final InMemoryNetwork network;
    private final SplittableRandom random;
    private final MembershipCache cache = new MembershipCache();
    private final List<MembershipRouter> routers = new ArrayList<>();
    private NetworkDefinition definition;

    /** Creates the founders without starting them. */
    MembershipCluster(int founderCount) {
        this(founderCount, PARAMETERS);
    }

    MembershipCluster(int founderCount, NetworkParameters parameters) {
        network = new InMemoryNetwork(SEED, new FastCryptoSuite());
        random = new SplittableRandom(~SEED);
        network.setDelayFunction(datagram -> 10
                + Math.floorMod(
                        datagram.source().addressLow() * datagram.destination().addressLow(), 91));
        List<Floodfill> founders = new ArrayList<>();
        for (int index = 0; index < founderCount; index++) {
            long ageMillis = Duration.ofDays(random.nextInt(1, 365)).toMillis();
            founders.add(new Floodfill(addRouter().getContact(), getWallMillis() - ageMillis));
        }
        List<Contact> seeds = founders.stream().limit(3).map(Floodfill::contact).toList();
        definition = new NetworkDefinition(parameters, (key, wallTimeMillis) -> 0, founders, seeds);
    }

    /** Returns a cluster whose founders, followed by {@code plainRouterCount} other routers, are all ready. */
    static MembershipCluster start(int founderCount, int plainRouterCount) {
        MembershipCluster cluster = new MembershipCluster(founderCount);
        IntStream.range(0, plainRouterCount).forEach(index -> cluster.addRouter());
        cluster.routers.forEach(MembershipRouter::start);
        cluster.waitUntilAll(MembershipRouter::isOperational, 2000);
        return cluster;
    }

    /** Starts {@code floodfills} with an imported table that lists them all, and returns it. */
    static FloodfillTable startAsTable(List<MembershipRouter> floodfills) {
        FloodfillTable table = FloodfillTable.of(floodfills.stream()
                .map(router -> new Floodfill(router.getContact(), 0))
                .toList());
        floodfills.forEach(router -> router.start(membership -> membership.importTable(table, true)));
        return table;
    }

    MembershipRouter addRouter() {
        return addRouter(network.addHost());
    }

    MembershipRouter addRouter(TestHost host) {
        MembershipRouter router = new MembershipRouter(this, host);
        routers.add(router);
        return router;
    }

    RouterIdentity createIdentity() {
        byte[] seed = new byte[CryptoSuite.KEY_BYTES];
        random.nextBytes(seed);
        return RouterIdentity.derive(network.getCrypto(), seed);
    }

    /** Returns {@code count} floodfills at addresses that no host has. */
    List<Floodfill> createUnreachableFloodfills(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Floodfill(Contact.of(createIdentity(), Endpoint.ofIpv4(index, 1)), index))
                .toList();
    }

    MembershipRouter getRouter(int index) {
        return routers.get(index);
    }

    List<MembershipRouter> getRouters(int startIndex, int endIndex) {
        return List.copyOf(routers.subList(startIndex, endIndex));
    }

    List<MembershipRouter> getRunningRouters() {
        return routers.stream().filter(MembershipRouter::isRunning).toList();
    }

    static Set<Endpoint> getEndpoints(List<MembershipRouter> routers) {
        return routers.stream().map(router -> router.getHost().getEndpoint()).collect(Collectors.toSet());
    }

    void partition(List<MembershipRouter> side) {
        Set<Endpoint> endpoints = getEndpoints(side);
        network.setFilter(
                datagram -> endpoints.contains(datagram.source()) == endpoints.contains(datagram.destination()));
    }

    /** Makes every router ignore the requests of {@code type} from {@code senders}, until its handler is restored. */
    void dropRequests(MembershipMessage type, List<MembershipRouter> senders) {
        Set<Endpoint> endpoints = getEndpoints(senders);
        routers.forEach(router -> router.overrideHandler(
                request -> {
                    if (!endpoints.contains(request.getSource())) {
                        router.getMembership().handleRequest(request);
                    }
                },
                type));
    }

    /** Adds a recovery to the network file, which a router reads at its next start. */
    void declareSurvivors(List<MembershipRouter> survivors) {
        declareSurvivors(survivors, getWallMillis());
    }

    void declareSurvivors(List<MembershipRouter> survivors, long timeMillis) {
        Set<RecordKey> keys =
                survivors.stream().map(router -> router.getIdentity().key()).collect(Collectors.toSet());
        definition = new NetworkDefinition(
                PARAMETERS,
                definition.epochSchedule(),
                definition.founders(),
                definition.seeds(),
                new NetworkRecovery(timeMillis, keys));
    }

    void removeRecovery() {
        definition = new NetworkDefinition(
                PARAMETERS, definition.epochSchedule(), definition.founders(), definition.seeds());
    }

    void replaceSeeds(List<MembershipRouter> seeds) {
        definition = definition.withSeeds(
                seeds.stream().map(MembershipRouter::getContact).toList());
    }

    void healPartition() {
        network.setFilter(datagram -> true);
    }

    void advanceTime(long durationMillis) {
        network.getCapturedDatagrams().clear();
        network.getScheduler().advanceTime(durationMillis);
    }

    /** Asserts {@code invariant} for every running router once a second. */
    void assertThroughout(long durationMillis, Consumer<MembershipRouter> invariant) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 1000) {
            advanceTime(1000);
            getRunningRouters().forEach(invariant);
        }
    }

    /** Asserts once a second that every running floodfill that serves is in a write table of each publisher. */
    void assertServingFloodfillsAreListed(long durationMillis) {
        assertServingFloodfillsAreListed(durationMillis, getRunningRouters());
    }

    void assertServingFloodfillsAreListed(long durationMillis, List<MembershipRouter> replicas) {
        assertServingFloodfillsAreListed(durationMillis, replicas, router -> true);
    }

    void assertServingFloodfillsAreListed(
            long durationMillis, List<MembershipRouter> replicas, Predicate<MembershipRouter> isPublisher) {
        assertThroughout(durationMillis, publisher -> {
            for (MembershipRouter replica : replicas) {
                if (isPublisher.test(publisher) && publisher.getMembership().isWritable() && replica.isServing()) {
                    assertThat(publisher.getMembership().getWriteTables())
                            .as(
                                    "write tables that list a serving floodfill: router %d on router %d at %d ms",
                                    routers.indexOf(replica), routers.indexOf(publisher), getWallMillis())
                            .anyMatch(table ->
                                    table.contains(replica.getIdentity().key()));
                }
            }
        });
    }

    void waitUntil(BooleanSupplier condition, long timeoutMillis) {
        for (long elapsedMillis = 0; !condition.getAsBoolean(); elapsedMillis += 50) {
            assertThat(elapsedMillis).as("milliseconds waited").isLessThan(timeoutMillis);
            advanceTime(50);
        }
    }

    void waitUntilAll(Predicate<MembershipRouter> condition, long timeoutMillis) {
        waitUntil(() -> getRunningRouters().stream().allMatch(condition), timeoutMillis);
    }

    /** Runs {@code wait}, and returns the virtual time that it took. */
    long measureMillis(Runnable wait) {
        long startMillis = network.getScheduler().getMonotonicMillis();
        wait.run();
        return network.getScheduler().getMonotonicMillis() - startMillis;
    }

    /** Waits until every running router is operational and has the same table of {@code floodfillCount} members. */
    void waitForAgreement(int floodfillCount, long timeoutMillis) {
        MembershipRouter reference = getRunningRouters().get(0);
        waitUntilAll(
                router -> router.isOperational()
                        && router.getFloodfills().size() == floodfillCount
                        && router.getFloodfills().equals(reference.getFloodfills()),
                timeoutMillis);
    }

    long getWallMillis() {
        return network.getScheduler().getWallTimeMillis();
    }

    InMemoryNetwork getNetwork() {
        return network;
    }

    NetworkDefinition getDefinition() {
        return definition;
    }

    MembershipCache getCache() {
        return cache;
    }
}
