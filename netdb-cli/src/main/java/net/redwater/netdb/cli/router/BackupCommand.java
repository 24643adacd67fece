package net.redwater.netdb.cli.router;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.api.DataDirectoryOption;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.router.config.Backups;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code netdb backup}. */
@Command(
        name = "backup",
        description = "Copy a router's keys, settings and state to a new directory. It may be running.")
public final class BackupCommand implements Callable<Integer> {
    @Mixin
    private DataDirectoryOption dataDirectory;

    @Option(names = "--out", required = true, paramLabel = "BACKUP_DIR", description = "The directory to create.")
    private Path backupDirectory;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        Backups.createBackup(dataDirectory.getPath(), backupDirectory);
        output.printResult(
                JsonNodeFactory.instance.objectNode().put("backup_dir", backupDirectory.toString()),
                "Wrote " + backupDirectory
                        + ". It holds the private keys of the router and of its registered services.");
        return ExitCodes.SUCCESS;
    }
}
