package net.redwater.netdb.core.membership.maintenance;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import net.redwater.netdb.core.collection.SortedIndex;
import net.redwater.netdb.core.routing.FloodfillTable;
import org.jspecify.annotations.Nullable;

/** The suspects by position, and their numbers per state and table. Each tick asks for those many times, and thousands may be silent. */
final class SuspectSet {
    /** The table, its common table, and their voters and reduced tables. */
    private static final int MAX_COUNTED_TABLE_COUNT = 8;

    private static final class TableCounts {
        final FloodfillTable table;
        final Map<Suspect.State, Integer> countsByState = new EnumMap<>(Suspect.State.class);

        TableCounts(FloodfillTable table) {
            this.table = table;
        }

        void addCount(Suspect suspect, int increment) {
            if (table.findFloodfill(suspect.position) != null) {
                countsByState.merge(suspect.state, increment, Integer::sum);
            }
        }
    }

    private final Map<Suspect.State, Integer> countsByState = new EnumMap<>(Suspect.State.class);

    private final List<TableCounts> tableCounts = new ArrayList<>();

    private SortedIndex<Suspect> suspects = SortedIndex.createEmpty(suspect -> suspect.position, suspect -> 0);

    /** Returns a snapshot, by signed position. */
    List<Suspect> getAll() {
        return suspects;
    }

    @Nullable
    Suspect find(long position) {
        return suspects.find(position);
    }

    /** Returns up to {@code maxCount} suspects that satisfy {@code condition}, by signed position. */
    List<Suspect> findAll(Predicate<Suspect> condition, int maxCount) {
        List<Suspect> found = new ArrayList<>();
        for (Suspect suspect : suspects) {
            if (found.size() == maxCount) {
                break;
            }
            if (condition.test(suspect)) {
                found.add(suspect);
            }
        }
        return found;
    }

    int count(Predicate<Suspect> condition) {
        int count = 0;
        for (Suspect suspect : suspects) {
            count += condition.test(suspect) ? 1 : 0;
        }
        return count;
    }

    int count(Suspect.State state) {
        return countsByState.getOrDefault(state, 0);
    }

    /** Returns the number of members of {@code table} in {@code state}. */
    int count(FloodfillTable table, Suspect.State state) {
        return count(state) == 0 ? 0 : getTableCounts(table).countsByState.getOrDefault(state, 0);
    }

    /** Adds {@code added}, which replace the suspects at their positions. */
    void putAll(Collection<Suspect> added) {
        removeAll(added.stream()
                .map(suspect -> find(suspect.position))
                .filter(Objects::nonNull)
                .toList());
        suspects = suspects.applyChanges(List.of(), added);
        added.forEach(suspect -> addCount(suspect, 1));
    }

    void removeAll(Collection<Suspect> removed) {
        suspects = suspects.applyChanges(removed, List.of());
        removed.forEach(suspect -> addCount(suspect, -1));
        if (suspects.isEmpty()) {
            tableCounts.clear();
        }
    }

    /** {@code suspect} may have been removed while its probe was pending. */
    void setState(Suspect suspect, Suspect.State state) {
        if (suspect.state != state && suspect.equals(find(suspect.position))) {
            addCount(suspect, -1);
            suspect.state = state;
            addCount(suspect, 1);
        }
    }

    private void addCount(Suspect suspect, int increment) {
        countsByState.merge(suspect.state, increment, Integer::sum);
        tableCounts.forEach(counts -> counts.addCount(suspect, increment));
    }

    private TableCounts getTableCounts(FloodfillTable table) {
        for (TableCounts counts : tableCounts) {
            if (counts.table.equals(table)) {
                return counts;
            }
        }
        TableCounts counts = new TableCounts(table);
        suspects.forEach(suspect -> counts.addCount(suspect, 1));
        if (tableCounts.size() == MAX_COUNTED_TABLE_COUNT) {
            clearTableCounts();
        }
        tableCounts.add(counts);
        return counts;
    }

    /** Stops counting for the tables that are no longer in use. */
    void clearTableCounts() {
        tableCounts.clear();
    }
}
