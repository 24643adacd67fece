package net.redwater.netdb.core.wire;

import java.util.zip.CRC32C;

/** The checksum of addresses and files. It detects accidental damage, not tampering. */
public final class Checksums {
    private Checksums() {}

    public static int computeCrc32c(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
