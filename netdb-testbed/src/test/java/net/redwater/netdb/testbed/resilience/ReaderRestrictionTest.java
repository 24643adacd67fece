package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.AuthorizedAddress;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No host widens a service's readers unless it is told to. */
class ReaderRestrictionTest {
    private static final long LIFETIME_MILLIS = 660_000;
    private static final OperationResult WIDENED = new OperationResult.Rejected(RejectionReason.READERS_WIDENED);

    /** Makes the floodfills ignore lookups and claims, while stores succeed. */
    private boolean droppingLookups;

    private boolean droppingStores;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .customizer(new NodeCustomizer() {
                @Override
                public Interceptors createInterceptors(int routerIndex, Environment environment) {
                    return new Interceptors() {
                        @Override
                        public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                            return request -> {
                                boolean isRead = type == RequestType.LOOKUP
                                        || (type == RequestType.STORE
                                                && StoreQuery.decode(request.getPayload())
                                                        .isClaim());
                                if (!(isRead ? droppingLookups : type == RequestType.STORE && droppingStores)) {
                                    handler.handleRequest(request);
                                }
                            };
                        }
                    };
                }
            })
            .start();
    private final ServiceIdentity master = network.createService();
    private final SimulatedRouter firstHost = network.getRouter(20);
    private final SimulatedRouter secondHost = network.getRouter(21);
    private final SimulatedRouter reader = network.getRouter(22);
    private final ServiceRecord publicRecord = network.createRecord();

    @Test
    void anotherRouterWithAnyKeyOfTheServiceWidensOnlyWhenToldTo() {
        assertPublished(firstHost, delegate(), restrictTo(0, 1), ReaderPolicy.KEEP_RESTRICTION);
        network.advanceTime(1000);
        ServiceIdentity newerKey = delegate();

        for (ServiceIdentity key : List.of(master, newerKey)) {
            assertThat(publish(secondHost, key, publicRecord)).isEqualTo(WIDENED);
            assertThat(publish(secondHost, key, restrictTo(0, 2))).isEqualTo(WIDENED);
        }
        assertThat(findReaders()).containsExactly(0, 1);

        assertPublished(secondHost, newerKey, restrictTo(1), ReaderPolicy.KEEP_RESTRICTION);
        assertThat(findReaders()).containsExactly(1);
        assertPublished(secondHost, newerKey, publicRecord, ReaderPolicy.WIDEN);
        assertThat(findReaders()).containsExactly(0, 1, 2);
        assertPublished(firstHost, newerKey, publicRecord, ReaderPolicy.KEEP_RESTRICTION);
    }

    @Test
    void restrictionOutlastsTheRecordAWithdrawalAndARestart() {
        assertPublished(firstHost, master, restrictTo(0), ReaderPolicy.KEEP_RESTRICTION);
        assertThat(publish(secondHost, master, publicRecord)).isEqualTo(WIDENED);
        assertThat(network.awaitResult(firstHost.getPublisher(master)::withdraw))
                .isInstanceOf(OperationResult.Saved.class);
        assertThat(publish(firstHost, master, publicRecord)).isEqualTo(WIDENED);
        network.advanceTime(2 * LIFETIME_MILLIS);

        for (SimulatedRouter host : List.of(firstHost, secondHost)) {
            host.crash();
            host.start();
            network.runUntilHealthy();
            assertThat(publish(host, master, publicRecord)).isEqualTo(WIDENED);
            assertThat(publish(host, master, restrictTo(0, 1))).isEqualTo(WIDENED);
        }
        assertPublished(secondHost, master, restrictTo(0), ReaderPolicy.KEEP_RESTRICTION);
    }

    @ParameterizedTest(name = "the floodfills lose their disks: {0}")
    @ValueSource(booleans = {false, true})
    void failedWideningLeavesTheRestriction(boolean areDisksLost) {
        assertPublished(firstHost, master, restrictTo(0), ReaderPolicy.KEEP_RESTRICTION);
        assertThat(network.awaitResult(firstHost.getPublisher(master)::withdraw))
                .isInstanceOf(OperationResult.Saved.class);
        droppingStores = true;
        assertThat(firstHost.publish(master, publicRecord)).isInstanceOf(OperationResult.Unavailable.class);
        droppingStores = false;
        if (areDisksLost) {
            eraseFloodfillDisks();
        }

        assertThat(publish(firstHost, master, publicRecord)).isEqualTo(WIDENED);
    }

    @ParameterizedTest(name = "the floodfills lose their disks: {0}")
    @ValueSource(booleans = {false, true})
    void removalByALowerVersionAfterALapseOutlastsARestart(boolean areDisksLost) {
        assertPublished(firstHost, delegate(), restrictTo(0, 1), ReaderPolicy.KEEP_RESTRICTION);
        network.advanceTime(2 * LIFETIME_MILLIS);
        if (areDisksLost) {
            // Otherwise the master key finds the retirement, and signs a higher version.
            eraseFloodfillDisks();
        }
        assertPublished(secondHost, master, restrictTo(0), ReaderPolicy.KEEP_RESTRICTION);
        assertThat(publish(firstHost, master, restrictTo(0, 1))).isEqualTo(WIDENED);
        network.advanceTime(2 * LIFETIME_MILLIS);
        firstHost.crash();
        firstHost.start();
        if (areDisksLost) {
            eraseFloodfillDisks();
        } else {
            network.runUntilHealthy();
        }

        assertThat(publish(firstHost, master, restrictTo(0, 1))).isEqualTo(WIDENED);
    }

    @Test
    void routerThatNeverSawTheRecordLearnsTheRestrictionAfterItsExpiry() {
        assertPublished(firstHost, master, restrictTo(0), ReaderPolicy.KEEP_RESTRICTION);
        network.advanceTime(LIFETIME_MILLIS + 30_000);

        assertThat(publish(secondHost, master, publicRecord)).isEqualTo(WIDENED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void standbyWithoutTheCurrentListNeverTakesOver(boolean hasOldList) {
        RecordedPublication.start(firstHost, master, restrictTo(0, 1), HostRole.PRIMARY);
        network.advanceTime(10_000);
        // The permission must end when the standby starts to wait.
        RecordedPublication standby = RecordedPublication.start(
                secondHost, master, hasOldList ? restrictTo(0, 1) : publicRecord, HostRole.STANDBY, ReaderPolicy.WIDEN);
        network.advanceTime(10_000);
        assertThat(secondHost.getPublisher(master).isBlockedByRestriction()).isEqualTo(!hasOldList);
        RecordedPublication.start(firstHost, master, restrictTo(0), HostRole.PRIMARY);
        network.advanceTime(5000);
        firstHost.crash();

        network.advanceTime(2 * LIFETIME_MILLIS);
        assertThat(standby.results).containsOnly(WIDENED);
        assertThat(secondHost.getPublisher(master).isBlockedByRestriction()).isTrue();
        assertThat(findReaders()).isEmpty();

        RecordedPublication.start(secondHost, master, restrictTo(0), HostRole.STANDBY);
        network.advanceTime(10_000);
        assertThat(secondHost.getPublisher(master).isBlockedByRestriction()).isFalse();
        assertThat(findReaders()).containsExactly(0);
    }

    @Test
    void blockedStandbyWaitsAgainOnceAnotherHostHasWidenedTheReaders() {
        assertPublished(firstHost, master, restrictTo(0), ReaderPolicy.KEEP_RESTRICTION);
        RecordedPublication standby = RecordedPublication.start(secondHost, master, restrictTo(0, 1), HostRole.STANDBY);
        network.advanceTime(10_000);
        assertPublished(firstHost, master, restrictTo(0, 1), ReaderPolicy.WIDEN);

        network.advanceTime(85_000);
        assertThat(standby.results).containsExactly(WIDENED);
        assertThat(standby.standbyVersions).hasSize(1);
        assertThat(secondHost.getPublisher(master).isBlockedByRestriction()).isFalse();
    }

    @Test
    void primaryDoesNotRenewItsRecordOverANarrowerOne() {
        RecordedPublication primary =
                RecordedPublication.start(firstHost, master, publicRecord, HostRole.PRIMARY, ReaderPolicy.WIDEN);
        network.advanceTime(535_000);
        assertPublished(secondHost, master, restrictTo(0), ReaderPolicy.KEEP_RESTRICTION);

        network.advanceTime(120_000);
        assertThat(primary.results.subList(1, primary.results.size())).containsOnly(WIDENED);
        assertThat(findReaders()).containsExactly(0);
    }

    @Test
    void hostWhoseLookupsFailRenewsItsRecordUnlessTheReadersHaveChanged() {

        Instant now = Instant.ofEpochMilli(network.getTimeMillis());
        ServiceIdentity key = master.delegate(network.getCrypto(), now, now.plusSeconds(3650 * 86_400L));
        assertPublished(secondHost, key, restrictTo(0, 1), ReaderPolicy.KEEP_RESTRICTION);
        droppingLookups = true;
        network.advanceTime(LIFETIME_MILLIS / 2);
        assertPublished(secondHost, key, restrictTo(0, 1), ReaderPolicy.KEEP_RESTRICTION);
        droppingLookups = false;
        assertPublished(firstHost, key, restrictTo(0), ReaderPolicy.WIDEN);
        droppingLookups = true;
        network.advanceTime(LIFETIME_MILLIS / 2);

        assertThat(publish(secondHost, key, restrictTo(0, 1))).isEqualTo(WIDENED);
        droppingLookups = false;
        assertThat(findReaders()).containsExactly(0);
    }

    @Test
    void hostWhoseLookupsFailRenewsForAsLongAsItsVersionsAreSaved() {
        assertPublished(firstHost, master, restrictTo(0), ReaderPolicy.KEEP_RESTRICTION);
        droppingLookups = true;

        for (int count = 0; count < 70; count++) {
            assertPublished(firstHost, master, restrictTo(0), ReaderPolicy.KEEP_RESTRICTION);
        }
    }

    @Test
    void publishAndItsLookupShareOneDeadlineAndReportItsCause() {
        assertPublished(firstHost, master, publicRecord, ReaderPolicy.KEEP_RESTRICTION);
        droppingLookups = true;
        droppingStores = true;
        long startMillis = firstHost.getTimeMillis();
        List<Long> durations = new ArrayList<>();
        List<OperationResult> results = new ArrayList<>();

        firstHost.getPublisher(master).publishService(publicRecord, ReaderPolicy.KEEP_RESTRICTION, result -> {
            durations.add(firstHost.getTimeMillis() - startMillis);
            results.add(result);
        });
        network.advanceTime(20_000);
        assertThat(results).containsExactly(new OperationResult.Unavailable("too few replicas answered"));
        assertThat(durations).allMatch(durationMillis -> durationMillis <= 9400);
    }

    @Test
    void firstPublishIsUnavailableIfItsLookupFails() {
        assertPublished(firstHost, master, restrictTo(0), ReaderPolicy.KEEP_RESTRICTION);
        droppingLookups = true;

        assertThat(publish(secondHost, master, publicRecord)).isInstanceOf(OperationResult.Unavailable.class);
        droppingLookups = false;
        assertThat(findReaders()).containsExactly(0);
    }

    @Test
    void withdrawalSupersedesAnEarlierPublishThatStillAwaitsItsLookup() {
        firstHost.getPublisher(master).publishService(publicRecord, ReaderPolicy.KEEP_RESTRICTION, result -> {});
        assertThat(network.awaitResult(firstHost.getPublisher(master)::withdraw))
                .isInstanceOf(OperationResult.Saved.class);

        network.advanceTime(10_000);
        assertThat(findReaders()).isEmpty();
    }

    /** Afterwards no lookup shows a withdrawal or a retirement, so only a host's own state has the restriction. */
    private void eraseFloodfillDisks() {
        List<SimulatedRouter> floodfills = network.getRouters().subList(0, 12);
        floodfills.forEach(SimulatedRouter::eraseDisk);
        floodfills.forEach(SimulatedRouter::start);
        network.advanceTime(2 * LIFETIME_MILLIS);
    }

    private ServiceIdentity delegate() {
        Instant now = Instant.ofEpochMilli(network.getTimeMillis());
        return master.delegate(network.getCrypto(), now, now.plusSeconds(86_400));
    }

    private OperationResult publish(SimulatedRouter host, ServiceIdentity key, ServiceRecord record) {
        return network.awaitResult(
                callback -> host.getPublisher(key).publishService(record, ReaderPolicy.KEEP_RESTRICTION, callback));
    }

    private void assertPublished(SimulatedRouter host, ServiceIdentity key, ServiceRecord record, ReaderPolicy policy) {
        assertThat(network.awaitResult(callback -> host.getPublisher(key).publishService(record, policy, callback)))
                .isInstanceOf(OperationResult.Saved.class);
    }

    /** Returns which of the clients 0 to 2 find the record. */
    private List<Integer> findReaders() {
        return IntStream.range(0, 3)
                .filter(index -> reader.lookup(new AuthorizedAddress(master.address(), createClientKey(index)))
                        instanceof OperationResult.Found)
                .boxed()
                .toList();
    }

    private ServiceRecord restrictTo(int... clientIndexes) {
        return publicRecord.withAuthorizedClients(IntStream.of(clientIndexes)
                .mapToObj(index -> createClientKey(index).derivePublicKey(network.getCrypto()))
                .toList());
    }

    private ClientKey createClientKey(int clientIndex) {
        return ClientKey.of(network.getCrypto().hash(new byte[] {(byte) clientIndex}));
    }
}
