package net.redwater.netdb.core.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The replies that a fan-out collected, in order of arrival. Only the origin can tell whether they are authentic.
 *
 * @param pulledMask bit i is set if target i has offered an attachment and was asked for it, whether or not it arrived
 */
record FanOutResult(List<SealedReply> replies, List<Refusal> refusals, int pulledMask) {
    private static final int EXTENSIONS_HEADER = 0xff;
    private static final int PULLED_FLAG = 0x80;
    private static final int REFUSAL_FLAG = 0x40;
    private static final int REFUSAL_BYTES = 2;
    private static final int HAS_ATTACHMENT_FLAG = 0x20;
    private static final int TARGET_INDEX_MASK = 0x1f;
    private static final int MAX_REPLY_HEADER_BYTES = 1 + 2 * Varints.MAX_BYTES;

    record SealedReply(int targetIndex, byte[] ciphertext, byte @Nullable [] attachment) {
        int countAttachmentBytes() {
            return attachment == null ? 0 : attachment.length;
        }
    }

    record Refusal(int targetIndex, int retryAfterMillis, boolean hotKey) {}

    static FanOutResult decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        List<SealedReply> replies = new ArrayList<>();
        List<Refusal> refusals = new ArrayList<>();
        int seenMask = 0;
        int pulledMask = 0;
        while (reader.getRemaining() > 0) {
            int header = reader.readU8();
            if (header == EXTENSIONS_HEADER) {
                // No field from the last relay is known yet.
                Extensions.readRemaining(reader);
                break;
            }
            if ((header & REFUSAL_FLAG) != 0 && (header & (PULLED_FLAG | HAS_ATTACHMENT_FLAG)) != 0) {
                throw new MalformedMessageException(
                        "reply header is " + header + ", expected no other flag with a refusal");
            }
            int targetIndex = header & TARGET_INDEX_MASK;
            // A repeated reply would count twice toward a quorum.
            if ((seenMask & (1 << targetIndex)) != 0) {
                throw new MalformedMessageException("target index " + targetIndex + " is repeated");
            }
            seenMask |= 1 << targetIndex;
            pulledMask |= (header & PULLED_FLAG) == 0 ? 0 : 1 << targetIndex;
            if ((header & REFUSAL_FLAG) != 0) {
                BusyDatagram busy = BusyDatagram.readCause(0, reader);
                refusals.add(new Refusal(targetIndex, busy.retryAfterMillis(), busy.hotKey()));
            } else {
                replies.add(new SealedReply(
                        targetIndex,
                        reader.readBytes(checkReplyLength(Varints.readInt(reader), Request.MAX_PAYLOAD_BYTES)),
                        (header & HAS_ATTACHMENT_FLAG) == 0 ? null : Varints.readBlob(reader)));
            }
        }
        return new FanOutResult(replies, refusals, pulledMask);
    }

    /** Returns {@code length}, or throws {@link MalformedMessageException} if no sealed reply has it. */
    static int checkReplyLength(int length, int maxPayloadBytes) {
        return Varints.checkLength(
                "sealed reply",
                length,
                QueryCipher.MIN_REPLY_OVERHEAD_BYTES,
                QueryCipher.MAX_REPLY_OVERHEAD_BYTES + maxPayloadBytes);
    }

    boolean isPulled(SealedReply reply) {
        return (pulledMask & (1 << reply.targetIndex())) != 0;
    }

    /** Encodes at most {@link SealedRequest#MAX_RESPONSE_BYTES}, omitting attachments first and then replies. */
    byte[] encode() {
        int freeBytes = SealedRequest.MAX_RESPONSE_BYTES - REFUSAL_BYTES * refusals.size();
        int replyCount = 0;
        for (SealedReply reply : replies) {
            int replyBytes = MAX_REPLY_HEADER_BYTES + reply.ciphertext().length;
            if (replyBytes > freeBytes) {
                break;
            }
            freeBytes -= replyBytes;
            replyCount++;
        }
        List<SealedReply> includedReplies = replies.subList(0, replyCount);
        int attachmentMask = selectAttachments(includedReplies, freeBytes);
        int attachmentBytes = 0;
        for (SealedReply reply : includedReplies) {
            attachmentBytes += (attachmentMask & (1 << reply.targetIndex())) == 0 ? 0 : reply.countAttachmentBytes();
        }
        ByteWriter writer = new ByteWriter(SealedRequest.MAX_RESPONSE_BYTES - freeBytes + attachmentBytes);
        for (SealedReply reply : includedReplies) {
            byte[] attachment = (attachmentMask & (1 << reply.targetIndex())) == 0 ? null : reply.attachment();
            writer.writeU8(reply.targetIndex()
                    | (attachment == null ? 0 : HAS_ATTACHMENT_FLAG)
                    | (isPulled(reply) ? PULLED_FLAG : 0));
            Varints.writeBytes(writer, reply.ciphertext());
            if (attachment != null) {
                Varints.writeBytes(writer, attachment);
            }
        }
        for (Refusal refusal : refusals) {
            BusyDatagram.writeCause(
                    writer.writeU8(REFUSAL_FLAG | refusal.targetIndex()), refusal.retryAfterMillis(), refusal.hotKey());
        }
        return writer.toByteArray();
    }

    /** Returns the mask of the attachments that fit. The smallest come first, so that no target gains by inflating its own. */
    private static int selectAttachments(List<SealedReply> replies, int maxByteCount) {
        List<SealedReply> smallestFirst = new ArrayList<>(replies);
        smallestFirst.removeIf(reply -> reply.attachment() == null);
        smallestFirst.sort(Comparator.comparingInt(SealedReply::countAttachmentBytes));
        int mask = 0;
        int byteCount = 0;
        for (SealedReply reply : smallestFirst) {
            byteCount += reply.countAttachmentBytes();
            mask |= byteCount <= maxByteCount ? 1 << reply.targetIndex() : 0;
        }
        return mask;
    }
}
