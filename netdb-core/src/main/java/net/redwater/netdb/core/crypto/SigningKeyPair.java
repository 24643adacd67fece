package net.redwater.netdb.core.crypto;

/** An Ed25519 key pair; {@code seed} is the private key of RFC 8032. */
public record SigningKeyPair(byte[] seed, byte[] publicKey) {}
