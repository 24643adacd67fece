package net.redwater.netdb.core.client;

import java.util.NavigableMap;
import java.util.TreeMap;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import org.jspecify.annotations.Nullable;

/** The authentic records of one key that replicas have shown to one operation. */
public final class ShownRecords {
    private final NetworkParameters parameters;
    private final long wallTimeMillis;
    private @Nullable SignedRecord highestRecord;

    /** Expired records below which the service may have resumed. Each attachment adds at most one. */
    private final NavigableMap<VersionStamp, SignedRecord> obsoleteRecords = new TreeMap<>();

    /** Records count as expired or not at {@code wallTimeMillis}. */
    public ShownRecords(NetworkParameters parameters, long wallTimeMillis) {
        this.parameters = parameters;
        this.wallTimeMillis = wallTimeMillis;
    }

    public void addRecord(SignedRecord record) {
        if (parameters.isObsolete(record.getHeader(), wallTimeMillis)) {
            obsoleteRecords.put(record.getStamp(), record);
        } else if (record.getStamp().isNewerThan(getHighestStamp())) {
            highestRecord = record;
        }
    }

    /** Returns the newest record, which may have expired. */
    public @Nullable SignedRecord findNewestRecord() {
        if (obsoleteRecords.isEmpty()) {
            return highestRecord;
        }
        // The rule is not transitive, so a lower record counts only if it supersedes each higher one.
        NavigableMap<VersionStamp, SignedRecord> records = new TreeMap<>(obsoleteRecords);
        if (highestRecord != null) {
            records.put(highestRecord.getStamp(), highestRecord);
        }
        return records.values().stream()
                .filter(record -> records.tailMap(record.getStamp(), false).values().stream()
                        .allMatch(higher -> parameters.isNewer(record, higher, wallTimeMillis)))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the highest record that is not obsolete. */
    public @Nullable SignedRecord findHighestRecord() {
        return highestRecord;
    }

    /** Returns the stamp of {@link #findHighestRecord}, or {@link VersionStamp#NONE}. */
    VersionStamp getHighestStamp() {
        return highestRecord == null ? VersionStamp.NONE : highestRecord.getStamp();
    }

    /** Returns the highest rank, also that of an obsolete record. */
    public Rank getHighestRank() {
        return getHighestStamp()
                .rank()
                .max(
                        obsoleteRecords.isEmpty()
                                ? Rank.NONE
                                : obsoleteRecords.lastKey().rank());
    }

    boolean hasObsoleteRecordFrom(VersionStamp stamp) {
        return obsoleteRecords.ceilingKey(stamp) != null;
    }

    /** Returns whether the record of {@code stamp} has been shown, or one that certainly supersedes it (R1). */
    boolean isBacked(VersionStamp stamp) {
        return !stamp.isNewerThan(getHighestStamp()) || obsoleteRecords.containsKey(stamp);
    }
}
