package net.redwater.netdb.cli.router;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.api.ApiClient;
import net.redwater.netdb.cli.api.DataDirectoryOption;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.ShutdownScope;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.http.HttpApiServer;
import net.redwater.netdb.router.runtime.AsyncLogger;
import org.slf4j.Logger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code netdb router}. */
@Command(name = "router", description = "Run one router from DIR/router.toml, until SIGTERM or SIGINT.")
public final class RouterCommand implements Callable<Integer> {
    public static final String STOP_ON_EOF_OPTION = "--stop-on-stdin-eof";

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Option(
            names = STOP_ON_EOF_OPTION,
            description =
                    "Also stop when stdin is closed. If stdin is a pipe from the parent process, the router cannot outlive it.")
    private boolean stopOnStdinEof;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ShutdownScope scope = new ShutdownScope()) {
            startRouter(scope, dataDirectory.getPath());
            if (stopOnStdinEof) {
                System.in.transferTo(OutputStream.nullOutputStream());
            } else {
                scope.awaitShutdown();
            }
        }
        return ExitCodes.SUCCESS;
    }

    /** Starts a router and its HTTP API, which run until {@code scope} is closed. */
    public static Router startRouter(ShutdownScope scope, Path dataDirectory) throws IOException {
        // Not a static field: every command instantiates this class, and few need logging.
        Logger logger = AsyncLogger.getLogger(Router.class);
        logger.info(
                "netdb {} on Java {}", RouterCommand.class.getPackage().getImplementationVersion(), Runtime.version());
        Router router = scope.openResource(() -> Router.start(dataDirectory));
        HttpApiServer server = scope.openResource(() -> HttpApiServer.start(router));
        logger.info("Router {} started on UDP {}", router.getKey(), router.getEndpoint());
        logger.info("Console and HTTP API at {}", ApiClient.formatUrl(server.getEndpoint()));
        scope.openResource(() -> () -> logger.info("Stopping"));
        return router;
    }
}
