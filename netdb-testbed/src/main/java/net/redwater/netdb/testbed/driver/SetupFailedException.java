package net.redwater.netdb.testbed.driver;

/** The warmup could not begin, because some services were never saved. */
public final class SetupFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    SetupFailedException(String message) {
        super(message);
    }
}
