package net.redwater.netdb.core.membership.maintenance;

import java.util.function.LongPredicate;
import net.redwater.netdb.core.membership.probe.QuorumProbe;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * Keeps counting the members that list a floodfill of a minority (R15). Those that reach both sides answer its probes, but follow the
 * majority, which may have removed it.
 */
final class ListingMonitor {
    private final MembershipContext context;
    private final LongPredicate isSilent;

    private long nextCountMillis = Long.MIN_VALUE;
    private boolean inMinority;
    private boolean cutOff;

    ListingMonitor(MembershipContext context, LongPredicate isSilent) {
        this.context = context;
        this.isSilent = isSilent;
    }

    /** Returns whether over two thirds of the table were silent, or no longer listed this floodfill, at the latest count. */
    boolean isCutOff() {
        return cutOff;
    }

    /** {@code nowInMinority} is whether this floodfill reaches at least a third, but under half, of {@code table}. */
    void handleTick(FloodfillTable table, boolean nowInMinority) {
        inMinority = nowInMinority && table.contains(context.identity().key());
        cutOff &= inMinority;
        if (inMinority && context.getMonotonicMillis() >= nextCountMillis) {
            nextCountMillis = Long.MAX_VALUE;
            new QuorumProbe(
                            context,
                            table,
                            QuorumProbe.createListingCheck(context),
                            counts -> !counts.isCutOff(),
                            listed -> {
                                cutOff = inMinority && !listed;
                                nextCountMillis =
                                        context.getMonotonicMillis() + QuorumProbe.getRepeatDelayMillis(table);
                            })
                    .skipMembers(isSilent)
                    .sendProbes();
        }
    }
}
