package net.redwater.netdb.router.storage;

import java.util.function.BiConsumer;
import net.redwater.netdb.core.runtime.Storage;

/**
 * Keeps a floodfill's records apart from the router's other state. Records can be fetched again from other replicas,
 * so an operator may delete their file without losing the version memory (R2) or the floodfill's age.
 */
public record SplitStorage(Storage records, Storage state) implements Storage {
    @Override
    public void load(Table table, BiConsumer<byte[], byte[]> entryConsumer) {
        selectStorage(table).load(table, entryConsumer);
    }

    @Override
    public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {
        selectStorage(table).put(table, key, value, callback);
    }

    @Override
    public void delete(Table table, byte[] key) {
        selectStorage(table).delete(table, key);
    }

    private Storage selectStorage(Table table) {
        return table == Table.RECORDS || table == Table.REPLICA_STATE || table == Table.RETIREMENTS ? records : state;
    }
}
