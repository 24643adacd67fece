package net.redwater.netdb.testbed.history;

import java.util.HashMap;
import java.util.Map;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.RoutingKey;

/**
 * The acknowledgments and snapshots of one floodfill, in order. A snapshot is stored as its differences from the
 * previous one, and a routing key as its first 64 bits, its position.
 */
public final class ReplicaLog {
    /** Receives the entries of a log. */
    public interface Visitor {
        /** The floodfill told a peer that {@code version} is on its disk. */
        void handleAcknowledgment(long position, long version, long timeMicros);

        /** {@code versionsByPosition} is valid only during the call; {@code wallTimeMillis} is the floodfill's clock. */
        void handleSnapshot(Map<Long, Long> versionsByPosition, long timeMicros, long wallTimeMillis);
    }

    private static final int ACKNOWLEDGMENT = 0;
    private static final int PUT = 1;
    private static final int REMOVE = 2;
    private static final int SNAPSHOT = 3;
    private static final int CLEAR = 4;

    private final VarintLog log = new VarintLog();
    private long[] previousPositions = new long[0];
    private long[] previousVersions = new long[0];

    ReplicaLog() {}

    void addAcknowledgment(long position, long version, long timeMicros) {
        log.append(ACKNOWLEDGMENT).append(position).append(version).append(timeMicros);
    }

    void addSnapshot(Map<RoutingKey, SignedRecord> records, long timeMicros, long wallTimeMillis) {
        Map<Long, Long> changes = new HashMap<>(2 * records.size());
        records.forEach(
                (key, record) -> changes.put(key.position(), record.getStamp().version()));
        long[] positions = changes.keySet().stream().mapToLong(Long::longValue).toArray();
        long[] versions = changes.values().stream().mapToLong(Long::longValue).toArray();
        if (previousPositions.length == 0) {
            // These entries may be appended to those of an earlier process.
            log.append(CLEAR);
        }
        for (int index = 0; index < previousPositions.length; index++) {
            if (changes.containsKey(previousPositions[index])) {
                changes.remove(previousPositions[index], previousVersions[index]);
            } else {
                log.append(REMOVE).append(previousPositions[index]);
            }
        }
        changes.forEach((position, version) -> log.append(PUT).append(position).append(version));
        log.append(SNAPSHOT).append(timeMicros).append(wallTimeMillis);
        previousPositions = positions;
        previousVersions = versions;
    }

    VarintLog getEntries() {
        return log;
    }

    public void replay(Visitor visitor) {
        Map<Long, Long> versionsByPosition = new HashMap<>();
        for (VarintLog.Cursor cursor = log.createCursor(); cursor.hasNext(); ) {
            switch ((int) cursor.read()) {
                case ACKNOWLEDGMENT -> visitor.handleAcknowledgment(cursor.read(), cursor.read(), cursor.read());
                case PUT -> versionsByPosition.put(cursor.read(), cursor.read());
                case REMOVE -> versionsByPosition.remove(cursor.read());
                case CLEAR -> versionsByPosition.clear();
                default -> visitor.handleSnapshot(versionsByPosition, cursor.read(), cursor.read());
            }
        }
    }
}
