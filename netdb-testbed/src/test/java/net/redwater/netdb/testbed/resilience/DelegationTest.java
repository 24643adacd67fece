package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A service's owner keeps the master key offline, and replaces a stolen delegated key. */
class DelegationTest {
    private static final long DAY_MILLIS = 86_400_000;
    /** By how much a fence outlasts the retention of a record without a term. */
    private static final long FENCE_EXCESS_MILLIS = 720_000;

    private static final OperationResult SUPERSEDED =
            new OperationResult.Rejected(RejectionReason.DELEGATION_SUPERSEDED);

    private Channel thiefChannel;
    private Environment thiefEnvironment;
    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .customizer(new NodeCustomizer() {
                @Override
                public Interceptors createInterceptors(int routerIndex, Environment environment) {
                    return new Interceptors() {
                        @Override
                        public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                            if (routerIndex == 21) {
                                thiefChannel = directChannel;
                                thiefEnvironment = environment;
                            }
                            return pool;
                        }
                    };
                }
            })
            .start();
    private final ServiceIdentity master = network.createService();
    private final SimulatedRouter host = network.getRouter(20);
    private final SimulatedRouter thief = network.getRouter(21);
    private final SimulatedRouter reader = network.getRouter(22);
    private final ServiceRecord record = network.createRecord();

    @Test
    void newerDelegationSupersedesTheHighestVersionOfAStolenOne() {
        ServiceIdentity stolen = delegate(DAY_MILLIS);
        // The thief raises its term as any publisher does that is shown a higher one.
        storeOnAllReplicas(stolen, Rank.MAX_TERM_NUMBER - 1);
        ServiceRecord hostileRecord = network.createRecord();
        assertThat(assertSaved(thief, stolen, hostileRecord).getHeader().rank().termNumber())
                .isEqualTo(Rank.MAX_TERM_NUMBER);
        assertFound(reader, master, hostileRecord);
        assertThat(network.getRouter(23).publish(stolen, record))
                .isEqualTo(new OperationResult.Rejected(RejectionReason.VERSIONS_EXHAUSTED));

        network.advanceTime(1000);
        assertSaved(host, delegate(DAY_MILLIS), record);

        assertThat(thief.publish(stolen, hostileRecord)).isEqualTo(SUPERSEDED);
        assertFound(reader, master, record);
        assertFound(network.getRouter(19), master, record);
    }

    @Test
    void standbyWithNewerDelegationTakesOverAtOnceAndTheOldHostStops() {
        RecordedPublication old =
                RecordedPublication.start(thief, delegate(DAY_MILLIS), network.createRecord(), HostRole.PRIMARY);
        network.advanceTime(10_000);
        RecordedPublication.start(host, delegate(DAY_MILLIS), record, HostRole.STANDBY);
        network.advanceTime(10_000);
        assertFound(reader, master, record);

        network.advanceTime(700_000);
        assertThat(old.results).hasSize(2).endsWith(SUPERSEDED);
    }

    @Test
    void overlappingPublishesOfARetiredKeyAreAllRejected() {
        ServiceIdentity retired = delegate(DAY_MILLIS);
        network.advanceTime(1000);
        assertSaved(host, delegate(DAY_MILLIS), record);

        List<OperationResult> results = new ArrayList<>();
        thief.getPublisher(retired).publish(network.createRecord(), results::add);
        thief.getPublisher(retired).publish(network.createRecord(), results::add);
        network.advanceTime(10_000);
        assertThat(results).containsExactly(SUPERSEDED, SUPERSEDED);
    }

    @Test
    void recordExpiresWithItsDelegation() {
        ServiceIdentity key = delegate(60_000);
        assertThat(assertSaved(host, key, record).getHeader().expiresAtMillis())
                .isEqualTo(key.delegation().getExpiresAtMillis());
        assertFound(reader, master, record);

        network.advanceTime(60_000);
        assertThat(reader.lookup(master.address())).isEqualTo(new OperationResult.NotFound(true));
        assertThat(host.publish(key, record))
                .isEqualTo(new OperationResult.Rejected(RejectionReason.DELEGATION_EXPIRED));
    }

    @Test
    void hostIsWarnedWhenItsRecordReachesTheEndOfTheDelegation() {
        ServiceIdentity key = delegate(700_000);
        RecordedPublication publication = RecordedPublication.start(host, key, record, HostRole.PRIMARY);
        network.advanceTime(500_000);
        assertThat(publication.warnedExpiries).isEmpty();

        network.advanceTime(110_000);
        assertThat(publication.warnedExpiries).containsExactly(key.delegation().getExpiresAtMillis());
    }

    @Test
    void masterKeyWithdrawsADelegatedRecord() {
        assertSaved(thief, delegate(DAY_MILLIS), record);
        assertThat(network.awaitResult(host.getPublisher(master)::withdraw)).isInstanceOf(OperationResult.Saved.class);
        assertThat(reader.lookup(master.address())).isEqualTo(new OperationResult.NotFound(true));
    }

    @Test
    void onlyALaterDelegationUndoesTheMasterKeysWithdrawal() {
        ServiceIdentity used = delegate(DAY_MILLIS);
        assertSaved(thief, used, record);
        network.advanceTime(5000);
        ServiceIdentity unused = delegate(DAY_MILLIS);
        assertThat(network.awaitResult(host.getPublisher(master)::withdraw)).isInstanceOf(OperationResult.Saved.class);

        network.advanceTime(2000);
        assertThat(thief.publish(used, record)).isEqualTo(SUPERSEDED);
        assertThat(thief.publish(unused, record)).isEqualTo(SUPERSEDED);
        assertThat(network.getRouter(23).publish(used, record)).isEqualTo(SUPERSEDED);
        assertThat(reader.lookup(master.address())).isEqualTo(new OperationResult.NotFound(true));

        assertSaved(host, delegate(DAY_MILLIS), record);
        assertFound(reader, master, record);
    }

    @Test
    void withdrawalRetiresADelegationThatNeverPublished() {
        ServiceIdentity stolen = delegate(DAY_MILLIS);
        assertThat(network.awaitResult(host.getPublisher(master)::withdraw)).isInstanceOf(OperationResult.Saved.class);
        ServiceIdentity next = delegate(DAY_MILLIS);

        assertThat(thief.publish(stolen, record)).isEqualTo(SUPERSEDED);
        assertThat(reader.lookup(master.address())).isEqualTo(new OperationResult.NotFound(true));
        assertSaved(network.getRouter(23), master, record);
        assertThat(network.getRouter(19).publish(stolen, record)).isEqualTo(SUPERSEDED);
        ServiceRecord nextRecord = network.createRecord();
        assertSaved(host, next, nextRecord);
        assertFound(reader, master, nextRecord);
    }

    @Test
    void masterKeyContinuesAboveAWithdrawalThatTheNetworkHasDeleted() {
        assertThat(network.awaitResult(host.getPublisher(master)::withdraw)).isInstanceOf(OperationResult.Saved.class);
        host.crash();
        network.advanceTime(1000);
        host.start();
        network.advanceTime(80 * 60_000);
        ServiceIdentity stolen = master.delegate(
                network.getCrypto(),
                Instant.ofEpochMilli(network.getTimeMillis() - DAY_MILLIS),
                Instant.ofEpochMilli(network.getTimeMillis() + DAY_MILLIS));

        assertSaved(host, master, record);
        assertThat(thief.publish(stolen, network.createRecord())).isEqualTo(SUPERSEDED);
        assertFound(reader, master, record);
    }

    @Test
    void anotherRouterResumesAfterAWithdrawalThatAClientAndAReplicaStillHold() {
        assertThat(network.awaitResult(host.getPublisher(master)::withdraw)).isInstanceOf(OperationResult.Saved.class);
        SimulatedRouter replica = network.getClosestReplicas(master.address()).get(0);
        // Its successor keeps a copy for a whole retention, so the network deletes the withdrawal later.
        replica.crash();
        network.advanceTime(600_000);
        assertThat(reader.lookup(master.address())).isEqualTo(new OperationResult.NotFound(true));
        network.advanceTime(500_000);
        assertSaved(network.getRouter(23), master, record);
        assertFound(reader, master, record);

        replica.start();
        network.advanceTime(180_000);
        for (int count = 0; count < 20; count++) {
            assertFound(network.getRouter(19 + count % 4), master, record);
        }
    }

    /** A restart begins a new retention, so the replicas that return hold a higher version than the live record's. */
    @ParameterizedTest(name = "withdrawal: {0}, returning replicas: {1}")
    @CsvSource({"true, 2", "false, 2", "true, 3", "false, 3"})
    void obsoleteVersionOfReturningReplicasNeitherHidesNorReplacesTheMasterKeysRecord(
            boolean isWithdrawal, int returningCount) {
        assertThat(
                        isWithdrawal
                                ? network.awaitResult(host.getPublisher(master)::withdraw)
                                : host.publish(delegate(DAY_MILLIS), network.createRecord()))
                .isInstanceOf(OperationResult.Saved.class);
        assertResumesDespiteReturningReplicas(returningCount, () -> assertSaved(network.getRouter(23), master, record));
    }

    @ParameterizedTest(name = "returning replicas: {0}")
    @ValueSource(ints = {1, 3})
    void obsoleteVersionOfReturningReplicasNeitherHidesNorReplacesItsOwnDelegationsRecord(int returningCount) {
        ServiceIdentity key = delegate(365 * DAY_MILLIS);
        publishAheadOfTheClock(key);

        assertResumesDespiteReturningReplicas(returningCount, () -> storeLowerTerm(key));
    }

    @Test
    void readerOfAnExpiredVersionFindsTheLowerOneThatResumesTheService() {
        ServiceIdentity key = delegate(365 * DAY_MILLIS);
        Rank expiredRank = publishAheadOfTheClock(key);
        network.advanceTime(600_000);
        assertThat(reader.lookup(master.address())).isInstanceOf(OperationResult.Found.class);
        network.advanceTime(700_000);
        assertThat(reader.lookup(master.address())).isInstanceOf(OperationResult.NotFound.class);
        network.advanceTime(300_000);

        assertThat(storeLowerTerm(key).getHeader().rank()).isLessThan(expiredRank);
        assertFound(reader, master, record);
    }

    /** Returns the saved rank. */
    private Rank publishAheadOfTheClock(ServiceIdentity key) {
        storeOnAllReplicas(key, network.getTimeMillis() + DAY_MILLIS);
        return assertSaved(host, key, network.createRecord()).getHeader().rank();
    }

    private void assertResumesDespiteReturningReplicas(int returningCount, Supplier<SignedRecord> resumption) {
        List<SimulatedRouter> replicas = network.getClosestReplicas(master.address());
        List<SimulatedRouter> returning = replicas.subList(0, returningCount);
        returning.forEach(SimulatedRouter::crash);
        network.advanceTime(1_100_000 + FENCE_EXCESS_MILLIS);
        SignedRecord saved = resumption.get();

        returning.forEach(SimulatedRouter::start);
        network.advanceTime(180_000);
        assertFound(reader, master, record);
        for (SimulatedRouter replica : replicas) {
            replica.start();
            network.advanceTime(10_000);
            assertFound(reader, master, record);
        }

        assertThat(replicas)
                .allSatisfy(replica -> assertThat(
                                replica.getNode().getStoredRecords().values())
                        .extracting(SignedRecord::getStamp)
                        .contains(saved.getStamp()));
    }

    private ServiceIdentity delegate(long validityMillis) {
        Instant now = Instant.ofEpochMilli(network.getTimeMillis());
        return master.delegate(network.getCrypto(), now, now.plusMillis(validityMillis));
    }

    private void storeOnAllReplicas(ServiceIdentity key, long termNumber) {
        storeOnAllReplicas(
                key,
                new Rank(key.delegation().getGeneration(), termNumber, 0, 1),
                network.getTimeMillis(),
                new byte[0]);
    }

    /** Stores what a host signs whose claim meets neither the earlier fence nor the retirement. */
    private SignedRecord storeLowerTerm(ServiceIdentity key) {
        long nowMillis = network.getTimeMillis();
        return storeOnAllReplicas(
                key,
                new Rank(key.delegation().getGeneration(), nowMillis, 0, 1),
                nowMillis,
                BodyCodec.encode(thiefEnvironment, key, record));
    }

    private SignedRecord storeOnAllReplicas(ServiceIdentity key, Rank rank, long publishTimeMillis, byte[] body) {
        NetworkDefinition definition = network.getDefinition();
        SignedRecord signed = SignedRecord.sign(
                network.getCrypto(), definition.parameters(), key, rank, false, publishTimeMillis, 0, body);
        for (RoutingKey routingKey : definition.getRoutingKeys(network.getCrypto(), signed)) {
            List<Request.Target> targets = Request.Target.createAll(
                    FloodfillTable.of(definition.founders())
                            .getReplicas(routingKey)
                            .getMembers(),
                    new StoreQuery(routingKey, signed.getStamp()).encode(RequestType.STORE));
            thiefChannel.send(
                    new Request(targets, List.of(), 1, signed.getBytes(), true, Request.MAX_TIMEOUT_MILLIS),
                    response -> {});
        }
        network.advanceTime(3000);
        return signed;
    }
}
