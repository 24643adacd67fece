package net.redwater.netdb.core.tunnel.onion;

import java.util.Arrays;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * The onion layers of the two build messages. A message always has one record per relay, and its first record belongs
 * to the adjacent relay, so neither size nor layout reveals a relay's index in the tunnel.
 */
enum BuildLayer {
    REQUEST(0, HopInstruction.BYTES),
    REPLY(1, 0);

    private final int nonce;
    private final int recordBytes;

    BuildLayer(int nonce, int payloadBytes) {
        this.nonce = nonce;
        recordBytes = CryptoSuite.KEY_BYTES + payloadBytes + CryptoSuite.TAG_BYTES;
    }

    /** Returns the first record, or throws {@link MalformedMessageException} if {@code records} has the wrong size. */
    byte[] getFirstRecord(byte[] records) {
        if (records.length != getMessageBytes()) {
            throw new MalformedMessageException(
                    "build records have " + records.length + " bytes, expected " + getMessageBytes());
        }
        return Arrays.copyOf(records, recordBytes);
    }

    /** Prepends {@code record} to the encrypted {@code innerRecords}, which are truncated or zero-padded to fit. */
    byte[] addLayer(CryptoSuite crypto, byte[] layerKey, byte[] record, byte[] innerRecords) {
        byte[] joined =
                new ByteWriter().writeBytes(record).writeBytes(innerRecords).toByteArray();
        byte[] records = Arrays.copyOf(joined, getMessageBytes());
        crypto.applyKeystream(layerKey, nonce, records, recordBytes, records.length - recordBytes);
        return records;
    }

    /** Reverses {@link #addLayer}. Keystream replaces the dropped record. */
    byte[] removeLayer(CryptoSuite crypto, byte[] layerKey, byte[] records) {
        byte[] innerRecords = Arrays.copyOfRange(records, recordBytes, recordBytes + getMessageBytes());
        crypto.applyKeystream(layerKey, nonce, innerRecords, 0, innerRecords.length);
        return innerRecords;
    }

    private int getMessageBytes() {
        return TunnelLimits.RELAY_COUNT * recordBytes;
    }
}
