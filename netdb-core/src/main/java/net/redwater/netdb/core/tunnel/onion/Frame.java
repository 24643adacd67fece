package net.redwater.netdb.core.tunnel.onion;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.tunnel.link.Cell;
import net.redwater.netdb.core.tunnel.link.CellSizes;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * The plaintext of one cell, which only the origin and the last relay see.
 *
 * <pre>
 * type (1) | message ID (2) | fragment index (4 bits) | fragment count - 1 (4 bits) | delay (2) | length (2) | payload | zeros
 * </pre>
 *
 * Receivers ignore the padding, where a later release may put extension fields, and an echo does not return it.
 *
 * @param delayMillis in a request, the time after which the last relay sends a receipt; in an answer, the time for which
 *     the last relay has held the request, so that the origin can measure the round trip without the floodfills
 */
public record Frame(
        FrameType type, int messageId, int fragmentIndex, int fragmentCount, int delayMillis, byte[] payload) {
    public static final int MAX_MESSAGE_ID = 0xffff;

    private static final int MAX_DELAY_MILLIS = 0xffff;
    private static final int OVERHEAD_BYTES = 8 + CryptoSuite.TAG_BYTES;

    public static final int MAX_PAYLOAD_BYTES = CellSizes.MAX_BODY_BYTES - OVERHEAD_BYTES;

    public static final int MAX_FRAGMENT_COUNT = 16;
    private static final int MAX_MESSAGE_BYTES = MAX_FRAGMENT_COUNT * MAX_PAYLOAD_BYTES;

    private static final byte[] NO_ASSOCIATED_DATA = {};

    public static Frame createProbe(int messageId, int paddingBytes) {
        return new Frame(FrameType.PROBE, messageId, 0, 1, 0, new byte[paddingBytes]);
    }

    public static Frame createReceipt(int messageId, int delayMillis) {
        return new Frame(FrameType.RECEIPT, messageId, 0, 1, delayMillis, new byte[0]);
    }

    /** Returns the refusal of the forward cell numbered {@code sequence}. */
    public static Frame createRefusal(int sequence) {
        return new Frame(FrameType.REFUSAL, sequence & MAX_MESSAGE_ID, 0, 1, 0, new byte[0]);
    }

    public static Frame createUnsupported(int messageId) {
        return new Frame(FrameType.UNSUPPORTED, messageId, 0, 1, 0, new byte[0]);
    }

    public static List<Frame> splitMessage(int messageId, long delayMillis, byte[] message) {
        if (message.length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "message has " + message.length + " bytes, expected at most " + MAX_MESSAGE_BYTES);
        }
        int fragmentCount = countFragments(message.length);
        List<Frame> frames = new ArrayList<>(fragmentCount);
        for (int index = 0; index < fragmentCount; index++) {
            int offset = index * MAX_PAYLOAD_BYTES;
            byte[] payload = fragmentCount == 1
                    ? message
                    : Arrays.copyOfRange(message, offset, Math.min(message.length, offset + MAX_PAYLOAD_BYTES));
            frames.add(new Frame(
                    FrameType.MESSAGE,
                    messageId,
                    index,
                    fragmentCount,
                    (int) Math.min(delayMillis, MAX_DELAY_MILLIS),
                    payload));
        }
        return frames;
    }

    /** Returns the role of the cell that carries this frame. */
    public Cell.Role getRole() {
        if (type == FrameType.RECEIPT) {
            return Cell.Role.BACKGROUND;
        }
        return fragmentIndex + 1 < fragmentCount ? Cell.Role.FRAGMENT : Cell.Role.LAST;
    }

    static int countFragments(int messageBytes) {
        return Math.max(1, (messageBytes + MAX_PAYLOAD_BYTES - 1) / MAX_PAYLOAD_BYTES);
    }

    /** Decrypts and parses a cell body, or throws {@link MalformedMessageException}. */
    static Frame open(CryptoSuite crypto, byte[] key, int sequence, byte[] body) {
        byte[] plaintext = crypto.open(key, sequence, NO_ASSOCIATED_DATA, body);
        if (plaintext == null) {
            throw new MalformedMessageException("cell " + sequence + " is not authentic");
        }
        ByteReader reader = new ByteReader(plaintext);
        FrameType type = FrameType.read(reader);
        int messageId = reader.readU16();
        int fragmentField = reader.readU8();
        int fragmentIndex = fragmentField >>> 4;
        int fragmentCount = (fragmentField & 0xf) + 1;
        if (fragmentIndex >= fragmentCount) {
            throw new MalformedMessageException(
                    "fragment index is " + fragmentIndex + ", expected less than " + fragmentCount);
        }
        return new Frame(type, messageId, fragmentIndex, fragmentCount, reader.readU16(), reader.readSizedBytes());
    }

    /** Returns the encrypted frame, padded to the smallest cell size that holds it. */
    byte[] seal(CryptoSuite crypto, byte[] key, int sequence) {
        int paddingBytes =
                CellSizes.roundUpBodyBytes(OVERHEAD_BYTES + payload.length) - OVERHEAD_BYTES - payload.length;
        byte[] plaintext = new ByteWriter(OVERHEAD_BYTES - CryptoSuite.TAG_BYTES + payload.length + paddingBytes)
                .writeU8(type.getCode())
                .writeU16(messageId)
                .writeU8((fragmentIndex << 4) | (fragmentCount - 1))
                .writeU16(delayMillis)
                .writeSizedBytes(payload)
                .writeBytes(new byte[paddingBytes])
                .toByteArray();
        return crypto.seal(key, sequence, NO_ASSOCIATED_DATA, plaintext);
    }
}
