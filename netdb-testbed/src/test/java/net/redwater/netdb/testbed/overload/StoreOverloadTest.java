package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.OperationResult.Status;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.LookupQuery;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.overload.LimitedNetwork.Load;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** With 8 floodfills every key has the victim's replicas, which is the most that choosing keys can achieve. */
class StoreOverloadTest {
    private static final int SMALL_RECORD_LIMIT = 200;

    @Test
    void floodOfValidStoresStopsNeitherRepublishingNorLookups() {
        LimitedNetwork fixture = new LimitedNetwork(8);
        ServiceIdentity victim = fixture.publishService();
        fixture.network.advanceTime(540_000);
        StoreFlood flood = new StoreFlood(fixture, Integer.getInteger("netdb.test.hashes_per_milli", 200));
        OperationResults lookups = new OperationResults();
        OperationResults publishes = new OperationResults();
        // The limit allows a store of 1 KB per 1,100 bytes, so this is 10 times the capacity.
        Load attack = new Load(LimitedNetwork.BYTES_PER_SECOND / 110.0, flood::sendStore);
        Load victimLookups = fixture.createLookups(10, () -> victim, lookups);
        // Each new publisher is as urgent as one whose record is due.
        Load republishing = new Load(
                0.2,
                () -> fixture.relays
                        .get(0)
                        .getNode()
                        .createPublisher(victim)
                        .publish(fixture.createBody(), publishes.startOperation(fixture.network)));
        fixture.runLoads(30_000, attack, victimLookups, republishing);
        fixture.network.advanceTime(10_000);
        System.out.printf(
                "price %d bits, %d stores admitted; lookups %s; publishes %s%n",
                flood.highestPriceBits, flood.confirmations.size(), lookups, publishes);

        assertThat(flood.highestPriceBits).isPositive();
        assertThat(publishes.counts).containsOnlyKeys(Status.SAVED);
        assertThat(lookups.counts).containsOnlyKeys(Status.FOUND);
        assertConfirmedRecordsAreHeld(fixture, flood);
    }

    @Test
    void replicasWithoutBandwidthForFloodsConfirmWhatOthersFlood() {
        LimitedNetwork fixture = new LimitedNetwork(8, 64_000, NodeOptions.DEFAULT_MAX_RECORD_COUNT);
        LimitedNetwork.restartRouter(
                fixture.floodfills.get(0), NodeOptions.UNLIMITED_BANDWIDTH, NodeOptions.DEFAULT_MAX_RECORD_COUNT);
        fixture.network.advanceTime(8000);
        StoreFlood stores = new StoreFlood(fixture, 1);

        // An eighth of the floods would take three quarters of a limited uplink. The replies fit its reservation.
        fixture.runLoads(4_000, new Load(50, stores::sendStore));
        fixture.network.advanceTime(2000);

        assertThat(stores.confirmations.values())
                .filteredOn(replicas -> replicas.size() >= 6)
                .hasSizeGreaterThanOrEqualTo(190);
    }

    /** The senders have the bandwidth to upload to every replica, which then sends only its confirmation. */
    @Test
    void storesThatReachEveryReplicaHaveNoPriceBesideLookups() {
        LimitedNetwork fixture = new LimitedNetwork(8);
        List<ServiceIdentity> services =
                Stream.generate(fixture::publishService).limit(10).toList();
        StoreFlood stores = new StoreFlood(fixture, 1);

        // The lookups take half of each uplink, and one copy of each record would take two thirds.
        fixture.runLoads(
                10_000,
                new Load(20, stores::sendStore),
                fixture.createLookups(
                        90, () -> services.get(fixture.random.nextInt(services.size())), new OperationResults()));
        fixture.network.advanceTime(2000);

        assertThat(stores.highestPriceBits).isZero();
        assertThat(stores.confirmations.values()).hasSize(200).allMatch(replicas -> replicas.size() >= 6);
    }

    /** Such a store costs its replica no flood, but the other replicas fetch the record by reconciliation. */
    @Test
    void storesToSingleReplicasAreAdmittedNoFasterThanReconciliationSpreadsThem() {
        LimitedNetwork fixture = new LimitedNetwork(8);
        StoreFlood flood = new StoreFlood(fixture, 1);
        // Each replica is offered half of the stores that its limit allows.
        Load attack = new Load(4 * LimitedNetwork.BYTES_PER_SECOND / 1100.0, () -> flood.sendStore(1));
        fixture.runLoads(60_000, attack);
        List<RoutingKey> confirmedKeys = List.copyOf(flood.confirmations.keySet());

        fixture.runLoads(60_000, attack);

        assertThat(confirmedKeys).hasSizeGreaterThan(300);
        assertThat(fixture.floodfills)
                .allSatisfy(replica ->
                        assertThat(confirmedKeys).allMatch(replica.getNode().getStoredRecords()::containsKey));
    }

    @Test
    void scarceSpaceHasAPriceThatAPublisherPays() {
        LimitedNetwork fixture = new LimitedNetwork(8, NodeOptions.UNLIMITED_BANDWIDTH, SMALL_RECORD_LIMIT);
        StoreFlood flood = fillRecordStores(fixture);
        long unpaidCount = LimitedNetwork.sumCounter(fixture.floodfills, "floodfill_unpaid_stores");

        fixture.publishService();

        assertThat(LimitedNetwork.sumCounter(fixture.floodfills, "floodfill_unpaid_stores"))
                .isGreaterThan(unpaidCount);
        assertConfirmedRecordsAreHeld(fixture, flood);
    }

    @Test
    void restartedReplicaWithAFullStoreAnswersForItsKeysAndTakesTheirUpdates() {
        LimitedNetwork fixture = new LimitedNetwork(8, NodeOptions.UNLIMITED_BANDWIDTH, SMALL_RECORD_LIMIT);
        ServiceIdentity victim = fixture.publishService();
        SimulatedRouter replica = fixture.floodfills.get(0);
        // A publish ends on a quorum, which need not include this replica.
        fixture.network.runUntil(
                () -> replica.getNode().getStoredRecords().containsKey(getRoutingKey(fixture, victim)),
                StoreQuery.ATTEMPT_MILLIS);
        int heldCount = replica.getNode().getStoredRecords().size();
        replica.crash();
        StoreFlood flood = fillRecordStores(fixture);
        LimitedNetwork.restartRouter(replica, NodeOptions.UNLIMITED_BANDWIDTH, heldCount);
        fixture.network.advanceTime(8000);
        OperationResult.Saved saved =
                (OperationResult.Saved) fixture.relays.get(0).publish(victim, fixture.createBody());
        fixture.network.advanceTime(1000);

        assertThat(queryReplica(fixture, replica, getRoutingKey(fixture, victim)))
                .isEqualTo(new DirectoryReply.Answer(saved.record().getStamp(), 0));
        assertThat(queryReplica(fixture, replica, new RoutingKey(1, 2)))
                .isEqualTo(new DirectoryReply.Answer(VersionStamp.NONE, 0));
        assertThat(queryReplica(
                        fixture,
                        replica,
                        flood.confirmations.keySet().iterator().next()))
                .as("reply for a key that its peers hold, which it may have acknowledged before a rollback")
                .isEqualTo(new DirectoryReply.NotReady());
    }

    @Test
    void emptiedReplicaRefusesOnlyTheKeysThatDoNotFit() {
        LimitedNetwork fixture = new LimitedNetwork(8, NodeOptions.UNLIMITED_BANDWIDTH, SMALL_RECORD_LIMIT);
        StoreFlood flood = fillRecordStores(fixture);
        SimulatedRouter replica = fixture.floodfills.get(0);
        replica.eraseDisk();
        LimitedNetwork.restartRouter(replica, NodeOptions.UNLIMITED_BANDWIDTH, 100);
        fixture.network.advanceTime(8000);

        assertThat(replica.getNode().getStoredRecords()).hasSize(100);
        assertThat(queryReplica(fixture, replica, new RoutingKey(1, 2)))
                .isEqualTo(new DirectoryReply.Answer(VersionStamp.NONE, 0));
        assertThat(flood.confirmations.keySet())
                .filteredOn(routingKey -> flood.confirmations.get(routingKey).size() >= 6
                        && !replica.getNode().getStoredRecords().containsKey(routingKey))
                .isNotEmpty()
                .allSatisfy(routingKey -> assertThat(queryReplica(fixture, replica, routingKey))
                        .isEqualTo(new DirectoryReply.NotReady()));
    }

    @Test
    void floodNeedsAFloodfillAsItsSourceAndPaysForSpace() {
        LimitedNetwork fixture = new LimitedNetwork(8, NodeOptions.UNLIMITED_BANDWIDTH, SMALL_RECORD_LIMIT);
        fillRecordStores(fixture);
        byte[] payload = new StoreQuery(new RoutingKey(1, 2), new VersionStamp(3, 4)).encode(RequestType.FLOOD);
        SimulatedRouter replica = fixture.floodfills.get(0);

        assertThat(sendQuery(fixture, fixture.relays.get(0), replica, payload))
                .isEqualTo(new DirectoryReply.NotReady());
        assertThat(sendQuery(fixture, fixture.floodfills.get(1), replica, payload))
                .isInstanceOfSatisfying(
                        DirectoryReply.Busy.class,
                        busy -> assertThat(busy.priceBits()).isPositive());
    }

    @Test
    void storeCostsLessThanTwoRecordsPerReplica() {
        // Up to 1.5 for the store and its flood, and 0.5 for the two queries that announce the write counter.
        assertThat(measureRecordsPerCopy()).isBetween(0.9, 2.0);
    }

    @Test
    @KnownIssue(bug = "270", failure = "bytes per stored copy")
    void storeCostsLessThanOneAndAHalfRecordsPerReplica() {
        assertThat(measureRecordsPerCopy())
                .as("bytes per stored copy, in records")
                .isLessThanOrEqualTo(1.5);
    }

    private static double measureRecordsPerCopy() {
        LimitedNetwork fixture =
                new LimitedNetwork(48, NodeOptions.UNLIMITED_BANDWIDTH, NodeOptions.DEFAULT_MAX_RECORD_COUNT);
        fixture.network.advanceTime(40_000);
        long idleBytes = measureSentBytes(fixture, new Load(0, () -> {}));
        StoreFlood stores = new StoreFlood(fixture, 1);
        long storeBytes = measureSentBytes(fixture, new Load(20, stores::sendStore)) - idleBytes;
        int copyCount =
                stores.confirmations.values().stream().mapToInt(List::size).sum();
        double ratio = (double) storeBytes / copyCount / StoreFlood.RECORD_BYTES;
        System.out.printf(
                "%d stores, %d copies, %d bytes: %.3f x replicas x size%n",
                stores.confirmations.size(), copyCount, storeBytes, ratio);
        return ratio;
    }

    /** Measures one period of reconciliation, on floodfills and on the stores' senders. */
    private static long measureSentBytes(LimitedNetwork fixture, Load load) {
        fixture.resetMeters();
        fixture.runLoads(35_000, load);
        fixture.network.advanceTime(5000);
        return Stream.concat(fixture.floodfills.stream(), fixture.relays.stream())
                .mapToLong(fixture::getSentBytes)
                .sum();
    }

    private static StoreFlood fillRecordStores(LimitedNetwork fixture) {
        StoreFlood flood = new StoreFlood(fixture, 50);
        fixture.runLoads(20_000, new Load(10, flood::sendStore));
        fixture.network.advanceTime(2000);
        return flood;
    }

    private static void assertConfirmedRecordsAreHeld(LimitedNetwork fixture, StoreFlood flood) {
        assertThat(flood.confirmations)
                .isNotEmpty()
                .allSatisfy((routingKey, replicas) -> assertThat(fixture.network.resolveContacts(replicas))
                        .allMatch(
                                replica -> replica.getNode().getStoredRecords().containsKey(routingKey)));
    }

    private static RoutingKey getRoutingKey(LimitedNetwork fixture, ServiceIdentity service) {
        SimulatedNetwork network = fixture.network;
        return network.getDefinition()
                .getRoutingKeyAt(network.getCrypto(), service.address().getKey(), network.getTimeMillis());
    }

    /** Returns the reply, with the time of an answer set to 0. */
    private static DirectoryReply queryReplica(LimitedNetwork fixture, SimulatedRouter replica, RoutingKey routingKey) {
        DirectoryReply reply = sendQuery(
                fixture, fixture.relays.get(0), replica, new LookupQuery(routingKey, VersionStamp.NONE).encode());
        return reply instanceof DirectoryReply.Answer answer
                ? new DirectoryReply.Answer(answer.stamp(), answer.groupMask(), answer.referral(), 0)
                : reply;
    }

    private static DirectoryReply sendQuery(
            LimitedNetwork fixture, SimulatedRouter source, SimulatedRouter replica, byte[] payload) {
        List<Response> responses = new ArrayList<>();
        fixture.getDirectChannel(source)
                .send(Request.createSingle(replica.getContact(), payload, 1000), responses::add);
        fixture.network.runUntil(() -> !responses.isEmpty(), 2000);
        return DirectoryReply.decode(responses.get(0).replies().get(0).payload());
    }
}
