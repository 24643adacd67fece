package net.redwater.netdb.fuzz;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.ForwardingCryptoSuite;
import net.redwater.netdb.core.runtime.Environment;

/**
 * Edits what one floodfill encrypts, so that its queries, replies, attachments, uploads, hop instructions, tunnel frames
 * and record bodies are authentic but malformed.
 */
final class PlaintextInjector extends Injector {

    @Override
    public Environment customizeEnvironment(int routerIndex, Environment environment) {
        if (routerIndex != FAULTY_ROUTER_INDEX) {
            return environment;
        }
        CryptoSuite crypto = new ForwardingCryptoSuite(environment.crypto()) {
            @Override
            public byte[] seal(byte[] key, long nonce, byte[] associatedData, byte[] plaintext) {
                byte[] edited = getMutator().readInt(2) == 1 ? getMutator().mutateMessage(plaintext) : plaintext;
                return super.seal(key, nonce, associatedData, edited);
            }
        };
        return environment.withCrypto(crypto).withTransport(createTruncatingTransport(environment));
    }
}
