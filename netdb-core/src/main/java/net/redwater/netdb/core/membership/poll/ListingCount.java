package net.redwater.netdb.core.membership.poll;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import net.redwater.netdb.core.membership.probe.QuorumProbe;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * Counts whether a third of a table list this floodfill (R15). The members of a removal that it has missed still do, also after its own
 * removal. So it needs a third of the table without the members that no third lists, too.
 */
final class ListingCount {
    private final MembershipContext context;
    private final Roster ownRoster;
    private final FloodfillTable table;
    private final Consumer<Boolean> callback;

    /** The own position, followed by the others of {@code table} if all fit into one request. */
    private final List<Long> positions = new ArrayList<>();

    /** {@code callback} runs once, with the result. */
    ListingCount(MembershipContext context, Roster ownRoster, FloodfillTable table, Consumer<Boolean> callback) {
        this.context = context;
        this.ownRoster = ownRoster;
        this.table = table;
        this.callback = callback;
        positions.add(context.getOwnPosition());
        List<Long> otherPositions = table.getFloodfills().stream()
                .map(Floodfill::getPosition)
                .filter(position -> position != context.getOwnPosition())
                .toList();
        if (otherPositions.size() < QuorumProbe.MAX_QUESTION_COUNT) {
            positions.addAll(otherPositions);
        }
    }

    void sendProbes() {
        createProbe(table, positions, this::handleFirstCount)
                .setOwnAnswers(index -> index == 0 || ownRoster.findMember(positions.get(index)) != null)
                .sendProbes();
    }

    private void handleFirstCount(BitSet listed) {
        if (!listed.get(0) || listed.cardinality() == positions.size()) {
            callback.accept(listed.get(0));
            return;
        }
        FloodfillTable listedTable = FloodfillTable.of(table.getFloodfills().stream()
                .filter(floodfill -> listed.get(positions.indexOf(floodfill.getPosition())))
                .toList());
        createProbe(listedTable, positions.subList(0, 1), stillListed -> callback.accept(stillListed.get(0)))
                .sendProbes();
    }

    private QuorumProbe createProbe(FloodfillTable countedTable, List<Long> askedPositions, Consumer<BitSet> listener) {
        return new QuorumProbe(
                context,
                countedTable,
                QuorumProbe.Questions.create(MembershipMessage.CHECK_LISTING, askedPositions),
                counts -> !counts.isCutOff(),
                listener);
    }
}
