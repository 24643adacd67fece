package net.redwater.netdb.cli.router;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.api.DataDirectoryOption;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.ShutdownScope;
import net.redwater.netdb.router.config.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code netdb join}. */
@Command(
        name = "join",
        description = {
            "Join a network: create the data directory if needed, and run the router.",
            "Equivalent to 'netdb init --network FILE' followed by 'netdb router'."
        })
public final class JoinCommand implements Callable<Integer> {
    @Mixin
    private DataDirectoryOption dataDirectory;

    @Option(
            names = "--network",
            required = true,
            paramLabel = "FILE",
            description = "The network file, from one of the network's members.")
    private Path networkFile;

    @Mixin
    private RouterSettingsOptions settings;

    @Override
    public Integer call() throws IOException, InterruptedException {
        settings.initializeDirectory(new DataDirectory(dataDirectory.getPath()), networkFile);
        try (ShutdownScope scope = new ShutdownScope()) {
            RouterCommand.startRouter(scope, dataDirectory.getPath());
            scope.awaitShutdown();
        }
        return ExitCodes.SUCCESS;
    }
}
