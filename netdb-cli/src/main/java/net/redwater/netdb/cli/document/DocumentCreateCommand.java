package net.redwater.netdb.cli.document;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.core.document.AddressRange;
import net.redwater.netdb.core.document.Denylist;
import net.redwater.netdb.core.document.DocumentChain;
import net.redwater.netdb.core.document.NetworkDocument;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.router.config.DocumentFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code netdb document create}. */
@Command(
        name = "create",
        description = {
            "Write the next version of the network document, unsigned.",
            "It keeps whatever the options do not change. To delete an entry, edit the file before signing it."
        })
final class DocumentCreateCommand implements Callable<Integer> {
    @Mixin
    private NetworkSource source;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "FILE",
            description = "The file to create. It is never overwritten.")
    private Path file;

    @Option(
            names = "--seed",
            arity = "1..*",
            paramLabel = "CONTACT",
            description =
                    "The seeds. Default: the oldest floodfills of the router's table, or the seeds of the network file.")
    private List<Contact> seeds = new ArrayList<>();

    @Option(
            names = "--deny",
            arity = "1..*",
            paramLabel = "KEY|RANGE",
            description = "Deny the role of a floodfill to a router key, or to addresses such as 192.0.2.0/24.")
    private List<String> deniedEntries = new ArrayList<>();

    @Option(
            names = "--survivor",
            arity = "1..*",
            paramLabel = "KEY",
            description = "Declare a recovery: all floodfills but those with these router keys are gone for good.")
    private List<String> survivorKeys = new ArrayList<>();

    @Option(
            names = "--protocol-version",
            paramLabel = "VERSION",
            description = "Activate this version's features for good, and stop the routers that lack it.")
    private @Nullable Integer protocolVersion;

    @Mixin
    private ParameterOptions parameters;

    @Mixin
    private OperatorOptions operators;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        NetworkSource.State state = source.readState();
        DocumentChain chain = state.createChain();
        long nowMillis = System.currentTimeMillis();
        NetworkDocument draft = chain.createDraft();
        NetworkDocument content = draft.withOperators(Objects.requireNonNull(operators.applyOptions(draft.operators())))
                .withChanges(parameters.appendChange(state, draft.changes(), nowMillis))
                .withProtocolVersion(Objects.requireNonNullElse(protocolVersion, draft.protocolVersion()))
                .withDenylist(extendDenylist(draft.denylist()))
                .withRecovery(
                        survivorKeys.isEmpty()
                                ? draft.recovery()
                                : new NetworkRecovery(
                                        nowMillis / 1000 * 1000,
                                        survivorKeys.stream()
                                                .map(RecordKey::parse)
                                                .collect(Collectors.toSet())));
        SignedDocument document = new SignedDocument(content.withSeeds(selectSeeds(state, content)), List.of());
        DocumentReport report = DocumentReport.compare(state, document);
        DocumentFile.write(file, document);
        output.printResult(
                report.toJson(),
                report.formatText() + "\nOn each operator's machine, run:\n  netdb document sign " + file
                        + " --key KEY_FILE --network NETWORK_FILE");
        return ExitCodes.SUCCESS;
    }

    private List<Contact> selectSeeds(NetworkSource.State state, NetworkDocument content) {
        if (!seeds.isEmpty()) {
            return seeds;
        }
        NetworkRecovery recovery = survivorKeys.isEmpty() ? null : content.recovery();
        return state.network().seeds().stream()
                .filter(seed -> !content.denylist().matches(seed))
                .filter(seed -> recovery == null || recovery.survivorKeys().contains(seed.routerKey()))
                .toList();
    }

    private Denylist extendDenylist(Denylist denylist) {
        List<Long> positions = new ArrayList<>(denylist.positions());
        List<AddressRange> ranges = new ArrayList<>(denylist.ranges());
        for (String entry : deniedEntries) {
            if (entry.contains(".") || entry.contains(":")) {
                ranges.add(DocumentFile.parseRange(entry));
            } else {
                positions.add(DocumentFile.parsePosition(entry));
            }
        }
        return new Denylist(positions, ranges);
    }
}
