package net.redwater.netdb.core.crypto;

import java.security.GeneralSecurityException;
import java.security.Provider;
import javax.crypto.Cipher;
import org.conscrypt.Conscrypt;
import org.jspecify.annotations.Nullable;

/** Loads Conscrypt on first use. It is not installed in the JVM, so an embedding application keeps its own providers. */
final class ConscryptProvider {
    /** Null on a platform without the native library, and on a JDK that accepts only signed providers. */
    static final @Nullable Provider INSTANCE = loadProvider();

    private ConscryptProvider() {}

    private static @Nullable Provider loadProvider() {
        try {
            return Conscrypt.isAvailable()
                    ? Cipher.getInstance("ChaCha20", Conscrypt.newProvider()).getProvider()
                    : null;
        } catch (GeneralSecurityException | SecurityException refused) {
            return null;
        }
    }
}
