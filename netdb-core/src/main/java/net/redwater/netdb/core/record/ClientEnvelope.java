package net.redwater.netdb.core.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import net.redwater.netdb.core.crypto.AgreementKeyPair;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts a body for a set of clients: a fresh content key, and one slot per client that holds it under an X25519 agreement
 * with a fresh ephemeral key. Slots are pseudorandom, padded and sorted, so a client can recognize only its own. A slot is
 * bound to its service's key, so it opens nothing in a record of another service.
 */
final class ClientEnvelope {
    /** The first byte, which in a plain body is the count of at most 16 entry points. */
    private static final int MARKER = 0xfe;

    /** Marks a stored envelope whose slots are bound to no service, and have no host tag. It is only read. */
    private static final int UNBOUND_MARKER = 0xff;

    /** The last bytes of a slot's ID are a tag by which the hosts recognize its client. The client recognizes the others. */
    private static final long HOST_TAG_MASK = (1L << 48) - 1;

    private static final int SLOT_ID_BYTES = 8;
    private static final int CONTENT_KEY_BYTES = 16;
    private static final int SLOT_BYTES = SLOT_ID_BYTES + CONTENT_KEY_BYTES;

    /** The slot count is a multiple of this, so that a record's size gives only a bound on its clients. */
    private static final int SLOTS_PER_BLOCK = 16;

    private static final byte[] NO_ASSOCIATED_DATA = {};

    private ClientEnvelope() {}

    static int getOverheadBytes(int recipientCount) {
        return 2 + CryptoSuite.KEY_BYTES + getSlotCount(recipientCount) * SLOT_BYTES + CryptoSuite.TAG_BYTES;
    }

    static boolean isEnvelope(byte[] plaintext) {
        return plaintext.length > 0 && Byte.toUnsignedInt(plaintext[0]) >= MARKER;
    }

    /** The slots of the hosts and of the padding have padding tags. */
    static byte[] seal(Environment environment, ServiceIdentity service, List<ClientPublicKey> clients, byte[] body) {

        CryptoSuite crypto = environment.crypto();
        List<ClientPublicKey> recipients = new ArrayList<>(clients);
        recipients.add(service.deriveHostTarget(crypto).clientKey().derivePublicKey(crypto));
        AgreementKeyPair ephemeral = crypto.generateAgreementKeyPair(environment.random());
        byte[] contentKey = environment.generateRandomBytes(CONTENT_KEY_BYTES);
        byte[] tagKey = service.deriveHostTagKey(crypto);
        byte[] serviceKey = service.address().key().toByteArray();
        IntToLongFunction paddingTag =
                slotIndex -> computePaddingTag(crypto, tagKey, ephemeral.getPublicKey(), slotIndex);
        List<byte[]> slots = new ArrayList<>();
        for (ClientPublicKey recipient : recipients) {
            byte[] publicKey = recipient.toByteArray();
            byte[] sharedSecret = crypto.agree(ephemeral, publicKey);
            // A key of low order belongs to no client, and its slot would be readable by everyone.
            if (sharedSecret == null) {
                sharedSecret = environment.generateRandomBytes(CryptoSuite.KEY_BYTES);
            }
            byte[] mask = crypto.hmac(sharedSecret, ephemeral.getPublicKey(), publicKey, serviceKey);
            long hostTag = slots.size() < clients.size()
                    ? computeHostTag(crypto, tagKey, ephemeral.getPublicKey(), publicKey)
                    : paddingTag.applyAsLong(slots.size());
            slots.add(new ByteWriter()
                    .writeLong((new ByteReader(mask).readLong() & ~HOST_TAG_MASK) | hostTag)
                    .writeBytes(applyMask(mask, contentKey))
                    .toByteArray());
        }
        while (slots.size() < getSlotCount(recipients.size())) {
            slots.add(new ByteWriter()
                    .writeLong(
                            (environment.random().nextLong() & ~HOST_TAG_MASK) | paddingTag.applyAsLong(slots.size()))
                    .writeBytes(environment.generateRandomBytes(CONTENT_KEY_BYTES))
                    .toByteArray());
        }
        slots.sort(Arrays::compare);
        ByteWriter writer = new ByteWriter()
                .writeU8(MARKER)
                .writeBytes(ephemeral.getPublicKey())
                .writeU8(slots.size());
        slots.forEach(writer::writeBytes);
        byte[] key = crypto.hmac(contentKey, ephemeral.getPublicKey());
        return writer.writeBytes(crypto.seal(key, 0, NO_ASSOCIATED_DATA, body)).toByteArray();
    }

    /** Returns the body, or null if no slot is that of {@code client}. Throws {@link MalformedMessageException}. */
    static byte @Nullable [] open(CryptoSuite crypto, AuthorizedAddress client, byte[] envelope) {
        ByteReader reader = new ByteReader(envelope);
        boolean bound = reader.readU8() != UNBOUND_MARKER;
        byte[] ephemeralKey = reader.readBytes(CryptoSuite.KEY_BYTES);
        ByteReader slots = new ByteReader(reader.readBytes(reader.readU8() * SLOT_BYTES));
        AgreementKeyPair keyPair = client.clientKey().deriveKeyPair(crypto);
        byte[] sharedSecret = crypto.agree(keyPair, ephemeralKey);
        if (sharedSecret == null) {
            throw new MalformedMessageException("the ephemeral key has low order");
        }
        byte[] serviceKey = bound ? client.getKey().toByteArray() : new byte[0];
        byte[] mask = crypto.hmac(sharedSecret, ephemeralKey, keyPair.getPublicKey(), serviceKey);
        long slotId = new ByteReader(mask).readLong();
        byte[] ciphertext = reader.readRemainingBytes();
        byte[] body = null;
        while (body == null && slots.getRemaining() > 0) {
            // Another slot matches by chance once in 65,536, and its key then fails the authentication.
            boolean matches = ((slots.readLong() ^ slotId) & ~HOST_TAG_MASK) == 0;
            byte[] maskedKey = slots.readBytes(CONTENT_KEY_BYTES);
            if (matches) {
                body = crypto.open(
                        crypto.hmac(applyMask(mask, maskedKey), ephemeralKey), 0, NO_ASSOCIATED_DATA, ciphertext);
            }
        }
        return body;
    }

    static ReaderRestriction readRestriction(byte[] envelope) {
        ByteReader reader = new ByteReader(envelope);
        boolean bound = reader.readU8() != UNBOUND_MARKER;
        byte[] ephemeralKey = reader.readBytes(CryptoSuite.KEY_BYTES);
        List<Long> hostTags = new ArrayList<>();
        for (int count = bound ? reader.readU8() : 0; count > 0; count--) {
            hostTags.add(reader.readLong() & HOST_TAG_MASK);
            reader.skip(CONTENT_KEY_BYTES);
        }
        return new ReaderRestriction(ephemeralKey, hostTags);
    }

    static long computeHostTag(CryptoSuite crypto, byte[] tagKey, byte[] ephemeralKey, byte[] clientPublicKey) {
        return new ByteReader(crypto.hmac(tagKey, ephemeralKey, clientPublicKey)).readLong() & HOST_TAG_MASK;
    }

    /** {@code slotIndex} counts the slots before they are sorted. Its one byte differs from every public key. */
    static long computePaddingTag(CryptoSuite crypto, byte[] tagKey, byte[] ephemeralKey, int slotIndex) {
        return computeHostTag(crypto, tagKey, ephemeralKey, new byte[] {(byte) slotIndex});
    }

    static long generateRandomTag(Environment environment) {
        return environment.random().nextLong() & HOST_TAG_MASK;
    }

    /** JDK 17 can miscompile a {@code clone} of {@code contentKey} (bug 81). */
    private static byte[] applyMask(byte[] mask, byte[] contentKey) {
        ByteReader maskReader = new ByteReader(mask).skip(SLOT_ID_BYTES);
        ByteReader keyReader = new ByteReader(contentKey);
        return new ByteWriter(CONTENT_KEY_BYTES)
                .writeLong(keyReader.readLong() ^ maskReader.readLong())
                .writeLong(keyReader.readLong() ^ maskReader.readLong())
                .toByteArray();
    }

    static int getSlotCount(int recipientCount) {
        return (recipientCount + SLOTS_PER_BLOCK - 1) / SLOTS_PER_BLOCK * SLOTS_PER_BLOCK;
    }
}
