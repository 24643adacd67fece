package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas forget a service's newer delegation once its hosts stop. A client that has seen it does not (promise 2). */
class RetiredKeyMemoryTest {
    private final SimulatedNetwork network = SimulatedNetwork.builder().start();
    private final ServiceIdentity service = network.createService();
    private final SimulatedRouter reader = network.getRouter(21);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clientRefusesTheOlderKeyAfterTheReplicasAcceptItAgain(boolean readerRestarts) {
        ServiceIdentity stolenKey = delegateKey(Duration.ofDays(1));
        ServiceIdentity newerKey = delegateKey(Duration.ZERO);
        ServiceRecord body = network.createRecord();
        long publishMillis = network.getTimeMillis();
        assertSaved(network.getRouter(20), newerKey, body);
        assertFound(reader, service, body);

        ServiceRecord forgery = network.createRecord();
        publishUntilSaved(stolenKey, forgery, publishMillis);
        assertThat(network.getTimeMillis() - publishMillis)
                .as("the replicas' retention")
                .isGreaterThan(780_000);
        network.advanceTime(120_000);
        if (readerRestarts) {
            reader.start();
        }

        assertFound(network.getRouter(18), service, forgery);
        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.NotFound.class);
        assertSaved(network.getRouter(20), newerKey, body);
        assertFound(reader, service, body);
    }

    /** The retention counts from the last publish, not from the crash; see docs/threat-model.md. */
    @Test
    void olderKeyWorksForNewClientsWithinFiveMinutesOfACrashJustBeforeARenewal() {
        ServiceIdentity stolenKey = delegateKey(Duration.ofDays(1));
        SimulatedRouter host = network.getRouter(20);
        long publishMillis = network.getTimeMillis();
        RecordedPublication.start(host, delegateKey(Duration.ZERO), network.createRecord(), HostRole.PRIMARY);
        network.advanceTime(530_000);
        host.crash();
        long crashMillis = network.getTimeMillis();

        ServiceRecord forgery = network.createRecord();
        publishUntilSaved(stolenKey, forgery, publishMillis);

        assertThat(network.getTimeMillis() - crashMillis).isBetween(250_000L, 300_000L);
        assertFound(reader, service, forgery);
    }

    private void publishUntilSaved(ServiceIdentity stolenKey, ServiceRecord forgery, long publishMillis) {
        SimulatedRouter thief = network.getRouter(19);
        for (OperationResult result = thief.publish(stolenKey, forgery);
                !(result instanceof OperationResult.Saved);
                result = thief.publish(stolenKey, forgery)) {
            assertThat(result).isInstanceOf(OperationResult.Rejected.class);
            assertThat(network.getTimeMillis() - publishMillis).isLessThan(900_000);
            // A publisher that has been shown the newer delegation stops by itself.
            thief.eraseDisk();
            thief.start();
            network.advanceTime(5000);
        }
    }

    private ServiceIdentity delegateKey(Duration age) {
        Instant issuedAt = Instant.ofEpochMilli(network.getTimeMillis()).minus(age);
        return service.delegate(network.getCrypto(), issuedAt, issuedAt.plus(Duration.ofDays(30)));
    }
}
