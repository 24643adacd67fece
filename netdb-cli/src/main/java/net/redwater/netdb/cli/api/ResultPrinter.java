package net.redwater.netdb.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;

/** Presents the lookup and publish results of the HTTP API as text and as exit codes. */
public final class ResultPrinter {
    private ResultPrinter() {}

    /** Prints {@code result} and returns its exit code. */
    static int reportResult(Output output, JsonNode result) {
        output.printResult(result, formatResult(result));
        return getExitCode(result);
    }

    public static int getExitCode(JsonNode result) {
        return switch (result.path("status").asText()) {
            case "SAVED", "FOUND", "STANDBY", "SUPERSEDED", "UNREGISTERED" -> ExitCodes.SUCCESS;
            case "NOT_FOUND" -> ExitCodes.NEGATIVE_RESULT;
            default -> ExitCodes.UNAVAILABLE;
        };
    }

    public static String formatSummary(JsonNode result) {
        String status = result.path("status").asText();
        if (List.of("SAVED", "FOUND", "NOT_FOUND").contains(status)) {
            status += result.path("confirmed").asBoolean() ? " (confirmed)" : " (unconfirmed)";
        }
        if (status.equals("BUSY")) {
            return status + ": " + result.path("message").asText() + "; retry after "
                    + result.path("retry_after_seconds").asLong() + " s";
        }
        return result.has("message")
                ? status + ": " + result.path("message").asText()
                : status + ": version " + result.path("version") + ", expires "
                        + result.path("expires_at").asText();
    }

    public static String formatResult(JsonNode result) {
        JsonNode lastKnown = result.path("last_known");
        return lastKnown.isObject()
                ? formatSummary(result) + "\nLast known, possibly outdated: version " + lastKnown.path("version")
                        + formatRecord(lastKnown)
                : formatSummary(result) + formatRecord(result);
    }

    /** Returns an indented line for each part of a record's body, each after a line break. */
    public static String formatRecord(JsonNode record) {
        List<String> lines = new ArrayList<>();
        for (JsonNode entryPoint : record.path("entry_points")) {
            JsonNode expiry = entryPoint.path("expires_at");
            lines.add("entry point " + entryPoint.path("gateway").asText() + ":" + entryPoint.path("tunnel_id")
                    + (expiry.isNull() || expiry.equals(record.path("expires_at"))
                            ? ""
                            : ", expires " + expiry.asText())
                    + (entryPoint.has("expires_in")
                            ? ", expires " + entryPoint.path("expires_in").asText() + " after each publish"
                            : ""));
        }
        JsonNode clients = record.path("authorized_clients");
        clients.forEach(client -> lines.add("authorized client " + client.asText()));
        if (clients.isArray() && clients.isEmpty()) {
            lines.add("no client is authorized");
        }
        if (record.path("standby").asBoolean()) {
            lines.add("standby host");
        }
        if (record.has("delegation_expires_at")) {
            lines.add(
                    "delegation expires " + record.path("delegation_expires_at").asText());
        }
        JsonNode router = record.path("router");
        if (router.isObject()) {
            lines.add((router.path("floodfill").asBoolean() ? "floodfill" : "router")
                    + (router.hasNonNull("udp") ? " at " + router.path("udp").asText() : " behind a firewall"));
        }
        record.path("options").forEachEntry((name, value) -> lines.add("option " + name + "=" + value.asText()));
        return lines.stream()
                .map(line -> "\n  " + Output.escapeControlCharacters(line))
                .collect(Collectors.joining());
    }
}
