package net.redwater.netdb.cli;

import static net.redwater.netdb.cli.NetdbCommandTest.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three operator keys in {@code directory}, made by the commands. */
record OperatorFiles(Path directory, List<String> publicKeys) {
    static OperatorFiles create(Path directory) throws IOException {
        Files.createDirectories(directory);
        return new OperatorFiles(
                directory,
                IntStream.range(0, 3)
                        .mapToObj(
                                index -> runCommand("keygen", "--operator", "--out", directory.resolve(index + ".key"))
                                        .assertExitCode(0)
                                        .stdout()
                                        .strip())
                        .toList());
    }

    /** Returns {@code arguments} followed by the option that names these keys. */
    Object[] appendKeys(Object... arguments) {
        return Stream.of(List.of(arguments), List.of("--operator"), publicKeys)
                .flatMap(List::stream)
                .toArray();
    }

    Path getKeyFile(int index) {
        return directory.resolve(index + ".key");
    }

    /** Creates a network whose founders are at documentation addresses, and never run. */
    Path createNetwork() {
        Path file = directory.resolve("network.toml");
        runCommand(appendKeys(
                        "create-network",
                        "--out",
                        file,
                        "--founder",
                        createContact(1),
                        createContact(2),
                        createContact(3)))
                .assertExitCode(0);
        return file;
    }

    String createContact(int index) {
        return runCommand(
                        "init",
                        "--data-dir",
                        directory.resolve("router-" + index),
                        "--udp-advertise",
                        "192.0.2." + index + ":7650")
                .stdout()
                .strip();
    }

    void signDocument(Path file) {
        for (int index = 0; index < 2; index++) {
            runCommand("document", "sign", file, "--key", getKeyFile(index)).assertExitCode(0);
        }
    }
}
