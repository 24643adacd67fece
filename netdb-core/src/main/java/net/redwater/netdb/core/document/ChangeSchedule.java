package net.redwater.netdb.core.document;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Checksums;

/**
 * The changes of the parameters, with the time by which each must be known (R19). A change is <b>due</b> from its notice before it takes
 * effect: a router that lacks it could then sign a record that lives beyond it, or read beyond it without another poll.
 */
public final class ChangeSchedule {
    /** For how long a poll lets a router read, and save, in R8. A save may take an operation's 10 s more. */
    private static final long READ_LEASE_MILLIS = 120_000;

    private static final long WRITE_LEASE_MILLIS = 40_000;

    private final NetworkParameters initial;
    private final List<ParameterChange> changes;
    private final long[] dueTimesMillis;

    /** The checksum of the first i changes is at index i. */
    private final int[] checksums;

    public ChangeSchedule(NetworkParameters initial, List<ParameterChange> changes) {
        this.initial = initial;
        this.changes = changes;
        dueTimesMillis = new long[changes.size()];
        checksums = new int[changes.size() + 1];
        ByteWriter writer = new ByteWriter();
        for (int index = 0; index < changes.size(); index++) {
            ParameterChange change = changes.get(index);
            dueTimesMillis[index] = change.effectiveAtMillis() - computeNoticeMillis(index, change.effectiveAtMillis());
            change.write(writer);
            checksums[index + 1] = Checksums.computeCrc32c(writer.toByteArray());
        }
    }

    /** Returns the earliest time for a change after all of this schedule's that is due no earlier than {@code dueMillis}. */
    public long findEarliestEffectiveMillis(long dueMillis) {
        long startMillis = changes.isEmpty()
                ? dueMillis
                : Math.max(dueMillis, changes.get(changes.size() - 1).effectiveAtMillis() + 1);
        // The retention only falls after the last change.
        return Math.max(startMillis, dueMillis + computeNoticeMillis(changes.size(), startMillis));
    }

    /** Returns the checksum of all changes, which is 0 if there are none. */
    int getChecksum() {
        return checksums[changes.size()];
    }

    /** Returns the checksum of the changes up to the last one that is due at {@code wallMillis}. */
    int getDueChecksum(long wallMillis) {
        int count = changes.size();
        while (count > 0 && dueTimesMillis[count - 1] > wallMillis) {
            count--;
        }
        return checksums[count];
    }

    /** Returns the time from which routers with this schedule and with {@code other} must not both operate, or {@link Long#MAX_VALUE}. */
    public long findConflictTimeMillis(ChangeSchedule other) {
        int index = countCommonChanges(other);
        return LongStream.concat(
                        Arrays.stream(dueTimesMillis).skip(index),
                        Arrays.stream(other.dueTimesMillis).skip(index))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns for how long the records and leases of routers with this schedule can outlast the last poll that did not show {@code other}. */
    long findMaxNoticeMillis(ChangeSchedule other) {
        int commonCount = countCommonChanges(other);
        long conflictMillis = findConflictTimeMillis(other);
        return IntStream.rangeClosed(commonCount, changes.size())
                .mapToLong(count -> computeNoticeMillis(
                        count,
                        count == commonCount
                                ? conflictMillis
                                : changes.get(count - 1).effectiveAtMillis()))
                .max()
                .orElseThrow();
    }

    private int countCommonChanges(ChangeSchedule other) {
        int count = 0;
        while (count < Math.min(changes.size(), other.changes.size())
                && changes.get(count).equals(other.changes.get(count))) {
            count++;
        }
        return count;
    }

    /** One skew each is for the voter's clock, for a publish time that a version inherits, and for the reader's clock. */
    private long computeNoticeMillis(int changeCount, long wallMillis) {
        List<ParameterChange> earlierChanges = changes.subList(0, changeCount);
        long retentionMillis =
                initial.withChanges(() -> earlierChanges, () -> wallMillis).getMaxRetentionMillis();
        return Math.max(retentionMillis + WRITE_LEASE_MILLIS, READ_LEASE_MILLIS) + 3 * initial.maxClockSkewMillis();
    }
}
