package net.redwater.netdb.cli.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.router.config.ClientKeyFile;
import net.redwater.netdb.router.config.OperatorKeyFile;
import net.redwater.netdb.router.config.ServiceKeyFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code netdb keygen}. */
@Command(name = "keygen", description = "Create a service key, and print the service's address.")
public final class KeygenCommand implements Callable<Integer> {
    @Mixin
    private NewKeyFileOption out;

    @Option(
            names = "--client",
            description = "Create a client key instead, and print the public key that a service's owner authorizes.")
    private boolean client;

    @Option(
            names = "--operator",
            description = "Create an operator key instead, which signs network documents, and print its public key.")
    private boolean operator;

    @Option(
            names = "--private",
            description =
                    "Mark the service as private: neither this key nor its delegations publish it without --authorized-clients.")
    private boolean isPrivate;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        if (client && operator) {
            throw new IllegalArgumentException("expected only one of --client and --operator");
        }
        if (isPrivate && (client || operator)) {
            throw new IllegalArgumentException(
                    "--private applies only to a service key, not to --client or --operator");
        }
        String text = createKey();
        output.printResult(
                JsonNodeFactory.instance.objectNode().put(client || operator ? "public_key" : "address", text), text);
        return ExitCodes.SUCCESS;
    }

    private String createKey() throws IOException {
        if (operator) {
            return OperatorKeyFile.create(out.getKeyFile()).text();
        }
        if (client) {
            return ClientKeyFile.create(out.getKeyFile()).text();
        }
        return (isPrivate ? ServiceKeyFile.createPrivate(out.getKeyFile()) : ServiceKeyFile.create(out.getKeyFile()))
                .address()
                .toString();
    }
}
