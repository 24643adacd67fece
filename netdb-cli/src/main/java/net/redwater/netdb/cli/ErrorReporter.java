package net.redwater.netdb.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.common.OutputException;
import net.redwater.netdb.cli.common.UnavailableException;
import net.redwater.netdb.testbed.driver.SetupFailedException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Converts exceptions to one line on stderr and an exit code. With {@code --json} a failed result is printed to stdout
 * as well, so that a script always has a document to parse.
 */
final class ErrorReporter {
    /** A client key, a service address or a key file's line, which the messages of the parser and the file system would quote. */
    private static final Pattern SECRET_SYNTAX = Pattern.compile(
            "(rwcs|rwsa)[a-z0-9]{40,}|(netdb-(?:service|router|operator)-key:)\\d+:\\p{XDigit}+(?::\\p{XDigit}+)?",
            Pattern.CASE_INSENSITIVE);

    private ErrorReporter() {}

    static int reportUsageError(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        printError(command, List.of(arguments), "REJECTED", describeException(exception));
        boolean suggested = UnmatchedArgumentException.printSuggestions(exception, command.getErr());
        if (suggested || command.getSubcommands().isEmpty()) {
            command.getErr().println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
        } else {
            command.usage(command.getErr());
        }
        return ExitCodes.BAD_INPUT;
    }

    static int reportExecutionError(Exception exception, CommandLine command, ParseResult parseResult) {
        if (exception instanceof OutputException) {
            command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + exception.getMessage());
            return ExitCodes.OUTPUT_ERROR;
        }
        if (exception instanceof UnavailableException || exception instanceof SetupFailedException) {
            printError(command, parseResult.originalArgs(), "UNAVAILABLE", describeException(exception));
            return ExitCodes.UNAVAILABLE;
        }
        if (exception instanceof IllegalArgumentException
                || exception instanceof IOException
                || exception instanceof UncheckedIOException) {
            printError(command, parseResult.originalArgs(), "REJECTED", describeException(exception));
            return ExitCodes.BAD_INPUT;
        }
        exception.printStackTrace(command.getErr());
        return ExitCodes.INTERNAL_ERROR;
    }

    private static void printError(CommandLine command, List<String> arguments, String status, String description) {
        String message = SECRET_SYNTAX.matcher(description).replaceAll("$1$2[redacted]");
        command.getErr()
                .println(command.getCommandSpec().qualifiedName() + ": " + Output.escapeControlCharacters(message));
        if (arguments.contains(Output.JSON_OPTION)) {
            command.getOut()
                    .println(JsonNodeFactory.instance
                            .objectNode()
                            .put("status", status)
                            .put("confirmed", false)
                            .put("message", message));
        }
    }

    /** The messages of the common file system exceptions consist of the path alone. */
    private static String describeException(Exception exception) {
        if (exception instanceof UncheckedIOException && exception.getCause() instanceof IOException cause) {
            return describeException(cause);
        }
        String message = Objects.requireNonNullElse(exception.getMessage(), exception.toString());
        if (exception instanceof NoSuchFileException) {
            return message + ": no such file or directory";
        }
        if (exception instanceof FileAlreadyExistsException) {
            return message + ": already exists, and is not overwritten";
        }
        if (exception instanceof AccessDeniedException) {
            return message + ": permission denied";
        }
        return message;
    }
}
