package net.redwater.netdb.cli.router;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.api.DataDirectoryOption;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.router.config.Backups;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code netdb restore}. */
@Command(
        name = "restore",
        description = {
            "Restore a stopped router from a backup, or from any copy of its data directory.",
            "A floodfill's records are discarded, and it fetches them again from the other replicas."
        })
public final class RestoreCommand implements Callable<Integer> {
    @Mixin
    private DataDirectoryOption dataDirectory;

    @Option(names = "--from", required = true, paramLabel = "BACKUP_DIR", description = "The backup.")
    private Path backupDirectory;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        Optional<Path> replacedDirectory = Backups.restoreBackup(backupDirectory, dataDirectory.getPath());
        output.printResult(
                JsonNodeFactory.instance
                        .objectNode()
                        .put(
                                "replaced_dir",
                                replacedDirectory.map(Path::toString).orElse(null)),
                "Restored " + dataDirectory.getPath()
                        + ". It will publish the services that were registered at the time of the backup."
                        + replacedDirectory
                                .map(path -> "\nThe replaced files, with their private keys, are in " + path
                                        + ". Delete it once the router works.")
                                .orElse(""));
        return ExitCodes.SUCCESS;
    }
}
