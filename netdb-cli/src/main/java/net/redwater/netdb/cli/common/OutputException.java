package net.redwater.netdb.cli.common;

/** A write to stdout failed, as it does on a full disk or a closed pipe. */
public final class OutputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    OutputException() {
        super("a write to stdout failed, so output is lost; the operation itself may have succeeded");
    }
}
