package net.redwater.netdb.testbed.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.testbed.trace.LatencyParts;

/** A sequence of operations at about 40 bytes each. Times are stored as differences, which keeps the varints short. */
final class OperationLog {
    private final VarintLog log = new VarintLog();
    private final Decoder exportDecoder = new Decoder(log);
    private int previousRouterIndex;
    private long previousScheduledMicros;

    static byte[] encode(List<Operation> operations) {
        OperationLog encoder = new OperationLog();
        operations.forEach(encoder::append);
        return encoder.log.exportBytes();
    }

    /** Throws {@link MalformedMessageException} if {@code bytes} is not a sequence of operations. */
    static List<Operation> decode(byte[] bytes) {
        VarintLog source = new VarintLog();
        source.importBytes(bytes);
        return new Decoder(source).readRemaining();
    }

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
                .append(operation.clockOffsetMillis())
                .append(operation.message().length());
        operation.message().chars().forEach(log::append);
        Rank term = operation.term();
        log.append(term.termNumber());
        if (term.hasTerm()) {
            log.append(term.generation()).append(term.nonce());
        }
        operation.latencyParts().write(log::append);
        previousRouterIndex = operation.routerIndex();
        previousScheduledMicros = operation.scheduledMicros();
    }

    void forEach(Consumer<Operation> visitor) {
        new Decoder(log).forEachRemaining(visitor);
    }

    /** Returns the operations that were appended since the previous call. */
    List<Operation> exportOperations() {
        return exportDecoder.readRemaining();
    }

    /** Exchanges 0 and {@code base}, so that an absent value takes one byte once {@code base} is subtracted. */
    private static long swapZero(long value, long base) {
        return value == 0 || value == base ? base - value : value;
    }

    private static final class Decoder {
        private final VarintLog.Cursor cursor;
        private int routerIndex;
        private long scheduledMicros;

        Decoder(VarintLog source) {
            cursor = source.createCursor();
        }

        List<Operation> readRemaining() {
            List<Operation> operations = new ArrayList<>();
            forEachRemaining(operations::add);
            return operations;
        }

        void forEachRemaining(Consumer<Operation> visitor) {
            while (cursor.hasNext()) {
                visitor.accept(readOperation());
            }
        }

        private Operation readOperation() {
            routerIndex += (int) cursor.read();
            KeyId key = KeyId.decode(cursor.read());
            scheduledMicros += cursor.read();
            long startMicros = scheduledMicros + cursor.read();
            long startMillis = startMicros / 1000;
            return new Operation(
                    routerIndex,
                    key,
                    scheduledMicros,
                    startMicros,
                    startMicros + cursor.read(),
                    Outcome.decode(cursor.read()),
                    swapZero(cursor.read() + startMillis, startMillis),
                    swapZero(cursor.read() + startMillis, startMillis),
                    (int) cursor.read(),
                    cursor.read(),
                    readMessage(),
                    readTerm(),
                    LatencyParts.read(() -> (int) cursor.read()));
        }

        private String readMessage() {
            StringBuilder message = new StringBuilder(0);
            for (long remainingCount = cursor.read(); remainingCount > 0; remainingCount--) {
                message.append((char) cursor.read());
            }
            return message.toString();
        }

        private Rank readTerm() {
            long termNumber = cursor.read();
            return termNumber == 0 ? Rank.NONE : new Rank(cursor.read(), termNumber, cursor.read(), 0);
        }
    }
}
