package net.redwater.netdb.testbed.checker;

import java.nio.charset.StandardCharsets;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import net.redwater.netdb.core.crypto.ForwardingCryptoSuite;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.driver.ForwardingStorage;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.history.DecoratedTunnelPool;
import net.redwater.netdb.testbed.hostile.ForwardingRequest;
import net.redwater.netdb.testbed.plan.Plan;
import org.jspecify.annotations.Nullable;

/** Bugs that the checker must detect. They decorate a router from outside; the production code has no switch for them. */
enum Defect implements NodeCustomizer {
    /** A client treats the first record that arrives as the answer of every replica. */
    FIRST_REPLY_WINS {
        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            return interceptTunnelRequests(
                    RequestType.LOOKUP,
                    (tunnel, directChannel) -> (request, callback) -> tunnel.send(
                            request,
                            response -> callback.accept(
                                    copyFirstReply(request, response, reply -> reply.attachment() != null))));
        }
    },

    /** A floodfill acknowledges a record that is only in a write-back cache. */
    ACK_BEFORE_FSYNC {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment environment) {
            return environment.withStorage(new ForwardingStorage(environment.storage()) {
                @Override
                public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {
                    environment.scheduler().schedule(0, () -> callback.handleCompletion(true));
                    environment
                            .scheduler()
                            .schedule(WRITE_BACK_DELAY_MILLIS, () -> super.put(table, key, value, WriteCallback.NONE));
                }
            });
        }
    },

    /** A floodfill never obtains the records that it has missed. */
    NO_CATCH_UP {
        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            return new Interceptors() {
                @Override
                public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                    return switch (type) {
                        case FETCH -> request -> {};
                        case LOOKUP -> request -> handler.handleRequest(clearProvisionalFlag(request));
                        default -> handler;
                    };
                }
            };
        }

        /** With that flag, readers would ask the holders themselves. */
        private IncomingRequest clearProvisionalFlag(IncomingRequest request) {
            return new ForwardingRequest(request) {
                @Override
                public void reply(byte[] payload, byte @Nullable [] attachment) {
                    DirectoryReply.Answer answer = (DirectoryReply.Answer) DirectoryReply.decode(payload);
                    super.reply(answer.withProvisional(false).encode(), attachment);
                }
            };
        }
    },

    /** A floodfill that has not caught up answers that it has no record, instead of NOT_READY. */
    ANSWER_BEFORE_CATCH_UP {
        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            return interceptRequests(
                    RequestType.LOOKUP,
                    handler -> request -> handler.handleRequest(new ForwardingRequest(request) {
                        @Override
                        public void refuse(byte[] payload) {
                            reply(
                                    new DirectoryReply.Answer(
                                                    VersionStamp.NONE,
                                                    environment.clock().getWallTimeMillis())
                                            .encode(),
                                    null);
                        }
                    }));
        }
    },

    /** A floodfill refuses every lookup for 12 s after its processor has lagged. */
    TOTAL_REFUSAL_UNDER_OVERLOAD {
        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            long[] refusalEndMillis = {Long.MIN_VALUE};
            return interceptRequests(RequestType.LOOKUP, handler -> request -> {
                long nowMillis = environment.clock().getWallTimeMillis();
                if (environment.scheduler().getLagMillis() > 50) {
                    refusalEndMillis[0] = nowMillis + 12_000;
                }
                if (nowMillis < refusalEndMillis[0]) {
                    request.refuse(new DirectoryReply.Busy(100).encode());
                } else {
                    handler.handleRequest(request);
                }
            });
        }
    },

    /** From the second minute of a run, a floodfill refuses the stores of an eighth of the keys as overloaded. */
    STARVED_KEYS {
        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            return interceptRequests(RequestType.STORE, handler -> request -> {
                if (isFirstMinute(environment)
                        || StoreQuery.decode(request.getPayload()).routingKey().position() % 8 != 0) {
                    handler.handleRequest(request);
                } else {
                    request.refuse(new DirectoryReply.Busy(100).encode());
                }
            });
        }
    },
    /** A restarted client has forgotten the versions that it has seen. */
    NO_VERSION_MEMORY {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment environment) {
            return skipTable(environment, Storage.Table.VERSIONS);
        }
    },
    /** A router accepts a delegation without checking the master key's signature. */
    UNVERIFIED_DELEGATION {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment environment) {
            return environment.withCrypto(new ForwardingCryptoSuite(environment.crypto()) {
                @Override
                public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
                    return new String(message, StandardCharsets.US_ASCII).startsWith("netdb delegation")
                            || super.verify(publicKey, message, signature);
                }
            });
        }
    },

    /** A publisher counts one replica's STORED for every replica. */
    ONE_ACKNOWLEDGMENT_SAVES {
        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            return interceptTunnelRequests(
                    RequestType.STORE,
                    (tunnel, directChannel) -> (request, callback) -> tunnel.send(
                            request,
                            response -> callback.accept(copyFirstReply(
                                    request,
                                    response,
                                    reply ->
                                            DirectoryReply.decode(reply.payload()) instanceof DirectoryReply.Stored))));
        }
    },
    /** From the second minute of a run, timers fire 2 s late. */
    LATE_TIMERS {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment environment) {
            Scheduler scheduler = (delayMillis, task) -> environment
                    .scheduler()
                    .schedule(isFirstMinute(environment) ? delayMillis : delayMillis + 2000, task);
            return new Environment(
                    environment.clock(),
                    scheduler,
                    environment.random(),
                    environment.crypto(),
                    environment.transport(),
                    environment.storage(),
                    environment.metrics());
        }
    },
    /** A restarted floodfill has forgotten which keys are retired. */
    NO_RETIREMENTS {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment environment) {
            return skipTable(environment, Storage.Table.RETIREMENTS);
        }
    },
    /** From the second minute of a run, a floodfill rejects every store. */
    FALSE_REJECTIONS {
        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            return interceptRequests(RequestType.STORE, handler -> request -> {
                if (isFirstMinute(environment)) {
                    handler.handleRequest(request);
                } else {
                    request.refuse(new DirectoryReply.Rejected(RejectionReason.EXPIRED).encode());
                }
            });
        }
    },
    /** A client sends its queries itself. */
    DIRECT_LOOKUP {
        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            return interceptTunnelRequests(RequestType.LOOKUP, (tunnel, directChannel) -> directChannel);
        }
    };

    private static final long WRITE_BACK_DELAY_MILLIS = 1000;

    private static boolean isFirstMinute(Environment environment) {
        return environment.clock().getWallTimeMillis() < Plan.START_MILLIS + 60_000;
    }

    private static Environment skipTable(Environment environment, Storage.Table skippedTable) {
        return environment.withStorage(new ForwardingStorage(environment.storage()) {
            @Override
            public void load(Table table, BiConsumer<byte[], byte[]> visitor) {
                if (table != skippedTable) {
                    super.load(table, visitor);
                }
            }
        });
    }

    private static Response copyFirstReply(Request request, Response response, Predicate<Response.Reply> filter) {
        return response.replies().stream()
                .filter(filter)
                .findFirst()
                .map(first -> request.targets().stream()
                        .map(target -> new Response.Reply(target.floodfill(), first.payload(), first.attachment()))
                        .toList())
                .map(replies -> new Response(replies))
                .orElse(response);
    }

    /** {@code channelSelector} maps a tunnel and the direct channel to the channel that requests of {@code type} use. */
    private static Interceptors interceptTunnelRequests(
            RequestType type, BiFunction<Tunnel, Channel, Channel> channelSelector) {
        return new Interceptors() {
            @Override
            public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                return new DecoratedTunnelPool(pool, tunnel -> (request, callback) -> {
                    boolean isIntercepted =
                            RequestType.of(request.targets().get(0).payload()) == type;
                    return (isIntercepted ? channelSelector.apply(tunnel, directChannel) : tunnel)
                            .send(request, callback);
                });
            }
        };
    }

    private static Interceptors interceptRequests(
            RequestType interceptedType, UnaryOperator<RequestHandler> decorator) {
        return new Interceptors() {
            @Override
            public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                return type == interceptedType ? decorator.apply(handler) : handler;
            }
        };
    }
}
