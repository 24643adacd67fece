package net.redwater.netdb.core.tunnel;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import net.redwater.netdb.core.routing.Contact;
import org.jspecify.annotations.Nullable;

/**
 * Selects paths through floodfills for pools that get no tunnel from the relay sample. An even split breaks 7 of 8
 * random paths, and a small side may have no sampled relay, but every side that can serve a lookup has floodfills.
 */
final class FloodfillFallback {
    /** A first hop is never a target (R11), so reaching every replica takes two. */
    private static final int FLOODFILL_HOP_COUNT = 2;

    private final RelaySelector selector;
    private final FirstHopSet firstHops;
    private final FloodfillSurvey survey;

    /** Kept for later outages, so that few floodfills ever become first hops. They never become sticky. */
    private final List<FirstHop> floodfillHops = new ArrayList<>();

    FloodfillFallback(RelaySelector selector, FirstHopSet firstHops, FloodfillSurvey survey) {
        this.selector = selector;
        this.firstHops = firstHops;
        this.survey = survey;
    }

    /** Returns a path whose ends differ from those of {@code paths} if they can, or null until floodfills respond. */
    @Nullable
    TunnelPath selectPath(List<TunnelPath> paths) {
        survey.refreshIfDue();
        List<Contact> responders = survey.getResponders();
        if (responders.isEmpty()) {
            return null;
        }
        List<FirstHop> usedHops = paths.stream().map(TunnelPath::firstHop).toList();
        List<Contact> usedLastRelays =
                paths.stream().map(TunnelPath::getLastRelay).toList();
        return selectHops(responders).stream()
                .min(Comparator.comparingInt(hop -> Collections.frequency(usedHops, hop)))
                .map(hop ->
                        selector.selectFallbackPath(hop, responders, survey.getLastRelayCandidates(), usedLastRelays))
                .orElse(null);
    }

    private List<FirstHop> selectHops(List<Contact> responders) {
        List<FirstHop> plainHops = firstHops.getReachableHops().stream()
                .filter(hop -> selector.isPlainRelay(hop.getContact()))
                .toList();
        if (!plainHops.isEmpty()) {
            return plainHops;
        }
        floodfillHops.removeIf(hop -> hop.isDown() || !responders.contains(hop.getContact()));
        List<Contact> candidates = new ArrayList<>(responders);
        while (floodfillHops.size() < FLOODFILL_HOP_COUNT) {
            floodfillHops.forEach(hop -> candidates.remove(hop.getContact()));
            Contact contact = selector.drawRelay(candidates);
            if (contact == null) {
                break;
            }
            floodfillHops.add(new FirstHop(contact, selector.getSampleSize()));
        }
        return floodfillHops;
    }
}
