package net.redwater.netdb.testbed.benchmark;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.LookupQuery;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.router.runtime.RouterLoop;
import net.redwater.netdb.router.runtime.UdpSocket;
import net.redwater.netdb.router.storage.SqliteDatabase;

/** Sends one floodfill its share of a full-size network's stores and queries, and checks the records that it returns. */
public final class SteadyLoad {
    private static final int RECORD_COUNT = 1100;
    private static final int RECORD_BYTES = 800;
    private static final int QUERIES_PER_SECOND = 130;
    private static final int STORES_PER_SECOND = 7;
    private static final int INITIAL_STORES_PER_SECOND = 50;
    private static final int TIMEOUT_MILLIS = 2000;

    /** Totals since the start of the load. */
    public record Counts(long storeCount, long failedStoreCount, long answerCount, long failedQueryCount) {}

    private static final class Service {
        final ServiceIdentity identity;
        final RoutingKey routingKey;
        VersionStamp savedStamp = VersionStamp.NONE;

        Service(ServiceIdentity identity, RoutingKey routingKey) {
            this.identity = identity;
            this.routingKey = routingKey;
        }
    }

    private final RouterLoop loop;
    private final NetworkDefinition network;
    private final Contact floodfill;
    private final List<Service> services;
    private final Environment environment;
    private final Channel channel;
    private final List<Service> savedServices = new ArrayList<>();
    private int nextServiceIndex;
    private long storeCount;
    private long failedStoreCount;
    private long answerCount;
    private long failedQueryCount;

    private SteadyLoad(
            RouterLoop loop,
            UdpSocket socket,
            SqliteDatabase database,
            NetworkDefinition network,
            Contact floodfill,
            List<Service> services) {
        this.loop = loop;
        this.network = network;
        this.floodfill = floodfill;
        this.services = services;
        environment = BenchmarkData.createEnvironment(loop, socket, database, -1);
        channel = BenchmarkData.openChannel(environment, network.parameters(), socket);
        scheduleSecond();
    }

    /** Starts the load, on keys that stay in {@code range} for {@code duration}. It runs until {@code loop} is closed. */
    public static SteadyLoad start(
            RouterLoop loop,
            SqliteDatabase database,
            NetworkDefinition network,
            Contact floodfill,
            ReplicaRange range,
            Duration duration)
            throws IOException {
        List<Service> services = findServices(network, range, duration);
        UdpSocket socket = loop.bind(BenchmarkData.ANY_LOOPBACK_PORT);
        return CompletableFuture.supplyAsync(
                        () -> new SteadyLoad(loop, socket, database, network, floodfill, services), loop)
                .join();
    }

    public Counts getCounts() {
        return CompletableFuture.supplyAsync(
                        () -> new Counts(storeCount, failedStoreCount, answerCount, failedQueryCount), loop)
                .join();
    }

    private static List<Service> findServices(NetworkDefinition network, ReplicaRange range, Duration duration) {
        CryptoSuite crypto = new StandardCryptoSuite();
        long startMillis = System.currentTimeMillis();
        // The margin covers this search.
        long endMillis = startMillis + duration.plusMinutes(10).toMillis();
        List<Service> services = new ArrayList<>();
        for (int index = 0; services.size() < RECORD_COUNT; index++) {
            ServiceIdentity identity = BenchmarkData.deriveService(crypto, index);
            RecordKey key = identity.address().getKey();
            RoutingKey routingKey = network.getRoutingKeyAt(crypto, key, startMillis);
            if (range.contains(routingKey) && routingKey.equals(network.getRoutingKeyAt(crypto, key, endMillis))) {
                services.add(new Service(identity, routingKey));
            }
        }
        return services;
    }

    private void scheduleSecond() {
        scheduleTasks(storeCount < RECORD_COUNT ? INITIAL_STORES_PER_SECOND : STORES_PER_SECOND, this::sendStore);
        scheduleTasks(savedServices.isEmpty() ? 0 : QUERIES_PER_SECOND, this::sendQuery);
        environment.scheduler().schedule(1000, this::scheduleSecond);
    }

    private void scheduleTasks(int taskCount, Runnable task) {
        for (int index = 0; index < taskCount; index++) {
            environment.scheduler().schedule(1000L * index / taskCount, task);
        }
    }

    private void sendStore() {
        Service service = services.get(nextServiceIndex++ % RECORD_COUNT);
        long nowMillis = environment.clock().getWallTimeMillis();
        SignedRecord record = BenchmarkData.signRecord(
                environment.crypto(), network.parameters(), service.identity, nowMillis, RECORD_BYTES);
        byte[] payload = new StoreQuery(service.routingKey, record.getStamp()).encode(RequestType.STORE);
        List<Request.Target> targets = List.of(new Request.Target(floodfill, payload, false));
        channel.send(new Request(targets, List.of(), 0, record.getBytes(), true, TIMEOUT_MILLIS), response -> {
            if (response.replies().stream()
                    .noneMatch(reply -> DirectoryReply.decode(reply.payload()) instanceof DirectoryReply.Stored)) {
                failedStoreCount++;
                return;
            }
            storeCount++;
            if (service.savedStamp.equals(VersionStamp.NONE)) {
                savedServices.add(service);
            }
            service.savedStamp = record.getStamp();
        });
    }

    private void sendQuery() {
        Service service = savedServices.get(environment.random().nextInt(savedServices.size()));
        VersionStamp minStamp = service.savedStamp;
        byte[] payload = new LookupQuery(service.routingKey, VersionStamp.NONE).encode();
        channel.send(Request.createSingle(floodfill, payload, TIMEOUT_MILLIS), response -> {
            if (containsRecord(response, service.identity.address().getKey(), minStamp)) {
                answerCount++;
            } else {
                failedQueryCount++;
            }
        });
    }

    private boolean containsRecord(Response response, RecordKey key, VersionStamp minStamp) {
        return response.replies().stream()
                .map(Response.Reply::attachment)
                .filter(Objects::nonNull)
                .map(attachment -> SignedRecord.decode(environment.crypto(), attachment))
                .anyMatch(record -> record.getKey().equals(key) && !minStamp.isNewerThan(record.getStamp()));
    }
}
