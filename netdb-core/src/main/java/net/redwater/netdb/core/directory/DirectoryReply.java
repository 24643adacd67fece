package net.redwater.netdb.core.directory;

import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** A replica's reply to a {@link LookupQuery} or a {@link StoreQuery}. */
public sealed interface DirectoryReply {
    /** Parses {@code payload}. A reply is authentic, so a malformed one is its sender's {@link Rejected} reply. */
    static DirectoryReply decode(byte[] payload) {
        try {
            ByteReader reader = new ByteReader(payload);
            int code = reader.readU8();
            DirectoryReply reply = switch (code) {
                case Stored.CODE -> Stored.read(reader);
                case NotReady.CODE -> new NotReady();
                case Busy.CODE -> new Busy(reader.readU16(), reader.readU8(), reader.readBoolean());
                case Rejected.CODE -> new Rejected(RejectionReason.read(reader));
                case Answer.PROVISIONAL_CODE ->
                    Answer.read(reader.readU8(), reader).withProvisional(true);
                default -> Answer.read(code, reader);
            };
            reader.requireEnd();
            return reply;
        } catch (MalformedMessageException exception) {
            return new Rejected(RejectionReason.MALFORMED);
        }
    }

    byte[] encode();

    /**
     * The newest version that the replica holds durably, or {@link VersionStamp#NONE}.
     *
     * @param groupMask the key's groups in which the replica is ready, or none if its table has expired; see {@link ReplicaGroups#isAnswerCounted}
     * @param servicesOnly whether the replica may lack a router's record, so that the answer counts only for a service
     * @param timeMillis the replica's wall time, which the constructor truncates to seconds modulo 24 days
     * @param newHotKeys the keys that have become hot since some routers last polled; an attestation has none
     * @param provisional whether the replica counts a restarted disk without having heard all other replicas; never in an attestation
     * @param repaired whether the replica is ready only by a repair (T11), so that the answer confirms nothing
     */
    record Answer(
            VersionStamp stamp,
            int groupMask,
            boolean servicesOnly,
            Referral referral,
            long timeMillis,
            HotKeyList newHotKeys,
            boolean provisional,
            boolean repaired)
            implements DirectoryReply {
        /** A flag, the mask and the time. With 3 bytes, the 7 answers to a lookup of a missing key still fit a small cell. */
        public static final int HEADER_BYTES = 3;

        /** The prefix of a repaired answer. */
        public static final int REPAIRED_PREFIX_BYTES = 1;

        /** Clear in an answer for services only. Its group mask is not 0, so its first byte still exceeds every other reply's code. */
        private static final int ALL_TYPES_FLAG = 0x80;

        /** Precedes a provisional answer. */
        private static final int PROVISIONAL_CODE = 7;

        /** Precedes the header of a repaired answer, also in an attestation. */
        private static final int REPAIRED_CODE = 8;

        private static final int TIME_BITS = 21;
        private static final long TIME_PERIOD_MILLIS = 1000L << TIME_BITS;

        public Answer {
            if (servicesOnly && groupMask == 0) {
                throw new IllegalArgumentException("groupMask is 0, expected 1 to 3 in an answer for services only");
            }
            timeMillis = Math.floorMod(timeMillis, TIME_PERIOD_MILLIS) / 1000 * 1000;
        }

        public Answer(VersionStamp stamp, int groupMask, Referral referral, long timeMillis) {
            this(stamp, groupMask, false, referral, timeMillis, HotKeyList.EMPTY, false, false);
        }

        /** Creates an answer that counts in both groups. */
        public Answer(VersionStamp stamp, long timeMillis) {
            this(stamp, ReplicaGroups.ALL_GROUPS, Referral.NONE, timeMillis);
        }

        /** Reads what {@link #writeFixedSize} wrote. */
        public static Answer readFixedSize(ByteReader reader) {
            int code = reader.readU8();
            ByteWriter fields = new ByteWriter()
                    .writeBytes(
                            reader.readBytes(HEADER_BYTES - 1 + (code == REPAIRED_CODE ? REPAIRED_PREFIX_BYTES : 0)));
            VersionStamp.read(reader).write(fields);
            return read(
                    code,
                    new ByteReader(
                            fields.writeBytes(reader.readBytes(Referral.BYTES)).toByteArray()));
        }

        private static Answer read(int firstByte, ByteReader reader) {
            boolean isRepaired = firstByte == REPAIRED_CODE;
            int code = isRepaired ? reader.readU8() : firstByte;
            if (code << Short.SIZE >> TIME_BITS == 0) {
                throw new MalformedMessageException("unknown reply code " + code);
            }
            int header = (code & ~ALL_TYPES_FLAG) << Short.SIZE | reader.readU16();
            return new Answer(
                    reader.getRemaining() < VersionStamp.MIN_BYTES ? VersionStamp.NONE : VersionStamp.read(reader),
                    header >> TIME_BITS,
                    (code & ALL_TYPES_FLAG) == 0,
                    reader.getRemaining() % HotKeyList.ENTRY_BYTES == Referral.BYTES
                            ? Referral.read(reader)
                            : Referral.NONE,
                    header * 1000L,
                    HotKeyList.readRemaining(reader, HotKeyList.MAX_NEW_KEY_COUNT),
                    false,
                    isRepaired);
        }

        /** Returns whether the replica's clock showed a time from {@code startMillis} to {@code endMillis}, give or take {@code skewMillis}. */
        public boolean isTimeWithin(long startMillis, long endMillis, long skewMillis) {
            long earliestMillis = startMillis - skewMillis - 999;
            return earliestMillis + Math.floorMod(timeMillis - earliestMillis, TIME_PERIOD_MILLIS)
                    <= endMillis + skewMillis;
        }

        /** Returns the groups in which the answer counts for a key of {@code recordType}. */
        public int getGroupMask(RecordType recordType) {
            return servicesOnly && recordType != RecordType.SERVICE ? 0 : groupMask;
        }

        /** Returns the Unix time that is nearest to {@code wallMillis} among those which truncate to this answer's time. */
        public long expandTimeMillis(long wallMillis) {
            long earliestMillis = wallMillis - TIME_PERIOD_MILLIS / 2;
            return earliestMillis + Math.floorMod(timeMillis - earliestMillis, TIME_PERIOD_MILLIS);
        }

        public Answer withNewHotKeys(HotKeyList keys) {
            return new Answer(stamp, groupMask, servicesOnly, referral, timeMillis, keys, provisional, repaired);
        }

        public Answer withProvisional(boolean isProvisional) {
            return new Answer(
                    stamp, groupMask, servicesOnly, referral, timeMillis, newHotKeys, isProvisional, repaired);
        }

        /** Writes the fields that an attestation signs, also those that {@link #encode} omits. */
        public void writeFixedSize(ByteWriter writer) {
            stamp.write(writeHeader(writer));
            referral.write(writer);
        }

        private ByteWriter writeHeader(ByteWriter writer) {
            int header = groupMask << TIME_BITS | (int) (timeMillis / 1000);
            if (repaired) {
                writer.writeU8(REPAIRED_CODE);
            }
            return writer.writeU8((servicesOnly ? 0 : ALL_TYPES_FLAG) | header >> Short.SIZE)
                    .writeU16(header & 0xffff);
        }

        @Override
        public byte[] encode() {
            ByteWriter writer = new ByteWriter(HEADER_BYTES + VersionStamp.MAX_BYTES);
            writeHeader(provisional ? writer.writeU8(PROVISIONAL_CODE) : writer);
            // Most lookups ask for missing keys, and without stamps their response fits a smaller cell.
            if (!stamp.equals(VersionStamp.NONE)) {
                stamp.write(writer);
            }
            if (!referral.equals(Referral.NONE)) {
                referral.write(writer);
            }
            return newHotKeys.write(writer).toByteArray();
        }
    }

    /**
     * The header in the store query is on the replica's disk, and passes its fence. For a claim this is a <b>grant</b>.
     *
     * @param afterCatchUp whether a peer's catch-up may have read the replica within {@link StoreQuery#SLOW_ATTEMPT_MILLIS}
     * @param shownStamp in a grant, that of the record with which the replica would answer a lookup
     * @param provisional in a grant, as in that answer
     * @param repaired whether only a repair (T11) permits this acknowledgment, so that it confirms nothing
     */
    record Stored(boolean afterCatchUp, VersionStamp shownStamp, boolean provisional, boolean repaired)
            implements DirectoryReply {
        private static final int CODE = 3;
        private static final int AFTER_CATCH_UP_FLAG = 1;
        private static final int PROVISIONAL_FLAG = 2;
        private static final int REPAIRED_FLAG = 4;

        public Stored(boolean afterCatchUp) {
            this(afterCatchUp, VersionStamp.NONE, false, false);
        }

        private static Stored read(ByteReader reader) {
            int flags = reader.readBoundedU8("flags", AFTER_CATCH_UP_FLAG | PROVISIONAL_FLAG | REPAIRED_FLAG);
            return new Stored(
                    (flags & AFTER_CATCH_UP_FLAG) != 0,
                    reader.getRemaining() == 0 ? VersionStamp.NONE : VersionStamp.read(reader),
                    (flags & PROVISIONAL_FLAG) != 0,
                    (flags & REPAIRED_FLAG) != 0);
        }

        @Override
        public byte[] encode() {
            ByteWriter writer = new ByteWriter(2)
                    .writeU8(CODE)
                    .writeU8((afterCatchUp ? AFTER_CATCH_UP_FLAG : 0)
                            | (provisional ? PROVISIONAL_FLAG : 0)
                            | (repaired ? REPAIRED_FLAG : 0));
            if (!shownStamp.equals(VersionStamp.NONE)) {
                shownStamp.write(writer);
            }
            return writer.toByteArray();
        }
    }

    /** The floodfill is catching up, or is no replica of the routing key in its own table (R7). */
    record NotReady() implements DirectoryReply {
        private static final int CODE = 4;

        @Override
        public byte[] encode() {
            return new byte[] {CODE};
        }
    }

    /**
     * The replica is overloaded or cannot write.
     *
     * @param priceBits the {@link ProofOfWork} that a store needs, or 0
     * @param isSpacePrice whether that is the price of a new key, which does not fall with the load
     */
    record Busy(int retryAfterMillis, int priceBits, boolean isSpacePrice) implements DirectoryReply {
        private static final int CODE = 5;

        public Busy(int retryAfterMillis) {
            this(retryAfterMillis, 0, false);
        }

        @Override
        public byte[] encode() {
            return new ByteWriter(5)
                    .writeU8(CODE)
                    .writeU16(retryAfterMillis)
                    .writeU8(priceBits)
                    .writeBoolean(isSpacePrice)
                    .toByteArray();
        }
    }

    /** The record is invalid. With {@link RejectionReason#ROLLED_BACK}, the newer record or claim is attached as proof. */
    record Rejected(RejectionReason reason) implements DirectoryReply {
        private static final int CODE = 6;

        @Override
        public byte[] encode() {
            return new byte[] {CODE, (byte) reason.getCode()};
        }
    }
}
