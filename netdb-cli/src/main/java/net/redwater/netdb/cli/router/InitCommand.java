package net.redwater.netdb.cli.router;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.api.DataDirectoryOption;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.ContactText;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.RouterConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code netdb init}. */
@Command(
        name = "init",
        description = {
            "Create a router's data directory, and print its contact.",
            "Existing files are kept, so running it again prints the same contact."
        })
public final class InitCommand implements Callable<Integer> {
    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private NetworkFileOptions network;

    @Mixin
    private RouterSettingsOptions settings;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        DataDirectory directory = new DataDirectory(dataDirectory.getPath());
        settings.initializeDirectory(directory, network);
        RouterIdentity identity = directory.loadIdentity();
        RouterConfig config = directory.readConfig();
        Endpoint endpoint = config.udpAdvertise().orElse(config.udpListen());
        String key = identity.key().toString();
        String contact = null;
        if (endpoint.isWildcard()) {
            output.printProgress("Printing only the router key. A founder needs a contact: set udp_advertise in "
                    + directory.getConfigFile() + " and run this command again.");
        } else {
            contact = ContactText.format(Contact.of(identity, endpoint));
        }
        output.printResult(
                JsonNodeFactory.instance.objectNode().put("key", key).put("contact", contact),
                contact == null ? key : contact);
        return ExitCodes.SUCCESS;
    }
}
