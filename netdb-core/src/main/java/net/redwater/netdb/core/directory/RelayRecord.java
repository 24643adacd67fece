package net.redwater.netdb.core.directory;

import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** A router record that advertises an endpoint, with the contact that it describes. */
public record RelayRecord(SignedRecord signedRecord, Contact contact) {
    /** Larger records are not sampled, so that their owners cannot inflate samples. */
    static final int MAX_BYTES = 1024 + Extensions.MAX_STORED_BYTES;

    /** The size of the options that fit in {@link #MAX_BYTES}, with an endpoint of either IP version and any extensions. */
    public static final int MAX_OPTION_BYTES = 800;

    /** Returns null if {@code record} is not the record of a relay that {@code transport} may send to. Does not check its signature. */
    public static @Nullable RelayRecord parse(SignedRecord record, Transport transport) {
        if (record.getHeader().type() != RecordType.ROUTER || record.getBytes().length > MAX_BYTES) {
            return null;
        }
        RouterRecord body;
        try {
            body = RouterRecord.decode(record.getBody());
        } catch (MalformedMessageException exception) {
            // Floodfills store any signed body, withdrawals included.
            return null;
        }
        return body.endpoint() == null || !transport.isPermitted(body.endpoint())
                ? null
                : new RelayRecord(record, new Contact(record.getKey(), body.encryptionKey(), body.endpoint()));
    }
}
