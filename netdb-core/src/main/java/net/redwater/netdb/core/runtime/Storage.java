package net.redwater.netdb.core.runtime;

import java.util.function.BiConsumer;

/**
 * Durable key-value tables. Writes to one table are applied in the order of their calls. A router's host repeats a failed write or
 * deletion until it is durable, except a {@link #put} to {@link Table#RECORDS}. Only a stop loses it, or, for {@link Table#RECORDS}, {@link Table#RETIREMENTS},
 * {@link Table#VERSIONS} and {@link Table#SCHEDULES}, the limit on waiting rows.
 */
public interface Storage {
    /** The tables of one router. Their names are part of the stored format. */
    enum Table {
        /** The records that a floodfill holds. */
        RECORDS,
        /** For which keys {@link #RECORDS} is complete (R7). It must be on the same disk, be lost or restored with it, and share the order of its writes. */
        REPLICA_STATE,
        /** The records that a floodfill keeps beyond their retention, because they retire delegations (R2). */
        RETIREMENTS,
        /** The highest version that each identity has seen or published, under keyed hashes (R2). */
        VERSIONS,
        /** The readers of each restricted service that this router has hosted, under keyed hashes. */
        RESTRICTIONS,
        /** The last save of each republished record, encrypted under its key (R12). */
        SCHEDULES,
        /** The floodfill table. */
        MEMBERSHIP,
        /** Small values under ASCII names, such as the first hops. */
        ROUTER_STATE
    }

    /** Receives the outcome of a write on the router's thread. */
    @FunctionalInterface
    interface WriteCallback {
        WriteCallback NONE = durable -> {};

        /** {@code durable} is true after a successful fsync, and false if the first attempt failed or was refused. */
        void handleCompletion(boolean durable);
    }

    /** Passes every key and value of {@code table} to {@code visitor}. Blocks, so it is called only when a router or its floodfill role starts. */
    void load(Table table, BiConsumer<byte[], byte[]> visitor);

    void put(Table table, byte[] key, byte[] value, WriteCallback callback);

    /** Removes {@code key}. A crash may undo the removal. */
    void delete(Table table, byte[] key);
}
