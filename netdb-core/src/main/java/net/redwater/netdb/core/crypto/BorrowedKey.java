package net.redwater.netdb.core.crypto;

import java.util.Arrays;
import javax.crypto.SecretKey;

/** A key for the initialization of a cipher or MAC, which reads it once. Unlike {@code SecretKeySpec}, it does not copy {@code bytes} first. */
record BorrowedKey(String algorithm, byte[] bytes) implements SecretKey {
    @Override
    public String getAlgorithm() {
        return algorithm;
    }

    @Override
    public String getFormat() {
        return "RAW";
    }

    /** Providers retain or erase the result. */
    @Override
    public byte[] getEncoded() {
        return Arrays.copyOf(bytes, bytes.length);
    }
}
