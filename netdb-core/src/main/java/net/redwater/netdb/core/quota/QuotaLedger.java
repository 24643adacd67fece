package net.redwater.netdb.core.quota;

import java.util.Map;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** The byte counts of the current period and of those that the clock has last shown, so that a step and its correction lose nothing. */
final class QuotaLedger {
    private static final int MAX_OTHER_PERIOD_COUNT = 6;

    private final Map<Integer, Long> otherBytesByPeriod = new BoundedMap<>(MAX_OTHER_PERIOD_COUNT);
    private final long resumeDelayMillis;
    private int period;
    private long usedBytes;

    /** {@code resumeDelayMillis} is how long into a period a router stays suspended. */
    QuotaLedger(int period, long resumeDelayMillis) {
        this.period = period;
        this.resumeDelayMillis = resumeDelayMillis;
    }

    static QuotaLedger decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        QuotaLedger ledger = new QuotaLedger(reader.readInt(), reader.readInt());
        ledger.usedBytes = reader.readLong();
        while (reader.getRemaining() > 0) {
            ledger.otherBytesByPeriod.put(reader.readInt(), reader.readLong());
        }
        return ledger;
    }

    /** Returns the encoding of this ledger as it will be after {@code reservedBytes} more. */
    byte[] encode(long reservedBytes) {
        ByteWriter writer = new ByteWriter()
                .writeInt(period)
                .writeInt((int) resumeDelayMillis)
                .writeLong(usedBytes + reservedBytes);
        otherBytesByPeriod.forEach(
                (otherPeriod, byteCount) -> writer.writeInt(otherPeriod).writeLong(byteCount));
        return writer.toByteArray();
    }

    int getPeriod() {
        return period;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    long getPreviousPeriodBytes() {
        return otherBytesByPeriod.getOrDefault(period - 1, 0L);
    }

    long getResumeDelayMillis() {
        return resumeDelayMillis;
    }

    void addBytes(long byteCount) {
        usedBytes += byteCount;
    }

    /** A move backward takes the current count along, because either of the two times may be the wrong one. */
    void moveToPeriod(int newPeriod) {
        Long earlierBytes = otherBytesByPeriod.remove(newPeriod);
        otherBytesByPeriod.put(period, usedBytes);
        usedBytes = (earlierBytes == null ? 0 : earlierBytes) + (newPeriod < period ? usedBytes : 0);
        period = newPeriod;
    }
}
