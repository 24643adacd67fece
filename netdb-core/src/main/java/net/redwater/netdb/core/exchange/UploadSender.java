package net.redwater.netdb.core.exchange;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.DatagramType;
import org.jspecify.annotations.Nullable;

/**
 * Sends the upload of one fan-out. If the uplink has room, every target gets a copy, inside its query where possible: that
 * takes the fewest datagrams. Otherwise one target gets it and floods it to the others, which then reply. While targets
 * keep waiting, each round doubles the number of copies sent, so that even 8 floodfills that ask first and discard the
 * upload cannot use up an attempt.
 */
final class UploadSender {
    /** The uplink's queue, with all copies in it, up to which the fan-out serves every target of its own accord. */
    private static final long MAX_QUEUE_DELAY_MILLIS = 200;

    /** The time that one flood takes on links with a round trip of 200 ms. */
    private static final long ROUND_INTERVAL_MILLIS = 500;

    /** The time that a target may take to write the upload to its disk. */
    private static final long WRITE_MILLIS = 100;

    /** The time for which a busy target may hold the upload for its next batch. */
    private static final long BATCH_MILLIS = 250;

    private static final long THROTTLE_DELAY_MILLIS = 100;

    private final Transport transport;
    private final FanOutPlan plan;
    private final @Nullable Flow relayFlow;
    private final byte[] upload;
    private final boolean sentToAll;
    private final boolean affordable;
    private final Map<Query, FragmentRequest> waitingRequests = new LinkedHashMap<>();
    private final int[] copyCountByIndex;
    private int copyCount;
    private long nextRoundAtMillis = Long.MIN_VALUE;

    UploadSender(FanOutDispatcher dispatcher, FanOutPlan plan, @Nullable Flow relayFlow) {
        transport = dispatcher.getEnvironment().transport();
        this.plan = plan;
        this.relayFlow = relayFlow;
        upload = Objects.requireNonNull(plan.upload());
        copyCountByIndex = new int[plan.targets().size()];
        LoadControl loadControl = dispatcher.getLoadControl();
        double transferMillis = 1000.0 * copyCountByIndex.length * upload.length / loadControl.getBytesPerSecond();
        affordable = loadControl.getQueueDelayMillis() + transferMillis <= MAX_QUEUE_DELAY_MILLIS;
        sentToAll = affordable || plan.uploadToAll();
    }

    boolean isSentToAll() {
        return sentToAll;
    }

    /** Returns whether targets need not pass the upload on, although the origin's payloads ask them to. */
    boolean replacesFlood() {
        return sentToAll && !plan.uploadToAll();
    }

    /** Returns after how long a target's confirmation is late. */
    long getTimeoutMillis(Query query) {
        return getRepetitionTimeoutMillis(query) + BATCH_MILLIS;
    }

    /** Leaves out the batch, so that a second repetition still fits into the fan-out's timeout. */
    long getRepetitionTimeoutMillis(Query query) {
        return query.peer.getTimeoutMillis() + WRITE_MILLIS + (sentToAll ? 0 : ROUND_INTERVAL_MILLIS);
    }

    /** Returns the upload, and counts it as sent, if the first transmission of {@code query} is to carry it. */
    byte @Nullable [] takeCarriedUpload(Query query) {
        if (!maySendUnasked(query) || !QueryDatagram.canCarry(plan.getSealedPayload(query.targetIndex), upload)) {
            return null;
        }
        copyCountByIndex[query.targetIndex]++;
        return upload;
    }

    /** Returns whether fragments are to follow {@code query}. After a flood or an earlier attempt, most would be wasted. */
    boolean shouldFollow(Query query) {
        return replacesFlood() && maySendUnasked(query) && copyCountByIndex[query.targetIndex] == 0;
    }

    /** Sends the fragments of {@code request}. */
    void sendUpload(Query query, FragmentRequest request, long nowMillis) {
        if (relayFlow != null) {
            relayFlow.chargeUploads(upload.length, 1);
        }
        request.sendFragments(transport, query.endpoint, DatagramType.UPLOAD, upload);
        copyCount++;
        copyCountByIndex[query.targetIndex]++;
        query.lateAtMillis = nowMillis + getTimeoutMillis(query);
    }

    void addRequest(Query query, FragmentRequest request, long nowMillis) {
        if (copyCountByIndex[query.targetIndex] < FragmentRequest.MAX_COUNT_PER_BLOB) {
            waitingRequests.put(query, request);
            query.lateAtMillis = nowMillis + getTimeoutMillis(query);
        }
    }

    /** Returns when to call again, or {@link FanOut#NEVER} if no target waits. */
    long sendDueUploads(long nowMillis) {
        waitingRequests.keySet().removeIf(query -> query.replied);
        if (!waitingRequests.isEmpty() && nowMillis >= nextRoundAtMillis) {
            nextRoundAtMillis = nowMillis + sendRound(nowMillis);
        }
        return waitingRequests.isEmpty() ? FanOut.NEVER : nextRoundAtMillis;
    }

    private boolean maySendUnasked(Query query) {
        return affordable && sentToAll && query.peer.getToken() != AddressTokens.NONE;
    }

    /** Returns the delay until the next round. */
    private long sendRound(long nowMillis) {
        Iterator<Map.Entry<Query, FragmentRequest>> requests =
                waitingRequests.entrySet().iterator();
        int roundSize = sentToAll ? Request.MAX_TARGETS : Math.max(1, copyCount);
        for (int count = 0; count < roundSize && requests.hasNext(); count++) {
            if (relayFlow != null && relayFlow.isExhausted()) {
                return THROTTLE_DELAY_MILLIS;
            }
            Map.Entry<Query, FragmentRequest> request = requests.next();
            sendUpload(request.getKey(), request.getValue(), nowMillis);
            requests.remove();
        }
        return sentToAll ? 0 : ROUND_INTERVAL_MILLIS;
    }
}
