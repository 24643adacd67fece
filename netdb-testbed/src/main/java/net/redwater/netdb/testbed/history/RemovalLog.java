package net.redwater.netdb.testbed.history;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** The members that floodfills have dropped from their tables. A floodfill's first entry has none, and shows that it was observed. */
public final class RemovalLog {
    /** Receives the entries of a log. */
    public interface Visitor {
        void handleRemovals(int routerIndex, long timeMicros, long[] positions);
    }

    private final VarintLog log = new VarintLog();

    public static RemovalLog merge(List<RemovalLog> parts) {
        RemovalLog merged = new RemovalLog();
        parts.forEach(part -> part.replay(merged::addRemovals));
        return merged;
    }

    public void addRemovals(int routerIndex, long timeMicros, long... positions) {
        log.append(routerIndex).append(timeMicros).append(positions.length);
        Arrays.stream(positions).forEach(log::append);
    }

    public void replay(Visitor visitor) {
        for (VarintLog.Cursor cursor = log.createCursor(); cursor.hasNext(); ) {
            int routerIndex = (int) cursor.read();
            long timeMicros = cursor.read();
            visitor.handleRemovals(
                    routerIndex,
                    timeMicros,
                    LongStream.range(0, cursor.read())
                            .map(index -> cursor.read())
                            .toArray());
        }
    }

    VarintLog getEntries() {
        return log;
    }
}
