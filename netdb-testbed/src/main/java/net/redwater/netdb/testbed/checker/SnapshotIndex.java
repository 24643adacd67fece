package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import net.redwater.netdb.testbed.history.HostHistory;
import net.redwater.netdb.testbed.history.ReplicaLog;

/** What the floodfills of one host held over time.  A log is indexed on first use. */
final class SnapshotIndex {
    private record Acknowledgment(long version, long timeMicros) {}

    private final Map<Integer, ReplicaLog> logsByRouterIndex = new HashMap<>();
    private final Map<ReplicaLog, VersionChanges> changesByLog = new HashMap<>();

    SnapshotIndex(HostHistory history) {
        history.getRecorders()
                .forEach(recorder -> logsByRouterIndex.put(recorder.getRouterIndex(), recorder.getReplicaLog()));
    }

    boolean hasLog(int routerIndex) {
        return logsByRouterIndex.containsKey(routerIndex);
    }

    /** Returns the versions that the router has acknowledged under the routing key at {@code position} during {@code period}. */
    LongStream streamAcknowledgedVersions(int routerIndex, long position, Period period) {
        ReplicaLog log = logsByRouterIndex.get(routerIndex);
        if (log == null) {
            return LongStream.empty();
        }
        return changesByLog
                .computeIfAbsent(log, SnapshotIndex::readChanges)
                .acknowledgmentsByPosition
                .getOrDefault(position, List.of())
                .stream()
                .filter(acknowledgment -> period.contains(acknowledgment.timeMicros()))
                .mapToLong(Acknowledgment::version);
    }

    /** Returns whether the router has a snapshot from {@code timeMicros} or later on this host. */
    boolean hasSnapshotSince(int routerIndex, long timeMicros) {
        ReplicaLog log = logsByRouterIndex.get(routerIndex);
        return log != null
                && changesByLog.computeIfAbsent(log, SnapshotIndex::readChanges).lastSnapshotMicros >= timeMicros;
    }

    /** Returns the version in the last snapshot or acknowledgment up to {@code timeMicros}; 0 if there is none or the router is on another host. */
    long getVersion(int routerIndex, long position, long timeMicros) {
        ReplicaLog log = logsByRouterIndex.get(routerIndex);
        return log == null
                ? 0
                : changesByLog.computeIfAbsent(log, SnapshotIndex::readChanges).getVersion(position, timeMicros);
    }

    private static VersionChanges readChanges(ReplicaLog log) {
        VersionChanges changes = new VersionChanges();
        log.replay(changes);
        return changes;
    }

    private static final class VersionChanges implements ReplicaLog.Visitor {
        private final Map<Long, NavigableMap<Long, Long>> changesByPosition = new HashMap<>();
        private final Map<Long, List<Acknowledgment>> acknowledgmentsByPosition = new HashMap<>();
        private long lastSnapshotMicros = Long.MIN_VALUE;

        long getVersion(long position, long timeMicros) {
            NavigableMap<Long, Long> versionsByTime = changesByPosition.get(position);
            Map.Entry<Long, Long> change = versionsByTime == null ? null : versionsByTime.floorEntry(timeMicros);
            return change == null ? 0 : change.getValue();
        }

        @Override
        public void handleAcknowledgment(long position, long version, long timeMicros) {
            acknowledgmentsByPosition
                    .computeIfAbsent(position, unused -> new ArrayList<>(1))
                    .add(new Acknowledgment(version, timeMicros));
            if (version > getVersion(position, timeMicros)) {
                changesByPosition
                        .computeIfAbsent(position, unused -> new TreeMap<>())
                        .put(timeMicros, version);
            }
        }

        @Override
        public void handleSnapshot(Map<Long, Long> versionsByPosition, long timeMicros, long wallTimeMillis) {
            lastSnapshotMicros = timeMicros;
            versionsByPosition
                    .keySet()
                    .forEach(position -> changesByPosition.computeIfAbsent(position, unused -> new TreeMap<>()));
            changesByPosition.forEach((position, versionsByTime) -> {
                long version = versionsByPosition.getOrDefault(position, 0L);
                if (version != getVersion(position, timeMicros)) {
                    versionsByTime.put(timeMicros, version);
                }
            });
        }
    }
}
