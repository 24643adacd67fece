package net.redwater.netdb.testbed.plan;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.Supplier;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.testbed.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * Derives identities from the seed on first use: a host of a large run needs only a small share of them. Thread-safe.
 * The caches hold pure functions of the index, so they cannot make a simulation depend on thread timing.
 */
final class Identities {
    private static final byte ROUTER_DOMAIN = 1;
    private static final byte SYBIL_DOMAIN = 2;
    private static final byte SERVICE_DOMAIN = 3;

    private final long scenarioSeed;
    private final Supplier<CryptoSuite> cryptoFactory;
    private final Queue<CryptoSuite> idleSuites = new ConcurrentLinkedQueue<>();
    private final Map<Integer, RecordKey> routerKeys = new ConcurrentHashMap<>();
    private final AtomicReferenceArray<@Nullable ServiceAddress> serviceAddresses;

    /** By router index. Modified only while the plan is being created. */
    private final Map<Integer, Long> sybilNonces = new TreeMap<>();

    Identities(Scenario scenario, Supplier<CryptoSuite> cryptoFactory) {
        this.scenarioSeed = scenario.seed();
        this.cryptoFactory = cryptoFactory;
        this.serviceAddresses = new AtomicReferenceArray<>(scenario.network().serviceCount());
    }

    void addSybil(int routerIndex, long nonce) {
        sybilNonces.put(routerIndex, nonce);
    }

    List<Long> getSybilNonces() {
        return List.copyOf(sybilNonces.values());
    }

    long deriveSybilPosition(long nonce) {
        return applyCrypto(crypto -> RouterIdentity.deriveKey(crypto, createSeed(SYBIL_DOMAIN, nonce)))
                .getPosition();
    }

    RouterIdentity deriveRouter(int routerIndex) {
        RouterIdentity identity = applyCrypto(crypto -> RouterIdentity.derive(crypto, createRouterSeed(routerIndex)));
        routerKeys.putIfAbsent(routerIndex, identity.key());
        return identity;
    }

    RecordKey getRouterKey(int routerIndex) {
        return routerKeys.computeIfAbsent(
                routerIndex, index -> applyCrypto(crypto -> RouterIdentity.deriveKey(crypto, createRouterSeed(index))));
    }

    ServiceIdentity deriveService(int serviceIndex) {
        ServiceIdentity identity =
                applyCrypto(crypto -> ServiceIdentity.derive(crypto, createSeed(SERVICE_DOMAIN, serviceIndex)));
        serviceAddresses.set(serviceIndex, identity.address());
        return identity;
    }

    ServiceAddress getServiceAddress(int serviceIndex) {
        ServiceAddress address = serviceAddresses.get(serviceIndex);
        return address != null ? address : deriveService(serviceIndex).address();
    }

    /** Runs {@code function} with a suite that no other thread is using. */
    <T> T applyCrypto(Function<CryptoSuite, T> function) {
        CryptoSuite crypto = Objects.requireNonNullElseGet(idleSuites.poll(), cryptoFactory);
        T result = function.apply(crypto);
        idleSuites.add(crypto);
        return result;
    }

    private byte[] createRouterSeed(int routerIndex) {
        Long nonce = sybilNonces.get(routerIndex);
        return nonce == null ? createSeed(ROUTER_DOMAIN, routerIndex) : createSeed(SYBIL_DOMAIN, nonce);
    }

    /** Keys are derived from a seed by HMAC, so a seed only has to be unique. */
    private byte[] createSeed(byte domain, long index) {
        return ByteBuffer.allocate(Identity.SEED_BYTES)
                .putLong(scenarioSeed)
                .put(domain)
                .putLong(index)
                .array();
    }
}
