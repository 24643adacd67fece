package net.redwater.netdb.cli.document;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.router.config.DocumentFile;
import net.redwater.netdb.router.config.OperatorKeyFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code netdb document sign}. */
@Command(name = "sign", description = "Add one operator's signature to a document file. It needs no network access.")
final class DocumentSignCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The document.")
    private Path file;

    @Option(
            names = "--key",
            required = true,
            paramLabel = "FILE",
            description = "The key from 'netdb keygen --operator'.")
    private Path keyFile;

    @Mixin
    private NetworkSource source;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        CryptoSuite crypto = new StandardCryptoSuite();
        SignedDocument document = DocumentFile.read(file);
        List<SignedDocument.Signature> signatures = new SignedDocument(document.content(), List.of())
                .addSignature(crypto, OperatorKeyFile.read(keyFile))
                .signatures();
        SignedDocument.Signature signature = signatures.get(0);
        DocumentReport report = DocumentReport.describe(source, document.addSignatures(signatures));
        if (!report.isSigner(signature.key())) {
            throw new IllegalArgumentException(keyFile + " has the key " + signature.key()
                    + ", which is not one of the operator keys that must sign " + file);
        }
        if (!document.signatures().contains(signature)) {
            DocumentFile.appendSignature(file, signature);
        }
        output.printResult(report.toJson(), report.formatText());
        return ExitCodes.SUCCESS;
    }
}
