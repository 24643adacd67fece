package net.redwater.netdb.core.crypto;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * AWS-LC's Curve25519, through the JNI methods of the Amazon Corretto Crypto Provider (ACCP). Thread-safe.
 *
 * <p>The methods are private. ACCP 2.5.0 offers X25519 through no public class, and its public Ed25519 allocates a
 * phantom reference per key. They are generic over the key type, so this class only frames raw keys as in RFC 8410. If
 * another ACCP version is on the class path, or its native library is for another platform, {@link #INSTANCE} is null.
 */
final class AwsLc {
    private static final String ACCP_PACKAGE = "com.amazon.corretto.crypto.provider.";
    private static final String ACCP_VERSION = "2.5.0";
    private static final int X25519_KEY_TYPE = 948;
    private static final int ED25519_KEY_TYPE = 949;
    private static final byte[] X25519_PRIVATE_KEY_PREFIX = HexFormat.of().parseHex("302e020100300506032b656e04220420");
    private static final byte[] X25519_PUBLIC_KEY_PREFIX = HexFormat.of().parseHex("302a300506032b656e032100");
    private static final byte[] ED25519_PUBLIC_KEY_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");

    static final @Nullable AwsLc INSTANCE = loadLibrary();

    private final LongAdder liveKeyCount = new LongAdder();
    private final Method importPrivateKey =
            findMethod("EvpKeyFactory", "pkcs82Evp", byte[].class, int.class, boolean.class);
    private final Method importPublicKey = findMethod("EvpKeyFactory", "x5092Evp", byte[].class, int.class);
    private final Method encodePublicKey = findMethod("EvpKey", "encodePublicKey", long.class);
    private final Method releaseKey = findMethod("EvpKey", "releaseKey", long.class);
    private final Method agree = findMethod("EvpKeyAgreement", "agree", long.class, long.class);
    private final Method verify = findMethod(
            "EvpSignatureRaw",
            "verifyRaw",
            long.class,
            int.class,
            boolean.class,
            long.class,
            int.class,
            byte[].class,
            int.class,
            int.class,
            byte[].class,
            int.class,
            int.class);

    private AwsLc() throws ReflectiveOperationException {}

    /** Returns the address of a native key, which the caller must pass to {@link #releaseKey} exactly once. */
    long importX25519PrivateKey(byte[] privateKey) {
        return importKey(importPrivateKey, encodeKey(X25519_PRIVATE_KEY_PREFIX, privateKey), X25519_KEY_TYPE, false);
    }

    byte[] getX25519PublicKey(long privateKeyAddress) {
        byte[] encodedKey = (byte[]) invoke(encodePublicKey, privateKeyAddress);
        return Arrays.copyOfRange(encodedKey, X25519_PUBLIC_KEY_PREFIX.length, encodedKey.length);
    }

    /** Overwrites and frees a native key. */
    void releaseKey(long keyAddress) {
        invokeOrNull(releaseKey, keyAddress);
        liveKeyCount.decrement();
    }

    long getLiveKeyCount() {
        return liveKeyCount.sum();
    }

    /** Returns the shared secret, or null if {@code peerPublicKey} has low order. */
    byte @Nullable [] agreeX25519(long privateKeyAddress, byte[] peerPublicKey) {
        long peerKeyAddress =
                importKey(importPublicKey, encodeKey(X25519_PUBLIC_KEY_PREFIX, peerPublicKey), X25519_KEY_TYPE);
        try {
            return (byte[]) invokeOrNull(agree, privateKeyAddress, peerKeyAddress);
        } finally {
            releaseKey(peerKeyAddress);
        }
    }

    /** Checks the cofactorless equation of RFC 8032. It accepts public keys of low order. */
    boolean verifyEd25519(byte[] publicKey, byte[] message, byte[] signature) {
        long keyAddress = importKey(importPublicKey, encodeKey(ED25519_PUBLIC_KEY_PREFIX, publicKey), ED25519_KEY_TYPE);
        try {
            // The four arguments after the key select RSA padding and prehashing.
            return Objects.equals(
                    true,
                    invokeOrNull(
                            verify,
                            keyAddress,
                            0,
                            false,
                            0L,
                            0,
                            message,
                            0,
                            message.length,
                            signature,
                            0,
                            signature.length));
        } finally {
            releaseKey(keyAddress);
        }
    }

    private long importKey(Method method, Object... arguments) {
        long address = (long) invoke(method, arguments);
        liveKeyCount.increment();
        return address;
    }

    private static byte[] encodeKey(byte[] prefix, byte[] key) {
        if (key.length != CryptoSuite.KEY_BYTES) {
            throw new IllegalArgumentException("key has " + key.length + " bytes, expected " + CryptoSuite.KEY_BYTES);
        }
        return org.bouncycastle.util.Arrays.concatenate(prefix, key);
    }

    /** Calls a method that fails for no key of the right length. */
    private static Object invoke(Method method, Object... arguments) {
        try {
            return Objects.requireNonNull(method.invoke(null, arguments));
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("ACCP's " + method.getName() + " failed", exception);
        }
    }

    /** Calls a method that rejects its input by throwing, and returns null if it does. */
    private static @Nullable Object invokeOrNull(Method method, Object... arguments) {
        try {
            return method.invoke(null, arguments);
        } catch (ReflectiveOperationException exception) {
            if (exception instanceof InvocationTargetException && exception.getCause() instanceof Exception) {
                return null;
            }
            throw new IllegalStateException("ACCP's " + method.getName() + " failed", exception);
        }
    }

    static @Nullable AwsLc loadLibrary() {
        try {
            findMethod("Loader", "checkNativeLibraryAvailability").invoke(null);
            Object version = findMethod("Loader", "getNativeLibraryVersion").invoke(null);
            return ACCP_VERSION.equals(version) ? new AwsLc() : null;
        } catch (ReflectiveOperationException | LinkageError | RuntimeException unavailable) {
            return null;
        }
    }

    private static Method findMethod(String className, String methodName, Class<?>... parameterTypes)
            throws ReflectiveOperationException {
        Method method = Class.forName(ACCP_PACKAGE + className).getDeclaredMethod(methodName, parameterTypes);
        method.setAccessible(true);
        return method;
    }
}
