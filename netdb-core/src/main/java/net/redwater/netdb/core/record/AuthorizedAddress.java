package net.redwater.netdb.core.record;

/** A service's address with the key of one of its clients. It also finds a service that admits everyone. */
public record AuthorizedAddress(ServiceAddress address, ClientKey clientKey) implements LookupTarget {
    static final char SEPARATOR = '.';

    @Override
    public RecordKey getKey() {
        return address.key();
    }

    @Override
    public RecordType getRecordType() {
        return RecordType.SERVICE;
    }

    @Override
    public String toSecretText() {
        return address.toString() + SEPARATOR + clientKey.text();
    }

    /** Omits the address and the key. */
    @Override
    public String toString() {
        return "AuthorizedAddress";
    }
}
