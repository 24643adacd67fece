package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A granted claim binds the replicas although no record of its term is stored (T3, T7, T9). */
class FenceTest {
    private static final int FLOODFILL_COUNT = 8;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(8)
            .customizer(new RecordFilter())
            .start();
    private final List<SimulatedRouter> floodfills = network.getRouters().subList(0, FLOODFILL_COUNT);
    private final SimulatedRouter host = network.getRouter(FLOODFILL_COUNT);
    private final SimulatedRouter otherHost = network.getRouter(FLOODFILL_COUNT + 1);
    private final ServiceIdentity service = network.createService();
    private boolean dropsRecords;
    private Rank highestClaim = Rank.NONE;

    @Test
    void fenceOutlastsTheReplacementOfEveryDisk() {
        assertSaved(host, service, network.createRecord());
        Rank fence = claimWithoutRecord(service);

        replaceDisks();

        assertThat(host.publish(service, network.createRecord()))
                .isInstanceOfSatisfying(
                        OperationResult.Saved.class,
                        saved -> assertThat(saved.record().getHeader().rank()).isGreaterThan(fence));
    }

    @Test
    void claimedGenerationOutlastsItsFenceAndTheReplacementOfEveryDisk() {
        ServiceIdentity retiredKey = delegateKey(Duration.ofDays(1));
        assertSaved(host, retiredKey, network.createRecord());
        claimWithoutRecord(delegateKey(Duration.ZERO));
        network.advanceTime(network.getDefinition().parameters().getFenceRetentionMillis() + 60_000);

        replaceDisks();

        assertThat(host.publish(retiredKey, network.createRecord()))
                .isEqualTo(new OperationResult.Rejected(RejectionReason.DELEGATION_SUPERSEDED));
    }

    /** New plaintext needs a read, and no lookup accepts the replicas' record. */
    @Test
    void claimLetsAPrivateServiceReplaceItsFutureDatedRecord() {
        network.getRouters().forEach(router -> router.stepClock(600_000));
        network.advanceTime(30_000);
        host.publish(service, createPrivateRecord());
        network.getRouters().forEach(router -> router.stepClock(-600_000));
        network.advanceTime(40_000);

        assertSaved(host, service, createPrivateRecord());
    }

    private ServiceRecord createPrivateRecord() {
        return new ServiceRecord(network.createRecord().entryPoints(), Map.of(), List.of());
    }

    private Rank claimWithoutRecord(ServiceIdentity key) {
        dropsRecords = true;
        assertThat(otherHost.publish(key, network.createRecord())).isInstanceOf(OperationResult.Unavailable.class);
        network.advanceTime(5000);
        dropsRecords = false;
        return highestClaim;
    }

    private void replaceDisks() {
        for (SimulatedRouter floodfill : floodfills) {
            floodfill.crash();
            floodfill.eraseDisk();
            floodfill.start();
            network.advanceTime(15_000);
        }
    }

    private ServiceIdentity delegateKey(Duration age) {
        Instant issuedAt = Instant.ofEpochMilli(network.getTimeMillis()).minus(age);
        return service.delegate(network.getCrypto(), issuedAt, issuedAt.plus(Duration.ofDays(30)));
    }

    /** Notes the claims, and drops the stores of records while {@code dropsRecords} is set. */
    private final class RecordFilter implements NodeCustomizer {
        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            return new Interceptors() {
                @Override
                public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                    return type != RequestType.STORE
                            ? handler
                            : request -> {
                                StoreQuery query = StoreQuery.decode(request.getPayload());
                                if (query.isClaim()) {
                                    highestClaim =
                                            highestClaim.max(query.stamp().rank());
                                }
                                if (query.isClaim() || !dropsRecords) {
                                    handler.handleRequest(request);
                                }
                            };
                }
            };
        }
    }
}
