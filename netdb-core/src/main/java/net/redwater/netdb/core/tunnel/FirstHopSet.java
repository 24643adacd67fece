package net.redwater.netdb.core.tunnel;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The relays that see this router's address. Each new one is another chance for an attacker, so a few are sticky and
 * persisted, two by default. While one of them is down, a standby takes its traffic; that makes failover fast and lets replacement wait
 * for conclusive evidence. All evidence comes from builds and probes, none from lookups (R12).
 */
final class FirstHopSet {
    static final int MAX_STANDBY_COUNT = 4;

    /** Bounds how fast standbys are drawn until membership notices an isolation, which stops their eviction. */
    private static final long MIN_STANDBY_DOWNTIME_MILLIS = 5_000;

    private static final long MAX_ACKNOWLEDGMENT_AGE_MILLIS = 2_500;

    private static final byte[] STORAGE_KEY = "first_hops".getBytes(StandardCharsets.US_ASCII);

    private final Environment environment;
    private final RelaySelector selector;
    private final MembershipView membership;
    private final int stickyCount;
    private final Counter replacementCounter;

    /** In order of preference: the sticky hops, then the standbys. */
    private final List<FirstHop> hops = new ArrayList<>(TunnelManager.MIN_FIRST_HOP_COUNT);

    private List<FirstHop> persistedHops = List.of();
    private long lastConnectivityMillis = FirstHop.NEVER;
    private long lastBuildMillis = FirstHop.NEVER;

    FirstHopSet(Environment environment, RelaySelector selector, MembershipView membership, int stickyCount) {
        this.stickyCount = stickyCount;
        this.environment = environment;
        this.selector = selector;
        this.membership = membership;
        replacementCounter = environment
                .metrics()
                .getCounter("tunnel_first_hops_replaced", "Sticky first hops replaced after confirmed failures.");
    }

    void load() {
        environment.storage().load(Storage.Table.ROUTER_STATE, (key, value) -> {
            if (Arrays.equals(key, STORAGE_KEY)) {
                persistedHops = decodeHops(value).stream().limit(stickyCount).toList();
                hops.addAll(0, persistedHops);
            }
        });
    }

    int countStickyHops() {
        return Math.min(stickyCount, hops.size());
    }

    int countWorkingStickyHops() {
        return (int) getStickyHops().stream().filter(hop -> !hop.isDown()).count();
    }

    /** Returns the sticky hops and the standbys, including those that are down. */
    List<Contact> getContacts() {
        return hops.stream().map(FirstHop::getContact).toList();
    }

    private List<FirstHop> getStickyHops() {
        return List.copyOf(hops.subList(0, countStickyHops()));
    }

    /**
     * Returns the first hop for a build, or null if no relay is known: of the active hops, the one that occurs
     * least in {@code usedHops}. If none works, it rotates among those that acknowledge builds, or else all. A new
     * standby is none of {@code suspectRelays} if the sample allows.
     */
    @Nullable
    FirstHop selectHop(List<FirstHop> usedHops, Set<Contact> suspectRelays) {
        replenishHops(suspectRelays);
        List<FirstHop> candidates = getActiveHops();
        if (candidates.isEmpty()) {
            candidates = hasResponsiveHop()
                    ? hops.stream().filter(FirstHop::isResponsive).toList()
                    : hops;
        }
        Comparator<FirstHop> order = Comparator.<FirstHop>comparingInt(
                        hop -> hop.isDown() ? 0 : Collections.frequency(usedHops, hop))
                .thenComparingLong(FirstHop::getLastAttemptMillis);
        return candidates.stream().min(order).orElse(null);
    }

    /** Returns whether a first hop still acknowledges builds, so that their failures are due to later relays. */
    boolean hasResponsiveHop() {
        return hops.isEmpty() || hops.stream().anyMatch(FirstHop::isResponsive);
    }

    /** Returns the sticky hops that are down and due for an additional build that tests them. */
    List<FirstHop> getHopsToRetry() {
        long nowMillis = getNowMillis();
        return getStickyHops().stream().filter(hop -> hop.isRetryDue(nowMillis)).toList();
    }

    /** Records a successful build or probe. A fallback {@code path} works in a partition too, so it is no evidence. */
    void recordConnectivity(TunnelPath path) {
        if (!path.fallback()) {
            lastConnectivityMillis = getNowMillis();
        }
    }

    void recordBuild(TunnelPath path) {
        recordConnectivity(path);
        if (!path.fallback()) {
            lastBuildMillis = getNowMillis();
        }
    }

    /** Returns when the latest ordinary build of any pool completed. */
    long getLastBuildMillis() {
        return lastBuildMillis;
    }

    long getLastConnectivityMillis() {
        return lastConnectivityMillis;
    }

    void recordFailure(FirstHop hop, FirstHop.Failure failure) {
        long nowMillis = getNowMillis();
        boolean isolated = membership.isIsolated();
        hop.recordFailure(failure, isolated, lastConnectivityMillis, nowMillis);
        if (!isolated
                && hop.isReplaceable(nowMillis)
                && getStickyHops().contains(hop)
                && !getActiveHops().isEmpty()) {
            hops.remove(hop);
            replacementCounter.increment();
            replenishHops(Set.of());
        }
    }

    /** Returns the hops that new tunnels use: as many as are sticky, of those that are not down. */
    List<FirstHop> getActiveHops() {
        return hops.stream().filter(hop -> !hop.isDown()).limit(stickyCount).toList();
    }

    /** Returns the hops that have just acknowledged a build, and so are on this router's side of a partition. */
    List<FirstHop> getReachableHops() {
        long sinceMillis = getNowMillis() - MAX_ACKNOWLEDGMENT_AGE_MILLIS;
        return hops.stream()
                .filter(hop -> hop.hasAcknowledgedSince(sinceMillis))
                .toList();
    }

    private void replenishHops(Set<Contact> suspectRelays) {
        hops.removeIf(hop -> selector.hasSampleGrownSince(hop.getSampleSize()));
        // A hop from a sample that is too small for a path could never fail, and would displace the hops that are down.
        boolean drawn = selector.hasEnoughRelays();
        while (drawn && needsHop()) {
            drawn = drawHop(suspectRelays);
        }
        persistStickyHops();
    }

    /** Hops beyond the minimum take at most half of the sampled relays that are no floodfills, because paths need the others. */
    private boolean needsHop() {
        int activeCount = getActiveHops().size();
        return activeCount < TunnelManager.MIN_FIRST_HOP_COUNT
                || (activeCount < stickyCount
                        && activeCount < selector.getPlainRelays(List.of()).size() / 2);
    }

    private boolean drawHop(Set<Contact> suspectRelays) {
        Contact contact = selector.selectFirstHop(getContacts(), suspectRelays);
        if (contact == null || (hops.size() == stickyCount + MAX_STANDBY_COUNT && !evictStandby())) {
            return false;
        }
        hops.add(new FirstHop(contact, selector.getSampleSize()));
        return true;
    }

    private boolean evictStandby() {
        if (membership.isIsolated()) {
            return false;
        }
        for (int index = stickyCount; index < hops.size(); index++) {
            if (hops.get(index).getDowntimeMillis(getNowMillis()) >= MIN_STANDBY_DOWNTIME_MILLIS) {
                hops.remove(index);
                return true;
            }
        }
        return false;
    }

    private void persistStickyHops() {
        List<FirstHop> stickyHops = getStickyHops();
        if (!stickyHops.equals(persistedHops)) {
            persistedHops = stickyHops;
            ByteWriter writer = new ByteWriter();
            stickyHops.forEach(hop -> hop.write(writer));
            environment
                    .storage()
                    .put(Storage.Table.ROUTER_STATE, STORAGE_KEY, writer.toByteArray(), Storage.WriteCallback.NONE);
        }
    }

    /** Returns no hops for a corrupt value, so that the router draws new ones and still starts. */
    private static List<FirstHop> decodeHops(byte[] value) {
        ByteReader reader = new ByteReader(value);
        List<FirstHop> decodedHops = new ArrayList<>();
        try {
            while (reader.getRemaining() > 0 && decodedHops.size() < TunnelManager.MAX_FIRST_HOP_COUNT) {
                decodedHops.add(FirstHop.read(reader));
            }
        } catch (MalformedMessageException exception) {
            decodedHops.clear();
        }
        return decodedHops;
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
