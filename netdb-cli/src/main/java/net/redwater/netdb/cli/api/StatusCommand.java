package net.redwater.netdb.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code netdb status}. */
@Command(
        name = "status",
        description = {
            "Show a running router's health, role, peers, tunnels and load.",
            "Exits with 3 if the router is not healthy."
        })
public final class StatusCommand implements Callable<Integer> {
    private static final double BYTES_PER_KBYTE = 1000;
    private static final double BYTES_PER_GBYTE = 1e9;

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        ApiClient api = dataDirectory.createApiClient();
        JsonNode status = api.getStatus();
        output.printResult(
                status,
                formatHealth(status) + formatRole(status) + formatDocument(status.path("document"))
                        + formatQuota(status.path("quota")) + formatActivity(status) + "Console:   "
                        + api.getBaseUrl());
        return status.path("healthy").asBoolean() ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE;
    }

    private static String formatHealth(JsonNode status) {
        return """
                Router:    %s
                Health:    %s
                %s""".formatted(
                        status.path("key").asText(),
                        status.path("healthy").asBoolean() ? "healthy" : "not healthy",
                        status.path("problems")
                                .valueStream()
                                .map(problem -> "           " + problem.asText() + "\n")
                                .collect(Collectors.joining()));
    }

    private static String formatRole(JsonNode status) {
        String text = """
                Role:      %s
                           %s
                """.formatted(
                        status.path("role").asText(), status.path("role_reason").asText());
        Duration probation =
                Duration.ofMillis(status.path("probation_remaining_ms").asLong());
        return probation.isZero()
                ? text
                : text
                        + "Probation: %d h %d min %d s left\n"
                                .formatted(probation.toHours(), probation.toMinutesPart(), probation.toSecondsPart());
    }

    private static String formatDocument(JsonNode document) {
        if (!document.path("has_operators").asBoolean()) {
            return "";
        }
        int version = document.path("version").asInt();
        return "Document:  " + (version == 0 ? "none" : "version " + version)
                + (document.hasNonNull("next_change_at")
                        ? "; parameters change at "
                                + document.path("next_change_at").asText()
                        : "")
                + (document.path("settled").asBoolean() ? "" : "; not known to have reached all floodfills yet") + "\n";
    }

    private static String formatQuota(JsonNode quota) {
        if (!quota.isObject()) {
            return "";
        }
        return String.format(
                Locale.ROOT,
                "Quota:     %.3f of %.3f GB used; %s\n",
                quota.path("used_bytes").asDouble() / BYTES_PER_GBYTE,
                quota.path("limit_bytes").asDouble() / BYTES_PER_GBYTE,
                quota.hasNonNull("suspended_until")
                        ? "serves no one until " + quota.path("suspended_until").asText()
                        : "resets at " + quota.path("resets_at").asText());
    }

    private static String formatActivity(JsonNode status) {
        JsonNode load = status.path("load");
        return String.format(
                Locale.ROOT,
                """
                UDP:       %s, reachability %s
                Protocol:  version %s is active; this release speaks %s to %s
                Clock:     %+d ms from the peers' median
                Peers:     %s floodfills, %s candidates, %s known relays
                Tunnels:   %s own, %s relayed for others
                Traffic:   %.1f KB/s sent (limit %s), %.1f KB/s received
                Load:      %.1f lookups/s, %.1f answers/s, %.1f busy replies/s, %s records stored
                Crypto:    Curve25519 from %s, ChaCha20 from %s, SHA-256 from %s
                """,
                status.path("udp").asText(),
                status.path("reachability").asText(),
                status.at("/protocol/active_version"),
                status.at("/protocol/min_version"),
                status.at("/protocol/max_version"),
                status.path("clock_offset_ms").asLong(),
                status.at("/peers/floodfill_count"),
                status.at("/peers/candidate_count"),
                status.at("/peers/relay_count"),
                status.at("/tunnels/own_count"),
                status.at("/tunnels/transit_count"),
                load.path("sent_bytes_per_second").asDouble() / BYTES_PER_KBYTE,
                load.path("bandwidth_kbytes_per_second"),
                load.path("received_bytes_per_second").asDouble() / BYTES_PER_KBYTE,
                load.path("lookups_per_second").asDouble(),
                load.path("answers_per_second").asDouble(),
                load.path("busy_replies_per_second").asDouble(),
                load.path("stored_record_count"),
                status.at("/crypto_engines/curve25519").asText(),
                status.at("/crypto_engines/chacha20").asText(),
                status.at("/crypto_engines/sha256").asText());
    }
}
