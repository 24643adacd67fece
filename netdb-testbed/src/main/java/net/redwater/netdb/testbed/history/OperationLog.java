package net.redwater.netdb.testbed.history;

import java.util.function.Consumer;

/** A sequence of operations at about 25 bytes each. Times are stored as differences, which keeps the varints short. */
final class OperationLog {
    private final VarintLog log = new VarintLog();
    private int previousRouterIndex;
    private long previousScheduledMicros;

    void append(Operation operation) {
        long startMillis = operation.startMicros() / 1000;
        log.append((long) operation.routerIndex() - previousRouterIndex)
                .append(operation.key().encode())
                .append(operation.scheduledMicros() - previousScheduledMicros)
                .append(operation.startMicros() - operation.scheduledMicros())
                .append(operation.endMicros() - operation.startMicros())
                .append(operation.outcome().encode())
                .append(swapZero(operation.version(), startMillis) - startMillis)
                .append(swapZero(operation.expiresAtMillis(), startMillis) - startMillis)
                .append(operation.bodyChecksum())
                .append(operation.clockOffsetMillis());
        previousRouterIndex = operation.routerIndex();
        previousScheduledMicros = operation.scheduledMicros();
    }

    void forEach(Consumer<Operation> visitor) {
        decode(log, visitor);
    }

    byte[] toByteArray() {
        return log.toByteArray();
    }

    /** Throws {@link MalformedMessageException} if {@code source} is not a sequence of operations. */
    static void decode(VarintLog source, Consumer<Operation> visitor) {
        int routerIndex = 0;
        long scheduledMicros = 0;
        for (VarintLog.Cursor cursor = source.createCursor(); cursor.hasNext(); ) {
            routerIndex += (int) cursor.read();
            KeyId key = KeyId.decode(cursor.read());
            scheduledMicros += cursor.read();
            long startMicros = scheduledMicros + cursor.read();
            long startMillis = startMicros / 1000;
            visitor.accept(new Operation(
                    routerIndex,
                    key,
                    scheduledMicros,
                    startMicros,
                    startMicros + cursor.read(),
                    Outcome.decode(cursor.read()),
                    swapZero(cursor.read() + startMillis, startMillis),
                    swapZero(cursor.read() + startMillis, startMillis),
                    (int) cursor.read(),
                    cursor.read()));
        }
    }

    /** Exchanges 0 and {@code base}, so that an absent value takes one byte once {@code base} is subtracted. */
    private static long swapZero(long value, long base) {
        return value == 0 || value == base ? base - value : value;
    }
}
