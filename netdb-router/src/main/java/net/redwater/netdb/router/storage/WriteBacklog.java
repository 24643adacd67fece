package net.redwater.netdb.router.storage;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The latest write of each row that must be repeated. Their order is immaterial, since one transaction commits them all. */
final class WriteBacklog {
    /** About 16 MB of heap. */
    static final int MAX_ROW_COUNT = 100_000;

    private static final Comparator<Write> ROW_ORDER = Comparator.<Write>comparingLong(
                    write -> (Long) write.parameters().get(0))
            .thenComparing(write -> (String) write.parameters().get(1))
            .thenComparing(write -> (byte[]) write.parameters().get(2), Arrays::compareUnsigned);

    private final NavigableSet<Write> writes = new TreeSet<>(ROW_ORDER);

    /** Keeps {@code write} if its policy asks for that. Returns false if it is dropped because of {@link #MAX_ROW_COUNT}. */
    boolean offerWrite(Write write) {
        if (write.retryPolicy() == Write.RetryPolicy.NEVER) {
            return true;
        }
        boolean accepted = writes.remove(write)
                || writes.size() < MAX_ROW_COUNT
                || write.retryPolicy() == Write.RetryPolicy.ALWAYS;
        if (accepted) {
            writes.add(write.withoutHandler());
        }
        return accepted;
    }

    /** Returns a view from which writes can be removed. */
    Collection<Write> getWrites() {
        return writes;
    }
}
