package net.redwater.netdb.core.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;

/** A saved version, with the clock and the replicas on which the save relies. */
final class SavedVersion {
    private final ClientContext context;
    private final RecordBody body;
    private final long publishTimeMillis;
    private final long wallOriginMillis;
    private final Map<RoutingKey, List<Contact>> replicasByRoutingKey = new LinkedHashMap<>();
    private FloodfillTable checkedTable;

    SavedVersion(ClientContext context, SignedRecord record, RecordBody body) {
        this.context = context;
        this.body = body;
        publishTimeMillis = record.getHeader().publishTimeMillis();
        wallOriginMillis = getWallOriginMillis();
        checkedTable = context.membership().getTable();
        for (RoutingKey routingKey :
                context.network().getRoutingKeys(context.environment().crypto(), record)) {
            replicasByRoutingKey.put(
                    routingKey, ReplicaGroups.findMembers(context.membership().getWriteTables(), routingKey));
        }
    }

    boolean haveEntryPointsExpired() {
        return body.findLivePart(context.environment().clock().getWallTimeMillis()) == null;
    }

    /** Returns whether the wall time has been set back so far that readers refuse the record, or read an earlier epoch. */
    boolean isFutureDated() {
        return publishTimeMillis
                > context.environment().clock().getPublishTimeMillis()
                        + context.network().parameters().maxClockSkewMillis();
    }

    /** Returns whether the wall time has been adjusted so far that readers may refuse the record's times. */
    boolean hasClockMoved() {
        return Math.abs(getWallOriginMillis() - wallOriginMillis)
                > context.network().parameters().maxClockSkewMillis() / 2;
    }

    /** Returns whether the table has changed since the last call, and the remaining replicas of the save make none in it. */
    boolean hasLostQuorum() {
        FloodfillTable table = context.membership().getTable();
        if (table.equals(checkedTable)) {
            return false;
        }
        checkedTable = table;
        return replicasByRoutingKey.entrySet().stream()
                .anyMatch(entry -> !QuorumPolicy.isSave(table.getReplicas(entry.getKey()), entry.getValue()::contains));
    }

    private long getWallOriginMillis() {
        return context.environment().clock().getWallTimeMillis() - context.getMonotonicMillis();
    }
}
