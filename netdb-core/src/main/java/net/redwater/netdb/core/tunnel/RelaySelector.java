package net.redwater.netdb.core.tunnel;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.tunnel.onion.TunnelLimits;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** Draws relays uniformly from the router's sample, without regard to latency. */
final class RelaySelector {
    private record SampleSize(List<Contact> relays, FloodfillTable table, int count) {}

    private final RandomGenerator random;
    private final boolean addressPrefixRules;
    private final RelaySource source;
    private final MembershipView membership;
    private @Nullable SampleSize sampleSize;

    RelaySelector(RandomGenerator random, NetworkParameters parameters, RelaySource source, MembershipView membership) {
        this.random = random;
        this.source = source;
        this.membership = membership;
        addressPrefixRules = parameters.addressPrefixRules();
    }

    /** Returns the number of sampled relays that are not floodfills, up to {@link RelaySource#SUFFICIENT_SAMPLE_SIZE}. */
    int getSampleSize() {
        SampleSize size = sampleSize;
        // Every review of a tunnel asks.
        if (size == null
                || !size.table().equals(membership.getTable())
                || !size.relays().equals(source.getRelays())) {
            size = new SampleSize(
                    List.copyOf(source.getRelays()), membership.getTable(), (int) source.getRelays().stream()
                            .filter(this::isPlainRelay)
                            .limit(RelaySource.SUFFICIENT_SAMPLE_SIZE)
                            .count());
            sampleSize = size;
        }
        return size.count();
    }

    /**
     * Returns whether a choice made at {@code earlierSampleSize} should be drawn again. Otherwise all routers of a new
     * network would stay on the few relays that were known first.
     */
    boolean hasSampleGrownSince(int earlierSampleSize) {
        return earlierSampleSize < RelaySource.SUFFICIENT_SAMPLE_SIZE
                && getSampleSize() >= Math.min(RelaySource.SUFFICIENT_SAMPLE_SIZE, Math.max(1, 2 * earlierSampleSize));
    }

    /**
     * Returns a first hop other than {@code currentHops}, or null. A floodfill is the last resort even in a small
     * sample, because it could match the origin's cells with the queries that it receives (R11).
     */
    @Nullable
    Contact selectFirstHop(List<Contact> currentHops, Set<Contact> suspectRelays) {
        List<Contact> candidates = filterRelays(source.getFirstHopCandidates(), relay -> !currentHops.contains(relay));
        Predicate<Contact> isDiverse = relay -> isCompatible(relay, currentHops);
        if (source.isBridged()) {
            // One prefix may have all dual-stack relays of a sample.
            candidates = preferRelays(candidates, isDiverse);
        }
        candidates = preferRelays(preferRelays(candidates, this::isPlainRelay), isDiverse);
        return drawRelay(avoidRelays(candidates, suspectRelays));
    }

    /**
     * Returns a path that avoids {@code disconnectedRelays} as its last relay, then {@code suspectRelays}, then {@code usedRelays}, or null if
     * the sample has too few relays. In a small sample nearly all relays may be suspect, so those are not avoided.
     */
    @Nullable
    TunnelPath selectPath(
            FirstHop firstHop, Set<Contact> suspectRelays, Set<Contact> usedRelays, Set<Contact> disconnectedRelays) {
        int sampleSize = getSampleSize();
        List<Contact> path = new ArrayList<>(List.of(firstHop.getContact()));
        while (path.size() < TunnelLimits.RELAY_COUNT) {
            List<Contact> candidates = filterRelays(source.getRelays(), relay -> isCompatible(relay, path));
            if (path.size() == TunnelLimits.RELAY_COUNT - 1) {
                candidates = avoidRelays(candidates, disconnectedRelays);
            }
            if (sampleSize == RelaySource.SUFFICIENT_SAMPLE_SIZE) {
                candidates = avoidRelays(preferRelays(candidates, this::isPlainRelay), suspectRelays);
            }
            Contact next = drawRelay(avoidRelays(candidates, usedRelays));
            if (next == null) {
                return null;
            }
            path.add(next);
        }
        return new TunnelPath(firstHop, List.copyOf(path), sampleSize, false);
    }

    /**
     * Returns a path through the given floodfills, or null. It avoids {@code usedLastRelays} as its last relay, and then takes
     * the relays that occur least in {@code unprovenRelays}, so that one unreachable floodfill breaks few builds.
     */
    @Nullable
    TunnelPath selectFallbackPath(
            FirstHop firstHop,
            List<Contact> middleRelays,
            List<Contact> lastRelays,
            List<Contact> unprovenRelays,
            List<Contact> usedLastRelays) {
        Contact first = firstHop.getContact();
        List<Contact> candidates = filterRelays(lastRelays, relay -> isCompatible(relay, List.of(first)));
        Contact last = drawRarestRelay(avoidRelays(candidates, usedLastRelays), unprovenRelays);
        if (last == null) {
            return null;
        }
        candidates = filterRelays(middleRelays, relay -> isCompatible(relay, List.of(first, last)));
        Contact middle = drawRarestRelay(candidates, unprovenRelays);
        return middle == null ? null : new TunnelPath(firstHop, List.of(first, middle, last), getSampleSize(), true);
    }

    /** Returns one of {@code floodfills}, or else of {@code otherRelays}, that is none of {@code currentHops}, or null. */
    @Nullable
    Contact selectTemporaryHop(List<Contact> floodfills, List<Contact> otherRelays, List<Contact> currentHops) {
        Predicate<Contact> isEligible = relay -> !currentHops.contains(relay) && source.isReachable(relay);
        List<Contact> candidates = filterRelays(floodfills, isEligible);
        return drawRelay(candidates.isEmpty() ? filterRelays(otherRelays, isEligible) : candidates);
    }

    Endpoint selectLinkEndpoint(Contact firstHop) {
        return source.selectLinkEndpoint(firstHop);
    }

    /** Returns whether several {@code paths} all start at one floodfill, which none of them may then query (R11). */
    boolean shareFloodfillFirstHop(List<TunnelPath> paths) {
        return paths.size() > 1
                && paths.stream().map(TunnelPath::getFirstRelay).distinct().count() == 1
                && !isPlainRelay(paths.get(0).getFirstRelay());
    }

    /** Returns up to {@code maxCount} random floodfills whose keys are not in {@code excludedKeys}. */
    List<Contact> drawFloodfills(int maxCount, List<RecordKey> excludedKeys) {
        return membership
                .getTable()
                .drawContacts(random, maxCount, floodfill -> !excludedKeys.contains(floodfill.routerKey()));
    }

    List<Contact> getPlainRelays(List<Contact> excludedRelays) {
        return filterRelays(source.getRelays(), relay -> isPlainRelay(relay) && !excludedRelays.contains(relay));
    }

    boolean hasEnoughRelays() {
        return source.getRelays().size() >= TunnelLimits.RELAY_COUNT;
    }

    boolean isPlainRelay(Contact relay) {
        return !membership.getTable().contains(relay.routerKey());
    }

    private boolean isCompatible(Contact relay, List<Contact> otherRelays) {
        Endpoint endpoint = relay.endpoint();
        for (Contact other : otherRelays) {
            if (other.routerKey().equals(relay.routerKey())
                    || other.endpoint().equals(endpoint)
                    || (addressPrefixRules && other.endpoint().getAddressPrefix() == endpoint.getAddressPrefix())) {
                return false;
            }
        }
        return true;
    }

    private @Nullable Contact drawRelay(List<Contact> candidates) {
        return candidates.isEmpty() ? null : candidates.get(random.nextInt(candidates.size()));
    }

    private @Nullable Contact drawRarestRelay(List<Contact> candidates, List<Contact> occurrences) {
        int minCount = candidates.stream()
                .mapToInt(relay -> Collections.frequency(occurrences, relay))
                .min()
                .orElse(0);
        return drawRelay(filterRelays(candidates, relay -> Collections.frequency(occurrences, relay) == minCount));
    }

    private static List<Contact> avoidRelays(List<Contact> relays, Collection<Contact> avoidedRelays) {
        return preferRelays(relays, relay -> !avoidedRelays.contains(relay));
    }

    /** Returns the relays that satisfy {@code preference}, or all if none does. */
    private static List<Contact> preferRelays(List<Contact> relays, Predicate<Contact> preference) {
        List<Contact> preferred = filterRelays(relays, preference);
        return preferred.isEmpty() ? relays : preferred;
    }

    private static List<Contact> filterRelays(List<Contact> relays, Predicate<Contact> condition) {
        return relays.stream().filter(condition).toList();
    }
}
