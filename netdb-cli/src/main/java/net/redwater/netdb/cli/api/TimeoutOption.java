package net.redwater.netdb.cli.api;

import net.redwater.netdb.router.CallTimeout;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --timeout} of the commands that look up or publish a record. */
final class TimeoutOption {
    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description =
                    "Wait at most this long for the result, such as 500ms or 2s. Default and maximum: 10s. A publish may still be saved later.")
    private @Nullable CallTimeout timeout;

    CallTimeout getTimeout() {
        return timeout == null ? CallTimeout.DEFAULT : timeout;
    }

    /** Throws {@link IllegalArgumentException} if a timeout is set, because {@code streamingOption} runs until interrupted. */
    void requireAbsent(String streamingOption) {
        if (timeout != null) {
            throw new IllegalArgumentException("--timeout is " + timeout + ", but " + streamingOption
                    + " runs until interrupted; omit one of them");
        }
    }
}
