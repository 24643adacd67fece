package net.redwater.netdb.core.attestation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.RoutingKey;

/**
 * A public pseudo-random order of the floodfills for one key. Clients draw proxies from its start: drawn from the whole
 * table, each proxy would get too few queries to batch. Tables that differ slightly give almost the same order.
 */
public record ProxyRanking(FloodfillTable table, RoutingKey routingKey) {
    /** Returns about how many floodfills precede {@code floodfill}. */
    public double getRank(Contact floodfill) {
        long hash = floodfill.getPosition() * (routingKey.suffix() | 1);
        return (double) (hash >>> Integer.SIZE) * 0x1p-32 * table.size();
    }

    /** Draws up to {@code count} distinct floodfills uniformly from the eligible ones ranked below {@code rankLimit}. */
    public List<Contact> drawProxies(
            RandomGenerator random, int count, double rankLimit, Predicate<Contact> isEligible) {
        List<Contact> candidates = new ArrayList<>();
        for (Floodfill floodfill : table.getFloodfills()) {
            if (getRank(floodfill.contact()) < rankLimit && isEligible.test(floodfill.contact())) {
                candidates.add(floodfill.contact());
            }
        }
        List<Contact> proxies = new ArrayList<>(count);
        while (proxies.size() < count && !candidates.isEmpty()) {
            proxies.add(candidates.remove(random.nextInt(candidates.size())));
        }
        return proxies;
    }
}
