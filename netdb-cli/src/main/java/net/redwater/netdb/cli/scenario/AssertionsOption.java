package net.redwater.netdb.cli.scenario;

import picocli.CommandLine.Option;

/** Mixin that enables the core's invariant checks in the simulator, whatever options the JVM was started with. */
final class AssertionsOption {
    private static final String ROOT_PACKAGE = "net.redwater.netdb";

    @Option(names = "--no-assertions", description = "Skip the routers' assertions, unless the JVM has -ea.")
    private boolean disabled;

    /** Affects only classes that are initialized later, so a command has to call it first. */
    void enableAssertions() {
        if (!disabled) {
            AssertionsOption.class.getClassLoader().setPackageAssertionStatus(ROOT_PACKAGE, true);
        }
    }
}
