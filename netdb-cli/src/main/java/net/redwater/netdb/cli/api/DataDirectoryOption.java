package net.redwater.netdb.cli.api;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Mixin with the option that selects a router. */
public final class DataDirectoryOption {
    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "The router's data directory.")
    private Path path;

    public Path getPath() {
        return path;
    }

    ApiClient createApiClient() throws IOException {
        return new ApiClient(path);
    }
}
