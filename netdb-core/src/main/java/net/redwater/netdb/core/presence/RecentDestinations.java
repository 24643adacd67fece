package net.redwater.netdb.core.presence;

import java.time.Duration;
import java.util.BitSet;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.LookupFilter;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * A transport that remembers where it sent in the last 5 to 10 minutes or more. A NAT lets those peers' datagrams in,
 * so only a datagram from another peer shows that this router is reachable. The memory is two Bloom filters with one
 * hash function; a false positive merely excludes a floodfill from a test.
 */
public final class RecentDestinations implements Transport {
    /** How long a NAT may keep an idle mapping: the default that RFC 4787 recommends. */
    static final long MAPPING_TIMEOUT_MILLIS = Duration.ofMinutes(5).toMillis();

    private static final int INDEX_BITS = 14;
    private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

    private final Transport transport;
    private final Clock clock;
    private final boolean enabled;
    private final boolean portsIgnored;
    private BitSet currentGeneration = new BitSet(0);
    private BitSet previousGeneration = new BitSet(0);
    private long rotateAtMillis = Long.MIN_VALUE;

    /** Decorates the transport of {@code environment}. Records nothing if {@code setting} rules a test out. */
    public RecentDestinations(Environment environment, NetworkParameters parameters, Reachability setting) {
        transport = environment.transport();
        clock = environment.clock();
        enabled = setting != Reachability.FIREWALLED;
        // Some NATs filter by address alone. In a network without prefix rules all routers may share one address.
        portsIgnored = parameters.addressPrefixRules();
    }

    @Override
    public void send(Endpoint destination, byte[] datagram) {
        if (enabled) {
            long nowMillis = clock.getMonotonicMillis();
            if (nowMillis >= rotateAtMillis) {
                rotateAtMillis = nowMillis + MAPPING_TIMEOUT_MILLIS;
                previousGeneration = currentGeneration;
                currentGeneration = new BitSet();
            }
            currentGeneration.set(computeIndex(destination));
        }
        transport.send(destination, datagram);
    }

    @Override
    public void setLookupFilter(LookupFilter filter) {
        transport.setLookupFilter(filter);
    }

    boolean mayContain(Endpoint endpoint) {
        int index = computeIndex(endpoint);
        return currentGeneration.get(index) || previousGeneration.get(index);
    }

    private int computeIndex(Endpoint endpoint) {
        long hash = (endpoint.addressHigh() * HASH_MULTIPLIER + endpoint.addressLow()) * HASH_MULTIPLIER;
        return (int) (((hash + (portsIgnored ? 0 : endpoint.port())) * HASH_MULTIPLIER) >>> (Long.SIZE - INDEX_BITS));
    }
}
