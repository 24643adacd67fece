package net.redwater.netdb.core.membership.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Selects the members that count toward the thresholds of R15: those that opted in by a {@link VoterCutoffs cutoff}. Younger ones are
 * replicas like any other, but no number of them can block a removal, make one, or keep serving without the voters.
 */
public final class Electorate {
    /** The oldest members vote whatever their age, so that the departure of a few founders stops no grown network. */
    public static final int MIN_VOTER_COUNT = 2 * ReplicaGroups.GROUP_SIZE;

    /** The members of {@code table} without those at {@code excludedPositions}, which is a subset. This spares building that table. */
    public record VoterSet(FloodfillTable table, Set<Long> excludedPositions) {
        public int size() {
            return table.size() - excludedPositions.size();
        }

        public boolean contains(long position) {
            return table.findFloodfill(position) != null && !excludedPositions.contains(position);
        }
    }

    private final NetworkParameters parameters;
    private final Clock clock;
    private final long foundingMillis;

    /** Null on a router that has maintained no roster. */
    private @Nullable VoterCutoffs cutoffs;

    /** The running time at which the latest cutoff was added or loaded. */
    private long promotionMillis;

    public Electorate(NetworkDefinition network, Clock clock) {
        parameters = network.parameters();
        this.clock = clock;
        foundingMillis = network.founders().stream()
                .mapToLong(Floodfill::optInTimeMillis)
                .max()
                .orElse(0);
    }

    public void load(MembershipStore store) {
        promotionMillis = clock.getRunningMillis();
        store.load(MembershipStore.RowKind.VOTER_CUTOFFS, VoterCutoffs::decode).forEach(stored -> cutoffs = stored);
    }

    /** Follows the schedule of promotions. {@code removalsAllowed} is whether no removal is blocked, in a table that polls confirm. */
    public void updateCutoffs(MembershipStore store, boolean removalsAllowed) {
        VoterCutoffs scheduled = getCutoffs()
                .addCutoff(VoterCutoffs.computeScheduledMillis(parameters, foundingMillis, clock.getWallTimeMillis()));
        if (!scheduled.equals(cutoffs)) {
            promotionMillis = clock.getRunningMillis();
        }
        VoterCutoffs updated = scheduled.settleCutoffs(
                clock.getRunningMillis() - promotionMillis >= VoterCutoffs.getSettlementMillis(parameters),
                removalsAllowed);
        if (!updated.equals(cutoffs)) {
            cutoffs = updated;
            store.put(MembershipStore.RowKind.VOTER_CUTOFFS, 0, updated.encode());
        }
    }

    /** Returns the distinct sets of voters of {@code table}, the smallest first. Each contains the earlier ones. */
    public List<FloodfillTable> getVoterTables(FloodfillTable table) {
        List<FloodfillTable> tables = new ArrayList<>(1);
        getCutoffs().timesMillis().stream().sorted().forEach(cutoffMillis -> {
            FloodfillTable voters = table.getOldestMembers(cutoffMillis, MIN_VOTER_COUNT);
            if (tables.isEmpty() || tables.get(tables.size() - 1).size() < voters.size()) {
                tables.add(voters);
            }
        });
        return tables;
    }

    /** Returns the sets of voters of each of {@code tables}. */
    public List<FloodfillTable> getVoterTables(List<FloodfillTable> tables) {
        return tables.stream()
                .flatMap(table -> getVoterTables(table).stream())
                .distinct()
                .toList();
    }

    /** Returns the members of {@code table} that are in any set of voters. */
    public FloodfillTable getAllVoters(FloodfillTable table) {
        List<FloodfillTable> tables = getVoterTables(table);
        return tables.get(tables.size() - 1);
    }

    /** Returns the members of {@code table} that are in every set of voters. */
    public FloodfillTable getSettledVoters(FloodfillTable table) {
        return getVoterTables(table).get(0);
    }

    /** Returns the sets of voters that {@code table} has after the removal of its members at {@code removedPositions}. */
    public List<VoterSet> getRemainingVoters(FloodfillTable table, Set<Long> removedPositions) {
        List<VoterSet> sets = getVoterTables(table).stream()
                .map(voters -> new VoterSet(
                        voters,
                        voters.equals(table)
                                ? removedPositions
                                : removedPositions.stream()
                                        .filter(position -> voters.findFloodfill(position) != null)
                                        .collect(Collectors.toSet())))
                .toList();
        if (sets.get(0).size() >= MIN_VOTER_COUNT || sets.get(0).table().size() == table.size()) {
            return sets;
        }
        // Younger members take the removed ones' votes.
        FloodfillTable remainingTable = table.applyChanges(
                removedPositions.stream()
                        .map(position -> Objects.requireNonNull(table.findFloodfill(position)))
                        .toList(),
                List.of());
        return getVoterTables(remainingTable).stream()
                .map(voters -> new VoterSet(voters, Set.of()))
                .toList();
    }

    private VoterCutoffs getCutoffs() {
        return cutoffs != null
                ? cutoffs
                : VoterCutoffs.createInitial(parameters, foundingMillis, clock.getWallTimeMillis());
    }
}
