package net.redwater.netdb.cli.common;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Mixin with the {@code --json} option and the output streams of a command. */
public final class Output {
    public static final String JSON_OPTION = "--json";

    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}]");

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(names = JSON_OPTION, order = 100, description = "Print each result as one line of JSON.")
    private boolean json;

    /** Prints {@code document} with {@code --json}, and otherwise {@code text}. */
    public void printResult(JsonNode document, String text) {
        spec.commandLine().getOut().println(json ? document.toString() : text);
        requireWrittenOutput(spec.commandLine());
    }

    /** Like {@link #printResult}, with the components of {@code result} as the fields of the document. */
    public void printRecord(Record result, String text) {
        ObjectMapper mapper = new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
        printResult(mapper.valueToTree(result), text);
    }

    /** Prints a part of the result that the JSON document contains in another form. */
    public void printText(String text) {
        if (!json) {
            spec.commandLine().getOut().println(text);
            requireWrittenOutput(spec.commandLine());
        }
    }

    /** Flushes stdout, and throws {@link OutputException} if any write to it has failed. */
    public static void requireWrittenOutput(CommandLine command) {
        if (command.getOut().checkError()) {
            throw new OutputException();
        }
    }

    public void printProgress(String message) {
        spec.commandLine().getErr().println(message);
    }

    /** Makes text from a record or a file safe to print: a terminal would execute its escape sequences. */
    public static String escapeControlCharacters(String text) {
        return CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(
                        String.format("\\u%04x", match.group().codePointAt(0))));
    }
}
