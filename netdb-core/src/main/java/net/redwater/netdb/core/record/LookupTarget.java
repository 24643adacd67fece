package net.redwater.netdb.core.record;

/** What a lookup asks for: a router by its key, or a service by its address. */
public sealed interface LookupTarget permits RecordKey, ServiceAddress {
    /**
     * Parses a router key or a service address, ignoring letter case and surrounding white space.
     *
     * @throws IllegalArgumentException if {@code text} is neither; the message does not repeat the text
     */
    static LookupTarget parse(String text) {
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

    RecordKey getKey();

    RecordType getRecordType();
}
