package net.redwater.netdb.core.exchange;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.wire.DatagramType;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the attachments of one fan-out. A query pulls the attachment itself if the fan-out has the target's address
 * token; otherwise the first targets that offer one are sent a PULL. A late pull is replaced at the budget's expense (O1).
 */
final class AttachmentFetcher {
    /** How many late pulls may be replaced by pulls from other targets. It bounds the memory of partial attachments. */
    private static final int MAX_REPLACEMENT_COUNT = 4;

    /** The time that a target's uplink may take for one full datagram. */
    private static final long FRAGMENT_INTERVAL_MILLIS = 20;

    /** How long a late attachment is still awaited. The delay of an announced one is only its target's estimate. */
    private static final long GRACE_MILLIS = 300;

    private static final long ANNOUNCED_GRACE_MILLIS = 1400;

    private final FanOutDispatcher dispatcher;
    private final int limit;

    /** Replies that waited out a pause inflate the jitter margin, and a lost fragment must still be pulled within the request's timeout. */
    private final long maxFragmentMarginMillis;

    /** Announced attachments beyond this count are not awaited, or a stalling proxy would hold back the rest. */
    private final int requiredCount;

    private final List<Download> downloads = new ArrayList<>(0);
    private final boolean deferrable;
    private boolean deferred;
    private int fetchedCount;
    private boolean spareRequested;

    private static final class Download {
        final Query query;
        final BlobAssembler assembler = new BlobAssembler();

        /** False while the reply to a query that pulls is awaited. */
        boolean offered;

        boolean announced;
        boolean pulledWithToken;

        /** When the target expects to have the attachment. It holds an earlier pull until then. */
        long readyAtMillis;

        int pullCount;
        long lateAtMillis;
        byte @Nullable [] attachment;
        boolean fetched;

        Download(Query query) {
            this.query = query;
        }

        boolean isTimely(long nowMillis) {
            return pullCount > 0 && nowMillis < lateAtMillis;
        }
    }

    AttachmentFetcher(FanOutDispatcher dispatcher, FanOutPlan plan, int limit) {
        this.dispatcher = dispatcher;
        this.limit = limit;
        maxFragmentMarginMillis =
                plan.timeoutMillis() / 4 + dispatcher.getLoadControl().getTimeoutExtensionMillis();
        deferrable = limit == 1 && !plan.rules().isEmpty();
        requiredCount = plan.rules().isEmpty() ? limit : plan.rules().get(0).replyCount();
    }

    /**
     * Pulls nothing more until {@link #resumePulls}. An attachment is most of a read's bytes, and overloaded targets would spend
     * them on reads that miss their quorum. An origin that asks for several, or sets no rules, needs them regardless.
     */
    void deferPulls() {
        deferred = deferrable;
    }

    void resumePulls() {
        deferred = false;
    }

    /** Returns how many attachments may be pulled now. */
    int getLimit() {
        return deferred ? 0 : limit;
    }

    /** Returns whether an attachment has been offered and is still missing. */
    boolean isPulling() {
        for (Download download : downloads) {
            if (download.offered && !download.fetched) {
                return true;
            }
        }
        return false;
    }

    /** Returns the mask of the targets that have offered an attachment and were asked for it. */
    int getPulledMask() {
        int mask = 0;
        for (Download download : downloads) {
            mask |= download.offered && download.pullCount > 0 ? download.query.getTargetBit() : 0;
        }
        return mask;
    }

    void recordPullByQuery(Query query) {
        Download download = new Download(query);
        download.pullCount = 1;
        download.pulledWithToken = query.peer.getToken() != AddressTokens.NONE;
        download.lateAtMillis = query.lateAtMillis + FRAGMENT_INTERVAL_MILLIS;
        downloads.add(download);
    }

    void handleReply(Query query, ReplyDatagram reply, long nowMillis) {
        if (!reply.hasFlag(ReplyDatagram.OFFER_FLAG)) {
            removeDownload(query);
            return;
        }
        Download download = findDownload(query.targetIndex);
        if (download == null) {
            if (fetchedCount == limit || downloads.size() == limit + MAX_REPLACEMENT_COUNT) {
                return;
            }
            download = new Download(query);
            downloads.add(download);
        }
        download.offered = true;
        download.announced = reply.attachmentDelayMillis() > 0;
        download.readyAtMillis = query.sentAtMillis + reply.attachmentDelayMillis();
        if (download.pullCount == 0 || !reply.hasFlag(ReplyDatagram.PULLED_FLAG)) {
            // A target that declines the pull in its query is congested, unless the attachment needs a token.
            deferred |= deferrable && download.pulledWithToken;
            download.pullCount = 0;
            return;
        }
        download.lateAtMillis = download.announced
                ? download.readyAtMillis + getPullTimeoutMillis(query)
                : nowMillis + getFragmentTimeoutMillis();
        recordAttachment(download, reply.attachment());
    }

    void handleFragment(Query query, BlobFragment fragment, long nowMillis) {
        Download download = findDownload(query.targetIndex);
        if (download != null && download.pullCount > 0) {
            int missingMask = download.assembler.getMissingMask();
            recordAttachment(download, download.assembler.addFragment(fragment));
            if (download.assembler.getMissingMask() != missingMask) {
                download.lateAtMillis = nowMillis + getFragmentTimeoutMillis();
            }
        }
    }

    void removeDownload(Query query) {
        downloads.removeIf(download -> download.query == query);
    }

    /**
     * Keeps one timely pull in flight for each missing attachment. Returns when to call again, or {@link FanOut#NEVER} if
     * no attachment is awaited.
     */
    long sendDuePulls(long nowMillis) {
        int missingCount = getLimit() - fetchedCount;
        int pulledOfferCount = 0;
        boolean anyOffer = false;
        boolean hasReadyOffer = hasReadyOffer();
        for (Download download : downloads) {
            // A target chooses the delay that it announces, so its pull does not hold back that of an existing
            // attachment.
            boolean expected = download.isTimely(nowMillis) && !(download.announced && hasReadyOffer);
            missingCount -= !download.fetched && expected ? 1 : 0;
            pulledOfferCount += download.offered && download.pullCount > 0 ? 1 : 0;
            anyOffer |= download.offered;
        }
        if (!anyOffer || fetchedCount == limit) {
            return FanOut.NEVER;
        }
        for (; missingCount > 0; missingCount--) {
            Download download = selectDownload(nowMillis);
            if (download == null) {
                break;
            }
            boolean essential = download.pullCount == 0 && pulledOfferCount++ < limit;
            if (!essential
                    && !dispatcher.getLoadControl().getRedundancyBudget().tryAcquire(QuerySender.DATAGRAMS_PER_QUERY)) {
                break;
            }
            sendPull(download, nowMillis);
        }
        long deadlineMillis = FanOut.NEVER;
        for (Download download : downloads) {
            long atMillis = download.lateAtMillis + (download.isTimely(nowMillis) ? 0 : getGraceMillis(download));
            if (!download.fetched && download.pullCount > 0 && atMillis > nowMillis && isAwaited(download)) {
                deadlineMillis = Math.min(deadlineMillis, atMillis);
            }
        }
        return deadlineMillis;
    }

    /** Returns true, at most once, when no attachment has arrived and every target that offers one has been late. */
    boolean takeSpareRequest(long nowMillis) {
        boolean anyOffer = false;
        for (Download download : downloads) {
            if (download.fetched
                    || download.pullCount == 0
                    || (download.pullCount == 1 && download.isTimely(nowMillis))) {
                return false;
            }
            anyOffer |= download.offered;
        }
        boolean due = anyOffer && !spareRequested;
        spareRequested |= due;
        return due;
    }

    byte @Nullable [] findAttachment(int targetIndex) {
        Download download = findDownload(targetIndex);
        return download != null && download.fetched ? download.attachment : null;
    }

    /** Fragments can overtake the reply, without which an attachment is useless. */
    private void recordAttachment(Download download, byte @Nullable [] attachment) {
        if (download.attachment == null) {
            download.attachment = attachment;
        }
        if (download.offered && download.attachment != null && !download.fetched && fetchedCount < limit) {
            download.fetched = true;
            fetchedCount++;
        }
    }

    /** Returns whether a target offers an attachment without a delay, and has not been pulled. */
    private boolean hasReadyOffer() {
        for (Download download : downloads) {
            if (download.offered && !download.announced && download.pullCount == 0) {
                return true;
            }
        }
        return false;
    }

    /** Prefers a target that has sent part of its attachment, then one that has not been pulled, then a late one, each without a delay first. */
    private @Nullable Download selectDownload(long nowMillis) {
        Download selected = null;
        for (Download download : downloads) {
            if (!download.offered
                    || download.fetched
                    || download.isTimely(nowMillis)
                    || download.pullCount == FragmentRequest.MAX_COUNT_PER_BLOB
                    || (download.pullCount > 0 && getGraceMillis(download) == 0)) {
                continue;
            }
            if (download.pullCount > 0 && download.assembler.hasFragment()) {
                return download;
            }
            if (selected == null
                    || download.pullCount < selected.pullCount
                    || (download.pullCount == selected.pullCount && selected.announced && !download.announced)) {
                selected = download;
            }
        }
        return selected;
    }

    private void sendPull(Download download, long nowMillis) {
        Query query = download.query;
        download.pullCount++;
        download.lateAtMillis = Math.max(nowMillis, download.readyAtMillis) + getPullTimeoutMillis(query);
        FragmentRequest pull =
                new FragmentRequest(query.queryId, query.peer.getToken(), download.assembler.getMissingMask());
        dispatcher.getEnvironment().transport().send(query.endpoint, pull.encode(DatagramType.PULL));
    }

    private boolean isAwaited(Download download) {
        return !download.announced || fetchedCount < requiredCount;
    }

    private long getGraceMillis(Download download) {
        if (download.announced) {
            return isAwaited(download) ? ANNOUNCED_GRACE_MILLIS : 0;
        }
        return download.offered ? GRACE_MILLIS : 0;
    }

    private static long getPullTimeoutMillis(Query query) {
        return query.peer.getTimeoutMillis() + FRAGMENT_INTERVAL_MILLIS;
    }

    private long getFragmentTimeoutMillis() {
        return Math.min((long) dispatcher.getPeers().getMarginMillis(), maxFragmentMarginMillis)
                + FRAGMENT_INTERVAL_MILLIS;
    }

    private @Nullable Download findDownload(int targetIndex) {
        for (Download download : downloads) {
            if (download.query.targetIndex == targetIndex) {
                return download;
            }
        }
        return null;
    }
}
