package net.redwater.netdb.cli.document;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.api.ApiClient;
import net.redwater.netdb.cli.api.DataDirectoryOption;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.document.DocumentChain;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.router.config.DocumentFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code netdb document submit}. */
@Command(
        name = "submit",
        description = {
            "Send a signed document to the network, through any running router.",
            "The router refuses one that would make calls fail. Submitting it again does no harm."
        })
final class DocumentSubmitCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FILE",
            arity = "1..*",
            description = "The document, or copies that operators have signed separately.")
    private List<Path> files;

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        SignedDocument document = DocumentFile.read(files.get(0));
        for (Path file : files.subList(1, files.size())) {
            SignedDocument copy = DocumentFile.read(file);
            if (!copy.content().equals(document.content())) {
                throw new IllegalArgumentException(file + " is another document than " + files.get(0));
            }
            document = document.addSignatures(copy.signatures());
        }
        ApiClient api = new ApiClient(dataDirectory.getPath());
        // The router accepts only as many signatures as fit into a document.
        DocumentChain chain =
                NetworkSource.readRouterState(api).createChain().addDocument(new StandardCryptoSuite(), document);
        List<SignedDocument> documents = chain.getDocuments();
        JsonNode result = api.submitDocument(documents.get(documents.size() - 1));
        output.printResult(
                result,
                "Saved version " + result.path("version") + " on " + result.path("holder_count") + " of the "
                        + result.path("asked_count") + " floodfills that were asked. Polls spread it to all routers.");
        return ExitCodes.SUCCESS;
    }
}
