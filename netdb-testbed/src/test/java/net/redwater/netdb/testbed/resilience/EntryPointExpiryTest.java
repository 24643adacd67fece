package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** Entry points may expire before their record does. */
class EntryPointExpiryTest {
    private final SimulatedNetwork network = SimulatedNetwork.builder().start();
    private final ServiceIdentity service = network.createService();
    private final SimulatedRouter publisher = network.getRouter(20);
    private final SimulatedRouter reader = network.getRouter(21);

    @Test
    void lookupReturnsOnlyUnexpiredEntryPoints() {
        EntryPoint early = createEntryPoint(30_000);
        EntryPoint late = createEntryPoint(90_000);
        assertSaved(publisher, service, createBody(early, late));
        assertFound(reader, service, createBody(early, late));
        network.advanceTime(30_000);
        assertFound(reader, service, createBody(late));
        network.advanceTime(60_000);
        assertThat(reader.lookup(service.address())).isEqualTo(new OperationResult.NotFound(true));
    }

    @Test
    void republishingDropsExpiredEntryPointsAndReportsTheEndOfTheLast() {
        EntryPoint late = createEntryPoint(700_000);
        ServiceRecord body = createBody(createEntryPoint(30_000), late);
        List<OperationResult> results = new ArrayList<>();
        publisher.getPublisher(service).keepAlive(() -> body, new PublicationListener() {
            @Override
            public void handleResult(OperationResult result) {
                results.add(result);
            }
        });
        network.advanceTime(650_000);
        assertThat(results).hasSize(2);
        SignedRecord republished = ((OperationResult.Saved) results.get(1)).record();
        assertThat(BodyCodec.decode(network.getCrypto(), service.address(), republished))
                .isEqualTo(createBody(late));

        network.advanceTime(65_000);
        assertThat(results).last().isInstanceOf(OperationResult.Rejected.class);
    }

    @Test
    void publishOfOnlyExpiredEntryPointsIsRejectedAndReplacesNothing() {
        ServiceRecord body = network.createRecord();
        assertSaved(publisher, service, body);
        assertThat(publisher.publish(service, createBody(createEntryPoint(-1))))
                .isInstanceOf(OperationResult.Rejected.class);
        assertFound(reader, service, body);
    }

    private EntryPoint createEntryPoint(long lifetimeMillis) {
        return new EntryPoint(reader.getIdentity().key(), 1, network.getTimeMillis() + lifetimeMillis);
    }

    private static ServiceRecord createBody(EntryPoint... entryPoints) {
        return new ServiceRecord(List.of(entryPoints), Map.of());
    }
}
