package net.redwater.netdb.testbed.driver;

import java.util.function.BiConsumer;
import net.redwater.netdb.core.runtime.Storage;

/** A disk whose subclasses observe, delay or damage some calls, and pass the others to {@code delegate}. */
public abstract class ForwardingStorage implements Storage {
    private final Storage delegate;

    protected ForwardingStorage(Storage delegate) {
        this.delegate = delegate;
    }

    @Override
    public void load(Table table, BiConsumer<byte[], byte[]> visitor) {
        delegate.load(table, visitor);
    }

    @Override
    public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {
        delegate.put(table, key, value, callback);
    }

    @Override
    public void delete(Table table, byte[] key) {
        delegate.delete(table, key);
    }
}
