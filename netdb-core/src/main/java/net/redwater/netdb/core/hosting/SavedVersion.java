package net.redwater.netdb.core.hosting;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A saved version, with the clock and the replicas on which the save relies. */
final class SavedVersion {
    private final ClientContext context;
    private final OperationResult result;
    private final SignedRecord record;
    private final RecordBody body;

    /** The publish time from which its lifetimes count. The header's may be later. */
    private final long startTimeMillis;

    private final Map<RoutingKey, List<Long>> replicaPositionsByRoutingKey = new LinkedHashMap<>();
    private long timeOriginMillis;
    private long wallOriginMillis;
    private @Nullable FloodfillTable checkedTable;

    private SavedVersion(ClientContext context, OperationResult result, RecordBody body, long startTimeMillis) {
        this.context = context;
        this.result = result;
        this.body = body;
        this.startTimeMillis = startTimeMillis;
        record = Objects.requireNonNull(result.getServedRecord());
        acceptClock();
    }

    /** {@code result} has a served record, and is that of a publish of {@code body} that began at the monotonic {@code callMillis}. */
    static SavedVersion create(ClientContext context, OperationResult result, RecordBody body, long callMillis) {
        SignedRecord record = Objects.requireNonNull(result.getServedRecord());
        long startTimeMillis = Math.min(
                callMillis + getTimeOriginMillis(context), record.getHeader().publishTimeMillis());
        SavedVersion version = new SavedVersion(context, result, body, startTimeMillis);
        version.checkedTable = context.membership().getTable();
        for (RoutingKey routingKey : version.computeRoutingKeys()) {
            version.replicaPositionsByRoutingKey.put(
                    routingKey,
                    ReplicaGroups.findMembers(context.membership().getWriteTables(), routingKey).stream()
                            .map(Contact::getPosition)
                            .toList());
        }
        return version;
    }

    /** Returns what {@link #store} has written for {@code body}, unless the network file now gives the record other routing keys. */
    static @Nullable SavedVersion load(ClientContext context, ScheduleStore.Slot slot, RecordBody body) {
        ByteReader reader = slot.findPayload(ScheduleStore.Kind.OWN_SAVE, body);
        if (reader == null) {
            return null;
        }
        SignedRecord record = SignedRecord.decode(context.environment().crypto(), reader.readSizedBytes());
        OperationResult result = reader.readBoolean()
                ? new OperationResult.Saved(record, reader.readBoolean())
                : OperationResult.Unavailable.ofHeldBySeniors(record);
        SavedVersion version = new SavedVersion(context, result, body, reader.readLong());
        while (reader.getRemaining() > 0) {
            version.replicaPositionsByRoutingKey.put(RoutingKey.read(reader), reader.readList(reader::readLong));
        }
        return version.replicaPositionsByRoutingKey.keySet().containsAll(version.computeRoutingKeys()) ? version : null;
    }

    void store(ScheduleStore.Slot slot, long dueTimeMillis) {
        ByteWriter writer = new ByteWriter()
                .writeSizedBytes(record.getBytes())
                .writeBoolean(result instanceof OperationResult.Saved);
        if (result instanceof OperationResult.Saved saved) {
            writer.writeBoolean(saved.confirmed());
        }
        writer.writeLong(startTimeMillis);
        replicaPositionsByRoutingKey.forEach((routingKey, positions) -> {
            routingKey.write(writer);
            writer.writeList(positions, writer::writeLong);
        });
        slot.savePayload(ScheduleStore.Kind.OWN_SAVE, body, dueTimeMillis, writer.toByteArray());
    }

    OperationResult getResult() {
        return result;
    }

    SignedRecord getRecord() {
        return record;
    }

    RecordBody getBody() {
        return body;
    }

    /** Returns the monotonic time from which its lifetimes count. */
    long getStartMillis() {
        return Math.min(context.getMonotonicMillis(), startTimeMillis - timeOriginMillis);
    }

    long getStartTimeMillis() {
        return startTimeMillis;
    }

    long getAgeMillis() {
        return context.getMonotonicMillis() - getStartMillis();
    }

    /** Returns the time from its publication until it or its first entry point with a lifetime expires. */
    long getLifetimeMillis() {
        return Math.min(record.getHeader().getLifetimeMillis(), body.getShortestLifetimeMillis());
    }

    /** Makes the current clock the reference of {@link #getStartMillis} and {@link #hasClockMoved}. */
    void acceptClock() {
        timeOriginMillis = getTimeOriginMillis(context);
        wallOriginMillis = getWallOriginMillis();
    }

    /** Gives the next publish the priority that follows from the age of this version. */
    void restoreWorkBudget() {
        replicaPositionsByRoutingKey
                .keySet()
                .forEach(key -> context.workBudget().recordSave(key, record.getHeader(), getStartMillis()));
    }

    /** Returns whether readers get no entry point from it, by this router's clock. */
    boolean isUnreadable() {
        RecordHeader header = record.getHeader();
        long wallTimeMillis = context.environment().clock().getWallTimeMillis();
        return isFutureDated()
                || body.resolveLifetimes(header.publishTimeMillis()).findLivePart(wallTimeMillis) == null;
    }

    /** Returns whether the wall time has been set back so far that readers refuse the record, or read an earlier epoch. */
    boolean isFutureDated() {
        return record.getHeader().publishTimeMillis()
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
        return replicaPositionsByRoutingKey.entrySet().stream()
                .anyMatch(entry -> !QuorumPolicy.isSave(
                        table.getReplicas(entry.getKey()),
                        replica -> entry.getValue().contains(replica.getPosition())));
    }

    private List<RoutingKey> computeRoutingKeys() {
        return context.network().getRoutingKeys(context.environment().crypto(), record);
    }

    private long getWallOriginMillis() {
        return context.environment().clock().getWallTimeMillis() - context.getMonotonicMillis();
    }

    private static long getTimeOriginMillis(ClientContext context) {
        Clock clock = context.environment().clock();
        return clock.getPublishTimeMillis() - clock.getMonotonicMillis();
    }
}
