package net.redwater.netdb.core.crypto;

/** An X25519 key pair. The private key is opaque, so that a suite can keep it in its provider's form. Thread-safe. */
public interface AgreementKeyPair {
    byte[] getPublicKey();
}
