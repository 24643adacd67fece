package net.redwater.netdb.core.crypto;

/** The result of Noise's {@code Split()}: the key under which each side sends. */
public record SessionKeys(byte[] initiatorKey, byte[] responderKey) {}
