package net.redwater.netdb.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The main class, and the parent of all commands. */
@Command(
        name = "netdb",
        description = "The floodfill directory of an anonymous overlay.",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        versionProvider = NetdbCommand.VersionProvider.class,
        sortOptions = false,
        sortSynopsis = false,
        usageHelpWidth = 100,
        subcommands = {
            ScenarioCommand.class,
            CompletionCommand.class,
        })
public final class NetdbCommand {
    private NetdbCommand() {}

    /** Runs one command and exits with one of the {@link ExitCodes}. */
    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return new CommandLine(new NetdbCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler(ErrorReporter::reportUsageError)
                .setExecutionExceptionHandler(ErrorReporter::reportExecutionError);
    }

    /** Reads the version from the jar's manifest. */
    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"netdb " + NetdbCommand.class.getPackage().getImplementationVersion()};
        }
    }
}
