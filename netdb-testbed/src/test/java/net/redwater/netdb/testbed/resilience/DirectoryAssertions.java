package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;

/** Runs operations in a {@link SimulatedNetwork}, and asserts that each succeeds within 10 s of virtual time. */
public final class DirectoryAssertions {
    static final long OPERATION_TIMEOUT_MILLIS = 10_000;

    private DirectoryAssertions() {}

    public static SignedRecord assertSaved(SimulatedRouter publisher, ServiceIdentity service, ServiceRecord body) {
        OperationResult result = publisher.publish(service, body);
        assertThat(result).as("publish by %s", publisher).isInstanceOf(OperationResult.Saved.class);
        return ((OperationResult.Saved) result).record();
    }

    public static void assertFound(SimulatedRouter reader, ServiceIdentity service, RecordBody expectedBody) {
        assertFoundBody(reader, reader.lookup(service.address()), expectedBody);
    }

    /** Starts one lookup on each of {@code readers} at the same instant. */
    static void assertFoundByAll(
            SimulatedNetwork network, List<SimulatedRouter> readers, ServiceIdentity service, RecordBody expectedBody) {
        Map<SimulatedRouter, OperationResult> results = new LinkedHashMap<>();
        readers.forEach(reader -> reader.getClient().lookup(service.address(), result -> results.put(reader, result)));
        network.runUntil(() -> results.size() == readers.size(), OPERATION_TIMEOUT_MILLIS);
        assertThat(results).isNotEmpty();
        results.forEach((reader, result) -> assertFoundBody(reader, result, expectedBody));
    }

    private static void assertFoundBody(SimulatedRouter reader, OperationResult result, RecordBody expectedBody) {
        assertThat(result)
                .as("lookup by %s", reader)
                .isInstanceOfSatisfying(
                        OperationResult.Found.class,
                        found -> assertThat(found.body()).isEqualTo(expectedBody));
    }
}
