package net.redwater.netdb.core.exchange;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.DatagramType;
import org.jspecify.annotations.Nullable;

/**
 * Sends the upload of one fan-out to the targets that ask for it. Normally one copy is enough, because its receiver
 * floods it to the others, which then reply. While targets keep waiting, each round doubles the number of copies sent,
 * so that even 8 floodfills that ask first and discard the upload cannot use up an attempt.
 */
final class UploadSender {
    /** The time that one flood takes on links with a round trip of 200 ms. */
    private static final long ROUND_INTERVAL_MILLIS = 500;

    private static final long THROTTLE_DELAY_MILLIS = 100;

    private final Transport transport;
    private final @Nullable Flow relayFlow;
    private final byte[] upload;
    private final boolean uploadToAll;
    private final Map<Integer, WaitingTarget> waitingByIndex = new LinkedHashMap<>();
    private final int[] copyCountByIndex;
    private int copyCount;
    private boolean throttled;
    private long nextRoundAtMillis = Long.MIN_VALUE;

    private record WaitingTarget(SentQuery query, FragmentRequest request) {}

    UploadSender(Transport transport, @Nullable Flow relayFlow, FanOutPlan plan) {
        this.transport = transport;
        this.relayFlow = relayFlow;
        upload = Objects.requireNonNull(plan.upload());
        uploadToAll = plan.uploadToAll();
        copyCountByIndex = new int[plan.targets().size()];
    }

    void addRequest(SentQuery query, FragmentRequest request) {
        if (copyCountByIndex[query.targetIndex()] < FragmentRequest.MAX_COUNT_PER_BLOB) {
            waitingByIndex.put(query.targetIndex(), new WaitingTarget(query, request));
        }
    }

    void removeRequest(int targetIndex) {
        waitingByIndex.remove(targetIndex);
    }

    void sendDueUploads(long nowMillis) {
        if (nowMillis < getNextDeadlineMillis()) {
            return;
        }
        Iterator<WaitingTarget> targets = waitingByIndex.values().iterator();
        int roundSize = uploadToAll ? Request.MAX_TARGETS : Math.max(1, copyCount);
        for (int count = 0; count < roundSize && targets.hasNext(); count++) {
            if (relayFlow != null) {
                if (relayFlow.isExhausted()) {
                    throttled = true;
                    nextRoundAtMillis = nowMillis + THROTTLE_DELAY_MILLIS;
                    return;
                }
                relayFlow.chargeUploads(upload.length, 1);
            }
            WaitingTarget target = targets.next();
            targets.remove();
            copyCount++;
            copyCountByIndex[target.query().targetIndex()]++;
            target.request().sendFragments(transport, target.query().endpoint(), DatagramType.UPLOAD, upload);
        }
        nextRoundAtMillis = uploadToAll ? nowMillis : nowMillis + ROUND_INTERVAL_MILLIS;
    }

    long getNextDeadlineMillis() {
        return waitingByIndex.isEmpty() ? FanOutTiming.NEVER : nextRoundAtMillis;
    }

    /** Returns whether a copy was postponed because the tunnel had used up its share. */
    boolean wasThrottled() {
        return throttled;
    }
}
