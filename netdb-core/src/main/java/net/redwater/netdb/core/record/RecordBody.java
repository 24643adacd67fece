package net.redwater.netdb.core.record;

/** The content of a record, as its owner writes it and a client reads it. */
public sealed interface RecordBody permits RouterRecord, ServiceRecord {
    /** Returns the plaintext encoding. */
    byte[] encode();
}
