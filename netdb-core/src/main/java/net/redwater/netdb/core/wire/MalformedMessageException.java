package net.redwater.netdb.core.wire;

/** Bytes from a peer do not follow the wire format. Has no stack trace, because peers can cause it at will. */
public sealed class MalformedMessageException extends RuntimeException permits UnsupportedMessageException {
    private static final long serialVersionUID = 1;

    public MalformedMessageException(String message) {
        super(message, null, false, false);
    }
}
