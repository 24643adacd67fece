package net.redwater.netdb.router.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.BatchObserver;
import net.redwater.netdb.router.PublishResult;
import net.redwater.netdb.router.ServiceRegistry;

/** Changes the registrations of many services in one paced request. The body has one element per line, and the response one result per line. */
record BatchRoutes(ServiceRegistry services) {
    static final String PATH_PREFIX = "/v1/batches/";

    /** The options and authorized clients of a batch. Each takes about 150 bytes of the heap until the batch ends, and as few as 7 of the body. */
    static final int MAX_ITEM_COUNT = 256_000;

    void addRoutes(RouteTable routes) {
        addRoute(
                routes,
                "register",
                line -> PublishRequest.parse(line.getBytes(StandardCharsets.UTF_8)),
                (List<PublishRequest> requests, BatchObserver<PublishResult> observer) -> services.registerAll(
                        requests.stream().map(PublishRequest::toRegistration).toList(), observer),
                PublishRequest::encodeResult);
        addRoute(routes, "withdraw", ServiceAddress::parse, services::unregisterAll, ServiceRoutes::encodeWithdrawal);
        addRoute(
                routes,
                "unregister",
                ServiceAddress::parse,
                services::unregisterAllWithoutWithdrawal,
                (address, result) -> ServiceRoutes.encodeUnregistration(result).put("address", address.toString()));
    }

    /** Deriving the keys of a large batch takes seconds, so it is not parsed on the server's thread. */
    private static <E, R> void addRoute(
            RouteTable routes,
            String name,
            Function<String, E> parser,
            BiFunction<List<E>, BatchObserver<R>, CompletableFuture<List<R>>> starter,
            BiFunction<E, R, ObjectNode> encoder) {
        routes.addRoute(
                HttpMethod.POST,
                PATH_PREFIX + name,
                request -> CompletableFuture.supplyAsync(() -> {
                    List<Line<E>> lines = parseLines(request.body(), parser);
                    AtomicInteger completedCount = new AtomicInteger();
                    return new BatchResponse(
                            subscriber -> starter.apply(
                                    lines.stream().map(Line::element).toList(),
                                    (index, result) -> subscriber.accept(encoder.apply(lines.get(index).element, result)
                                            .put("line", lines.get(index).number)
                                            .put("completed_count", completedCount.incrementAndGet())
                                            .put("total_count", lines.size()))),
                            true);
                }));
    }

    private record Line<E>(int number, E element) {}

    /** An invalid line refuses the whole batch. */
    private static <E> List<Line<E>> parseLines(byte[] body, Function<String, E> parser) {
        List<Line<E>> lines = new ArrayList<>();
        AtomicInteger itemCount = new AtomicInteger();
        BatchLines.forEachLine(body, (text, number) -> {
            if (lines.size() == ServiceRegistry.MAX_SERVICE_COUNT) {
                throw new IllegalArgumentException("the batch has more than " + ServiceRegistry.MAX_SERVICE_COUNT
                        + " services, which is the limit of a router");
            }
            E element = parser.apply(text);
            if (element instanceof PublishRequest request
                    && itemCount.addAndGet(countItems(request.record())) > MAX_ITEM_COUNT) {
                throw new IllegalArgumentException("the batch has more than " + MAX_ITEM_COUNT
                        + " options and authorized clients; split it into several batches");
            }
            lines.add(new Line<>(number, element));
        });
        return lines;
    }

    private static int countItems(ServiceRecord record) {
        List<?> clients = record.authorizedClients();
        return record.options().size() + (clients == null ? 0 : clients.size());
    }
}
