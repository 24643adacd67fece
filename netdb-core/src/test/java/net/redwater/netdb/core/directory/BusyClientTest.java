package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.core.wire.UnsupportedMessageException;
import org.junit.jupiter.api.Test;

class BusyClientTest {
    private final DirectoryFixture fixture = new DirectoryFixture(8);

    @Test
    void unauthenticatedRefusalsOfTheHoldersGiveBusyAndNotAbsence() {
        fixture.publish(1);
        List<DirectoryFixture.Router> closest = fixture.getClosest();
        closest.subList(0, 3)
                .forEach(router -> router.handlerOverrides.put(
                        RequestType.LOOKUP,
                        request -> request.reply(
                                new DirectoryReply.Answer(VersionStamp.NONE, fixture.getWallMillis()).encode(), null)));
        closest.subList(3, 8).forEach(router -> router.refuseOneQueryAndStop(fixture.clientRouter));

        assertThat(fixture.lookup()).isEqualTo(new OperationResult.Busy(700));
    }

    @Test
    void refusedLookupsWaitUntilTheDeadlineWithFewerAttemptsThanCalls() {
        List<IncomingRequest> queries = recordAndRefuseLookups(fixture.getClosest());
        DirectoryClient client = fixture.clientRouter.factory.createClient("heavy", fixture.clientRouter);
        List<OperationResult> results = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            client.lookup(fixture.records.service.address(), results::add);
            fixture.advanceTime(10);
        }
        fixture.advanceTime(8000);
        assertThat(results).isEmpty();
        fixture.advanceTime(1500);

        assertThat(results).hasSize(100).containsOnly(new OperationResult.Busy(500));
        assertThat(queries.size() / 8).as("attempts").isBetween(10, 60);
        queries.clear();
        fixture.lookup();
        assertThat(queries.size() / 8).as("attempts of another identity").isGreaterThan(10);
    }

    /** Lookups of different keys share no attempts, so only the congestion window bounds them. */
    @Test
    void refusedLookupsOfDifferentKeysMakeBoundedAttempts() {
        List<IncomingRequest> queries = recordAndRefuseLookups(fixture.floodfills.values());
        DirectoryClient client = fixture.clientRouter.factory.createClient("heavy", fixture.clientRouter);
        List<OperationResult> results = new ArrayList<>();

        for (int index = 0; index < 100; index++) {
            client.lookup(new TestRecords("service " + index).service.address(), results::add);
            fixture.advanceTime(10);
        }
        fixture.advanceTime(9500);

        assertThat(results).hasSize(100).hasOnlyElementsOfType(OperationResult.Busy.class);
        assertThat(queries.size() / 8).as("attempts").isLessThanOrEqualTo(121);
    }

    @Test
    void unsupportedLookupsAreNotBusyAndDelayNoOtherLookup() {
        List<IncomingRequest> queries = new ArrayList<>();
        fixture.floodfills
                .values()
                .forEach(router -> router.handlerOverrides.put(RequestType.LOOKUP, request -> {
                    queries.add(request);
                    throw new UnsupportedMessageException("retired request");
                }));
        DirectoryClient client = fixture.clientRouter.factory.createClient("old", fixture.clientRouter);
        List<OperationResult> results = new ArrayList<>();

        for (int index = 0; index < 100; index++) {
            client.lookup(new TestRecords("service " + index).service.address(), results::add);
            fixture.advanceTime(10);
        }
        fixture.advanceTime(500);
        long queriedKeyCount = queries.stream()
                .map(query -> LookupQuery.decode(query.getPayload()).routingKey())
                .distinct()
                .count();
        fixture.advanceTime(10_000);

        assertThat(queriedKeyCount).as("keys with an attempt").isEqualTo(100);
        assertThat(results).hasSize(100).hasOnlyElementsOfType(OperationResult.Unavailable.class);
    }

    @Test
    void overlappingLookupsOfAKeyWhoseReplicasAreDownAreNotBusy() {
        fixture.floodfills.values().forEach(router -> router.handlerOverrides.put(RequestType.LOOKUP, request -> {}));
        DirectoryClient client = fixture.clientRouter.factory.createClient("reader", fixture.clientRouter);
        List<OperationResult> results = new ArrayList<>();

        for (int index = 0; index < 5; index++) {
            client.lookup(fixture.records.service.address(), results::add);
            fixture.advanceTime(100);
        }
        fixture.advanceTime(10_000);

        assertThat(results).hasSize(5).hasOnlyElementsOfType(OperationResult.Unavailable.class);
    }

    @Test
    void burstOfLookupsThatOneTunnelRefusesSucceedsThroughAnother() {
        fixture.publish(1);
        DirectoryClient client = fixture.clientRouter.factory.createClient("burst", fixture.clientRouter);
        List<OperationResult> results = new ArrayList<>();

        fixture.tunnelsRefusing.set(true);
        for (int index = 0; index < 200; index++) {
            client.lookup(fixture.records.service.address(), results::add);
        }
        fixture.tunnelsRefusing.set(false);
        fixture.advanceTime(10_000);

        assertThat(results).hasSize(200).hasOnlyElementsOfType(OperationResult.Found.class);
    }

    @Test
    void lookupSucceedsIfTheReplicasBecomeReadyOneAttemptBeforeItsDeadline() {
        fixture.publish(1);
        for (int index = 0; index < 10; index++) {
            fixture.getClosest()
                    .forEach(router -> router.handlerOverrides.put(
                            RequestType.LOOKUP, request -> request.refuse(new DirectoryReply.NotReady().encode())));
            fixture.network
                    .getScheduler()
                    .schedule(8_500, () -> fixture.getClosest().forEach(router -> router.handlerOverrides.clear()));

            assertThat(fixture.lookup()).isInstanceOf(OperationResult.Found.class);
        }
    }

    @Test
    void silentReplicasAreNotAskedByEveryAttempt() {
        List<IncomingRequest> queries = new ArrayList<>();
        fixture.getClosest().forEach(router -> router.handlerOverrides.put(RequestType.LOOKUP, queries::add));

        assertThat(fixture.lookup()).isInstanceOf(OperationResult.Unavailable.class);
        assertThat(queries.size() / 8).as("attempts").isBetween(3, 9);
    }

    @Test
    void publisherPaysThePriceOfAQuorumAndNotThatOfTwoHostileReplicas() {
        List<Integer> paidBits = new ArrayList<>();
        List<DirectoryFixture.Router> closest = fixture.getClosest();
        for (DirectoryFixture.Router router : closest) {
            int priceBits = closest.indexOf(router) >= 6 ? ProofOfWork.MAX_BITS : 10;
            router.handlerOverrides.put(RequestType.STORE, request -> {
                int bits = ProofOfWork.countBits(fixture.records.crypto, StoreQuery.decode(request.getPayload()));
                paidBits.add(bits);
                if (bits < priceBits) {
                    request.refuse(new DirectoryReply.Busy(2000, priceBits, false).encode());
                } else {
                    router.server.handleRequest(request);
                }
            });
        }

        assertThat(fixture.publish(1)).isInstanceOf(OperationResult.Saved.class);
        assertThat(Collections.max(paidBits)).isBetween(11, 20);
    }

    @Test
    void publisherOvertakesAPriceThatRisesWithEachAttempt() {
        List<IncomingRequest> refusedQueries = new ArrayList<>();
        for (DirectoryFixture.Router router : fixture.getClosest()) {
            AtomicInteger priceBits = new AtomicInteger(2);
            router.handlerOverrides.put(RequestType.STORE, request -> {
                StoreQuery query = StoreQuery.decode(request.getPayload());
                int paidBits = ProofOfWork.countBits(fixture.records.crypto, query);
                if (!query.isClaim() && paidBits < priceBits.getAndUpdate(bits -> Math.max(bits, paidBits + 1)) + 4) {
                    refusedQueries.add(request);
                    request.refuse(new DirectoryReply.Busy(2000, priceBits.get(), false).encode());
                } else {
                    router.server.handleRequest(request);
                }
            });
        }

        assertThat(fixture.publish(1)).isInstanceOf(OperationResult.Saved.class);
        assertThat(refusedQueries.size() / 8).as("refused attempts").isLessThanOrEqualTo(3);
    }

    @Test
    void publisherOvertakesARisingSpacePriceWithItsFirstSolution() {
        List<IncomingRequest> refusedQueries = new ArrayList<>();
        for (DirectoryFixture.Router router : fixture.getClosest()) {
            router.handlerOverrides.put(RequestType.STORE, request -> {
                int paidBits = ProofOfWork.countBits(fixture.records.crypto, StoreQuery.decode(request.getPayload()));
                if (paidBits >= 16) {
                    router.server.handleRequest(request);
                    return;
                }
                if (paidBits > 0) {
                    refusedQueries.add(request);
                }
                request.refuse(new DirectoryReply.Busy(2000, paidBits == 0 ? 8 : 16, true).encode());
            });
        }

        assertThat(fixture.publish(1)).isInstanceOf(OperationResult.Saved.class);
        assertThat(refusedQueries).as("refused queries with a proof of work").isEmpty();
    }

    @Test
    void workCountsForOneRoutingKeyAndOneVersionOnly() {
        CryptoSuite crypto = fixture.records.crypto;
        VersionStamp stamp = new VersionStamp(1, 2);
        ProofOfWork work = new ProofOfWork(crypto, fixture.routingKey, stamp);
        long nonce = LongStream.iterate(1, value -> value + 1)
                .filter(value -> work.countBits(value) >= 14)
                .findFirst()
                .orElseThrow();
        RoutingKey nextEpochKey = fixture.definition.getRoutingKey(
                crypto, fixture.records.service.address().key(), 1);

        assertThat(ProofOfWork.countBits(crypto, new StoreQuery(nextEpochKey, stamp, nonce)))
                .isLessThan(14);
        assertThat(ProofOfWork.countBits(crypto, new StoreQuery(fixture.routingKey, new VersionStamp(1, 3), nonce)))
                .isLessThan(14);
    }

    private static List<IncomingRequest> recordAndRefuseLookups(Collection<DirectoryFixture.Router> replicas) {
        List<IncomingRequest> queries = new ArrayList<>();
        replicas.forEach(router -> router.handlerOverrides.put(RequestType.LOOKUP, request -> {
            queries.add(request);
            request.refuse(new DirectoryReply.Busy(500).encode());
        }));
        return queries;
    }
}
