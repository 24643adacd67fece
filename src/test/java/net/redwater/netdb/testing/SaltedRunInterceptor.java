package net.redwater.netdb.testing;

import java.lang.annotation.Annotation;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import net.redwater.netdb.core.runtime.SeededRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.platform.commons.support.AnnotationSupport;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Lets an extension repeat a test with other salts of the random streams. A repetition has a new instance of the test
 * class, without injected fields.
 */
public abstract class SaltedRunInterceptor implements InvocationInterceptor {
    /** Keeps the repetitions under nearby values of the property distinct. */
    private static final long SALT_STRIDE = 1_000_000;

    /** Tests may run concurrently, so a repetition changes only its own thread's salt. */
    private static final ThreadLocal<Long> SALT_OFFSET = ThreadLocal.withInitial(() -> 0L);

    static {
        SeededRandom.setSaltOffset(SALT_OFFSET::get);
    }

    /** The runs of one test. Index 0 is JUnit's own invocation, and must be executed exactly once. */
    @FunctionalInterface
    interface Run {
        void execute(int runIndex) throws Throwable;

        /** Executes a run, and returns its failed assertion if the message contains {@code text}. Other failures propagate. */
        default Optional<AssertionError> findFailure(int runIndex, String text) throws Throwable {
            try {
                execute(runIndex);
                return Optional.empty();
            } catch (AssertionError error) {
                if (String.valueOf(error.getMessage()).contains(text)) {
                    return Optional.of(error);
                }
                throw error;
            }
        }
    }

    /** Returns the mean of {@code measurement} over the salts of the first {@code runCount} runs. */
    public static double measureMean(int runCount, DoubleSupplier measurement) {
        try {
            double sum = 0;
            for (int runIndex = 0; runIndex < runCount; runIndex++) {
                SALT_OFFSET.set(runIndex * SALT_STRIDE);
                sum += measurement.getAsDouble();
            }
            return sum / runCount;
        } finally {
            SALT_OFFSET.remove();
        }
    }

    abstract void runTest(Method method, ExtensionContext context, Run run) throws Throwable;

    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        runTest(method.getExecutable(), context, runIndex -> {
            if (runIndex == 0) {
                invocation.proceed();
            } else {
                repeatTest(method, context, runIndex);
            }
        });
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }

    private static void repeatTest(ReflectiveInvocationContext<Method> method, ExtensionContext context, int runIndex) {
        SALT_OFFSET.set(runIndex * SALT_STRIDE);
        long salt = SeededRandom.readSalt();
        try {
            invokeOnNewInstance(method, context);
        } catch (AssertionError | RuntimeException failure) {
            failure.addSuppressed(new AssertionError("in the run with -D" + SeededRandom.SALT_PROPERTY + "=" + salt));
            throw failure;
        } finally {
            SALT_OFFSET.remove();
        }
    }

    private static void invokeOnNewInstance(ReflectiveInvocationContext<Method> method, ExtensionContext context) {
        Object instance = ReflectionSupport.newInstance(context.getRequiredTestClass());
        try {
            invokeAnnotated(context, instance, BeforeEach.class, HierarchyTraversalMode.TOP_DOWN);
            ReflectionSupport.invokeMethod(
                    method.getExecutable(), instance, method.getArguments().toArray());
        } finally {
            invokeAnnotated(context, instance, AfterEach.class, HierarchyTraversalMode.BOTTOM_UP);
        }
    }

    private static void invokeAnnotated(
            ExtensionContext context,
            Object instance,
            Class<? extends Annotation> annotation,
            HierarchyTraversalMode order) {
        AnnotationSupport.findAnnotatedMethods(instance.getClass(), annotation, order)
                .forEach(method -> context.getExecutableInvoker().invoke(method, instance));
    }
}
