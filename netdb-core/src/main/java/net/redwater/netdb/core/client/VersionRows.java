package net.redwater.netdb.core.client;

import java.nio.ByteBuffer;
import java.util.Arrays;
import net.redwater.netdb.core.client.VersionMemory.Index;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of one segment of a {@link VersionTable}. A crawler has millions of rows, so they are packed into arrays that the garbage
 * collector need not trace. Rows are numbered from 0 without gaps, and chained by bucket. An index is a keyed hash, so no peer can make
 * a long chain.
 *
 * @param <O> the type of a row's owner
 */
final class VersionRows<O> {
    static final int ABSENT = -1;

    private static final int MAX_VALUE_LONGS = 7;

    // The longs of a row. The state is the deletion time, above the durable flag and the length of the value.
    private static final int HIGH_OFFSET = 0;
    private static final int LOW_OFFSET = 1;
    private static final int STATE_OFFSET = 2;
    private static final int VALUE_OFFSET = 3;
    private static final int ROW_LONGS = VALUE_OFFSET + MAX_VALUE_LONGS;

    private static final int LENGTH_MASK = 7;
    private static final int DURABLE_FLAG = 8;
    private static final int TIME_SHIFT = 4;

    private long[] rows = new long[ROW_LONGS];
    private @Nullable Object[] owners = new Object[1];
    private int[] firstRowByBucket = {ABSENT};
    private int[] nextRows = new int[1];
    private int rowCount;

    int getRowCount() {
        return rowCount;
    }

    /** Returns the number of the row, which holds until the next removal, or {@link #ABSENT}. */
    int findRow(Index index) {
        int row = firstRowByBucket[getBucket(index.low())];
        while (row != ABSENT
                && (rows[row * ROW_LONGS + LOW_OFFSET] != index.low()
                        || rows[row * ROW_LONGS + HIGH_OFFSET] != index.high())) {
            row = nextRows[row];
        }
        return row;
    }

    /** Adds a row without an owner for {@code index}, which must have none, and returns its number. */
    int addRow(Index index) {
        if (rowCount == nextRows.length) {
            resizeArrays();
        }
        rows[rowCount * ROW_LONGS + HIGH_OFFSET] = index.high();
        rows[rowCount * ROW_LONGS + LOW_OFFSET] = index.low();
        linkRow(rowCount);
        return rowCount++;
    }

    /** Sets the contents of {@code row}, which is then not durable. */
    void setRow(int row, byte[] value, long deletionTimeMillis, @Nullable O owner) {
        int longCount = value.length / Long.BYTES;
        if (value.length % Long.BYTES != 0 || longCount > MAX_VALUE_LONGS) {
            throw new IllegalArgumentException(
                    "value has " + value.length + " bytes, expected up to " + MAX_VALUE_LONGS + " longs");
        }
        rows[row * ROW_LONGS + STATE_OFFSET] = deletionTimeMillis << TIME_SHIFT | longCount;
        ByteBuffer.wrap(value).asLongBuffer().get(rows, row * ROW_LONGS + VALUE_OFFSET, longCount);
        owners[row] = owner;
    }

    /** The last row takes the number of the removed one. */
    void removeRow(int row) {
        int lastRow = --rowCount;
        unlinkRow(row);
        if (row != lastRow) {
            unlinkRow(lastRow);
            System.arraycopy(rows, lastRow * ROW_LONGS, rows, row * ROW_LONGS, ROW_LONGS);
            owners[row] = owners[lastRow];
            linkRow(row);
        }
        owners[lastRow] = null;
        if (rowCount < nextRows.length / 4) {
            resizeArrays();
        }
    }

    Index getIndex(int row) {
        return new Index(rows[row * ROW_LONGS + HIGH_OFFSET], rows[row * ROW_LONGS + LOW_OFFSET]);
    }

    byte[] copyValue(int row) {
        int longCount = (int) rows[row * ROW_LONGS + STATE_OFFSET] & LENGTH_MASK;
        byte[] value = new byte[longCount * Long.BYTES];
        ByteBuffer.wrap(value).asLongBuffer().put(rows, row * ROW_LONGS + VALUE_OFFSET, longCount);
        return value;
    }

    long getDeletionTimeMillis(int row) {
        return rows[row * ROW_LONGS + STATE_OFFSET] >> TIME_SHIFT;
    }

    @SuppressWarnings("unchecked") // Only setRow stores owners.
    @Nullable
    O getOwner(int row) {
        return (O) owners[row];
    }

    boolean isDurable(int row) {
        return (rows[row * ROW_LONGS + STATE_OFFSET] & DURABLE_FLAG) != 0;
    }

    void markDurable(int row) {
        rows[row * ROW_LONGS + STATE_OFFSET] |= DURABLE_FLAG;
    }

    /** Leaves a quarter of the row count free. */
    private void resizeArrays() {
        int capacity = rowCount + rowCount / 4 + 1;
        rows = Arrays.copyOf(rows, capacity * ROW_LONGS);
        owners = Arrays.copyOf(owners, capacity);
        nextRows = new int[capacity];
        firstRowByBucket = new int[capacity];
        Arrays.fill(firstRowByBucket, ABSENT);
        for (int row = 0; row < rowCount; row++) {
            linkRow(row);
        }
    }

    private void linkRow(int row) {
        int bucket = getBucket(rows[row * ROW_LONGS + LOW_OFFSET]);
        nextRows[row] = firstRowByBucket[bucket];
        firstRowByBucket[bucket] = row;
    }

    private void unlinkRow(int row) {
        int bucket = getBucket(rows[row * ROW_LONGS + LOW_OFFSET]);
        int previousRow = firstRowByBucket[bucket];
        if (previousRow == row) {
            firstRowByBucket[bucket] = nextRows[row];
            return;
        }
        while (nextRows[previousRow] != row) {
            previousRow = nextRows[previousRow];
        }
        nextRows[previousRow] = nextRows[row];
    }

    private int getBucket(long low) {
        return Integer.remainderUnsigned((int) low, firstRowByBucket.length);
    }
}
