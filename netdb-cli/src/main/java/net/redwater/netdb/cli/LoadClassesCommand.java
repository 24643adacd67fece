package net.redwater.netdb.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.common.ShutdownScope;
import net.redwater.netdb.cli.common.TemporaryDirectory;
import net.redwater.netdb.cli.devnet.DevnetLayout;
import net.redwater.netdb.cli.router.NetworkOptions;
import net.redwater.netdb.cli.router.RouterCommand;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.ServiceKeyFile;
import picocli.CommandLine.Command;

/**
 * The training run for the launcher's class data archive (AppCDS): the smallest network inside this process, and each
 * common command once. The classes that this loads are the ones that get archived.
 */
@Command(
        name = "load-classes",
        hidden = true,
        description = "Load the classes of routers and common commands, then exit.")
final class LoadClassesCommand implements Callable<Integer> {
    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ShutdownScope scope = new ShutdownScope()) {
            Path directory = scope.openResource(TemporaryDirectory::create).path();
            DevnetLayout layout =
                    new DevnetLayout(directory, NetworkOptions.MIN_ROUTER_COUNT, NetworkOptions.MIN_ROUTER_COUNT);
            layout.prepareFiles(new NetworkOptions());
            for (Path dataDirectory : layout.getDataDirectories()) {
                RouterCommand.startRouter(scope, dataDirectory);
            }
            runCommands(layout.getDataDirectories().get(0), directory.resolve("service.key"));
        }
        return ExitCodes.SUCCESS;
    }

    private static void runCommands(Path dataDirectory, Path keyFile) throws IOException {
        String dataDirectoryOption = "--data-dir=" + dataDirectory;
        runCommand("keygen", "--out=" + keyFile);
        runCommand(
                "publish",
                dataDirectoryOption,
                "--key=" + keyFile,
                "--entry-point="
                        + new DataDirectory(dataDirectory).loadIdentity().key() + ":1");
        runCommand(
                "lookup",
                dataDirectoryOption,
                Output.JSON_OPTION,
                ServiceKeyFile.read(keyFile).address().toString());
        runCommand("status", dataDirectoryOption);
    }

    /** The result does not matter: a failed command only leaves some classes out of the archive. */
    private static void runCommand(String... arguments) {
        NetdbCommand.createCommandLine(arguments)
                .setOut(new PrintWriter(Writer.nullWriter()))
                .execute(arguments);
    }
}
