package net.redwater.netdb.core.runtime;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * The running time of all runs of a router. A stop loses the time since the last {@link #storeTime}, so it never advances faster
 * than the true time, whatever the system clock does.
 */
public final class CumulativeRunningTime {
    private final Environment environment;
    private final byte[] rowKey;
    private long offsetMillis;

    /** {@code rowName} is the key of its row in {@link Storage.Table#ROUTER_STATE}. */
    public CumulativeRunningTime(Environment environment, String rowName) {
        this.environment = environment;
        rowKey = rowName.getBytes(StandardCharsets.US_ASCII);
        offsetMillis = -environment.clock().getRunningMillis();
        environment.storage().load(Storage.Table.ROUTER_STATE, (key, value) -> {
            if (Arrays.equals(key, rowKey) && value.length == Long.BYTES) {
                offsetMillis += new ByteReader(value).readLong();
            }
        });
    }

    public long getTimeMillis() {
        return environment.clock().getRunningMillis() + offsetMillis;
    }

    public void storeTime() {
        byte[] value = new ByteWriter(Long.BYTES).writeLong(getTimeMillis()).toByteArray();
        environment.storage().put(Storage.Table.ROUTER_STATE, rowKey, value, Storage.WriteCallback.NONE);
    }
}
