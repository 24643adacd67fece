package net.redwater.netdb.cli.api;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import net.redwater.netdb.core.record.AuthorizedAddress;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.router.config.ClientKeyFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The identity and the key with which a command reads records. */
final class ClientOptions {
    @Option(
            names = "--client",
            paramLabel = "NAME",
            description = "The client identity to use. Identities share no tunnel and no state.")
    private @Nullable String clientName;

    @Option(
            names = "--client-key",
            paramLabel = "FILE",
            description = "A key from 'netdb keygen --client', for a service that admits only authorized clients.")
    private @Nullable Path clientKeyFile;

    @Nullable
    String getClientName() {
        return clientName;
    }

    /** Returns the function that adds the client key, if there is one, to a target. It throws {@link IllegalArgumentException} if it cannot. */
    UnaryOperator<LookupTarget> readAuthorizer() throws IOException {
        if (clientKeyFile == null) {
            return UnaryOperator.identity();
        }
        ClientKey clientKey = ClientKeyFile.read(clientKeyFile);
        return target -> {
            if (!(target instanceof ServiceAddress address)) {
                throw new IllegalArgumentException("--client-key needs a plain service address as the target");
            }
            return new AuthorizedAddress(address, clientKey);
        };
    }
}
