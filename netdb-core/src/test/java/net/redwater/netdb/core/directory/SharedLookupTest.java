package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;

/** Calls of one identity for one key share operations, but only such that start after the call (R10). */
class SharedLookupTest {
    private final DirectoryFixture fixture = new DirectoryFixture(8);
    private final DirectoryClient client = fixture.clientRouter.factory.createClient("reader", fixture.clientRouter);
    private final List<OperationResult> results = new ArrayList<>();
    private final List<IncomingRequest> heldQueries = new ArrayList<>();

    @Test
    void burstOfCallsForOneKeyTakesThreeOperations() {
        fixture.publish(1);
        AtomicInteger queryCount = new AtomicInteger();
        fixture.getClosest()
                .forEach(router -> router.handlerOverrides.put(RequestType.LOOKUP, request -> {
                    queryCount.incrementAndGet();
                    router.server.handleRequest(request);
                }));

        IntStream.range(0, 1000).forEach(index -> startLookup());
        fixture.advanceTime(500);

        assertThat(results).hasSize(1000).hasOnlyElementsOfType(OperationResult.Found.class);
        assertThat(queryCount.get()).isBetween(3 * 5, 3 * 8);
    }

    @Test
    void callAfterASaveDoesNotGetTheAnswerOfAnEarlierOperation() {
        SignedRecord older = ((OperationResult.Saved) fixture.publish(1)).record();
        holdQueries();
        startLookup();
        startLookup();
        fixture.publish(2);
        fixture.getClosest().forEach(router -> router.handlerOverrides.clear());
        startLookup();

        heldQueries.forEach(query -> query.reply(
                new DirectoryReply.Answer(older.getStamp(), fixture.getWallMillis()).encode(), older.getBytes()));
        fixture.advanceTime(2000);

        assertThat(results)
                .extracting(result -> ((OperationResult.Found) result).body())
                .containsExactly(TestRecords.createBody(1), TestRecords.createBody(1), TestRecords.createBody(2));
    }

    @Test
    void everyWaitingCallEndsAtItsDeadline() {
        holdQueries();
        List<Long> durationsMillis = new ArrayList<>();
        for (int index = 0; index < 30; index++) {
            long startMillis = fixture.network.getScheduler().getMonotonicMillis();
            client.lookup(
                    fixture.records.service.address(),
                    result -> durationsMillis.add(fixture.network.getScheduler().getMonotonicMillis() - startMillis));
            fixture.advanceTime(100);
        }
        fixture.advanceTime(10_000);

        assertThat(durationsMillis).hasSize(30).containsOnly(9300L);
    }

    @Test
    void callThatSharesAnOperationIsAnsweredAfterThatHasTimedOut() {
        fixture.publish(1);
        holdQueries();
        IntStream.range(0, 3).forEach(index -> startLookup());
        fixture.advanceTime(900);
        startLookup();
        fixture.advanceTime(8399);

        fixture.getClosest().forEach(router -> router.handlerOverrides.remove(RequestType.LOOKUP));
        fixture.advanceTime(900);

        assertThat(results).hasSize(4).last().isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void callDelayOfTheHostCountsTowardTheTimeoutsOfLookupsAndPublishes() {
        fixture.network.getScheduler().setCallDelayMillis(1200);
        holdQueries();
        fixture.getClosest().forEach(router -> router.handlerOverrides.put(RequestType.STORE, heldQueries::add));

        startLookup();
        fixture.advanceTime(8099);
        assertThat(results).isEmpty();
        fixture.advanceTime(1);
        assertThat(results).hasSize(1);

        long startMillis = fixture.network.getScheduler().getMonotonicMillis();
        assertThat(fixture.publish(1).getServedRecord()).isNull();
        assertThat(fixture.network.getScheduler().getMonotonicMillis() - startMillis)
                .isEqualTo(8100);
    }

    @Test
    void cancelledCallDoesNotEndTheOthersOfItsOperation() {
        fixture.publish(1);
        List<Cancellable> calls = Stream.generate(this::startLookup).limit(5).toList();

        calls.get(2).cancel();
        calls.get(4).cancel();
        fixture.advanceTime(500);

        assertThat(results).hasSize(3).hasOnlyElementsOfType(OperationResult.Found.class);
    }

    private Cancellable startLookup() {
        return client.lookup(fixture.records.service.address(), results::add);
    }

    private void holdQueries() {
        fixture.getClosest().forEach(router -> router.handlerOverrides.put(RequestType.LOOKUP, heldQueries::add));
    }
}
