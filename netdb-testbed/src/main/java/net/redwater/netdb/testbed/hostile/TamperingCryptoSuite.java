package net.redwater.netdb.testbed.hostile;

import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.ForwardingCryptoSuite;

/**
 * Flips a bit while a relay applies its onion layer. The link tag is computed afterwards, so the altered cell passes
 * the next relay's check and only the end of the tunnel can detect it.
 */
final class TamperingCryptoSuite extends ForwardingCryptoSuite {
    private final RandomGenerator random;
    private final BooleanSupplier tampering;

    TamperingCryptoSuite(CryptoSuite delegate, RandomGenerator random, BooleanSupplier tampering) {
        super(delegate);
        this.random = random;
        this.tampering = tampering;
    }

    @Override
    public void applyKeystream(byte[] key, long nonce, byte[] data, int offset, int length) {
        super.applyKeystream(key, nonce, data, offset, length);
        if (length > 0 && tampering.getAsBoolean()) {
            RecordForger.flipRandomBit(data, offset, offset + length, random);
        }
    }
}
