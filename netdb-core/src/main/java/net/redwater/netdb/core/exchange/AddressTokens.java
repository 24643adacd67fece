package net.redwater.netdb.core.exchange;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;

/** Issues and checks the tokens by which a fan-out proves that it receives at its source address (R13). Stateless. */
public final class AddressTokens {
    /** A token is valid for at least this long, and at most twice as long or until its issuer restarts. */
    static final long LIFETIME_MILLIS = 10 * 60_000;

    /** Stands for no token. It is as unlikely to be valid as any other guess. */
    static final long NONE = 0;

    private final Environment environment;
    private final byte[] key;

    /** Keeps the times at which tokens change from revealing the monotonic clock. */
    private final long phaseMillis;

    public AddressTokens(Environment environment) {
        this.environment = environment;
        key = environment.generateRandomBytes(CryptoSuite.KEY_BYTES);
        phaseMillis = environment.random().nextLong(LIFETIME_MILLIS);
    }

    public long issueToken(Endpoint source) {
        return computeToken(source, getPeriod());
    }

    public boolean isValid(Endpoint source, long token) {
        long period = getPeriod();
        return token != NONE && (token == computeToken(source, period) || token == computeToken(source, period - 1));
    }

    private long getPeriod() {
        return Math.floorDiv(environment.clock().getMonotonicMillis() + phaseMillis, LIFETIME_MILLIS);
    }

    private long computeToken(Endpoint source, long period) {
        ByteWriter writer = new ByteWriter(Long.BYTES + source.getByteCount()).writeLong(period);
        source.write(writer);
        return new ByteReader(environment.crypto().hmac(key, writer.toByteArray())).readLong();
    }
}
