package net.redwater.netdb.core.crypto;

import org.jspecify.annotations.Nullable;

/** One library's X25519. All engines compute the same secrets. An instance belongs to one thread. */
interface X25519Engine {
    X25519KeyPair deriveKeyPair(byte[] privateKey);

    /** Returns the shared secret, or null if {@code peerPublicKey} has low order. */
    byte @Nullable [] agree(X25519KeyPair keyPair, byte[] peerPublicKey);
}
