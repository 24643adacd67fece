package net.redwater.netdb.testbed.hostile;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.directory.RelayRecord;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each mode must be tolerated from a minority, and must do damage from a majority, or it would test nothing. */
class MisbehaviorTest {
    private final SimulatedNetwork network = SimulatedNetwork.builder().start();
    private final ServiceIdentity service = network.createService();
    private final SimulatedRouter publisher = network.getRouter(22);
    private final SimulatedRouter reader = network.getRouter(23);
    private final List<SimulatedRouter> floodfills = network.getRouters().subList(0, 12);

    @ParameterizedTest
    @EnumSource
    void twoHostileReplicasNeitherHideNorShadowARecord(MisbehaviorMode mode) {
        setFloodfillMode(network.getClosestReplicas(service.address()).subList(0, 2), mode);

        assertNewVersionsAreFound();
    }

    @ParameterizedTest
    @EnumSource
    void hostileRelaysFailNeitherOthersOperationsNorTheirOwn(MisbehaviorMode mode) {
        network.getRouter(15).getMisbehavior().setRelayMode(mode);
        reader.getMisbehavior().setRelayMode(mode);

        assertNewVersionsAreFound();
    }

    @ParameterizedTest
    @EnumSource(names = {"DROP", "STALL", "NOT_FOUND", "FORGE", "BUSY", "INVALID_ATTACHMENT"})
    void recordIsHiddenOnlyWhileAllFloodfillsAreHostile(MisbehaviorMode mode) {
        ServiceRecord record = publishRecord();

        setFloodfillMode(floodfills, mode);
        assertThat(reader.lookup(service.address())).isNotInstanceOf(OperationResult.Found.class);
        setFloodfillMode(floodfills, null);
        network.advanceTime(10_000);

        assertFound(reader, service, record);
    }

    @ParameterizedTest
    @EnumSource(names = {"STALE", "ACK_AND_DROP"})
    void olderVersionIsServedIfAllFloodfillsAreHostile(MisbehaviorMode mode) {
        ServiceRecord olderRecord = publishRecord();

        setFloodfillMode(floodfills, mode);
        publishRecord();

        assertFound(reader, service, olderRecord);
    }

    @ParameterizedTest
    @EnumSource(names = {"DROP", "STALL", "ACK_AND_DROP", "NOT_FOUND", "FORGE"})
    void lookupIsUnavailableIfAllRelaysAreHostile(MisbehaviorMode mode) {
        publishRecord();

        network.getRouters()
                .subList(0, reader.getIndex())
                .forEach(router -> router.getMisbehavior().setRelayMode(mode));

        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void falseRostersExpireTablesOnlyIfAllFloodfillsServeThem() {
        setFloodfillMode(floodfills.subList(0, 3), MisbehaviorMode.FALSE_ROSTER);
        for (int second = 0; second < 200; second++) {
            network.advanceTime(1000);
            assertThat(network.getRouters())
                    .allMatch(router -> router.getNode().getMembership().isWritable());
        }

        setFloodfillMode(floodfills, MisbehaviorMode.FALSE_ROSTER);
        network.advanceTime(60_000);

        assertThat(reader.getNode().getMembership().isWritable()).isFalse();
    }

    @Test
    void claimedContactsAreStoredButNeverSampled() {
        floodfills.get(0).getMisbehavior().setFloodfillMode(MisbehaviorMode.CLAIM_CONTACTS);
        network.advanceTime(60_000);
        assertThat(floodfills.get(1).getNode().getStoredRecords())
                .hasSizeGreaterThan(5 * network.getRouters().size());

        // Pools are rebuilt only when they are read.
        sampleRouterKeys();
        network.advanceTime(10_000);

        assertThat(sampleRouterKeys())
                .hasSizeGreaterThan(40)
                .isSubsetOf(network.getRouters().stream()
                        .map(router -> router.getIdentity().key())
                        .toList());
    }

    private List<RecordKey> sampleRouterKeys() {
        List<List<RelayRecord>> sources = new ArrayList<>();
        reader.getNode().sampleRouters(sources::addAll, failure -> {
            throw new AssertionError(failure);
        });
        network.runUntil(() -> !sources.isEmpty(), 10_000);
        return sources.stream()
                .flatMap(List::stream)
                .map(relay -> relay.contact().routerKey())
                .toList();
    }

    private void assertNewVersionsAreFound() {
        for (int count = 0; count < 20; count++) {
            assertFound(reader, service, publishRecord());
        }
    }

    private ServiceRecord publishRecord() {
        ServiceRecord record = network.createRecord();
        assertSaved(publisher, service, record);
        return record;
    }

    private static void setFloodfillMode(List<SimulatedRouter> routers, @Nullable MisbehaviorMode mode) {
        routers.forEach(router -> router.getMisbehavior().setFloodfillMode(mode));
    }
}
