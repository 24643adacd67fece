package net.redwater.netdb.core.record;

import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The readers of one restricted record, as its service's hosts see them. A host can test whether a client is among them, but
 * cannot list them.
 *
 * @param ephemeralKey the record's, which makes its tags unlike those of any other record
 * @param hostTags one per slot, or none if the record's envelope is of the unbound format, whose readers are unknown. No client
 *     then counts as a reader
 */
public record ReaderRestriction(byte[] ephemeralKey, List<Long> hostTags) {
    /** Stands for readers that the host cannot know. */
    public static final ReaderRestriction UNKNOWN = new ReaderRestriction(new byte[CryptoSuite.KEY_BYTES], List.of());

    /** Returns null if everyone with the address can read {@code record}. Throws {@link MalformedMessageException}. */
    public static @Nullable ReaderRestriction find(CryptoSuite crypto, ServiceAddress address, SignedRecord record) {
        byte[] plaintext = BodyCodec.decrypt(crypto, address, record.getBody());
        return ClientEnvelope.isEnvelope(plaintext) ? ClientEnvelope.readRestriction(plaintext) : null;
    }

    public static ReaderRestriction read(ByteReader reader) {
        return new ReaderRestriction(reader.readBytes(CryptoSuite.KEY_BYTES), reader.readList(reader::readLong));
    }

    public ByteWriter write(ByteWriter writer) {
        return writer.writeBytes(ephemeralKey).writeList(hostTags, writer::writeLong);
    }

    /** Returns whether a record for {@code clients}, or for everyone if null, would have a reader that this one lacks. */
    public boolean isWidenedBy(CryptoSuite crypto, ServiceIdentity service, @Nullable List<ClientPublicKey> clients) {
        return clients == null || !hostTags.containsAll(withReaders(crypto, service, clients).hostTags);
    }

    /** Returns a restriction with this one's ephemeral key, whose readers are exactly {@code clients}. */
    public ReaderRestriction withReaders(CryptoSuite crypto, ServiceIdentity service, List<ClientPublicKey> clients) {
        byte[] tagKey = service.deriveHostTagKey(crypto);
        return new ReaderRestriction(
                ephemeralKey,
                clients.stream()
                        .map(client ->
                                ClientEnvelope.computeHostTag(crypto, tagKey, ephemeralKey, client.toByteArray()))
                        .toList());
    }
}
