package net.redwater.netdb.cli.document;

import picocli.CommandLine.Command;

/** {@code netdb document}. */
@Command(
        name = "document",
        description = "Change a live network with a document that its operators sign.",
        subcommands = {
            DocumentCreateCommand.class,
            DocumentSignCommand.class,
            DocumentInspectCommand.class,
            DocumentSubmitCommand.class
        })
public final class DocumentCommand {}
