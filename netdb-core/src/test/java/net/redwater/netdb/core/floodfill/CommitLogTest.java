package net.redwater.netdb.core.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.redwater.netdb.core.floodfill.RecordStore.Entry;
import net.redwater.netdb.core.record.VersionStamp;
import org.junit.jupiter.api.Test;

class CommitLogTest {
    private static final int MAX_CLOCK_ERROR_MILLIS = 20;

    @Test
    void agreesWithAListWhileItGrowsAndShrinks() {
        SplittableRandom random = new SplittableRandom(1);
        CommitLog log = new CommitLog();
        List<Entry> expectedEntries = new ArrayList<>();
        for (long sequence = 1; sequence <= 1000; sequence++) {
            long publishTimeMillis = sequence + random.nextInt(MAX_CLOCK_ERROR_MILLIS);
            Entry added = new Entry(0, 0, VersionStamp.NONE, 0, sequence, publishTimeMillis, 0, 0, 0);
            log.addEntry(added);
            expectedEntries.add(added);
            int removalCount = random.nextInt(sequence < 500 ? 2 : 4);
            for (int count = 0; count < removalCount && !expectedEntries.isEmpty(); count++) {
                log.removeEntry(expectedEntries.remove(random.nextInt(expectedEntries.size())));
            }

            long bound = random.nextLong(sequence + 2);
            assertThat(log.getEntryCount()).isEqualTo(expectedEntries.size());
            assertThat(log.getEntriesAfter(bound))
                    .containsExactlyElementsOf(expectedEntries.stream()
                            .filter(entry -> entry.sequence() > bound)
                            .toList());
            assertThat(log.getRecentEntries(bound))
                    .containsAll(expectedEntries.stream()
                            .filter(entry -> entry.publishTimeMillis() >= bound)
                            .toList())
                    .allMatch(entry -> entry.publishTimeMillis() > bound - MAX_CLOCK_ERROR_MILLIS);
            assertThat(log.getEntriesAfter(Long.MAX_VALUE)).isEmpty();
        }
    }
}
