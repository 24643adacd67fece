package net.redwater.netdb.core.document;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.routing.Operators;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * What the operators sign. Each document is complete, and replaces all earlier ones.
 *
 * @param authority names the keys that must sign it: the first 8 bytes of the digest of the network file's keys, or of the latest document that changed them
 * @param operators the keys that sign the next document
 * @param changes every change of the parameters since the network's foundation, oldest first. Epoch numbers depend on all of them.
 * @param protocolVersion the protocol version that every router must speak and use, or 0
 * @param extensions the fields of later releases
 */
public record NetworkDocument(
        long networkId,
        int version,
        long authority,
        Operators operators,
        List<ParameterChange> changes,
        int protocolVersion,
        List<Contact> seeds,
        Denylist denylist,
        @Nullable NetworkRecovery recovery,
        Extensions extensions) {
    public static final int MAX_CHANGE_COUNT = 64;
    public static final int MAX_PROTOCOL_VERSION = 255;

    private static final int FORMAT = 1;
    private static final byte[] DIGEST_LABEL = "netdb network document".getBytes(StandardCharsets.US_ASCII);

    /** Throws {@link IllegalArgumentException} for content that no router accepts. */
    public NetworkDocument {
        changes = List.copyOf(changes);
        seeds = List.copyOf(seeds);
        if (version < 1) {
            throw new IllegalArgumentException("version is " + version + ", expected at least 1");
        }
        if (protocolVersion < 0 || protocolVersion > MAX_PROTOCOL_VERSION) {
            throw new IllegalArgumentException(
                    "protocol_version is " + protocolVersion + ", expected 0 to " + MAX_PROTOCOL_VERSION);
        }
        if (changes.size() > MAX_CHANGE_COUNT) {
            throw new IllegalArgumentException(
                    "there are " + changes.size() + " changes of parameters, expected at most " + MAX_CHANGE_COUNT);
        }
        for (int index = 1; index < changes.size(); index++) {
            if (changes.get(index).effectiveAtMillis() <= changes.get(index - 1).effectiveAtMillis()) {
                throw new IllegalArgumentException("change " + (index + 1) + " takes effect at "
                        + Instant.ofEpochMilli(changes.get(index).effectiveAtMillis())
                        + ", expected a time after that of the change before it");
            }
        }
        if (recovery != null && recovery.survivorKeys().size() < NetworkRecovery.MIN_SURVIVOR_COUNT) {
            throw new IllegalArgumentException(
                    "the recovery has " + recovery.survivorKeys().size() + " survivors, expected at least "
                            + NetworkRecovery.MIN_SURVIVOR_COUNT);
        }
    }

    /** Accepts only the encoding that {@link #encode} gives, since the signatures are checked against that. */
    public static NetworkDocument decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int format = reader.readU8();
        if (format != FORMAT) {
            throw new MalformedMessageException("document format is " + format + ", expected " + FORMAT);
        }
        NetworkDocument document;
        try {
            document = new NetworkDocument(
                    reader.readLong(),
                    reader.readInt(),
                    reader.readLong(),
                    Operators.read(reader),
                    reader.readList(() -> ParameterChange.read(reader)),
                    reader.readU8(),
                    reader.readList(() -> Contact.read(reader)),
                    Denylist.read(reader),
                    reader.readBoolean()
                            ? new NetworkRecovery(
                                    reader.readLong(), Set.copyOf(reader.readList(() -> RecordKey.read(reader))))
                            : null,
                    Extensions.readRemaining(reader));
        } catch (IllegalArgumentException exception) {
            throw new MalformedMessageException(String.valueOf(exception.getMessage()));
        }
        if (!Arrays.equals(document.encode(), bytes)) {
            throw new MalformedMessageException("the document has unsorted or repeated elements");
        }
        return document;
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter()
                .writeU8(FORMAT)
                .writeLong(networkId)
                .writeInt(version)
                .writeLong(authority);
        operators
                .write(writer)
                .writeList(changes, change -> change.write(writer))
                .writeU8(protocolVersion)
                .writeList(seeds, seed -> seed.write(writer));
        denylist.write(writer);
        writer.writeBoolean(recovery != null);
        if (recovery != null) {
            writer.writeLong(recovery.timeMillis())
                    .writeList(
                            recovery.survivorKeys().stream()
                                    .sorted(Comparator.comparing(RecordKey::toString))
                                    .toList(),
                            key -> key.write(writer));
        }
        return extensions.write(writer).toByteArray();
    }

    /** Returns the message that each operator signs. */
    public byte[] computeDigest(CryptoSuite crypto) {
        return crypto.hash(DIGEST_LABEL, encode());
    }

    public NetworkDocument withOperators(Operators newOperators) {
        return new NetworkDocument(
                networkId,
                version,
                authority,
                newOperators,
                changes,
                protocolVersion,
                seeds,
                denylist,
                recovery,
                extensions);
    }

    public NetworkDocument withChanges(List<ParameterChange> newChanges) {
        return new NetworkDocument(
                networkId,
                version,
                authority,
                operators,
                newChanges,
                protocolVersion,
                seeds,
                denylist,
                recovery,
                extensions);
    }

    public NetworkDocument withProtocolVersion(int newVersion) {
        return new NetworkDocument(
                networkId, version, authority, operators, changes, newVersion, seeds, denylist, recovery, extensions);
    }

    public NetworkDocument withSeeds(List<Contact> newSeeds) {
        return new NetworkDocument(
                networkId,
                version,
                authority,
                operators,
                changes,
                protocolVersion,
                newSeeds,
                denylist,
                recovery,
                extensions);
    }

    public NetworkDocument withDenylist(Denylist newDenylist) {
        return new NetworkDocument(
                networkId,
                version,
                authority,
                operators,
                changes,
                protocolVersion,
                seeds,
                newDenylist,
                recovery,
                extensions);
    }

    public NetworkDocument withRecovery(@Nullable NetworkRecovery newRecovery) {
        return new NetworkDocument(
                networkId,
                version,
                authority,
                operators,
                changes,
                protocolVersion,
                seeds,
                denylist,
                newRecovery,
                extensions);
    }
}
