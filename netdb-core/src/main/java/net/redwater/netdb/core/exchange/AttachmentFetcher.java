package net.redwater.netdb.core.exchange;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.DatagramType;
import org.jspecify.annotations.Nullable;

/**
 * Pulls attachments for one fan-out from the first targets that offer one. The fastest target usually completes this
 * second round trip before the quorum's slowest completes its first.
 */
final class AttachmentFetcher {
    /** How many late pulls may be replaced. It bounds the memory that partial attachments take. */
    private static final int MAX_HEDGED_PULLS = 4;

    private final Transport transport;
    private final int attachmentLimit;
    private final int requiredCount;
    private final FanOutTiming timing;
    private final List<Offer> offers = new ArrayList<>();
    private int fetchedCount;
    private long nextDeadlineMillis = FanOutTiming.NEVER;

    private static final class Offer {
        final SentQuery query;
        final long token;
        final long hedgeDelayMillis;

        /** A pull that is sent earlier waits at the target, so it counts as sent at this time. */
        final long earliestPullMillis;

        final BlobAssembler assembler = new BlobAssembler();
        final boolean announced;
        int pullCount;
        long pulledAtMillis;
        byte @Nullable [] attachment;

        Offer(SentQuery query, ReplyDatagram reply, long hedgeDelayMillis) {
            this.query = query;
            token = reply.nonce();
            this.hedgeDelayMillis = hedgeDelayMillis;
            earliestPullMillis = query.sentAtMillis() + reply.attachmentDelayMillis();
            announced = reply.attachmentDelayMillis() > 0;
        }
    }

    AttachmentFetcher(Transport transport, FanOutPlan plan, FanOutTiming timing) {
        this.transport = transport;
        attachmentLimit = plan.attachmentLimit();
        requiredCount =
                plan.rules().isEmpty() ? attachmentLimit : plan.rules().get(0).replyCount();
        this.timing = timing;
    }

    void addOffer(SentQuery query, ReplyDatagram reply, long nowMillis) {
        if (offers.size() < attachmentLimit + MAX_HEDGED_PULLS) {
            offers.add(new Offer(query, reply, timing.getPullHedgeDelayMillis(nowMillis - query.sentAtMillis())));
        }
    }

    void addFragment(int targetIndex, BlobFragment fragment) {
        Offer offer = findOffer(targetIndex);
        if (offer == null || offer.pullCount == 0 || fetchedCount == attachmentLimit) {
            return;
        }
        byte[] attachment = offer.assembler.addFragment(fragment);
        if (attachment != null) {
            offer.attachment = attachment;
            fetchedCount++;
        }
    }

    /** Keeps one timely pull in flight for each missing attachment, and retransmits the late ones. */
    void sendDuePulls(long nowMillis) {
        nextDeadlineMillis = FanOutTiming.NEVER;
        int missingCount = attachmentLimit - fetchedCount;
        for (int index = 0; index < offers.size() && missingCount > 0; index++) {
            Offer offer = offers.get(index);
            if (offer.attachment != null || isAbandoned(offer, nowMillis)) {
                continue;
            }
            if (offer.pullCount == 0 || nowMillis >= offer.pulledAtMillis + getRetransmitDelayMillis(offer)) {
                if (offer.pullCount == FragmentRequest.MAX_COUNT_PER_BLOB) {
                    continue;
                }
                sendPull(offer, nowMillis);
            }
            boolean timely = offer.pullCount == 1 && nowMillis < offer.pulledAtMillis + offer.hedgeDelayMillis;
            long delayMillis = timely ? offer.hedgeDelayMillis : getRetransmitDelayMillis(offer);
            nextDeadlineMillis = Math.min(nextDeadlineMillis, offer.pulledAtMillis + delayMillis);
            missingCount -= timely ? 1 : 0;
        }
    }

    /** Returns whether the last {@link #sendDuePulls} left no pull to wait for. */
    boolean isIdle() {
        return nextDeadlineMillis == FanOutTiming.NEVER;
    }

    /** Returns whether attachments have been announced, and all of them are late. */
    boolean areAllOverdue(long nowMillis) {
        for (Offer offer : offers) {
            if (!isOverdue(offer, nowMillis)) {
                return false;
            }
        }
        return !offers.isEmpty() && fetchedCount == 0;
    }

    long getNextDeadlineMillis() {
        return nextDeadlineMillis;
    }

    byte @Nullable [] findAttachment(int targetIndex) {
        Offer offer = findOffer(targetIndex);
        return offer == null ? null : offer.attachment;
    }

    private @Nullable Offer findOffer(int targetIndex) {
        for (Offer offer : offers) {
            if (offer.query.targetIndex() == targetIndex) {
                return offer;
            }
        }
        return null;
    }

    /** A target that announces an attachment and stalls must not hold back as many as the first rule asks for. */
    private boolean isAbandoned(Offer offer, long nowMillis) {
        return fetchedCount >= requiredCount && isOverdue(offer, nowMillis);
    }

    private static boolean isOverdue(Offer offer, long nowMillis) {
        return offer.announced
                && offer.pullCount > 0
                && (offer.pullCount > 1 || nowMillis >= offer.pulledAtMillis + offer.hedgeDelayMillis);
    }

    /** An announced delay is an estimate, so such an attachment is awaited for longer. */
    private long getRetransmitDelayMillis(Offer offer) {
        return timing.retransmitDelayMillis() << (offer.announced ? offer.pullCount - 1 : 0);
    }

    private void sendPull(Offer offer, long nowMillis) {
        offer.pullCount++;
        offer.pulledAtMillis = Math.max(nowMillis, offer.earliestPullMillis);
        FragmentRequest pull =
                new FragmentRequest(offer.query.getQueryId(), offer.token, offer.assembler.getMissingMask());
        transport.send(offer.query.endpoint(), pull.encode(DatagramType.PULL));
    }
}
