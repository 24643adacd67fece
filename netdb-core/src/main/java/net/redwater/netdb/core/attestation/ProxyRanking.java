package net.redwater.netdb.core.attestation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.RoutingKey;

/**
 * A public pseudo-random order of the floodfills for one key. Clients draw proxies from its start: drawn from the whole
 * table, each proxy would get too few queries to batch. Seniors come first, because Sybils can grind a position but not
 * an age. Tables that differ slightly give almost the same order.
 */
public final class ProxyRanking {
    /** A table has fewer entries than this mask has values. */
    private static final int INDEX_MASK = 0xffff;

    /** Not shorter than the usual clock skew, so that at most two late orders are in use at a time. */
    private static final long LATE_ORDER_PERIOD_MILLIS = 60_000;

    private ProxyRanking() {}

    /**
     * Returns the first {@code maxCount} proxies of the order for late lookups, whose first ranks may be hostile. It is a permutation of all
     * ranks that changes every period, so Sybils cannot keep its start. All clients share it: if each drew from all ranks, slow replicas
     * would make lookups late, and the batches of so many proxies would keep them slow (journal/bugs/691-late-proxies.md).
     */
    public static List<Contact> findLateProxies(
            FloodfillTable table, RoutingKey routingKey, List<Contact> replicas, long wallMillis, int maxCount) {
        long period = Math.floorDiv(wallMillis, LATE_ORDER_PERIOD_MILLIS);
        long multiplier = new SplittableRandom(routingKey.suffix() + period).nextLong() | 1;
        return findProxies(table, routingKey, replicas, Referral.MAX_PROXY_COUNT).stream()
                .sorted(Comparator.comparingLong(proxy -> proxy.getPosition() * multiplier))
                .limit(maxCount)
                .toList();
    }

    /** Returns the first {@code maxCount} floodfills of the order, without {@code replicas}. */
    public static List<Contact> findProxies(
            FloodfillTable table, RoutingKey routingKey, List<Contact> replicas, int maxCount) {
        List<Floodfill> floodfills = table.getFloodfills();
        long[] sortKeys = new long[floodfills.size()];
        Arrays.setAll(
                sortKeys,
                index -> ((floodfills.get(index).contact().getPosition() * (routingKey.suffix() | 1)) & ~INDEX_MASK)
                        | index);
        Arrays.sort(sortKeys);
        List<Contact> seniors = new ArrayList<>();
        List<Contact> others = new ArrayList<>();
        for (int index = 0; index < sortKeys.length && seniors.size() < maxCount; index++) {
            Contact contact = floodfills.get((int) sortKeys[index] & INDEX_MASK).contact();
            if (!replicas.contains(contact)) {
                (table.isSenior(contact.getPosition()) ? seniors : others).add(contact);
            }
        }
        return Stream.concat(seniors.stream(), others.stream()).limit(maxCount).toList();
    }
}
