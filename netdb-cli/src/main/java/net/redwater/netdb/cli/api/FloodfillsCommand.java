package net.redwater.netdb.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code netdb floodfills}. */
@Command(name = "floodfills", description = "List the floodfill table and the candidates, without traffic.")
public final class FloodfillsCommand implements Callable<Integer> {
    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        JsonNode table = dataDirectory.createApiClient().getFloodfills();
        List<JsonNode> floodfills = table.path("floodfills").valueStream().toList();
        int keyWidth = getColumnWidth(floodfills, "key");
        String rowFormat = "%-" + keyWidth + "s  %-" + getColumnWidth(floodfills, "udp") + "s  %-10s  %-8s  %-9s  %s";
        StringBuilder text =
                new StringBuilder(rowFormat.formatted("KEY", "UDP", "SINCE", "VERSIONS", "REPLIES", "FLAGS"));
        for (JsonNode floodfill : floodfills) {
            String row = rowFormat.formatted(
                    floodfill.path("key").asText(),
                    floodfill.path("udp").asText(),
                    floodfill.path("opted_in_at").asText().split("T", 2)[0],
                    floodfill.path("min_version") + "-" + floodfill.path("max_version"),
                    floodfill.path("reply_state").asText(),
                    (floodfill.path("senior").asBoolean() ? "senior " : "")
                            + (floodfill.path("candidate").asBoolean() ? "candidate " : "")
                            + (floodfill.path("clustered").asBoolean() ? "clustered" : ""));
            text.append('\n').append(row.stripTrailing());
        }
        long candidateCount = countMatches(floodfills, "candidate", "true");
        text.append("\n%s floodfills and %s candidates: %s answering, %s silent, %s clustered"
                .formatted(
                        floodfills.size() - candidateCount,
                        candidateCount,
                        countMatches(floodfills, "reply_state", "answering"),
                        countMatches(floodfills, "reply_state", "silent"),
                        countMatches(floodfills, "clustered", "true")));
        output.printResult(table, text.toString());
        return ExitCodes.SUCCESS;
    }

    private static int getColumnWidth(List<JsonNode> floodfills, String field) {
        return floodfills.stream()
                .mapToInt(floodfill -> floodfill.path(field).asText().length())
                .reduce(field.length(), Math::max);
    }

    private static long countMatches(List<JsonNode> floodfills, String field, String value) {
        return floodfills.stream()
                .filter(floodfill -> floodfill.path(field).asText().equals(value))
                .count();
    }
}
