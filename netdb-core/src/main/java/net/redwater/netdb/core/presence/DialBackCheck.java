package net.redwater.netdb.core.presence;

import java.util.List;
import java.util.function.Consumer;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;

/** Tests whether an endpoint of this router receives datagrams from peers to which the router has not sent. */
final class DialBackCheck {
    private static final int PAIR_COUNT = 3;
    private static final long TIMEOUT_MILLIS = 4000;

    /** How a test ended. */
    enum Outcome {
        RECEIVED,
        NOT_RECEIVED,
        /** Too few peers could dial to which this router has not sent. */
        INCONCLUSIVE
    }

    private final PresenceContext context;
    private final RecentDestinations recentDestinations;
    private final Consumer<Outcome> callback;
    private final long nonce;
    private Cancellable timer = Cancellable.NONE;
    private int acceptedOrderCount;
    private boolean finished;

    DialBackCheck(PresenceContext context, RecentDestinations recentDestinations, Consumer<Outcome> callback) {
        this.context = context;
        this.recentDestinations = recentDestinations;
        this.callback = callback;
        nonce = context.environment().random().nextLong();
    }

    /**
     * Orders a dial-back through each of several pairs of a forwarder and a dialer; one honest pair is enough. In a
     * small network a router sends to all floodfills regularly, so there the forwarder selects another router to dial.
     */
    void start(Endpoint endpoint) {
        List<Contact> dialers =
                context.selectFloodfills(PAIR_COUNT, floodfill -> !recentDestinations.mayContain(floodfill.endpoint()));
        List<Contact> forwarders = context.selectFloodfills(PAIR_COUNT, floodfill -> !dialers.contains(floodfill));
        byte[] encryptionKey = context.identity().encryptionKeyPair().getPublicKey();
        for (int index = 0; index < forwarders.size(); index++) {
            Contact floodfill = index < dialers.size() ? dialers.get(index) : forwarders.get(index);
            DialBackOrder order = new DialBackOrder(floodfill.getPosition(), endpoint, encryptionKey, nonce);
            context.channel()
                    .send(
                            order.createRequest(RequestType.DIAL_BACK_REQUEST, forwarders.get(index)),
                            response -> acceptedOrderCount += DialBackOrder.isAccepted(response) ? 1 : 0);
        }
        timer = context.environment()
                .scheduler()
                .schedule(
                        forwarders.isEmpty()
                                ? 0
                                : TIMEOUT_MILLIS + 2 * context.admission().getTimeoutExtensionMillis(),
                        () -> finishTest(
                                2 * acceptedOrderCount > PAIR_COUNT ? Outcome.NOT_RECEIVED : Outcome.INCONCLUSIVE));
    }

    /** Call it before the dial-back is answered, because the reply makes {@code source} a recent destination. */
    void handleDialBack(Endpoint source, long receivedNonce) {
        if (finished || receivedNonce != nonce) {
            return;
        }
        if (recentDestinations.mayContain(source)) {
            // Other traffic has opened the NAT for this dialer since the order, so its pair shows nothing.
            acceptedOrderCount--;
        } else {
            finishTest(Outcome.RECEIVED);
        }
    }

    private void finishTest(Outcome outcome) {
        finished = true;
        timer.cancel();
        callback.accept(outcome);
    }
}
