package net.redwater.netdb.cli.api;

import java.io.IOException;
import java.util.concurrent.Callable;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.router.EncodedRecord;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code netdb verify}. */
@Command(
        name = "verify",
        description =
                "Check a record that a peer has passed on, without any traffic. Exits 2 if it is forged, expired or outdated.")
public final class VerifyCommand implements Callable<Integer> {
    @Mixin
    private DataDirectoryOption dataDirectory;

    @Parameters(index = "0", paramLabel = "ADDRESS_OR_ROUTER_KEY", description = "Whose record it must be.")
    private LookupTarget target;

    @Parameters(index = "1", paramLabel = "SIGNED_RECORD", description = "The signed_record of 'netdb lookup --json'.")
    private String signedRecord;

    @Mixin
    private ClientOptions client;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        EncodedRecord record = EncodedRecord.parse(signedRecord);
        LookupTarget authorizedTarget = client.readAuthorizer().apply(target);
        return ResultPrinter.reportResult(
                output, dataDirectory.createApiClient().verifyRecord(authorizedTarget, client.getClientName(), record));
    }
}
