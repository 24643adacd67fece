package net.redwater.netdb.core.exchange;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Request} after sealing: all that the last relay learns about it.
 *
 * @param nonce the nonce of target 0; that of target i is greater by i
 */
record FanOutPlan(
        byte[] ephemeralKey,
        long nonce,
        List<byte[]> sealedPayloads,
        List<SealedTarget> targets,
        int spareMask,
        List<Request.CompletionRule> rules,
        int attachmentLimit,
        byte @Nullable [] upload,
        boolean uploadToAll,
        int timeoutMillis,
        Priority priority) {
    private static final int HAS_UPLOAD_FLAG = 0x80;
    private static final int UPLOAD_TO_ALL_FLAG = 0x40;
    private static final int ATTACHMENT_LIMIT_MASK = 0x3f;

    /** A target is named by position, not by endpoint, so that an origin cannot direct a relay at an arbitrary host. */
    record SealedTarget(long position, byte[] maskedSecret, int payloadIndex) {}

    static FanOutPlan decode(byte[] bytes) {
        Varints.checkLength("request", bytes.length, 0, SealedRequest.MAX_REQUEST_BYTES);
        ByteReader reader = new ByteReader(bytes);
        Priority priority = Priority.read(reader);
        int flags = reader.readU8();
        int timeoutMillis = reader.readU16();
        if (timeoutMillis == 0 || timeoutMillis > Request.MAX_TIMEOUT_MILLIS) {
            throw new MalformedMessageException(
                    "timeout is " + timeoutMillis + " ms, expected 1 to " + Request.MAX_TIMEOUT_MILLIS);
        }
        byte[] ephemeralKey = reader.readBytes(CryptoSuite.KEY_BYTES);
        long nonce = reader.readLong();
        List<byte[]> payloads = new ArrayList<>();
        for (int count = reader.readBoundedU8("payload count", Request.MAX_TARGETS); count > 0; count--) {
            payloads.add(reader.readBytes(checkPayloadLength(Varints.readInt(reader))));
        }
        List<SealedTarget> targets = new ArrayList<>();
        for (int count = reader.readBoundedU8("target count", Request.MAX_TARGETS); count > 0; count--) {
            targets.add(new SealedTarget(
                    reader.readLong(),
                    reader.readBytes(RequestCipher.SECRET_BYTES),
                    payloads.size() == 1 ? 0 : reader.readBoundedU8("payload index", payloads.size() - 1)));
        }
        int spareMask = Varints.readInt(reader);
        List<Request.CompletionRule> rules = new ArrayList<>();
        for (int count = reader.readBoundedU8("rule count", Request.MAX_RULES); count > 0; count--) {
            rules.add(new Request.CompletionRule(Varints.readInt(reader), reader.readU8()));
        }
        byte[] upload = (flags & HAS_UPLOAD_FLAG) == 0 ? null : Varints.readBlob(reader);
        // No field for the last relay is known yet.
        Extensions.readRemaining(reader);
        FanOutPlan plan = new FanOutPlan(
                ephemeralKey,
                nonce,
                payloads,
                targets,
                spareMask,
                rules,
                flags & ATTACHMENT_LIMIT_MASK,
                upload,
                (flags & UPLOAD_TO_ALL_FLAG) != 0,
                timeoutMillis,
                priority);
        // Targets share payloads, so a small request could otherwise make a relay send 32 full datagrams.
        Varints.checkLength("total payload", plan.countPayloadBytes(), 0, SealedRequest.MAX_REQUEST_BYTES);
        return plan;
    }

    /** Returns {@code length}, or throws {@link MalformedMessageException} if no sealed payload has it. */
    static int checkPayloadLength(int length) {
        int overheadBytes = RequestCipher.PAYLOAD_OVERHEAD_BYTES;
        return Varints.checkLength(
                "sealed payload", length, overheadBytes + 1, overheadBytes + Request.MAX_EXTENDED_PAYLOAD_BYTES);
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter(512)
                .writeU8(priority.getCode())
                .writeU8((upload == null ? 0 : HAS_UPLOAD_FLAG)
                        | (uploadToAll ? UPLOAD_TO_ALL_FLAG : 0)
                        | attachmentLimit)
                .writeU16(timeoutMillis)
                .writeBytes(ephemeralKey)
                .writeLong(nonce)
                .writeU8(sealedPayloads.size());
        sealedPayloads.forEach(payload -> Varints.writeBytes(writer, payload));
        writer.writeU8(targets.size());
        for (SealedTarget target : targets) {
            writer.writeLong(target.position()).writeBytes(target.maskedSecret());
            if (sealedPayloads.size() != 1) {
                writer.writeU8(target.payloadIndex());
            }
        }
        Varints.writeInt(writer, spareMask);
        writer.writeU8(rules.size());
        for (Request.CompletionRule rule : rules) {
            Varints.writeInt(writer, rule.targetMask());
            writer.writeU8(rule.replyCount());
        }
        if (upload != null) {
            Varints.writeBytes(writer, upload);
        }
        return writer.toByteArray();
    }

    byte[] getSealedPayload(int targetIndex) {
        return sealedPayloads.get(targets.get(targetIndex).payloadIndex());
    }

    int countPayloadBytes() {
        int byteCount = 0;
        for (int index = 0; index < targets.size(); index++) {
            byteCount += getSealedPayload(index).length;
        }
        return byteCount;
    }

    /** Returns the query of a target. The last three parameters are those of {@link QueryDatagram}. */
    QueryDatagram createQuery(int targetIndex, int queryId, int flags, long token, byte @Nullable [] carriedUpload) {
        return new QueryDatagram(
                queryId,
                ephemeralKey,
                priority,
                flags,
                nonce + targetIndex,
                token,
                targets.get(targetIndex).maskedSecret(),
                getSealedPayload(targetIndex),
                carriedUpload);
    }
}
