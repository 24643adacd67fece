package net.redwater.netdb.cli.document;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.router.config.DocumentFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code netdb document inspect}. */
@Command(
        name = "inspect",
        description = {
            "Show a document and check its signatures. With --data-dir or --network, show what it changes.",
            "Without FILE, show the network's current document."
        })
final class DocumentInspectCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", arity = "0..1", description = "The document.")
    private @Nullable Path file;

    @Mixin
    private NetworkSource source;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        DocumentReport report;
        if (file == null) {
            List<SignedDocument> documents = source.readState().createChain().getDocuments();
            if (documents.isEmpty()) {
                output.printResult(
                        JsonNodeFactory.instance.objectNode().put("version", 0), "The network has no document yet.");
                return ExitCodes.NEGATIVE_RESULT;
            }
            report = DocumentReport.describe(documents.get(documents.size() - 1));
        } else {
            report = DocumentReport.describe(source, DocumentFile.read(file));
        }
        output.printResult(report.toJson(), report.formatText());
        return ExitCodes.SUCCESS;
    }
}
