package net.redwater.netdb.cli;

import java.time.Duration;
import java.util.function.Function;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.ContactText;
import net.redwater.netdb.router.config.EndpointText;
import net.redwater.netdb.router.toml.Durations;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.IVersionProvider;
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
        footer = "%nExit codes: 0 success, 1 not found or violation, 2 bad input, 3 busy or unavailable.",
        subcommands = {
            DemoCommand.class,
            DevnetCommand.class,
            InitCommand.class,
            CreateNetworkCommand.class,
            JoinCommand.class,
            RouterCommand.class,
            StatusCommand.class,
            KeygenCommand.class,
            PublishCommand.class,
            ServiceCommand.class,
            LookupCommand.class,
            ReplicasCommand.class,
            ScenarioCommand.class,
            CompletionCommand.class,
            LoadClassesCommand.class,
        })
public final class NetdbCommand {
    private NetdbCommand() {}

    /** Runs one command and exits with one of the {@link ExitCodes}. */
    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return new CommandLine(new NetdbCommand())
                .registerConverter(LookupTarget.class, toConverter(LookupTarget::parse))
                .registerConverter(ServiceAddress.class, toConverter(ServiceAddress::parse))
                .registerConverter(EntryPoint.class, toConverter(ServiceRecordOptions::parseEntryPoint))
                .registerConverter(Endpoint.class, toConverter(EndpointText::parse))
                .registerConverter(Contact.class, toConverter(ContactText::parse))
                .registerConverter(Duration.class, toConverter(text -> Duration.ofMillis(Durations.parseMillis(text))))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler(ErrorReporter::reportUsageError)
                .setExecutionExceptionHandler(ErrorReporter::reportExecutionError);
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
}
