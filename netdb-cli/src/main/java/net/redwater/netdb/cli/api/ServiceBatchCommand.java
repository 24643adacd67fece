package net.redwater.netdb.cli.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.router.http.BatchLines;
import net.redwater.netdb.router.http.HttpApiServer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code netdb service batch} and its subcommands. */
@Command(name = "batch", description = "Change many services in one paced operation, and print each result.")
public final class ServiceBatchCommand {
    private static final String KEY_FILE_FIELD = "key_file";
    private static final String ADDRESS_FILE_DESCRIPTION = "One address per line, or - for standard input.";

    @Command(name = "register", description = "Register or update the services of a file.")
    int registerServices(
            @Mixin DataDirectoryOption dataDirectory,
            @Parameters(
                            paramLabel = "FILE",
                            description =
                                    "One JSON object per line, as for POST /v1/services, or - for standard input. In place of key, key_file names a key file, relative to FILE.")
                    Path file,
            @Mixin Output output)
            throws IOException {
        JsonMapper mapper = JsonMapper.builder()
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .build();
        StringBuilder body = new StringBuilder();
        AtomicInteger lastNumber = new AtomicInteger(1);
        BatchLines.forEachLine(readFile(file), (line, number) -> {
            // Blank lines stay, so that the router reports the file's line numbers.
            body.append("\n".repeat(number - lastNumber.getAndSet(number))).append(inlineKeyFile(mapper, file, line));
        });
        return runBatch(dataDirectory, "register", body.toString().getBytes(StandardCharsets.UTF_8), output);
    }

    @Command(name = "withdraw", description = "Unregister the services of a file and withdraw their records.")
    int withdrawServices(
            @Mixin DataDirectoryOption dataDirectory,
            @Parameters(paramLabel = "FILE", description = ADDRESS_FILE_DESCRIPTION) Path file,
            @Mixin Output output)
            throws IOException {
        return runBatch(dataDirectory, "withdraw", readFile(file), output);
    }

    @Command(name = "unregister", description = "Unregister the services of a file, and leave their records.")
    int unregisterServices(
            @Mixin DataDirectoryOption dataDirectory,
            @Parameters(paramLabel = "FILE", description = ADDRESS_FILE_DESCRIPTION) Path file,
            @Mixin Output output)
            throws IOException {
        return runBatch(dataDirectory, "unregister", readFile(file), output);
    }

    private static byte[] readFile(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new IllegalArgumentException(file + " is a directory, expected a file");
        }
        try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
            byte[] bytes = input.readNBytes(HttpApiServer.MAX_BATCH_BYTES + 1);
            if (bytes.length > HttpApiServer.MAX_BATCH_BYTES) {
                throw new IllegalArgumentException(
                        file + " exceeds " + HttpApiServer.MAX_BATCH_BYTES + " bytes; split it into several batches");
            }
            return bytes;
        }
    }

    /** Leaves the validation of all other fields to the router. */
    private static String inlineKeyFile(JsonMapper mapper, Path file, String line) {
        JsonNode element;
        try {
            element = mapper.readTree(line);
        } catch (JsonProcessingException exception) {
            // Jackson's message quotes the input, which may contain a private key.
            throw new IllegalArgumentException("expected one JSON object with unique field names", exception);
        }
        if (!(element instanceof ObjectNode request) || !request.has(KEY_FILE_FIELD)) {
            return line;
        }
        JsonNode keyFile = request.remove(KEY_FILE_FIELD);
        if (!keyFile.isTextual() || request.has("key")) {
            throw new IllegalArgumentException("expected key_file to be a string, and no key beside it");
        }
        Path keyPath = file.resolveSibling(keyFile.textValue());
        if (!Files.isRegularFile(keyPath)) {
            throw new IllegalArgumentException("key_file " + keyPath + " is missing or not a regular file");
        }
        try {
            return request.setAll(ServiceKeyOption.createRequest(keyPath)).toString();
        } catch (IOException exception) {
            throw new IllegalArgumentException("key_file " + keyPath + " cannot be read: " + exception, exception);
        }
    }

    /** Returns the highest exit code of any result. */
    private static int runBatch(DataDirectoryOption dataDirectory, String operation, byte[] body, Output output)
            throws IOException {
        AtomicInteger exitCode = new AtomicInteger(ExitCodes.SUCCESS);
        dataDirectory.createApiClient().runBatch(operation, body, result -> {
            output.printResult(
                    result,
                    "[" + result.path("completed_count") + "/" + result.path("total_count") + "] line "
                            + result.path("line") + ": " + ResultPrinter.formatSummary(result));
            exitCode.accumulateAndGet(
                    result.path("status").asText().equals("REJECTED")
                            ? ExitCodes.BAD_INPUT
                            : ResultPrinter.getExitCode(result),
                    Math::max);
        });
        return exitCode.get();
    }
}
