package net.redwater.netdb.router;

import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import net.redwater.netdb.cli.common.ShutdownScope;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.DirectChannel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.core.membership.Membership;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.core.wire.VersionRange;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.http.HttpApiServer;
import net.redwater.netdb.testbed.history.DecoratedTunnelPool;
import net.redwater.netdb.testbed.hostile.ForwardingRequest;

/**
 * {@code netdb router} as a later release, for tests. It adds a field to its entry, record, requests and replies, and a request. From
 * protocol version 2 on it has a feature: probes in a new form. Each {@link Event} is printed when it first occurs.
 */
public final class LaterRelease implements Interceptors {
    /** What a test can find in the output. */
    public enum Event {
        FIELD_IN_REQUEST,
        FIELD_IN_REPLY,
        REQUEST_SERVED,
        REQUEST_UNSUPPORTED,
        FEATURE_SERVED,
        FEATURE_UNSUPPORTED
    }

    private static final int FIELD_TAG = 200;
    private static final byte[] FIELD_VALUE = {1, 2, 3};
    private static final Extensions FIELD = Extensions.NONE.withField(FIELD_TAG, FIELD_VALUE);
    private static final byte[] NEW_REQUEST =
            RequestType.MEMBERSHIP.createWriter().writeU8(200).toByteArray();
    private static final byte[] NEW_PROBE =
            RequestType.MEMBERSHIP.createWriter().writeU8(201).toByteArray();
    private static final byte[] PROBE = MembershipMessage.PROBE.createWriter().toByteArray();
    private static final int FEATURE_VERSION = 2;

    private final VersionRange versions;
    private final Interceptors delegate;
    private final Set<Event> printedEvents = EnumSet.noneOf(Event.class);
    private Membership membership;

    private LaterRelease(VersionRange versions, Interceptors delegate) {
        this.versions = versions;
        this.delegate = delegate;
    }

    /** The arguments are the data directory, and the lowest and the highest protocol version. */
    public static void main(String[] arguments) throws Exception {
        Path path = Path.of(arguments[0]);
        DataDirectory directory = new DataDirectory(path);
        VersionRange versions = new VersionRange(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
        try (ShutdownScope scope = new ShutdownScope()) {
            Router router = scope.openResource(() -> Router.start(
                    path,
                    directory.readNetwork(),
                    directory.readConfig(),
                    delegate -> new LaterRelease(versions, delegate)));
            scope.openResource(() -> HttpApiServer.start(router));
            System.in.transferTo(OutputStream.nullOutputStream());
        }
    }

    @Override
    public Extensions interceptOwnExtensions(Extensions extensions) {
        return versions.toExtensions().withField(FIELD_TAG, FIELD_VALUE);
    }

    @Override
    public PublishObserver interceptOwnPublish(PublishObserver observer) {
        return delegate.interceptOwnPublish(observer);
    }

    @Override
    public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
        return new DecoratedTunnelPool(pool, this::addField);
    }

    @Override
    public DirectChannel interceptDirectChannel(DirectChannel plainChannel) {
        return (request, extraQueryLimit, callback) -> {
            Channel channel = addField((sent, listener) -> plainChannel.send(sent, extraQueryLimit, listener));
            if (request.targets().size() != 1
                    || !Arrays.equals(request.targets().get(0).payload(), PROBE)) {
                return channel.send(request, callback);
            }
            channel.send(
                    replacePayload(request, NEW_REQUEST),
                    response -> recordOutcome(response, Event.REQUEST_SERVED, Event.REQUEST_UNSUPPORTED));
            return membership.getActiveVersion() >= FEATURE_VERSION
                    ? sendNewForm(channel, request, callback)
                    : channel.send(request, callback);
        };
    }

    @Override
    public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
        if (handler instanceof Membership currentMembership) {
            membership = currentMembership;
        }
        return request -> {
            if (request.getExtensions().equals(FIELD)) {
                recordEvent(Event.FIELD_IN_REQUEST);
            }
            request.setReplyExtensions(FIELD);
            if (Arrays.equals(request.getPayload(), NEW_REQUEST)) {
                request.reply(new byte[0], null);
            } else if (Arrays.equals(request.getPayload(), NEW_PROBE)) {
                handler.handleRequest(new ForwardingRequest(request) {
                    @Override
                    public byte[] getPayload() {
                        return PROBE;
                    }
                });
            } else {
                handler.handleRequest(request);
            }
        };
    }

    /** Up to a quarter of the floodfills lack an active feature, and more during a downgrade, so the old form is the fallback. */
    private Cancellable sendNewForm(Channel channel, Request request, Consumer<Response> callback) {
        return channel.send(replacePayload(request, NEW_PROBE), response -> {
            recordOutcome(response, Event.FEATURE_SERVED, Event.FEATURE_UNSUPPORTED);
            if (isUnsupported(response)) {
                channel.send(request, callback);
            } else {
                callback.accept(response);
            }
        });
    }

    private Channel addField(Channel channel) {
        return (request, callback) -> channel.send(request.withExtensions(FIELD), response -> {
            if (response.replies().stream().anyMatch(reply -> reply.extensions().equals(FIELD))) {
                recordEvent(Event.FIELD_IN_REPLY);
            }
            callback.accept(response);
        });
    }

    private void recordOutcome(Response response, Event served, Event unsupported) {
        if (isUnsupported(response)) {
            recordEvent(unsupported);
        } else if (!response.replies().isEmpty()) {
            recordEvent(served);
        }
    }

    private void recordEvent(Event event) {
        if (printedEvents.add(event)) {
            System.out.println(event);
        }
    }

    private static boolean isUnsupported(Response response) {
        return response.refusals().stream().anyMatch(Response.Refusal::isUnsupported);
    }

    private static Request replacePayload(Request request, byte[] payload) {
        return Request.createSingle(request.targets().get(0).floodfill(), payload, request.timeoutMillis());
    }
}
