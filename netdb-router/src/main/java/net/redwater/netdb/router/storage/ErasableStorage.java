package net.redwater.netdb.router.storage;

import net.redwater.netdb.core.runtime.Storage;

/** Storage that can remove a secret from its files, and tell when its writes are durable. */
public interface ErasableStorage extends Storage {
    /**
     * Deletes {@code key}, and reports success once no file of the database contains the entry. It rewrites the whole
     * database, so it suits only rare deletions.
     */
    void erase(Table table, byte[] key, WriteCallback callback);

    /** Reports whether all earlier writes to {@code table} are durable: at once if they are, and else after one more attempt. */
    void flush(Table table, WriteCallback callback);
}
