package net.redwater.netdb.core.directory;

import static net.redwater.netdb.core.record.TestRecords.createBody;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Calls for one service that overlap, on one host or on several. */
class ConcurrentCallsTest extends HostingTestBase {
    private final Host host = new Host(master);

    @Test
    void threeHostsSaveTheirPublishesWhileTwoWitnessesAreDown() {
        assertThat(publishFromThreeHosts(createBody(1))).hasSize(3).hasOnlyElementsOfType(OperationResult.Saved.class);
    }

    @Test
    void threeHostsSaveTheirRestrictedPublishesWhileTwoWitnessesAreDown() {
        long startMillis = fixture.getWallMillis();

        assertFirstSignaturesSaved(publishFromThreeHosts(createRestrictedBody(1, 0)), startMillis);
    }

    @Test
    void threeHostsSaveTheirWithdrawalsWhileTwoWitnessesAreDown() {
        assertSaved(host.publishOnce(createRestrictedBody(1, 0)));

        assertThat(callFromThreeHosts(master, Publisher::withdraw))
                .hasSize(3)
                .hasOnlyElementsOfType(OperationResult.Saved.class);
    }

    @Test
    void masterKeysSavedWithdrawalIsNotSignedAgainAboveALaterOne() {

        assertSaved(host.publishOnce(createBody(1)));
        fixture.advanceTime(LIFETIME_MILLIS + 10_000);

        long startMillis = fixture.getWallMillis();
        assertFirstSignaturesSaved(callFromThreeHosts(master, Publisher::withdraw), startMillis);
    }

    @Test
    void savedWithdrawalIsNotSignedAgainAboveALaterOne() {

        ServiceIdentity key = delegateKey();
        assertSaved(new Host(key).publishOnce(createRestrictedBody(1, 0)));
        fixture.advanceTime(LIFETIME_MILLIS + 10_000);

        long startMillis = fixture.getWallMillis();
        assertFirstSignaturesSaved(callFromThreeHosts(key, Publisher::withdraw), startMillis);
    }

    @Test
    void burstOfRestrictedPublishesSealsFewOfItsRecords() {
        Host delegatedHost = new Host(delegateKey());
        assertSaved(delegatedHost.publishOnce(createRestrictedBody(0, 0)));

        IntStream.rangeClosed(1, 200).forEach(index -> delegatedHost.startPublish(createRestrictedBody(index, 0)));
        Set<Long> signedVersions = new HashSet<>();
        fixture.network
                .getScheduler()
                .runUntil(
                        () -> {
                            signedVersions.add(delegatedHost.publisher.getLastVersion());
                            return delegatedHost.results.size() == 200;
                        },
                        10_000);

        assertThat(delegatedHost.results).hasSize(200).hasOnlyElementsOfType(OperationResult.Saved.class);
        assertThat(signedVersions).as("signed versions").hasSizeLessThan(10);
        assertThat(findTunnelId()).isEqualTo(200);
    }

    @Test
    void burstOfCallsLetsOtherTasksRunBetweenItsSignatures() {
        IntStream.range(0, 50).forEach(index -> host.startPublish(createBody(index)));
        Set<Long> versionsBetweenTasks = new HashSet<>();

        fixture.network
                .getScheduler()
                .runUntil(
                        () -> {
                            versionsBetweenTasks.add(host.publisher.getLastVersion());
                            return host.results.size() == 50;
                        },
                        10_000);

        assertThat(versionsBetweenTasks).hasSizeGreaterThanOrEqualTo(50);
        assertThat(host.results).hasSize(50).hasOnlyElementsOfType(OperationResult.Saved.class);
    }

    @Test
    void overlappingUpdatesThatAreSavedCauseNoLapseWarning() {
        host.hostService(createBody(1), HostRole.PRIMARY);
        fixture.advanceTime(LIFETIME_MILLIS * 8 / 10);
        fixture.network.setDelayMillis(300);

        for (int count = 0; count < 120; count++) {
            host.hostService(createBody(2), HostRole.PRIMARY);
        }

        assertThat(host.results).hasOnlyElementsOfType(OperationResult.Saved.class);
        assertThat(host.warnedExpiries).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(HostRole.class)
    void hostThatCannotReplaceTheRecordOfAnEarlierCallWarnsBeforeItsLapse(HostRole role) {
        SignedRecord live = new Host(master).publishOnce(createBody(1)).getServedRecord();
        host.dropRequests(RequestType.STORE);

        host.hostService(createBody(2), role);
        fixture.advanceTime(LIFETIME_MILLIS - 10_000);

        assertThat(host.warnedExpiries).containsExactly(live.getHeader().expiresAtMillis());
    }

    private static void assertFirstSignaturesSaved(List<OperationResult> results, long startMillis) {
        assertThat(results).hasSize(3).hasOnlyElementsOfType(OperationResult.Saved.class);
        // The last call starts after 1400 ms. Its claim and the clock offset of the service add at most 2500 ms.
        assertThat(results.stream()
                        .map(result -> result.getServedRecord().getHeader().publishTimeMillis()))
                .as("publish times, which a further signature would advance")
                .allMatch(timeMillis -> timeMillis < startMillis + 3900);
    }

    private List<OperationResult> publishFromThreeHosts(ServiceRecord record) {
        return callFromThreeHosts(
                master,
                (publisher, callback) -> publisher.publishService(record, ReaderPolicy.KEEP_RESTRICTION, callback));
    }

    private List<OperationResult> callFromThreeHosts(
            ServiceIdentity key, BiConsumer<Publisher, Consumer<OperationResult>> call) {
        fixture.table
                .getReplicas(fixture.routingKey)
                .senior()
                .subList(0, 2)
                .forEach(witness -> fixture.floodfills.get(witness).host.crashProcess());
        List<OperationResult> results = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            call.accept(new Host(key).publisher, results::add);
            fixture.advanceTime(700);
        }
        fixture.advanceTime(10_000);
        return results;
    }
}
