package net.redwater.netdb.core.hosting;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;

/**
 * Tells a service's host which records need a wide save (T10), and when the removal of its replicas needs an early publish in a fresh
 * term (T11). Its times depend only on the table and on a draw of this service, so they link it to no other (R12).
 */
final class KeyRepair {
    /** For replicas that learn of a removal after this host, or whose clocks are ahead of its own. */
    private static final long FRESH_TERM_MARGIN_MILLIS = 10_000;

    /** What the replicas of the last save have lost by removals, least first. */
    enum Loss {
        /** No more than the promises tolerate, or so much that no repair is possible. */
        NONE(0),
        /** The key has no read if some of the others are silent. A loss of a quarter does this to 38% of all keys, hence the long window. */
        MARGIN(0.25),
        READ(0.1);

        /** The fraction of the service lifetime over which the early publishes are spread after a large loss. */
        final double maxWindowFraction;

        Loss(double maxWindowFraction) {
            this.maxWindowFraction = maxWindowFraction;
        }
    }

    private final ClientContext context;

    /** The term of the last record that was saved, and the routing keys of that save. */
    private Rank settledTerm = Rank.NONE;

    private List<RoutingKey> settledKeys = List.of();

    /** The replicas of the last served record, and the monotonic time by which a gap that has hidden it is closed. */
    private List<ReplicaGroups> savedGroups = List.of();

    private long savedGroupsEndMillis;

    private FloodfillTable savedTable = FloodfillTable.EMPTY;
    private FloodfillTable classifiedTable = FloodfillTable.EMPTY;
    private Loss loss = Loss.NONE;
    private Loss scheduledLoss = Loss.NONE;

    KeyRepair(ClientContext context) {
        this.context = context;
    }

    /** {@code result} is that of the store of {@code record}, and has a served record. */
    void recordSave(SignedRecord record, OperationResult result) {
        List<RoutingKey> routingKeys =
                context.network().getRoutingKeys(context.environment().crypto(), record);
        Rank term = record.getHeader().rank().getTerm();
        if (result instanceof OperationResult.Saved saved
                && saved.record().getHeader().rank().getTerm().equals(term)) {
            settledTerm = term;
            settledKeys = routingKeys;
        }
        savedTable = context.membership().getTable();
        classifiedTable = savedTable;
        savedGroups = routingKeys.stream().map(classifiedTable::getReplicas).toList();
        savedGroupsEndMillis =
                context.getMonotonicMillis() + context.network().parameters().getFenceRetentionMillis();
        loss = Loss.NONE;
        scheduledLoss = Loss.NONE;
    }

    boolean needsWideSave(SignedRecord record, RoutingKey routingKey) {
        RecordHeader header = record.getHeader();
        return TermRules.needsWideSave(
                header.rank(),
                header.retained(),
                header.rank().getTerm().equals(settledTerm) && settledKeys.contains(routingKey));
    }

    /** Returns whether the key may have no read, and a repair is possible. */
    boolean isSuspected() {
        return classifyLoss() != Loss.NONE;
    }

    /** Returns whether a call must claim a fresh term at once. A store that gaps refuse leads to a claim, but a failed lookup does not. */
    boolean needsClaim(boolean needsLookup) {
        return needsLookup ? isSuspected() : classifyLoss() == Loss.READ;
    }

    /** Returns the delay of an early publish, once for each degree of loss since the last save. */
    OptionalLong pollPublishDelayMillis() {
        if (classifyLoss().compareTo(scheduledLoss) <= 0) {
            return OptionalLong.empty();
        }
        scheduledLoss = loss;
        NetworkParameters parameters = context.network().parameters();
        // Until then no term is fresh, and a save also counts in the table that lists the lost replicas (R8).
        long minDelayMillis = Math.max(2 * parameters.maxClockSkewMillis(), SlotSchedule.MAX_VIEW_LAG_MILLIS)
                + FRESH_TERM_MARGIN_MILLIS;
        double lostFraction = (double) savedTable.findMissingIn(classifiedTable).size() / savedTable.size();
        double windowMillis = computeWindowMillis(loss, lostFraction, (double) parameters.serviceLifetimeMillis());
        return OptionalLong.of(
                minDelayMillis + (long) context.environment().random().nextDouble(windowMillis));
    }

    /** The share of keys that need a repair falls faster than the share of the table that is lost, so a smaller loss causes no higher rate. */
    static double computeWindowMillis(Loss loss, double lostFraction, double lifetimeMillis) {
        return Math.min(
                loss.maxWindowFraction * lifetimeMillis,
                Math.max(lostFraction * lifetimeMillis, PublishSchedule.MAX_REPAIR_DELAY_MILLIS));
    }

    private Loss classifyLoss() {
        FloodfillTable table = context.membership().getTable();
        if (context.getMonotonicMillis() >= savedGroupsEndMillis) {
            loss = Loss.NONE;
        } else if (!table.equals(classifiedTable)) {
            loss = savedGroups.stream()
                    .map(groups -> classifyLoss(groups, member -> table.contains(member.routerKey())))
                    .max(Comparator.naturalOrder())
                    .orElse(Loss.NONE);
        }
        classifiedTable = table;
        return loss;
    }

    private static Loss classifyLoss(ReplicaGroups groups, Predicate<Contact> isListed) {
        if (QuorumPolicy.hasTolerableLoss(groups, isListed) || !QuorumPolicy.isRepairRead(groups, isListed)) {
            return Loss.NONE;
        }
        return QuorumPolicy.isRead(groups, isListed) ? Loss.MARGIN : Loss.READ;
    }
}
