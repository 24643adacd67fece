package net.redwater.netdb.cli.document;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.record.OperatorKey;
import net.redwater.netdb.core.routing.Operators;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Mixin with a set of operator keys. */
public final class OperatorOptions {
    @Option(
            names = "--operator",
            arity = "1..*",
            paramLabel = "KEY",
            description = "The public keys from 'netdb keygen --operator' that will sign the network's documents.")
    private List<String> keys = new ArrayList<>();

    @Option(
            names = "--threshold",
            paramLabel = "COUNT",
            description = "How many of them must sign. Default: more than half.")
    private @Nullable Integer threshold;

    /** Returns {@code current} with the options applied. */
    public @Nullable Operators applyOptions(@Nullable Operators current) {
        if (keys.isEmpty() && threshold == null) {
            return current;
        }
        List<OperatorKey> newKeys = keys.isEmpty() && current != null
                ? current.keys()
                : keys.stream()
                        .map(key -> new OperatorKey(key.replace("\uFEFF", "")))
                        .toList();
        return new Operators(newKeys, threshold == null ? newKeys.size() / 2 + 1 : threshold);
    }
}
