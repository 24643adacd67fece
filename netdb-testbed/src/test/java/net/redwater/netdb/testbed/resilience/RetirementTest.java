package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retired key stays retired for new clients after the owner's last record has been deleted. */
class RetirementTest {
    private static final int FLOODFILL_COUNT = 40;
    private static final long ROTATION_MILLIS = 120_000;

    /** The retention of 40 s and a sweep. */
    private static final long DELETION_MILLIS = 75_000;

    private final Map<Integer, Environment> environments = new HashMap<>();
    private final Map<Integer, SignedRecord> servedRecordsByIndex = new HashMap<>();
    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(20)
            .parameters(new NetworkParameters(1, 60_000, 30_000, 3_600_000, 5000, false))
            .epochSchedule(new EpochSchedule.Periodic(ROTATION_MILLIS, ROTATION_MILLIS))
            .customizer(new Replicas())
            .start();
    private final ServiceIdentity service = network.createService();
    private final ServiceIdentity stolenKey = delegateKey(Duration.ofDays(1));
    private final ServiceIdentity newerKey = delegateKey(Duration.ZERO);
    private int nextRouterIndex = FLOODFILL_COUNT;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retiredKeyIsRejectedThroughFourRotations(boolean isWithdrawn) {
        if (isWithdrawn) {
            assertThat(network.awaitResult(getUnusedRouter().getPublisher(service)::withdraw))
                    .isInstanceOf(OperationResult.Saved.class);
        } else {
            SimulatedRouter host = getUnusedRouter();
            RecordedPublication.start(host, newerKey, network.createRecord(), HostRole.PRIMARY);
            network.advanceTime(50_000);
            host.crash();
        }

        Set<SimulatedRouter> replicas = new HashSet<>();
        for (int count = 0; count < 7; count++) {
            network.advanceTime(DELETION_MILLIS);
            replicas.addAll(network.getClosestReplicas(service.address()));
            assertStolenKeyIsRetired();
        }

        assertThat(replicas).hasSizeGreaterThan(2 * ReplicaGroups.GROUP_SIZE);
        assertThat(getFloodfills())
                .filteredOn(this::holdsRetirement)
                .as("the former replicas have deleted their copies")
                .hasSizeLessThan(3 * FLOODFILL_COUNT / 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void masterKeyAndNewestDelegationPublishAfterTheLapse(boolean usesMasterKey) {
        publishAndLapse();

        ServiceRecord body = network.createRecord();
        assertSaved(getUnusedRouter(), usesMasterKey ? service : newerKey, body);

        assertFound(getUnusedRouter(), service, body);
    }

    @Test
    void retirementIsTheLastRecordSoThatTheNextHostKeepsItsReaders() {
        SimulatedRouter host = getUnusedRouter();
        assertSaved(host, newerKey, network.createRecord());
        assertSaved(host, newerKey, new ServiceRecord(network.createRecord().entryPoints(), Map.of(), List.of()));
        network.advanceTime(DELETION_MILLIS);

        assertThat(network.awaitResult(callback -> getUnusedRouter()
                        .getPublisher(newerKey)
                        .publishService(network.createRecord(), ReaderPolicy.KEEP_RESTRICTION, callback)))
                .isEqualTo(new OperationResult.Rejected(RejectionReason.READERS_WIDENED));
    }

    @Test
    void retirementSurvivesARestartOfAllFloodfills() {
        publishAndLapse();

        getFloodfills().forEach(SimulatedRouter::start);
        network.advanceTime(30_000);

        assertStolenKeyIsRetired();
    }

    @Test
    void twoHostileReplicasCannotServeTheRetiredKeysRecord() {
        publishAndLapse();
        SignedRecord forgery = SignedRecord.sign(
                network.getCrypto(),
                network.getDefinition().parameters(),
                stolenKey,
                new Rank(stolenKey.delegation().getGeneration(), Rank.MAX_TERM_NUMBER, 0, 1),
                false,
                network.getTimeMillis(),
                0,
                BodyCodec.encode(environments.get(0), stolenKey, network.createRecord()));

        network.getClosestReplicas(service.address())
                .subList(0, 2)
                .forEach(replica -> servedRecordsByIndex.put(replica.getIndex(), forgery));

        for (int count = 0; count < 10; count++) {
            assertThat(getUnusedRouter().lookup(service.address())).isInstanceOf(OperationResult.NotFound.class);
        }
    }

    private void publishAndLapse() {
        assertSaved(getUnusedRouter(), newerKey, network.createRecord());
        network.advanceTime(DELETION_MILLIS);
    }

    private void assertStolenKeyIsRetired() {
        assertThat(getUnusedRouter().publish(stolenKey, network.createRecord()))
                .isEqualTo(new OperationResult.Rejected(RejectionReason.DELEGATION_SUPERSEDED));
        assertThat(getUnusedRouter().lookup(service.address())).isInstanceOf(OperationResult.NotFound.class);
    }

    private boolean holdsRetirement(SimulatedRouter floodfill) {
        List<byte[]> keys = new ArrayList<>();
        environments.get(floodfill.getIndex()).storage().load(Storage.Table.RETIREMENTS, (key, value) -> keys.add(key));
        return !keys.isEmpty();
    }

    private List<SimulatedRouter> getFloodfills() {
        return network.getRouters().subList(0, FLOODFILL_COUNT);
    }

    /** Returns a router that has not seen the service. */
    private SimulatedRouter getUnusedRouter() {
        return network.getRouter(nextRouterIndex++);
    }

    private ServiceIdentity delegateKey(Duration age) {
        Instant issuedAt = Instant.ofEpochMilli(network.getTimeMillis()).minus(age);
        return service.delegate(network.getCrypto(), issuedAt, issuedAt.plus(Duration.ofDays(30)));
    }

    /** Answers lookups with {@code servedRecordsByIndex}. */
    private final class Replicas implements NodeCustomizer {
        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            environments.put(routerIndex, environment);
            return new Interceptors() {
                @Override
                public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                    return request -> {
                        SignedRecord record = servedRecordsByIndex.get(routerIndex);
                        if (type != RequestType.LOOKUP || record == null) {
                            handler.handleRequest(request);
                            return;
                        }
                        DirectoryReply answer = new DirectoryReply.Answer(
                                record.getStamp(),
                                ReplicaGroups.ALL_GROUPS,
                                Referral.NONE,
                                environment.clock().getWallTimeMillis());
                        request.reply(answer.encode(), record.getBytes());
                    };
                }
            };
        }
    }
}
