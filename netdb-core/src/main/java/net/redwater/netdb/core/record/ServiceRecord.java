package net.redwater.netdb.core.record;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * A service's entry points, and options for the embedding application.
 *
 * @param authorizedClients the only clients that can read the record, or null for everyone who has the address. An empty list
 *     admits no client. A lookup's result has null, because clients do not learn of each other.
 */
public record ServiceRecord(
        List<EntryPoint> entryPoints,
        Map<String, String> options,
        @Nullable List<ClientPublicKey> authorizedClients) implements RecordBody {
    public static final int MAX_ENTRY_POINTS = 16;

    /** With the slot of the hosts, these take 3 KiB of the record. */
    public static final int MAX_AUTHORIZED_CLIENTS = 127;

    /** In the count of entry points: extension fields follow it, after their length. */
    private static final int EXTENSIONS_FLAG = 0x80;

    private static final int ENVELOPE_BYTES =
            SignedRecord.OVERHEAD_BYTES + Rank.TERM_BYTES + BodyCodec.ENCRYPTION_OVERHEAD_BYTES;

    /** Throws {@link IllegalArgumentException} for more than 16 entry points or 127 clients, or a signed record over {@link SignedRecord#MAX_BYTES}. */
    public ServiceRecord {
        if (entryPoints.size() > MAX_ENTRY_POINTS) {
            throw new IllegalArgumentException(
                    "record has " + entryPoints.size() + " entry points, expected at most " + MAX_ENTRY_POINTS);
        }
        if (authorizedClients != null) {
            // A repeated key would repeat its slot, which shows that the slot is no padding.
            authorizedClients = List.copyOf(new LinkedHashSet<>(authorizedClients));
            if (authorizedClients.size() > MAX_AUTHORIZED_CLIENTS) {
                throw new IllegalArgumentException("record has " + authorizedClients.size()
                        + " authorized clients, expected at most " + MAX_AUTHORIZED_CLIENTS);
            }
        }
        RecordOptions.requireWithinRecordSize(
                options, getOverheadBytes(authorizedClients) + 1 + entryPoints.size() * EntryPoint.BYTES);
        entryPoints = List.copyOf(entryPoints);
        options = RecordOptions.copySorted(options);
    }

    /** Creates a record for everyone who has the address. */
    public ServiceRecord(List<EntryPoint> entryPoints, Map<String, String> options) {
        this(entryPoints, options, null);
    }

    /** Returns this record for {@code clients} only. */
    public ServiceRecord withAuthorizedClients(List<ClientPublicKey> clients) {
        return new ServiceRecord(entryPoints, options, Objects.requireNonNull(clients, "clients"));
    }

    /** Returns whether someone can read this record who cannot read {@code other}. */
    public boolean hasReaderOutside(ServiceRecord other) {
        return other.authorizedClients != null
                && (authorizedClients == null || !other.authorizedClients.containsAll(authorizedClients));
    }

    /** Parses the plaintext of a record that is within the size limit and expires at {@code recordExpiryMillis}. */
    public static ServiceRecord decode(byte[] plaintext, long recordExpiryMillis) {
        return decode(plaintext, recordExpiryMillis, RecordOptions::read);
    }

    private static ServiceRecord decode(
            byte[] plaintext, long recordExpiryMillis, Function<ByteReader, Map<String, String>> optionsReader) {
        ByteReader reader = new ByteReader(plaintext);
        List<EntryPoint> entryPoints = new ArrayList<>();
        int header = reader.readU8();
        int entryPointCount = header & ~EXTENSIONS_FLAG;
        if (entryPointCount > MAX_ENTRY_POINTS) {
            throw new MalformedMessageException(
                    "entry point count is " + entryPointCount + ", expected at most " + MAX_ENTRY_POINTS);
        }
        // Only hosts use a field.
        readExtensions(reader, header);
        for (int count = entryPointCount; count > 0; count--) {
            EntryPoint entryPoint = EntryPoint.read(reader);
            entryPoints.add(
                    entryPoint.expiresAtMillis() == EntryPoint.RECORD_EXPIRY
                            ? new EntryPoint(entryPoint.gateway(), entryPoint.tunnelId(), recordExpiryMillis)
                            : entryPoint);
        }
        return new ServiceRecord(entryPoints, optionsReader.apply(reader));
    }

    static Extensions decodeExtensions(byte[] plaintext) {
        ByteReader reader = new ByteReader(plaintext);
        return readExtensions(reader, reader.readU8());
    }

    private static Extensions readExtensions(ByteReader reader, int header) {
        return Extensions.read(reader, (header & EXTENSIONS_FLAG) == 0 ? 0 : reader.readU8(), Extensions.MAX_BYTES);
    }

    /** Parses a record that this router has stored in order to publish it. */
    public static ServiceRecord decodeStored(byte[] plaintext) {
        return decode(plaintext, EntryPoint.RECORD_EXPIRY, RecordOptions::readStored);
    }

    @Override
    public byte[] encode() {
        return encode(entryPoints, Extensions.NONE);
    }

    /** Encodes this record with {@code allEntryPoints} in place of its own. */
    byte[] encode(List<EntryPoint> allEntryPoints, Extensions extensions) {
        ByteWriter writer =
                new ByteWriter().writeU8(allEntryPoints.size() | (extensions.isEmpty() ? 0 : EXTENSIONS_FLAG));
        if (!extensions.isEmpty()) {
            extensions.write(writer.writeU8(extensions.getByteCount()));
        }
        allEntryPoints.forEach(entryPoint -> entryPoint.write(writer));
        RecordOptions.write(options, writer);
        return writer.toByteArray();
    }

    /** Returns this record without its expired entry points, or null if it has some and all have expired. */
    @Override
    public @Nullable ServiceRecord findLivePart(long wallTimeMillis) {
        ServiceRecord live = removeExpiredEntryPoints(wallTimeMillis);
        return live.entryPoints.isEmpty() && !entryPoints.isEmpty() ? null : live;
    }

    /** Returns this record with only the entry points that expire after {@code wallTimeMillis}. */
    public ServiceRecord removeExpiredEntryPoints(long wallTimeMillis) {
        List<EntryPoint> live = entryPoints.stream()
                .filter(entryPoint -> wallTimeMillis < entryPoint.expiresAtMillis())
                .toList();
        return live.size() == entryPoints.size() ? this : new ServiceRecord(live, options, authorizedClients);
    }

    @Override
    public ServiceRecord resolveLifetimes(long wallTimeMillis) {
        return getShortestLifetimeMillis() == Long.MAX_VALUE
                ? this
                : new ServiceRecord(
                        entryPoints.stream()
                                .map(entryPoint -> entryPoint.resolveLifetime(wallTimeMillis))
                                .toList(),
                        options,
                        authorizedClients);
    }

    @Override
    public long getShortestLifetimeMillis() {
        return entryPoints.stream()
                .filter(EntryPoint::hasLifetime)
                .mapToLong(EntryPoint::lifetimeMillis)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns the size of the signed record with this body. An option adds 4 bytes, its name and value; a delegation 104. */
    public int getSignedSize() {
        return getOverheadBytes(authorizedClients) + encode().length;
    }

    private static int getOverheadBytes(@Nullable List<ClientPublicKey> clients) {
        return ENVELOPE_BYTES + (clients == null ? 0 : ClientEnvelope.getOverheadBytes(clients.size() + 1));
    }
}
