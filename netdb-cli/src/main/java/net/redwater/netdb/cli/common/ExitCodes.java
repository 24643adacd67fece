package net.redwater.netdb.cli.common;

/** The exit codes of every command. */
public final class ExitCodes {
    public static final int SUCCESS = 0;

    /** The record was not found, or a scenario had a violation. */
    public static final int NEGATIVE_RESULT = 1;

    public static final int BAD_INPUT = 2;

    /** The router or the network is busy or unavailable; a retry may succeed. */
    public static final int UNAVAILABLE = 3;

    /** A bug. EX_SOFTWARE of sysexits.h, because the JVM's default of 1 would read as "not found". */
    public static final int INTERNAL_ERROR = 70;

    /** A write to stdout failed. EX_IOERR of sysexits.h, because the operation was not rejected. */
    public static final int OUTPUT_ERROR = 74;

    private ExitCodes() {}
}
