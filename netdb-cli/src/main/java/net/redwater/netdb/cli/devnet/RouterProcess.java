package net.redwater.netdb.cli.devnet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.cli.api.ApiClient;
import net.redwater.netdb.cli.common.UnavailableException;
import net.redwater.netdb.cli.router.RouterCommand;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.RouterConfig;

/**
 * A router in a child process. Its stdin is a pipe from this process, and it stops when that pipe closes. The kernel
 * closes it however this process ends, so even SIGKILL leaves no router running.
 */
public record RouterProcess(Path dataDirectory, RecordKey key, ApiClient api, Process process) {
    private static final String LOG_FILE = "router.log";
    private static final String JAVA_OPTIONS_VARIABLE = "NETDB_JAVA_OPTS";

    /** Starts the router through the launcher script, which owns the JVM options, and adds {@code javaOptions}. */
    static RouterProcess start(Path dataDirectory, List<String> javaOptions) throws IOException {

        ProcessBuilder builder = new ProcessBuilder(
                        getLauncher(),
                        "router",
                        "--data-dir",
                        dataDirectory.toString(),
                        RouterCommand.STOP_ON_EOF_OPTION)
                .redirectErrorStream(true)
                .redirectOutput(
                        Redirect.appendTo(dataDirectory.resolve(LOG_FILE).toFile()));
        builder.environment()
                .merge(
                        JAVA_OPTIONS_VARIABLE,
                        String.join(" ", javaOptions),
                        (inherited, added) -> added + " " + inherited);
        return new RouterProcess(
                dataDirectory,
                new DataDirectory(dataDirectory).loadIdentity().key(),
                new ApiClient(dataDirectory),
                builder.start());
    }

    /** Returns the path of the script that started this process. */
    public static String getLauncher() {
        String launcher = System.getProperty("netdb.launcher");
        if (launcher == null) {
            throw new IllegalArgumentException(
                    "system property netdb.launcher is not set; run this command through the netdb script");
        }
        return launcher;
    }

    String getName() {
        return dataDirectory.getFileName().toString();
    }

    /** Throws {@link UnavailableException} with the end of the router's log if its process has exited. */
    public void requireAlive() {
        if (process.isAlive()) {
            return;
        }
        try (Stream<String> lines = Files.lines(dataDirectory.resolve(LOG_FILE))) {
            throw new UnavailableException(getName() + " exited with code " + process.exitValue() + ": "
                    + lines.reduce("", (previous, line) -> line));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns this router's entry in {@code devnet.json}. */
    ObjectNode toJson() throws IOException {
        RouterConfig config = new DataDirectory(dataDirectory).readConfig();
        return JsonNodeFactory.instance
                .objectNode()
                .put("key", key.toString())
                .put("pid", process.pid())
                .put("floodfill", config.floodfill() == FloodfillMode.ON)
                .put("udp", config.udpListen().toString())
                .put("api", api.getBaseUrl())
                .put("data_dir", dataDirectory.toString());
    }
}
