package net.redwater.netdb.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Generates the completion script from the command definitions, so that it cannot be out of date. */
@Command(
        name = "completion",
        description = {"Print the completion script for bash and zsh.", "Enable it with: source <(netdb completion)"})
final class CompletionCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Override
    public void run() {
        spec.commandLine().getOut().println(AutoComplete.bash("netdb", NetdbCommand.createCommandLine()));
    }
}
