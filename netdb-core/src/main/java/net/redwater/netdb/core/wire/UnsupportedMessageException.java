package net.redwater.netdb.core.wire;

/** A message has a type that this release does not know. If it is an authentic request, its sender is told so. */
public final class UnsupportedMessageException extends MalformedMessageException {
    private static final long serialVersionUID = 1;

    public UnsupportedMessageException(String message) {
        super(message);
    }
}
