package net.redwater.netdb.testbed.multihost;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** The first frame of a host's history. It keeps a restart or a check from mixing up two runs. */
record RunIdentity(long scenarioFingerprint, long startTimeMillis, int hostIndex, int hostCount) {
    static RunIdentity decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new RunIdentity(reader.readLong(), reader.readLong(), reader.readInt(), reader.readInt());
    }

    byte[] encode() {
        return new ByteWriter()
                .writeLong(scenarioFingerprint)
                .writeLong(startTimeMillis)
                .writeU32(hostIndex)
                .writeU32(hostCount)
                .toByteArray();
    }
}
