package net.redwater.netdb.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A former last relay keeps the queries that it was given, and tries to watch the record change (R13). */
class ReplayTest {
    private static final long SKEW_MILLIS = ExchangeNetwork.PARAMETERS.maxClockSkewMillis();

    private final ExchangeNetwork network = new ExchangeNetwork(1);
    private final ExchangeNetwork.Peer floodfill = network.floodfills.get(0);
    private final Request request = Request.createSingle(floodfill.getContact(), ExchangeNetwork.PAYLOAD, 100);
    private final RequestSealer sealer = network.origin.exchange().createSealer();
    private final FanOutPlan plan = sealer.sealRequest(request).getPlan();
    private int handledCount;
    private int lastQueryId;

    @BeforeEach
    void countQueries() {
        network.setHandler(1, query -> {
            handledCount++;
            query.reply(new byte[0], network.generateBytes(handledCount));
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3_000, 50_000, 200_000, 3_600_000})
    void answeredQueryIsNotAnsweredAgainUnderAnyIdOrSource(long delayMillis) {
        assertThat(isAnswered(plan)).isTrue();
        network.scheduler.advanceTime(delayMillis);

        assertThat(isAnswered(plan)).isFalse();
        assertThat(handledCount).isEqualTo(1);
    }

    @Test
    void withheldQueryExpires() {
        network.scheduler.advanceTime(SKEW_MILLIS + ReplayGuard.MAX_TRANSIT_MILLIS + 1);

        assertThat(isAnswered(plan)).isFalse();
        assertThat(isAnswered(sealer.sealRequest(request).getPlan())).isTrue();
    }

    @Test
    void restartedFloodfillAnswersOnlyQueriesThatAreNewerThanItsStart() {
        assertThat(isAnswered(plan)).isTrue();

        network.restartFloodfill(0);
        countQueries();
        assertThat(isAnswered(plan)).isFalse();
        network.scheduler.advanceTime(ExchangeNetwork.START_MILLIS);

        assertThat(isAnswered(plan)).isFalse();
        assertThat(isAnswered(sealer.sealRequest(request).getPlan())).isTrue();
    }

    @Test
    void firstProcessOfAFloodfillAnswersAQueryThatIsDatedBeforeItsStartOnce() {
        network.restartFloodfill(0);
        network.floodfills.get(0).exchange().recordFirstStart();
        countQueries();

        assertThat(isAnswered(plan)).isTrue();
        assertThat(isAnswered(plan)).isFalse();
    }

    @Test
    void relayCannotChangeTheTimeOrTheExpiryOfAQuery() {
        QueryDatagram query = plan.createQuery(0, 1, 0, AddressTokens.NONE, null);
        for (int bit = 0; bit < Long.SIZE; bit++) {
            network.sendDatagram(
                    network.relay.getEndpoint(),
                    floodfill.getEndpoint(),
                    new QueryDatagram(
                                    bit,
                                    query.ephemeralKey(),
                                    query.priority(),
                                    0,
                                    query.nonce() ^ (1L << bit),
                                    AddressTokens.NONE,
                                    query.maskedSecret(),
                                    query.sealedPayload(),
                                    null)
                            .encode());
        }

        assertThat(handledCount).isZero();
        assertThat(isAnswered(plan)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void queryIsAnsweredAtTheLargestToleratedSkew(int sign) {
        network.scheduler.advanceTime(SKEW_MILLIS);
        network.origin.host().setClockOffsetMillis(sign * SKEW_MILLIS);

        assertThat(network.sendRelayed(request).replies()).hasSize(1);
    }

    @Test
    void queryThatIsDatedTwoSkewsAheadIsAnsweredOnce() {
        network.origin.host().setClockOffsetMillis(2 * SKEW_MILLIS);
        FanOutPlan futurePlan = sealer.sealRequest(request).getPlan();

        assertThat(isAnswered(futurePlan)).isTrue();
        for (int index = 0; index < 30; index++) {
            network.scheduler.advanceTime(10_000);
            assertThat(isAnswered(futurePlan)).isFalse();
        }
    }

    @Test
    void sealerRecoversWhenItsClockIsSetBack() {
        network.origin.host().setClockOffsetMillis(7_200_000);
        assertThat(isAnswered(sealer.sealRequest(request).getPlan())).isFalse();
        network.origin.host().setClockOffsetMillis(0);

        assertThat(isAnswered(sealer.sealRequest(request).getPlan())).isTrue();
    }

    @Test
    void floodOfQueriesMakesTheGuardForgetNone() {
        ReplayGuard guard = new ReplayGuard(network.scheduler, network.scheduler::getWallTimeMillis, SKEW_MILLIS);
        SplittableRandom random = new SplittableRandom(1);
        long[] early = random.longs(1000).toArray();
        assertThat(LongStream.of(early)).allMatch(guard::addFingerprint);

        long admittedCount =
                random.longs(6_000_000).filter(guard::addFingerprint).count();
        assertThat(admittedCount).isGreaterThan(5_990_000);
        assertThat(LongStream.of(early)).noneMatch(guard::addFingerprint);
    }

    /** Bug 780. A guard for 20,000 queries has over ten small filters, and the false positives of all of them add up. */
    @Test
    void smallFiltersDropFewerThanTenNewQueriesInAMillion() {
        SplittableRandom random = new SplittableRandom(1);
        long droppedCount = 0;
        for (int guardIndex = 0; guardIndex < 100; guardIndex++) {
            ReplayGuard guard = new ReplayGuard(network.scheduler, network.scheduler::getWallTimeMillis, SKEW_MILLIS);
            droppedCount += random.longs(20_000)
                    .filter(fingerprint -> !guard.addFingerprint(fingerprint))
                    .count();
        }

        assertThat(droppedCount).as("false positives in 2,000,000 queries").isLessThan(20);
    }

    @Test
    void floodFromOneSourceIsRefusedAndOtherSourcesAreAnswered() {
        Endpoint floodSource = Endpoint.ofIpv4(0x0a7f0001, 1);
        int floodSeconds = 4;
        List<Endpoint> answeredSources = new ArrayList<>();
        network.setHandler(1, query -> answeredSources.add(query.getSource()));
        for (int millis = 1; millis <= 1000 * floodSeconds; millis++) {
            for (int count = 0; count < 60; count++) {
                deliverNewQuery(floodSource);
            }
            if (millis % 100 == 0) {
                deliverNewQuery(Endpoint.ofIpv4(0x0a7e0000 + millis, 1));
            }
            network.scheduler.advanceTime(1);
        }

        assertThat(answeredSources.stream().filter(source -> !source.equals(floodSource)))
                .hasSize(10 * floodSeconds);
        assertThat(answeredSources.size())
                .isBetween(
                        ReplayGuard.MAX_QUERIES_PER_SECOND * (floodSeconds - 1),
                        ReplayGuard.MAX_QUERIES_PER_SECOND * (floodSeconds + 1));
    }

    private void deliverNewQuery(Endpoint source) {
        QueryDatagram query =
                sealer.sealRequest(request).getPlan().createQuery(0, ++lastQueryId, 0, AddressTokens.NONE, null);
        floodfill.exchange().handleDatagram(source, DatagramType.QUERY, query.encode());
    }

    private boolean isAnswered(FanOutPlan sealedPlan) {
        Endpoint source = network.links.addHost().getEndpoint();
        byte[] query = sealedPlan
                .createQuery(0, ++lastQueryId, 0, AddressTokens.NONE, null)
                .encode();
        network.sendDatagram(source, floodfill.getEndpoint(), query);
        return network.countBytesTo(source) > 0;
    }
}
