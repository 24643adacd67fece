package net.redwater.netdb.core.exchange;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.VersionRange;

/** The origin's side of one request: its encrypted form, and the keys that open the replies. */
public final class SealedRequest {
    /** The largest encoded request that a last relay accepts. */
    public static final int MAX_REQUEST_BYTES = 8192;

    /** The largest encoded response that a last relay returns. */
    public static final int MAX_RESPONSE_BYTES = 16384;

    private final List<Request.Target> targets;
    private final List<QueryCipher> ciphers;
    private final FanOutPlan plan;

    SealedRequest(List<Request.Target> targets, List<QueryCipher> ciphers, FanOutPlan plan) {
        this.targets = targets;
        this.ciphers = ciphers;
        this.plan = plan;
    }

    /** Returns the priority that an output of {@link #encode} states, or throws {@link MalformedMessageException}. */
    public static Priority readPriority(byte[] encodedRequest) {
        return Priority.read(new ByteReader(encodedRequest));
    }

    /** Returns the input of {@link Exchange#relayRequest}, or throws {@link IllegalArgumentException} if it is too large. */
    public byte[] encode() {
        byte[] bytes = plan.encode();
        Request.requireInRange("encoded request length", bytes.length, 0, MAX_REQUEST_BYTES);
        Request.requireInRange("sum of the targets' payload lengths", plan.countPayloadBytes(), 0, MAX_REQUEST_BYTES);
        return bytes;
    }

    /** Decrypts the output of {@link Exchange#relayRequest}, omitting forged replies, or throws {@link MalformedMessageException}. */
    public Response openResponse(byte[] encodedResponse) {
        return openResult(FanOutResult.decode(encodedResponse));
    }

    public int getTargetCount() {
        return targets.size();
    }

    FanOutPlan getPlan() {
        return plan;
    }

    Response openResult(FanOutResult result) {
        List<Response.Reply> replies = new ArrayList<>(result.replies().size());
        List<Response.Refusal> refusals = new ArrayList<>(result.refusals().size());
        List<Contact> pulledTargets = new ArrayList<>(1);
        for (FanOutResult.SealedReply reply : result.replies()) {
            Contact floodfill = getFloodfill(reply.targetIndex());
            if (result.isPulled(reply)) {
                pulledTargets.add(floodfill);
            }
            QueryCipher cipher = ciphers.get(reply.targetIndex());
            ReplyContent content = cipher.openReply(reply.ciphertext());
            byte[] attachment = reply.attachment();
            if (content != null && content.status() == ReplyContent.Status.UNSUPPORTED) {
                refusals.add(Response.Refusal.createUnsupported(floodfill, VersionRange.of(content.extensions())));
            } else if (content != null) {
                replies.add(new Response.Reply(
                        floodfill,
                        content.payload(),
                        attachment == null ? null : cipher.openAttachment(reply.ciphertext(), attachment),
                        content.extensions()));
            }
        }

        for (FanOutResult.Refusal refusal : result.refusals()) {
            refusals.add(new Response.Refusal(
                    getFloodfill(refusal.targetIndex()), refusal.retryAfterMillis(), refusal.hotKey()));
        }
        return new Response(replies, refusals, pulledTargets, false);
    }

    private Contact getFloodfill(int index) {
        if (index >= targets.size()) {
            throw new MalformedMessageException("target index is " + index + ", expected less than " + targets.size());
        }
        return targets.get(index).floodfill();
    }
}
