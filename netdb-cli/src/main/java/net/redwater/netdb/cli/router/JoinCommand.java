package net.redwater.netdb.cli.router;

import java.io.IOException;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.api.DataDirectoryOption;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.ShutdownScope;
import net.redwater.netdb.router.config.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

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

    @Mixin
    private NetworkFileOptions network;

    @Mixin
    private RouterSettingsOptions settings;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!network.isPresent()) {
            throw new IllegalArgumentException("Missing required option: '--network=FILE|URL'");
        }
        settings.initializeDirectory(new DataDirectory(dataDirectory.getPath()), network);
        try (ShutdownScope scope = new ShutdownScope()) {
            RouterCommand.startRouter(scope, dataDirectory.getPath());
            scope.awaitShutdown();
        }
        return ExitCodes.SUCCESS;
    }
}
