package net.redwater.netdb.core.presence;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;

/** What the parts of presence share. All their traffic is direct and independent of lookups (R11, R12). */
record PresenceContext(
        Environment environment,
        NetworkParameters parameters,
        RouterIdentity identity,
        MembershipView membership,
        Channel channel) {
    /** The timeout of a request that takes one round trip. */
    static final int ROUND_TRIP_TIMEOUT_MILLIS = 1000;

    /** Returns up to {@code maxCount} random floodfills that {@code filter} accepts, other than this router. */
    List<Contact> selectFloodfills(int maxCount, Predicate<Contact> filter) {
        return membership
                .getTable()
                .drawContacts(
                        environment.random(),
                        maxCount,
                        floodfill -> !floodfill.routerKey().equals(identity.key()) && filter.test(floodfill));
    }

    /** Sends {@code payload} to each of {@code routers}, and waits for all replies or the round-trip timeout. */
    void queryAll(List<Contact> routers, byte[] payload, Consumer<Response> callback) {
        List<Request.Target> targets = Request.Target.createAll(routers, payload);
        channel.send(new Request(targets, List.of(), 0, null, false, ROUND_TRIP_TIMEOUT_MILLIS), callback);
    }

    /** Runs {@code task} after 0.5 to 1.5 times {@code meanDelayMillis}, so that routers do not stay synchronized. */
    Cancellable scheduleWithJitter(long meanDelayMillis, Runnable task) {
        return environment
                .scheduler()
                .schedule(meanDelayMillis / 2 + environment.random().nextLong(meanDelayMillis), task);
    }
}
