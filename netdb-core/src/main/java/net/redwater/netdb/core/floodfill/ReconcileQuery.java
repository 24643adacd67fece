package net.redwater.netdb.core.floodfill;

import net.redwater.netdb.core.catchup.WriteToken;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/**
 * Asks a peer to list the versions in {@code range} that it has committed after {@code cursor}, and that the requester may lack.
 *
 * @param logId names the peer's process, to which {@code cursor} belongs
 * @param copied what earlier sessions have listed below {@code cursor}, for another range
 * @param catchUp whether every page is to list obsolete versions too, and the first to include the peer's {@link Coverage}
 * @param digests the requester's digests of {@code window} for the first page of a session; null for the later ones
 * @param retirements null unless this is a catch-up
 * @param comparison what the first page's reply stated; ignored for that page
 */
record ReconcileQuery(
        long requesterPosition,
        WriteToken.Exchange tokens,
        Window window,
        long logId,
        long cursor,
        CopiedPrefix copied,
        boolean catchUp,
        @Nullable BucketDigests digests,
        Comparison comparison,
        @Nullable RetirementListing retirements) {
    /** Asks for the lapsed retirements after {@code cursor}, except those in the peer's range whose bucket equals that in {@code digests} (T9). */
    record RetirementListing(long cursor, BucketDigests digests) {}

    /**
     * The versions that both sides digest: recent ones of shared keys. So the cost follows the store rate, not the records held.
     *
     * @param peerRange the peer's range in the requester's table
     * @param sinceMillis the earliest publish time, or 0 for all
     * @param wallTimeMillis the requester's time, by which both sides leave out obsolete records
     */
    record Window(ReplicaRange range, ReplicaRange peerRange, long sinceMillis, long wallTimeMillis, long salt) {
        boolean contains(RecordStore.Entry entry) {
            return entry.publishTimeMillis() >= sinceMillis
                    && entry.retentionEndMillis() > wallTimeMillis
                    && range.contains(entry.getRoutingKey())
                    && peerRange.contains(entry.getRoutingKey());
        }

        BucketDigests computeDigests(RecordStore store) {
            BucketDigests digests = new BucketDigests();
            for (RecordStore.Entry entry : store.getRecentEntries(sinceMillis)) {
                if (contains(entry)) {
                    digests.addVersion(salt, entry.getRoutingKey(), entry.headerHashPrefix());
                }
            }
            return digests;
        }

        BucketDigests computeDigests(RetirementStore retirements, RecordStore store) {
            BucketDigests digests = new BucketDigests();
            for (RetirementStore.Entry entry : retirements.getEntriesAfter(0)) {
                for (StampedKey version : retirements.listLapsedVersions(entry, store)) {
                    if (range.contains(version.routingKey()) && peerRange.contains(version.routingKey())) {
                        digests.addVersion(
                                salt, version.routingKey(), version.stamp().headerHashPrefix());
                    }
                }
            }
            return digests;
        }
    }

    /** The requester has copied the peer's log up to {@code cursor} within {@code range}, except for the versions that were obsolete. */
    record CopiedPrefix(ReplicaRange range, long cursor) {
        static final CopiedPrefix NONE = new CopiedPrefix(ReplicaRange.EMPTY, 0);

        static CopiedPrefix read(ByteReader reader) {
            return new CopiedPrefix(ReplicaRange.read(reader), reader.readLong());
        }

        void write(ByteWriter writer) {
            range.write(writer);
            writer.writeLong(cursor);
        }

        /** A version whose retention ends by {@code obsoleteMillis} may have been left out, or deleted since. */
        boolean contains(RecordStore.Entry entry, long obsoleteMillis) {
            return entry.sequence() <= cursor
                    && entry.retentionEndMillis() > obsoleteMillis
                    && range.contains(entry.getRoutingKey());
        }
    }

    /** The buckets in {@code bucketMask} differed when the peer's log ended at {@code sequence}. */
    record Comparison(long sequence, int bucketMask) {
        static final Comparison NONE = new Comparison(0, 0);

        static Comparison read(ByteReader reader) {
            return new Comparison(reader.readLong(), reader.readU16());
        }

        void write(ByteWriter writer) {
            writer.writeLong(sequence).writeU16(bucketMask);
        }
    }

    static ReconcileQuery decode(byte[] payload) {
        ByteReader reader = RequestType.createReader(payload);
        ReconcileQuery query = new ReconcileQuery(
                reader.readLong(),
                WriteToken.Exchange.read(reader),
                new Window(
                        ReplicaRange.read(reader),
                        ReplicaRange.read(reader),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readLong()),
                reader.readLong(),
                reader.readLong(),
                CopiedPrefix.read(reader),
                reader.readBoolean(),
                reader.readBoolean() ? BucketDigests.read(reader) : null,
                Comparison.read(reader),
                reader.getRemaining() == 0
                        ? null
                        : new RetirementListing(reader.readLong(), BucketDigests.read(reader)));
        reader.requireEnd();
        return query;
    }

    byte[] encode() {
        ByteWriter writer = RequestType.RECONCILE.createWriter().writeLong(requesterPosition);
        tokens.write(writer);
        window.range.write(writer);
        window.peerRange.write(writer);
        writer.writeLong(window.sinceMillis).writeLong(window.wallTimeMillis).writeLong(window.salt);
        copied.write(writer.writeLong(logId).writeLong(cursor));
        writer.writeBoolean(catchUp).writeBoolean(digests != null);
        if (digests != null) {
            digests.write(writer);
        }
        comparison.write(writer);
        if (retirements != null) {
            retirements.digests.write(writer.writeLong(retirements.cursor));
        }
        return writer.toByteArray();
    }

    boolean isCoverageRequested() {
        return catchUp && digests != null;
    }

    /** Returns whether the query continues a log other than {@code peerLogId}, so that the requester must start over. */
    boolean isOutdated(long peerLogId) {
        return logId != peerLogId && (cursor != 0 || copied.cursor != 0 || window.sinceMillis != 0 || digests == null);
    }
}
