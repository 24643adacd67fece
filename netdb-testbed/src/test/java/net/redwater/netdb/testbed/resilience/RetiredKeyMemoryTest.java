package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas lose a service's newer delegation with all their disks. A client that has seen it does not (promise 2). */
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
        assertSaved(network.getRouter(20), newerKey, body);
        assertFound(reader, service, body);

        List<SimulatedRouter> floodfills = network.getRouters().subList(0, 12);
        floodfills.forEach(SimulatedRouter::eraseDisk);
        floodfills.forEach(SimulatedRouter::start);
        network.advanceTime(900_000);
        ServiceRecord forgery = network.createRecord();
        assertSaved(network.getRouter(19), stolenKey, forgery);
        network.advanceTime(120_000);
        if (readerRestarts) {
            reader.start();
        }

        assertFound(network.getRouter(18), service, forgery);
        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.NotFound.class);
        assertSaved(network.getRouter(20), newerKey, body);
        assertFound(reader, service, body);
    }

    private ServiceIdentity delegateKey(Duration age) {
        Instant issuedAt = Instant.ofEpochMilli(network.getTimeMillis()).minus(age);
        return service.delegate(network.getCrypto(), issuedAt, issuedAt.plus(Duration.ofDays(30)));
    }
}
