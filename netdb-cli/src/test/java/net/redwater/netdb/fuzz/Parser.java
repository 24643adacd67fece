package net.redwater.netdb.fuzz;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.AuthorizedAddress;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.toml.TomlFile;
import net.redwater.netdb.router.toml.TomlSection;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.simulator.StandInCryptoSuite;

/**
 * A static method that parses untrusted input. It is called by reflection, so that it can stay package-private.
 *
 * @param documentedException the only exception that the method may throw
 * @param validInput an input that the method accepts, or empty if there is no example
 */
record Parser(Method method, Class<? extends Exception> documentedException, byte[] validInput) {
    private static final CryptoSuite CRYPTO = new StandInCryptoSuite();

    /** {@code reference} has the form {@code core.wire.Endpoint#read}. */
    static Parser find(String reference, Class<? extends Exception> documentedException, String validInput) {
        String[] names = reference.split("#", 2);
        try {
            Method method = Arrays.stream(
                            Class.forName("net.redwater.netdb." + names[0]).getDeclaredMethods())
                    .filter(candidate ->
                            candidate.getName().equals(names[1]) && Modifier.isStatic(candidate.getModifiers()))
                    .min(Comparator.comparingInt(Method::getParameterCount))
                    .orElseThrow(NoSuchMethodException::new);
            method.setAccessible(true);
            return new Parser(method, documentedException, validInput.getBytes(StandardCharsets.UTF_8));
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("no static method " + reference, exception);
        }
    }

    /** Returns whether {@code input} is accepted, or throws {@link AssertionError} for an undocumented exception. */
    boolean parseInput(byte[] input) {
        try {
            if (method.getParameterTypes()[0] == TomlSection.class) {
                TomlFile.parse("input", new String(input, StandardCharsets.UTF_8), root -> invokeMethod(root));
            } else {
                invokeMethod(Arrays.stream(method.getParameterTypes())
                        .map(type -> createArgument(type, input))
                        .toArray());
            }
            return true;
        } catch (RuntimeException exception) {
            if (!documentedException.isInstance(exception)) {
                throw new AssertionError(this + " threw an undocumented exception", exception);
            }
            return false;
        }
    }

    @Override
    public String toString() {
        return method.getDeclaringClass().getSimpleName() + "." + method.getName();
    }

    private Object invokeMethod(Object... arguments) {
        try {
            return method.invoke(null, arguments);
        } catch (InvocationTargetException | IllegalAccessException exception) {
            if (exception.getCause() instanceof RuntimeException cause) {
                throw cause;
            }
            throw new IllegalStateException(exception);
        }
    }

    private static Object createArgument(Class<?> type, byte[] input) {
        return switch (type.getSimpleName()) {
            case "byte[]" -> input;
            case "ByteReader" -> new ByteReader(input);
            case "String" -> new String(input, StandardCharsets.UTF_8);
            case "CryptoSuite" -> CRYPTO;
            case "AuthorizedAddress" ->
                new AuthorizedAddress(new ServiceAddress(new RecordKey(1, 2, 3, 4), 5, 6), ValidTexts.CLIENT_KEY);
            case "Endpoint" -> Endpoint.ofLoopback(7650);
            case "long" -> Plan.START_MILLIS;
            default -> throw new AssertionError("no argument for parameter type " + type);
        };
    }
}
