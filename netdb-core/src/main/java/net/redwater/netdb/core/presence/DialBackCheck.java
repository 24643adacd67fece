package net.redwater.netdb.core.presence;

import java.util.List;
import java.util.function.Consumer;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;

/** Tests whether an endpoint of this router receives datagrams from floodfills to which the router has not sent. */
final class DialBackCheck {
    private static final int PAIR_COUNT = 3;
    private static final long TIMEOUT_MILLIS = 4000;

    /** How a test ended. */
    enum Outcome {
        RECEIVED,
        NOT_RECEIVED,
        /** Too few floodfills could dial, as in a small network, where a router sends to all of them regularly. */
        INCONCLUSIVE
    }

    private final PresenceContext context;
    private final RecentDestinations recentDestinations;
    private final Consumer<Outcome> callback;
    private final long nonce;
    private Cancellable timer = Cancellable.NONE;
    private int forwarderReplyCount;
    private boolean finished;

    DialBackCheck(PresenceContext context, RecentDestinations recentDestinations, Consumer<Outcome> callback) {
        this.context = context;
        this.recentDestinations = recentDestinations;
        this.callback = callback;
        nonce = context.environment().random().nextLong();
    }

    /** Orders a dial-back through each of several disjoint pairs of floodfills; one honest pair is enough. */
    void start(Endpoint endpoint) {
        List<Contact> dialers =
                context.selectFloodfills(PAIR_COUNT, floodfill -> !recentDestinations.mayContain(floodfill.endpoint()));
        List<Contact> forwarders = context.selectFloodfills(dialers.size(), floodfill -> !dialers.contains(floodfill));
        byte[] encryptionKey = context.identity().encryptionKeyPair().getPublicKey();
        for (int index = 0; index < forwarders.size(); index++) {
            DialBackOrder order = new DialBackOrder(dialers.get(index).getPosition(), endpoint, encryptionKey, nonce);
            context.channel()
                    .send(
                            order.createRequest(RequestType.DIAL_BACK_REQUEST, forwarders.get(index)),
                            response ->
                                    forwarderReplyCount += response.replies().size());
        }
        timer = context.environment()
                .scheduler()
                .schedule(
                        forwarders.isEmpty() ? 0 : TIMEOUT_MILLIS,
                        () -> finishTest(
                                2 * forwarderReplyCount > PAIR_COUNT ? Outcome.NOT_RECEIVED : Outcome.INCONCLUSIVE));
    }

    /** Call it before the dial-back is answered, because the reply makes {@code source} a recent destination. */
    void handleDialBack(Endpoint source, long receivedNonce) {
        if (finished || receivedNonce != nonce) {
            return;
        }
        if (recentDestinations.mayContain(source)) {
            // Other traffic has opened the NAT for this dialer since the order, so its pair shows nothing.
            forwarderReplyCount--;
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
