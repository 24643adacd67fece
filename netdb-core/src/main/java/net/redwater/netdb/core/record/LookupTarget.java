package net.redwater.netdb.core.record;

/** What a lookup asks for: a router by its key, or a service by its address. */
public sealed interface LookupTarget permits RecordKey, ServiceAddress, AuthorizedAddress {
    /**
     * Parses a router key, a service address or {@code ADDRESS.CLIENT_KEY}, ignoring letter case and surrounding white space.
     *
     * @throws IllegalArgumentException if {@code text} is none of them; the message does not repeat the text
     */
    static LookupTarget parse(String text) {
        if (text.strip().indexOf(AuthorizedAddress.SEPARATOR) == ServiceAddress.TEXT_LENGTH) {
            int separatorIndex = text.indexOf(AuthorizedAddress.SEPARATOR);
            return new AuthorizedAddress(
                    ServiceAddress.parse(text.substring(0, separatorIndex)),
                    new ClientKey(text.substring(separatorIndex + 1)));
        }
        int length = text.strip().length();
        return switch (length) {
            case RecordKey.TEXT_LENGTH -> RecordKey.parse(text);
            case ServiceAddress.TEXT_LENGTH -> ServiceAddress.parse(text);
            default ->
                throw new IllegalArgumentException("expected a service address of " + ServiceAddress.TEXT_LENGTH
                        + " characters or a router key of " + RecordKey.TEXT_LENGTH + ", found " + length
                        + " characters");
        };
    }

    /** Returns the text that {@link #parse} accepts. It has a service's secret and a client's private key, so it must not be logged. */
    default String toSecretText() {
        return toString();
    }

    RecordKey getKey();

    RecordType getRecordType();
}
