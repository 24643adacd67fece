package net.redwater.netdb.core.crypto;

import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import org.jspecify.annotations.Nullable;

/** AWS-LC's X25519, which takes a third less time than any library with a public API for it (journal/cpu-per-lookup.md). */
final class AwsLcX25519Engine implements X25519Engine {
    private static final Cleaner CLEANER = Cleaner.create();

    private final AwsLc library;

    AwsLcX25519Engine(AwsLc library) {
        this.library = library;
    }

    @Override
    public X25519KeyPair deriveKeyPair(byte[] privateKey) {
        long address = library.importX25519PrivateKey(privateKey);
        X25519KeyPair keyPair = new X25519KeyPair(privateKey, library.getX25519PublicKey(address));
        attachNativeKey(keyPair, address);
        return keyPair;
    }

    @Override
    public byte @Nullable [] agree(X25519KeyPair keyPair, byte[] peerPublicKey) {
        if (keyPair.nativeKeyAddress == 0) {
            // Threads may race here. Each copy then lives as long as the key pair, so either address is valid.
            attachNativeKey(keyPair, library.importX25519PrivateKey(keyPair.getPrivateKey()));
        }
        try {
            return library.agreeX25519(keyPair.nativeKeyAddress, peerPublicKey);
        } finally {
            Reference.reachabilityFence(keyPair);
        }
    }

    private void attachNativeKey(X25519KeyPair keyPair, long address) {
        CLEANER.register(keyPair, () -> library.releaseKey(address));
        keyPair.nativeKeyAddress = address;
    }
}
