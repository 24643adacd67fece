package net.redwater.netdb.core.membership.poll;

import java.util.Arrays;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.roster.RosterSketch;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** The attachment that answers {@code GET_DELTA}. */
sealed interface DeltaReply {
    int MAX_PART_COUNT = 8;
    int MAX_PART_BYTES = Request.MAX_BLOB_BYTES - 1;

    /** One of the {@code partCount} parts of an encoded delta. */
    record Part(int partCount, byte[] bytes) implements DeltaReply {
        static Part create(RosterDelta delta, int partIndex) {
            byte[] encoding = delta.encode();
            return new Part(
                    Math.max(1, (encoding.length + MAX_PART_BYTES - 1) / MAX_PART_BYTES),
                    Arrays.copyOfRange(
                            encoding,
                            Math.min(encoding.length, partIndex * MAX_PART_BYTES),
                            Math.min(encoding.length, (partIndex + 1) * MAX_PART_BYTES)));
        }

        @Override
        public byte[] encode() {
            return new ByteWriter().writeU8(partCount).writeBytes(bytes).toByteArray();
        }
    }

    /** No version of the peer is near the request's sketch. The requester may have one near {@code targetSketch}. */
    record Mismatch(RosterSketch targetSketch) implements DeltaReply {
        @Override
        public byte[] encode() {
            return targetSketch.write(new ByteWriter().writeU8(0)).toByteArray();
        }
    }

    static DeltaReply decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int partCount = reader.readBoundedU8("part count", MAX_PART_COUNT);
        DeltaReply reply = partCount == 0
                ? new Mismatch(RosterSketch.read(reader))
                : new Part(partCount, reader.readRemainingBytes());
        reader.requireEnd();
        return reply;
    }

    byte[] encode();
}
