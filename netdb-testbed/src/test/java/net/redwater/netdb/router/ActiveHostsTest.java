package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.AuthorizedAddress;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several primaries of one service, on links of 20 to 200 ms. Each entry point has its own tunnel ID. */
class ActiveHostsTest {
    private static final RecordKey GATEWAY = new RecordKey(1, 2, 3, 4);

    private final SimulatedRegistry.Customizer customizer = new SimulatedRegistry.Customizer();
    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(8)
            .relayCount(8)
            .customizer(customizer)
            .start();
    private final long lifetimeMillis = network.getDefinition().parameters().serviceLifetimeMillis();
    private final ServiceIdentity service = network.createService();
    private final SimulatedRegistry first = customizer.addHost(network);
    private final SimulatedRegistry second = customizer.addHost(network);
    private final SimulatedRegistry third = customizer.addHost(network);

    @Test
    void lookupsListEveryLiveHostThroughRenewalsAndRestartsUntilADeadOneExpires() {
        register(first, createRecord(1));
        register(second, createRecord(2));
        register(third, new ServiceRecord(List.of(new EntryPoint(GATEWAY, 3, RecordHeader.MAX_INTEGER)), Map.of()));
        second.start();

        for (long millis = 0; millis < 2 * lifetimeMillis; millis += 20_000) {
            assertThat(lookupTunnelIds()).as("after %d ms", millis).containsExactly(1L, 2L, 3L);
            network.advanceTime(20_000);
        }
        third.getRouter().crash();
        network.advanceTime(lifetimeMillis + 5000);

        assertThat(lookupTunnelIds()).containsExactly(1L, 2L);
        assertThat(List.of(first, second, third))
                .allMatch(host -> host.getSupersededCount() == 0 && host.getFailureCount() == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 8, 16})
    void hostsThatRegisterAtOnceAreAllListed(int hostCount) {
        List<SimulatedRegistry> hosts = createHosts(hostCount);
        long startMillis = network.getTimeMillis();

        List<CompletableFuture<PublishResult>> calls = registerAtOnce(hosts);
        network.runUntil(() -> hosts.stream().allMatch(ActiveHostsTest::isSaved), 60_000);

        System.out.println(hostCount + " hosts are saved after " + (network.getTimeMillis() - startMillis) + " ms; "
                + calls.stream().filter(call -> call.join() instanceof Failure).count() + " first calls failed");
        assertThat(lookupTunnelIds())
                .isEqualTo(LongStream.range(0, hostCount).boxed().toList());
        assertThat(hosts).allMatch(host -> host.getSupersededCount() == 0);
    }

    @Test
    @KnownIssue(bug = "62", failure = "results of the first calls")
    void hostsThatRegisterAtOnceAreSavedByTheirFirstCalls() {
        List<CompletableFuture<PublishResult>> calls = registerAtOnce(createHosts(16));
        network.runUntil(() -> calls.stream().allMatch(CompletableFuture::isDone), 10_000);

        assertThat(calls.stream().map(CompletableFuture::join))
                .as("results of the first calls")
                .hasOnlyElementsOfType(PublishResult.Saved.class);
    }

    @Test
    void lastHostRenewsWithoutAClaimAgain() {
        register(first, createRecord(1));
        register(second, createRecord(2));
        first.getRouter().crash();
        network.advanceTime(2 * lifetimeMillis);
        SignedRecord earlier = lookupRecord(service.address()).record();

        network.advanceTime(lifetimeMillis);

        SignedRecord later = lookupRecord(service.address()).record();
        assertThat(later.getHeader().version())
                .isGreaterThan(earlier.getHeader().version());
        assertThat(later.getHeader().rank().getTerm())
                .isEqualTo(earlier.getHeader().rank().getTerm());
        assertThat(later.getBytes()).hasSize(createRecord(2).getSignedSize());
    }

    @Test
    void updateReplacesOnlyItsHostsEntryPointsAlsoAfterALostDisk() {
        register(first, createRecord(1));
        register(second, createRecord(2));
        first.getRouter().crash();
        first.getRouter().eraseDisk();
        first.start();
        network.runUntilHealthy();

        register(first, createRecord(3, 4));
        assertThat(lookupTunnelIds()).containsExactly(2L, 3L, 4L);
        register(second, createRecord());
        assertThat(lookupTunnelIds()).containsExactly(3L, 4L);
    }

    @Test
    void hostsShareTheSixteenEntryPointsEqually() {
        register(first, createRecord(LongStream.range(100, 116).toArray()));
        register(second, createRecord(LongStream.range(200, 216).toArray()));
        register(third, createRecord(300, 301));

        assertThat(lookupTunnelIds())
                .containsExactly(
                        100L, 101L, 102L, 103L, 104L, 105L, 106L, 200L, 201L, 202L, 203L, 204L, 205L, 206L, 300L, 301L);
    }

    @Test
    void hostThatAFullRecordHidesReportsIt() {
        ServiceRecord unpadded = new ServiceRecord(createRecord(2).entryPoints(), Map.of("padding", ""));
        register(first, createRecord(1));
        register(
                second,
                new ServiceRecord(
                        unpadded.entryPoints(),
                        Map.of("padding", "x".repeat(SignedRecord.MAX_BYTES - unpadded.getSignedSize()))));
        assertThat(lookupTunnelIds()).containsExactly(2L);

        register(first, createRecord(1));

        assertThat(first.getSupersededCount()).isOne();
        assertThat(lookupTunnelIds()).containsExactly(1L, 2L);
    }

    @Test
    void newDelegationCarriesNoEntryPointOfTheKeyThatItRetires() {
        Instant now = Instant.ofEpochMilli(network.getTimeMillis());
        ServiceIdentity stolenKey = service.delegate(network.getCrypto(), now.minusSeconds(5), now.plusSeconds(86_400));
        ServiceIdentity newKey = service.delegate(network.getCrypto(), now, now.plusSeconds(86_400));
        awaitSave(first.getServices().register(stolenKey, createRecord(1)));

        awaitSave(second.getServices().register(newKey, createRecord(2)));
        awaitSave(third.getServices().register(newKey, createRecord(3)));

        assertThat(lookupTunnelIds()).containsExactly(2L, 3L);
    }

    @Test
    void clientsReadOnlyTheEntryPointsOfHostsThatListThem() {
        ClientKey keptClient = ClientKey.of(network.getCrypto().hash(new byte[] {1}));
        ClientKey otherClient = ClientKey.of(network.getCrypto().hash(new byte[] {2}));
        register(first, restrictRecord(createRecord(1), keptClient, otherClient));

        register(second, restrictRecord(createRecord(2), keptClient));
        assertThat(lookupTunnelIds(new AuthorizedAddress(service.address(), keptClient)))
                .containsExactly(1L, 2L);
        assertThat(network.getRouter(8).lookup(new AuthorizedAddress(service.address(), otherClient)))
                .isInstanceOf(OperationResult.Rejected.class);

        awaitSave(first.getServices()
                .register(
                        service,
                        restrictRecord(createRecord(1), keptClient, otherClient),
                        HostRole.PRIMARY,
                        ReaderPolicy.WIDEN));
        assertThat(lookupTunnelIds(new AuthorizedAddress(service.address(), otherClient)))
                .containsExactly(1L);
    }

    @Test
    void withdrawalAndSinglePublishReplaceAllHosts() {
        register(first, createRecord(1));
        register(second, createRecord(2));

        assertThat(network.getRouter(9).publish(service, createRecord(3))).isInstanceOf(OperationResult.Saved.class);
        assertThat(lookupTunnelIds()).containsExactly(3L);
        register(first, createRecord(1));
        assertThat(lookupTunnelIds()).containsExactly(1L);
        register(second, createRecord(2));
        awaitSave(first.getServices().unregister(service.address()).thenApply(result -> result.orElseThrow()));

        assertThat(network.getRouter(8).lookup(service.address())).isInstanceOf(OperationResult.NotFound.class);
    }

    @Test
    void demotedPrimaryHidesNoOtherHost() {
        register(first, createRecord(1));
        register(second, createRecord(2));

        awaitSave(second.getServices().register(service, createRecord(2), HostRole.STANDBY));
        assertThat(lookupTunnelIds()).containsExactly(1L, 2L);
        register(first, createRecord(1));

        assertThat(lookupTunnelIds()).containsExactly(1L);
    }

    @Test
    void primaryWithoutEntryPointsDoesNotHideAStandby() {
        register(first, createRecord());
        register(second, createRecord(2));
        registerStandby(third, createRecord(3));

        second.getRouter().crash();
        network.advanceTime(lifetimeMillis);

        for (long millis = 0; millis < 3 * lifetimeMillis; millis += 20_000) {
            assertThat(lookupTunnelIds()).as("%d ms after the takeover", millis).containsExactly(3L);
            network.advanceTime(20_000);
        }
    }

    @Test
    void standbyReplacesARecordWithoutEntryPointsUntilAPrimaryHasOne() {
        register(first, createRecord(1));
        registerStandby(third, createRecord(3));

        register(first, createRecord());
        network.advanceTime(lifetimeMillis / 7);
        assertThat(lookupTunnelIds()).containsExactly(3L);
        register(first, createRecord());
        assertThat(lookupTunnelIds()).containsExactly(3L);
        register(second, createRecord(2));

        assertThat(lookupTunnelIds()).containsExactly(2L);
    }

    @Test
    void primaryWithoutEntryPointsDoesNotCarryItsOwnOfAStandby() {
        registerStandby(third, createRecord(3));
        register(first, createRecord());
        assertThat(lookupTunnelIds()).containsExactly(3L);

        awaitSave(third.getServices().register(service, createRecord(), HostRole.PRIMARY));

        assertThat(lookupTunnelIds()).isEmpty();
    }

    private List<SimulatedRegistry> createHosts(int hostCount) {
        return Stream.concat(Stream.of(first, second, third), Stream.generate(() -> customizer.addHost(network)))
                .limit(hostCount)
                .toList();
    }

    private List<CompletableFuture<PublishResult>> registerAtOnce(List<SimulatedRegistry> hosts) {
        return IntStream.range(0, hosts.size())
                .mapToObj(index -> hosts.get(index).getServices().register(service, createRecord(index)))
                .toList();
    }

    private void registerStandby(SimulatedRegistry host, ServiceRecord record) {
        CompletableFuture<PublishResult> call = host.getServices().register(service, record, HostRole.STANDBY);
        network.runUntil(call::isDone, 10_000);
    }

    private static boolean isSaved(SimulatedRegistry host) {
        return host.getServices().list().join().get(0).lastResult().orElse(null) instanceof PublishResult.Saved;
    }

    private static ServiceRecord createRecord(long... tunnelIds) {
        return new ServiceRecord(
                LongStream.of(tunnelIds)
                        .mapToObj(tunnelId -> new EntryPoint(GATEWAY, tunnelId, EntryPoint.RECORD_EXPIRY))
                        .toList(),
                Map.of());
    }

    private ServiceRecord restrictRecord(ServiceRecord record, ClientKey... clients) {
        return record.withAuthorizedClients(Stream.of(clients)
                .map(client -> client.derivePublicKey(network.getCrypto()))
                .toList());
    }

    private void register(SimulatedRegistry host, ServiceRecord record) {
        awaitSave(host.getServices().register(service, record));
    }

    private void awaitSave(CompletableFuture<PublishResult> call) {
        network.runUntil(call::isDone, 10_000);
        assertThat(call.join()).isInstanceOf(PublishResult.Saved.class);
    }

    private OperationResult.Found lookupRecord(LookupTarget target) {
        OperationResult result = network.getRouter(8).lookup(target);
        assertThat(result).isInstanceOf(OperationResult.Found.class);
        return (OperationResult.Found) result;
    }

    private List<Long> lookupTunnelIds() {
        return lookupTunnelIds(service.address());
    }

    private List<Long> lookupTunnelIds(LookupTarget target) {
        return ((ServiceRecord) lookupRecord(target).body())
                .entryPoints().stream().map(EntryPoint::tunnelId).sorted().toList();
    }
}
