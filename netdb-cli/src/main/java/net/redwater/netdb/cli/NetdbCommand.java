package net.redwater.netdb.cli;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import net.redwater.netdb.cli.api.DelegateCommand;
import net.redwater.netdb.cli.api.FloodfillsCommand;
import net.redwater.netdb.cli.api.KeygenCommand;
import net.redwater.netdb.cli.api.LookupCommand;
import net.redwater.netdb.cli.api.OptionsCommand;
import net.redwater.netdb.cli.api.PublishCommand;
import net.redwater.netdb.cli.api.ReplicasCommand;
import net.redwater.netdb.cli.api.SampleCommand;
import net.redwater.netdb.cli.api.ServiceCommand;
import net.redwater.netdb.cli.api.ServiceRecordOptions;
import net.redwater.netdb.cli.api.StatusCommand;
import net.redwater.netdb.cli.api.VerifyCommand;
import net.redwater.netdb.cli.api.WithdrawCommand;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.common.OutputException;
import net.redwater.netdb.cli.devnet.DemoCommand;
import net.redwater.netdb.cli.devnet.DevnetCommand;
import net.redwater.netdb.cli.document.DocumentCommand;
import net.redwater.netdb.cli.document.ExportNetworkCommand;
import net.redwater.netdb.cli.router.BackupCommand;
import net.redwater.netdb.cli.router.CreateNetworkCommand;
import net.redwater.netdb.cli.router.InitCommand;
import net.redwater.netdb.cli.router.JoinCommand;
import net.redwater.netdb.cli.router.RestoreCommand;
import net.redwater.netdb.cli.router.RouterCommand;
import net.redwater.netdb.cli.scenario.ScenarioCommand;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.CallTimeout;
import net.redwater.netdb.router.config.ContactText;
import net.redwater.netdb.router.config.EndpointText;
import net.redwater.netdb.router.config.SettingTexts;
import net.redwater.netdb.router.toml.Durations;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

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
        footer = "%nExit codes: 0 success, 1 not found or violation, 2 bad input, 3 busy or unavailable.")
public final class NetdbCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            DevnetCommand.class,
            InitCommand.class,
            CreateNetworkCommand.class,
            ExportNetworkCommand.class,
            DocumentCommand.class,
            JoinCommand.class,
            RouterCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            StatusCommand.class,
            KeygenCommand.class,
            DelegateCommand.class,
            PublishCommand.class,
            WithdrawCommand.class,
            ServiceCommand.class,
            LookupCommand.class,
            VerifyCommand.class,
            ReplicasCommand.class,
            FloodfillsCommand.class,
            OptionsCommand.class,
            SampleCommand.class,
            ScenarioCommand.class,
            CompletionCommand.class,
            LoadClassesCommand.class);

    private NetdbCommand() {}

    /** Runs one command and exits with one of the {@link ExitCodes}. */
    public static void main(String[] arguments) {
        // Digits, letter case and encoding of the output must not depend on the host's locale.
        Locale.setDefault(Locale.ROOT);
        // A launcher that runs this process as its child asks for another code, to distinguish a JVM that cannot start.
        Integer negativeResultCode = Integer.getInteger("netdb.negativeResultCode");
        if (negativeResultCode != null) {
            LauncherMonitor.start();
        }
        int exitCode = createCommandLine(arguments)
                .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
                .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
                .execute(arguments);
        System.exit(
                exitCode == ExitCodes.NEGATIVE_RESULT && negativeResultCode != null ? negativeResultCode : exitCode);
    }

    /** Returns a command line that can execute {@code arguments}; without arguments it has every subcommand. */
    static CommandLine createCommandLine(String... arguments) {
        CommandLine commandLine = new CommandLine(new NetdbCommand());
        selectSubcommands(arguments).forEach(commandLine::addSubcommand);
        return commandLine
                .registerConverter(Path.class, toConverter(NetdbCommand::parsePath))
                .registerConverter(LookupTarget.class, toConverter(LookupTarget::parse))
                .registerConverter(ServiceAddress.class, toConverter(ServiceAddress::parse))
                .registerConverter(EntryPoint.class, toConverter(ServiceRecordOptions::parseEntryPoint))
                .registerConverter(Endpoint.class, toConverter(EndpointText::parse))
                .registerConverter(FloodfillMode.class, toConverter(SettingTexts::parseFloodfillMode))
                .registerConverter(Contact.class, toConverter(ContactText::parse))
                .registerConverter(CallTimeout.class, toConverter(CallTimeout::parse))
                .registerConverter(Duration.class, toConverter(text -> Duration.ofMillis(Durations.parseMillis(text))))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionStrategy(NetdbCommand::executeCommand)
                .setParameterExceptionHandler(ErrorReporter::reportUsageError)
                .setExecutionExceptionHandler(ErrorReporter::reportExecutionError);
    }

    /** Also detects the loss of output that bypasses {@link Output}, such as help texts. */
    private static int executeCommand(ParseResult parseResult) {
        int exitCode = new CommandLine.RunLast().execute(parseResult);
        CommandLine command = parseResult.commandSpec().commandLine();
        try {
            Output.requireWrittenOutput(command);
            return exitCode;
        } catch (OutputException exception) {
            return ErrorReporter.reportExecutionError(exception, command, parseResult);
        }
    }

    /** Reading the annotations of all subcommands would take a quarter of the time of {@code netdb lookup}. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        for (Class<?> subcommand : SUBCOMMANDS) {
            if (arguments.length > 0
                    && subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
                return List.of(subcommand);
            }
        }
        return SUBCOMMANDS;
    }

    /** Without the translation, picocli would add Java class names to the parser's message. */
    private static <T> ITypeConverter<T> toConverter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException exception) {
                throw new TypeConversionException(exception.getMessage());
            }
        };
    }

    /** Reads the version from the jar's manifest. */
    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"netdb " + NetdbCommand.class.getPackage().getImplementationVersion()};
        }
    }

    /** An unset shell variable gives an empty argument, which Java would read as the working directory. */
    private static Path parsePath(String text) {
        if (text.isEmpty()) {
            throw new IllegalArgumentException("the path is empty; write . for the working directory");
        }
        return Path.of(text);
    }
}
