package net.redwater.netdb.core.crypto;

/** An X25519 key pair as the raw bytes of RFC 7748, which both engines accept. */
record X25519KeyPair(byte[] privateKey, byte[] publicKey) implements AgreementKeyPair {
    @Override
    public byte[] getPublicKey() {
        return publicKey;
    }
}
