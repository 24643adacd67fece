package net.redwater.netdb.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A {@code netdb devnet} process, known only through its {@code devnet.json}. */
record RunningDevnet(NetdbProcess command, List<Member> members) implements AutoCloseable {
    /** One entry of {@code devnet.json}. */
    record Member(String key, ProcessHandle process, boolean floodfill, String udp, String api, Path dataDirectory) {
        void killProcess() {
            process.destroyForcibly();
            process.onExit().join();
        }
    }

    static RunningDevnet start(Path directory, Object... options) throws Exception {
        NetdbProcess command =
                NetdbProcess.start(Stream.concat(Stream.of("devnet", "--dir", directory), Stream.of(options))
                        .toArray());
        try {
            command.waitUntil("the devnet is ready", () -> Files.size(command.stdoutFile()) > 0);
            JsonNode manifest = CommandResult.MAPPER.readTree(
                    directory.resolve("devnet.json").toFile());
            return new RunningDevnet(
                    command,
                    manifest.get("routers")
                            .valueStream()
                            .map(RunningDevnet::parseMember)
                            .toList());
        } catch (Exception | AssertionError failure) {
            command.close();
            throw failure;
        }
    }

    Member getRelay(int index) {
        return members.stream().filter(member -> !member.floodfill()).toList().get(index);
    }

    Member getMember(JsonNode key) {
        return members.stream()
                .filter(member -> member.key().equals(key.asText()))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public void close() throws IOException, InterruptedException {
        command.close();
    }

    private static Member parseMember(JsonNode entry) {
        return new Member(
                entry.get("key").asText(),
                ProcessHandle.of(entry.get("pid").asLong()).orElseThrow(),
                entry.get("floodfill").asBoolean(),
                entry.get("udp").asText(),
                entry.get("api").asText(),
                Path.of(entry.get("data_dir").asText()));
    }
}
