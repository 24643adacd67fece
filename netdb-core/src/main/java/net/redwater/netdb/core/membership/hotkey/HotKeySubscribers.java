package net.redwater.netdb.core.membership.hotkey;

import java.nio.ByteBuffer;
import java.util.Map;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;

/** The routers that hold a vote of this floodfill. A NAT in front of one still passes datagrams from here. */
final class HotKeySubscribers {
    /** A floodfill has about 5 for each router per floodfill. A push to all of these takes 19 KB. */
    static final int MAX_COUNT = 512;

    /** A poll's source may be spoofed, so these and the vote together stay within 3 times the poll's size (R13). */
    static final int MAX_PUSHES_PER_POLL = 3;

    /** A router has polled other floodfills by then. */
    private static final long RETENTION_MILLIS = 30_000;

    /** The source alone identifies no router: an observer of its link can spoof a poll, and read the reply (bug 730). */
    private record Session(Endpoint source, ByteBuffer sessionKey) {}

    private static final class Subscriber {
        final long pushSecret;
        final long polledAtMillis;
        int pushCount;

        Subscriber(long pushSecret, long polledAtMillis) {
            this.pushSecret = pushSecret;
            this.polledAtMillis = polledAtMillis;
        }
    }

    private final Environment environment;
    private final Map<Session, Subscriber> subscribers = new BoundedMap<>(MAX_COUNT);

    HotKeySubscribers(Environment environment) {
        this.environment = environment;
    }

    /** Returns the secret for the vote. A further poll of the same session keeps it, so that a replay cannot invalidate a router's pushes. */
    long addSubscriber(IncomingRequest poll) {
        Session session = new Session(poll.getSource(), ByteBuffer.wrap(poll.getSessionKey()));
        Subscriber previous = subscribers.remove(session);
        long pushSecret = previous == null ? environment.random().nextLong() : previous.pushSecret;
        subscribers.put(session, new Subscriber(pushSecret, environment.clock().getMonotonicMillis()));
        return pushSecret;
    }

    /** Sends {@code entry} of a {@link HotKeyList} once to each subscriber. A vote tolerates one lost push. */
    void pushEntry(int entry) {
        long nowMillis = environment.clock().getMonotonicMillis();
        subscribers.values().removeIf(subscriber -> nowMillis - subscriber.polledAtMillis >= RETENTION_MILLIS);
        subscribers.forEach((session, subscriber) -> {
            if (subscriber.pushCount < MAX_PUSHES_PER_POLL) {
                subscriber.pushCount++;
                environment
                        .transport()
                        .send(
                                session.source(),
                                HotKeyPush.create(environment.crypto(), subscriber.pushSecret, entry)
                                        .encode());
            }
        });
    }
}
