package net.redwater.netdb.core.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.exchange.ExchangeNetwork;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.ReplicaRange;
import org.junit.jupiter.api.Test;

class GapPlannerTest {
    /** A session copies only the range, so no report would include a larger region. */
    @Test
    void diskGapsOfAListedCandidateLieInsideItsScheduledRange() {
        FloodfillTable scheduledTable = FloodfillTable.of(new ExchangeNetwork(40)
                .floodfills.stream()
                        .map(peer -> new Floodfill(peer.getContact(), 0))
                        .toList());
        for (Floodfill candidate : scheduledTable.getFloodfills()) {
            FloodfillTable table = FloodfillTable.of(scheduledTable.getFloodfills().stream()
                    .filter(member -> !member.equals(candidate))
                    .toList());
            Placement placement = new Placement(null, candidate.contact().routerKey());
            ReplicaRange range = placement.getRange(scheduledTable);

            List<Gap> gaps = new GapPlanner(placement, table, 0).createDiskGaps(List.of(table, scheduledTable), false);

            assertThat(gaps).isNotEmpty().allMatch(gap -> range.getGroupMask(gap.region()) != 0);
        }
    }
}
