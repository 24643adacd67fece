package net.redwater.netdb.cli.scenario;

import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import picocli.CommandLine.Option;

/** Mixin with the one router setting that depends on the hosts' hardware and not on the scenario. */
final class KeyRateOption {
    @Option(
            names = "--max-key-queries-per-second",
            paramLabel = "N",
            description = "The queries for one key that a floodfill has time for (default: ${DEFAULT-VALUE}).")
    private int maxKeyQueriesPerSecond = NodeOptions.DEFAULT_MAX_KEY_QUERIES_PER_SECOND;

    NodeCustomizer createCustomizer() {
        if (maxKeyQueriesPerSecond < NodeOptions.MIN_KEY_QUERIES_PER_SECOND) {
            throw new IllegalArgumentException("--max-key-queries-per-second is " + maxKeyQueriesPerSecond
                    + ", expected at least " + NodeOptions.MIN_KEY_QUERIES_PER_SECOND);
        }
        return new NodeCustomizer() {
            @Override
            public NodeOptions customizeOptions(NodeOptions options) {
                return options.withMaxKeyQueriesPerSecond(maxKeyQueriesPerSecond);
            }
        };
    }
}
