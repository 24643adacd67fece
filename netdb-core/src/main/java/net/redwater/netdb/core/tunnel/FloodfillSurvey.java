package net.redwater.netdb.core.tunnel;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.RequestType;

/** Finds floodfills that this router can reach, with direct pings. No lookup influences the targets (R12). */
final class FloodfillSurvey {
    static final long MIN_INTERVAL_MILLIS = 4_000;

    private static final long MAX_AGE_MILLIS = 10_000;
    private static final int TIMEOUT_MILLIS = 1_000;

    private final Environment environment;
    private final RecordKey ownKey;
    private final MembershipView membership;
    private final Channel channel;
    private List<Contact> responders = List.of();
    private Set<Contact> surveyed = Set.of();
    private long lastStartMillis = FirstHop.NEVER;
    private long expiryMillis = FirstHop.NEVER;

    FloodfillSurvey(Environment environment, RecordKey ownKey, MembershipView membership, Channel channel) {
        this.environment = environment;
        this.ownKey = ownKey;
        this.membership = membership;
        this.channel = channel;
    }

    /** Returns the floodfills that answered the last survey, or none if it has expired. */
    List<Contact> getResponders() {
        return environment.clock().getMonotonicMillis() < expiryMillis ? responders : List.of();
    }

    /**
     * Returns every other floodfill that the last survey did not find silent. If last relays were drawn from the responders
     * alone, each could take the source of a recent ping for the tunnel's origin (R11).
     */
    List<Contact> getLastRelayCandidates() {
        Stream<Contact> others = membership.getTable().getFloodfills().stream()
                .map(Floodfill::contact)
                .filter(contact ->
                        !surveyed.contains(contact) && !contact.routerKey().equals(ownKey));
        return Stream.concat(responders.stream(), others).toList();
    }

    void refreshIfDue() {
        long nowMillis = environment.clock().getMonotonicMillis();
        if (nowMillis - lastStartMillis < MIN_INTERVAL_MILLIS) {
            return;
        }
        lastStartMillis = nowMillis;
        byte[] payload = RequestType.RELAY_PING.createWriter().toByteArray();
        Set<Contact> selection = selectFloodfills();
        List<Request.Target> targets = selection.stream()
                .map(floodfill -> new Request.Target(floodfill, payload, false))
                .toList();
        channel.send(new Request(targets, List.of(), 0, null, false, TIMEOUT_MILLIS), response -> {
            responders =
                    response.replies().stream().map(Response.Reply::floodfill).toList();
            surveyed = selection;
            expiryMillis = nowMillis + MAX_AGE_MILLIS;
        });
    }

    /** Keeps the current responders, so that successive surveys accumulate the floodfills of a small side. */
    private Set<Contact> selectFloodfills() {
        Set<Contact> selection = new LinkedHashSet<>(getResponders());
        RandomSelection.selectElements(
                        environment.random(),
                        membership.getTable().getFloodfills(),
                        Request.MAX_TARGETS - selection.size(),
                        floodfill -> !selection.contains(floodfill.contact())
                                && !floodfill.contact().routerKey().equals(ownKey))
                .forEach(floodfill -> selection.add(floodfill.contact()));
        return selection;
    }
}
