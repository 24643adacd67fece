package net.redwater.netdb.core.catchup;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** A floodfill's write counter with its own MAC, so that no peer can claim to remember a counter that it never had. */
public record WriteToken(long counter, long mac) {
    public static final int BYTES = 2 * Long.BYTES;
    public static final WriteToken NONE = new WriteToken(0, 0);

    public static WriteToken read(ByteReader reader) {
        return new WriteToken(reader.readLong(), reader.readLong());
    }

    public void write(ByteWriter writer) {
        writer.writeLong(counter).writeLong(mac);
    }

    /** What each reconciliation message carries: the sender's token, the latest that it remembers of the receiver, and the time since the sender's restart, or {@link Long#MAX_VALUE} after a founder's first start. {@code lossCount} changes whenever the sender's running process gives up its readiness. */
    public record Exchange(WriteToken sender, WriteToken receiver, long restartAgeMillis, int lossCount) {
        public static Exchange read(ByteReader reader) {
            return new Exchange(WriteToken.read(reader), WriteToken.read(reader), reader.readLong(), reader.readU8());
        }

        public void write(ByteWriter writer) {
            sender.write(writer);
            receiver.write(writer);
            writer.writeLong(restartAgeMillis).writeU8(lossCount);
        }
    }
}
