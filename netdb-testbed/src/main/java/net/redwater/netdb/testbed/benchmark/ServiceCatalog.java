package net.redwater.netdb.testbed.benchmark;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.LookupQuery;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.hostile.ForwardingRequest;
import org.jspecify.annotations.Nullable;

/**
 * Signed service records that all floodfills of one process answer from. Publishing a crawler's hundreds of thousands would take far
 * longer than looking them up. The service at index {@code i} has the tunnel ID {@code i + 1}.
 */
final class ServiceCatalog implements Interceptors {
    private static final int ENTRY_POINT_COUNT = 3;

    private record Entry(VersionStamp stamp, byte[] recordBytes) {}

    private final Map<RoutingKey, Entry> entries = new ConcurrentHashMap<>();

    /** Signs the records on all cores and returns their addresses. Of {@code environment} it uses nothing that a thread owns. */
    List<String> addServices(Environment environment, NetworkDefinition network, int serviceCount, int paddingBytes) {
        ThreadLocal<Environment> environments = ThreadLocal.withInitial(() -> new Environment(
                environment.clock(),
                environment.scheduler(),
                new SecureRandom(),
                new StandardCryptoSuite(),
                environment.transport(),
                environment.storage(),
                environment.metrics()));
        Map<String, String> options = paddingBytes == 0 ? Map.of() : Map.of("padding", "x".repeat(paddingBytes));
        IntFunction<String> serviceAdder = index -> addService(environments.get(), network, index, options);
        return IntStream.range(0, serviceCount)
                .parallel()
                .mapToObj(serviceAdder)
                .toList();
    }

    private String addService(
            Environment environment, NetworkDefinition network, int index, Map<String, String> options) {
        CryptoSuite crypto = environment.crypto();
        ServiceIdentity service = BenchmarkData.deriveService(crypto, index);
        EntryPoint[] entryPoints = new EntryPoint[ENTRY_POINT_COUNT];
        Arrays.setAll(
                entryPoints,
                offset -> new EntryPoint(service.address().key(), index + 1L + offset, EntryPoint.RECORD_EXPIRY));
        long nowMillis = environment.clock().getWallTimeMillis();
        SignedRecord record = SignedRecord.sign(
                crypto,
                network.parameters(),
                service,
                nowMillis,
                nowMillis,
                BodyCodec.encode(environment, service, new ServiceRecord(List.of(entryPoints), options)));
        Entry entry = new Entry(record.getStamp(), record.getBytes());
        for (long timeMillis : new long[] {nowMillis, record.getHeader().expiresAtMillis()}) {
            entries.put(network.getRoutingKeyAt(crypto, record.getKey(), timeMillis), entry);
        }
        return service.address().toString();
    }

    /** The production handler still decides whether and how to answer. Only the record is the catalog's. */
    @Override
    public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
        if (type != RequestType.LOOKUP) {
            return handler;
        }
        return request -> handler.handleRequest(new ForwardingRequest(request) {
            @Override
            public void reply(byte[] payload, byte @Nullable [] attachment) {
                LookupQuery query = LookupQuery.decode(getPayload());
                Entry entry = entries.get(query.routingKey());
                if (entry != null && DirectoryReply.decode(payload) instanceof DirectoryReply.Answer answer) {
                    super.reply(
                            new DirectoryReply.Answer(
                                            entry.stamp(), answer.groupMask(), answer.referral(), answer.timeMillis())
                                    .encode(),
                            entry.stamp().isNewerThan(query.knownStamp()) ? entry.recordBytes() : null);
                } else {
                    super.reply(payload, attachment);
                }
            }
        });
    }
}
