package net.redwater.netdb.core.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.redwater.netdb.core.client.VersionMemory.Index;
import org.junit.jupiter.api.Test;

class VersionRowsTest {
    private record Row(byte[] value, long deletionTimeMillis, String owner, boolean durable) {}

    @Test
    void agreesWithAMapWhileItGrowsAndShrinks() {
        Random random = new Random(1);
        VersionRows<String> rows = new VersionRows<>();
        Map<Index, Row> expectedRows = new HashMap<>();
        for (int step = 0; step < 40_000; step++) {
            // Indexes that differ in one half only share a bucket.
            Index index = new Index(random.nextInt(4), random.nextInt(100) - 50L);
            int row = rows.findRow(index);
            Row expected = expectedRows.remove(index);
            assertThat(row == VersionRows.ABSENT).isEqualTo(expected == null);
            if (expected != null) {
                assertThat(rows.getIndex(row)).isEqualTo(index);
                assertThat(rows.copyValue(row)).isEqualTo(expected.value());
                assertThat(rows.getDeletionTimeMillis(row)).isEqualTo(expected.deletionTimeMillis());
                assertThat(rows.getOwner(row)).isEqualTo(expected.owner());
                assertThat(rows.isDurable(row)).isEqualTo(expected.durable());
            }
            if (random.nextInt(20) < (step / 2000 % 2 == 0 ? 19 : 1)) {
                Row added = new Row(
                        new byte[Long.BYTES * random.nextInt(4, 8)],
                        random.nextLong() >> 8,
                        "owner " + step,
                        random.nextBoolean());
                random.nextBytes(added.value());
                row = expected == null ? rows.addRow(index) : row;
                rows.setRow(row, added.value(), added.deletionTimeMillis(), added.owner());
                if (added.durable()) {
                    rows.markDurable(row);
                }
                expectedRows.put(index, added);
            } else if (expected != null) {
                rows.removeRow(row);
            }
            assertThat(rows.getRowCount()).isEqualTo(expectedRows.size());
        }
    }
}
