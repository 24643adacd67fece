package net.redwater.netdb.core.crypto;

import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * Verifies by Bouncy Castle's rule on every platform: libraries disagree about signatures with low-order components, and
 * all routers must agree on which records are valid.
 *
 * <p>That rule is a canonical key of large order, a canonical signature and the cofactored equation. AWS-LC checks the
 * signature's encoding and the cofactorless equation, which implies the cofactored one, in under half the time. So its
 * acceptance of a checked key is final, and its rejection is not.
 */
final class Ed25519Verifier {
    private Ed25519Verifier() {}

    static boolean verifySignature(byte[] publicKey, byte[] message, byte[] signature) {
        if (publicKey.length != CryptoSuite.KEY_BYTES || signature.length != CryptoSuite.SIGNATURE_BYTES) {
            return false;
        }
        AwsLc library = AwsLc.INSTANCE;
        return (library != null
                        && Ed25519.validatePublicKeyPartial(publicKey, 0)
                        && library.verifyEd25519(publicKey, message, signature))
                || Ed25519.verify(signature, 0, publicKey, 0, message, 0, message.length);
    }
}
