package net.redwater.netdb.core.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.SharedRecord.HostEntries;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * Encodes which host each entry point of a record belongs to. The signer's label is a part of the salt, so a record of one host has no further
 * byte. Labels are masked under the signing key's seed and the rest of the salt, so readers cannot follow a host from record to record (R12).
 */
public final class SharedRecordCodec {
    /** The salt continues with the label and two zero bytes, both masked. In the random salt of an earlier release, those are rarely zero. */
    private static final int NONCE_BYTES = 10;

    private static final int ROW_BYTES = Integer.BYTES + 1;

    /** The length of all extension fields, and this field's tag and length. */
    private static final int FIELD_HEADER_BYTES = 3;

    private SharedRecordCodec() {}

    static int getOverheadBytes(int otherHostCount) {
        return otherHostCount == 0 ? 0 : FIELD_HEADER_BYTES + otherHostCount * ROW_BYTES;
    }

    /** Returns the body of a record of {@code service}. */
    public static byte[] encode(Environment environment, ServiceIdentity service, SharedRecord shared) {
        CryptoSuite crypto = environment.crypto();
        byte[] nonce = Arrays.copyOf(environment.generateRandomBytes(BodyCodec.SALT_BYTES), NONCE_BYTES);
        byte[] labelKey = deriveLabelKey(crypto, service);
        ByteReader mask = computeMask(crypto, labelKey, nonce, 0);
        byte[] salt = new ByteWriter(BodyCodec.SALT_BYTES)
                .writeBytes(nonce)
                .writeInt(shared.label() ^ mask.readInt())
                .writeU16(mask.readU16())
                .toByteArray();
        ByteWriter rows = new ByteWriter();
        for (int index = 0; index < shared.otherHosts().size(); index++) {
            HostEntries host = shared.otherHosts().get(index);
            rows.writeInt(host.label()
                            ^ computeMask(crypto, labelKey, nonce, index + 1).readInt())
                    .writeU8(host.entryPoints().size());
        }
        byte[] plaintext = shared.record()
                .encode(
                        shared.getAllEntryPoints(),
                        shared.otherHosts().isEmpty()
                                ? Extensions.NONE
                                : Extensions.NONE.withField(Extensions.HOSTS_TAG, rows.toByteArray()));
        List<ClientPublicKey> clients = shared.record().authorizedClients();
        return BodyCodec.encrypt(
                crypto,
                service.address(),
                salt,
                clients == null ? plaintext : ClientEnvelope.seal(environment, service, clients, plaintext));
    }

    /**
     * Returns the hosts of an authentic {@code record} that have a label, or none if {@code service} cannot read it. No entry point outlasts
     * the record, or {@code maxExpiryMillis}: each further record would otherwise keep a dead host listed.
     */
    public static List<HostEntries> decodeHosts(
            CryptoSuite crypto, ServiceIdentity service, SignedRecord record, long maxExpiryMillis) {
        try {
            byte[] plaintext = record.isWithdrawal()
                    ? null
                    : BodyCodec.openServiceBody(crypto, service.deriveHostTarget(crypto), record);
            if (plaintext == null) {
                return List.of();
            }
            long expiryMillis = Math.min(maxExpiryMillis, record.getHeader().expiresAtMillis());
            List<EntryPoint> entryPoints = ServiceRecord.decode(plaintext, expiryMillis).entryPoints().stream()
                    .map(entryPoint -> new EntryPoint(
                            entryPoint.gateway(),
                            entryPoint.tunnelId(),
                            Math.min(expiryMillis, entryPoint.expiresAtMillis())))
                    .toList();
            byte[] rows = ServiceRecord.decodeExtensions(plaintext).findField(Extensions.HOSTS_TAG);
            return splitEntryPoints(
                    crypto,
                    deriveLabelKey(crypto, service),
                    new ByteReader(record.getBody()),
                    new ByteReader(Objects.requireNonNullElse(rows, new byte[0])),
                    entryPoints);
        } catch (MalformedMessageException exception) {
            return List.of();
        }
    }

    private static List<HostEntries> splitEntryPoints(
            CryptoSuite crypto, byte[] labelKey, ByteReader salt, ByteReader rows, List<EntryPoint> entryPoints) {
        byte[] nonce = salt.readBytes(NONCE_BYTES);
        ByteReader mask = computeMask(crypto, labelKey, nonce, 0);
        int signerLabel = salt.readInt() ^ mask.readInt();
        if (salt.readU16() != mask.readU16()) {
            return List.of();
        }
        List<Integer> labels = new ArrayList<>(List.of(signerLabel));
        List<Integer> counts = new ArrayList<>(List.of(entryPoints.size()));
        while (rows.getRemaining() > 0) {
            labels.add(rows.readInt()
                    ^ computeMask(crypto, labelKey, nonce, labels.size()).readInt());
            int count = rows.readU8();
            counts.add(count);
            counts.set(0, counts.get(0) - count);
        }
        if (counts.get(0) < 0) {
            throw new MalformedMessageException(
                    "the hosts have more than the record's " + entryPoints.size() + " entry points");
        }
        List<HostEntries> hosts = new ArrayList<>();
        for (int index = 0, offset = 0; index < labels.size(); offset += counts.get(index++)) {
            if (labels.get(index) != SharedRecord.NO_LABEL) {
                hosts.add(new HostEntries(labels.get(index), entryPoints.subList(offset, offset + counts.get(index))));
            }
        }
        return hosts;
    }

    private static byte[] deriveLabelKey(CryptoSuite crypto, ServiceIdentity service) {
        return crypto.deriveKey(service.seed(), "netdb host labels");
    }

    private static ByteReader computeMask(CryptoSuite crypto, byte[] labelKey, byte[] nonce, int hostIndex) {
        return new ByteReader(crypto.hmac(labelKey, nonce, new byte[] {(byte) hostIndex}));
    }
}
