package net.redwater.netdb.core.tunnel;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.tunnel.onion.TunnelLimits;
import org.jspecify.annotations.Nullable;

/**
 * Selects paths through floodfills for pools that get no tunnel from the relay sample. An even split breaks 7 of 8
 * random paths, and a small side may have no sampled relay, but every side that can serve a lookup has floodfills.
 */
final class FloodfillFallback {
    /** R6 needs the reports of two last relays. */
    private static final int MIN_LAST_RELAY_COUNT = 2;

    /** One more than is needed, so that a slow build costs no further round. */
    static final int PATH_COUNT = MIN_LAST_RELAY_COUNT + 1;

    /** In an even split that the survey has not found yet, a quarter of the paths behind a reachable first hop work. */
    private static final int UNSURVEYED_PATH_COUNT = 4 * MIN_LAST_RELAY_COUNT;

    private static final int LATER_RELAY_COUNT = TunnelLimits.RELAY_COUNT - 1;

    private static final int MIN_FAILURE_COUNT = 2;

    /** In this time plain first hops acknowledge the ordinary builds. */
    private static final long ACKNOWLEDGMENT_DELAY_MILLIS = 500;

    /** In this time most ordinary builds complete. */
    private static final long START_DELAY_MILLIS = 1_000;

    /** A router usually has a sample within this time of its start. An operation that began then can still succeed afterwards. */
    private static final long SAMPLE_TIMEOUT_MILLIS = 4_000;

    /** The round trips until then: one each for the path delay and the poll, and two each for the roster and the sample. */
    private static final int SAMPLE_ROUND_TRIP_COUNT = 6;

    /** A hop may be down only because later relays failed, so the first two rounds of builds prefer it to a floodfill. */
    private static final long DOWN_HOP_TRIAL_MILLIS = START_DELAY_MILLIS + 2 * BuildScheduler.RETRY_INTERVAL_MILLIS;

    /** After this time without a request for a path, the start delay applies again. */
    private static final long IDLE_TIMEOUT_MILLIS = 10_000;

    /** A first hop is never a target (R11), so reaching every replica takes two. */
    private static final int TEMPORARY_HOP_COUNT = 2;

    private final Clock clock;
    private final Admission admission;
    private final RelaySelector selector;
    private final FirstHopSet firstHops;
    private final FloodfillSurvey survey;

    /** Kept for later outages, so that few routers ever become first hops. They never become sticky. */
    private final List<FirstHop> temporaryHops = new ArrayList<>();

    private final long creationMillis;
    private long firstRequestMillis;
    private long lastRequestMillis = FirstHop.NEVER;

    FloodfillFallback(
            Clock clock, Admission admission, RelaySelector selector, FirstHopSet firstHops, FloodfillSurvey survey) {
        this.admission = admission;
        this.clock = clock;
        this.selector = selector;
        this.firstHops = firstHops;
        this.survey = survey;
        creationMillis = clock.getMonotonicMillis();
    }

    /** Returns whether a pool needs more than {@code workingPaths}, after {@code failureCount} suspect tunnels and late builds. */
    boolean isNeeded(List<TunnelPath> workingPaths, long failureCount, boolean hasDemand) {
        // Without a sample no build can fail. Floodfills serve none while most are unreachable, or have just lost their
        // records.
        boolean sampleOverdue = hasDemand
                && clock.getMonotonicMillis() - creationMillis
                        >= SAMPLE_TIMEOUT_MILLIS + SAMPLE_ROUND_TRIP_COUNT * admission.getTimeoutExtensionMillis();
        boolean failing = failureCount >= MIN_FAILURE_COUNT
                || (!selector.hasEnoughRelays() && (sampleOverdue || survey.hasFoundOutage()));
        long lastRelayCount =
                workingPaths.stream().map(TunnelPath::getLastRelay).distinct().count();
        return (failing && lastRelayCount < MIN_LAST_RELAY_COUNT) || selector.shareFloodfillFirstHop(workingPaths);
    }

    /** Returns a path that avoids {@code unprovenRelays} and the ends of {@code paths} if it can, or null if there is none yet. */
    @Nullable
    TunnelPath selectPath(List<TunnelPath> workingPaths, List<TunnelPath> paths, List<Contact> unprovenRelays) {
        long nowMillis = clock.getMonotonicMillis();
        if (nowMillis - lastRequestMillis > IDLE_TIMEOUT_MILLIS) {
            firstRequestMillis = nowMillis;
        }
        lastRequestMillis = nowMillis;
        // Without an outage, floodfills are no better than relays that are merely slow, and have more to do.
        // Only builds show that: in a partition, another pool's one working tunnel keeps answering probes.
        long startMillis = survey.hasFoundOutage()
                ? firstRequestMillis + ACKNOWLEDGMENT_DELAY_MILLIS
                : Math.max(firstRequestMillis, firstHops.getLastBuildMillis()) + START_DELAY_MILLIS;
        if (nowMillis < startMillis || survey.isSurveying()) {
            return null;
        }
        List<Contact> candidates = survey.getCandidates();
        List<Contact> responders = survey.hasFoundOutage() ? survey.getResponders() : candidates;
        List<Contact> usedHops = paths.stream().map(TunnelPath::getFirstRelay).toList();
        List<Contact> usedLastRelays =
                paths.stream().map(TunnelPath::getLastRelay).toList();
        FirstHop hop = selectHops(responders, workingPaths).stream()
                .min(Comparator.comparingInt(other -> Collections.frequency(usedHops, other.getContact())))
                .orElse(null);
        if (hop == null) {
            return null;
        }
        // Sampled relays fill the positions for which too few floodfills are left, beginning with the last.
        int otherCount = responders.size() - Collections.frequency(responders, hop.getContact());
        List<Contact> lastRelays = otherCount < LATER_RELAY_COUNT ? selectSampledRelays(workingPaths) : candidates;
        return selector.selectFallbackPath(
                hop, otherCount == 0 ? lastRelays : responders, lastRelays, unprovenRelays, usedLastRelays);
    }

    /** Returns how many paths a pool should have or be building, given whether its fallback builds have been late. */
    int getPathCount(boolean afterLateBuilds) {
        boolean unsurveyed =
                survey.hasFoundOutage() ? survey.getResponders().size() < LATER_RELAY_COUNT : afterLateBuilds;
        return unsurveyed ? UNSURVEYED_PATH_COUNT : PATH_COUNT;
    }

    boolean hasFoundOutage() {
        return survey.hasFoundOutage();
    }

    boolean hasSilentRelay(TunnelPath path) {
        return path.relays().stream().anyMatch(survey::isSilent);
    }

    /** A pool that has enough last relays lacks only another first hop, so it does not try unknown ones. */
    private List<Contact> selectSampledRelays(List<TunnelPath> workingPaths) {
        List<Contact> lastRelays =
                workingPaths.stream().map(TunnelPath::getLastRelay).distinct().toList();
        return lastRelays.size() >= MIN_LAST_RELAY_COUNT
                ? lastRelays
                : selector.getPlainRelays(firstHops.getContacts());
    }

    private List<FirstHop> selectHops(List<Contact> responders, List<TunnelPath> workingPaths) {
        // Without a sample, no ordinary build has tested the sticky hops.
        List<FirstHop> plainHops = (selector.hasEnoughRelays()
                        ? firstHops.getReachableHops()
                        : firstHops.getActiveHops())
                .stream()
                        .filter(hop -> selector.isPlainRelay(hop.getContact()) && !isCutOff(hop))
                        .toList();
        List<FirstHop> workingHops =
                plainHops.stream().filter(hop -> !hop.isDown()).toList();
        if (!workingHops.isEmpty()) {
            return workingHops;
        }
        if (!plainHops.isEmpty() && lastRequestMillis - firstRequestMillis < DOWN_HOP_TRIAL_MILLIS) {
            return plainHops;
        }
        // A tunnel that has just answered has a working first hop, so no further router needs to see this one's
        // address.
        if (!survey.hasFoundOutage()
                && lastRequestMillis < firstHops.getLastConnectivityMillis() + START_DELAY_MILLIS) {
            return List.of();
        }
        temporaryHops.removeIf(hop -> hasFailed(hop)
                || !(responders.contains(hop.getContact())
                        || (selector.isPlainRelay(hop.getContact()) && responders.size() < TEMPORARY_HOP_COUNT)));
        // Where floodfills are too few, a middle relay that has been reached through one becomes the other first hop.
        List<Contact> middleRelays =
                workingPaths.stream().map(path -> path.relays().get(1)).toList();
        while (temporaryHops.size() < TEMPORARY_HOP_COUNT) {
            Contact contact = selector.selectTemporaryHop(
                    responders,
                    middleRelays,
                    temporaryHops.stream().map(FirstHop::getContact).toList());
            if (contact == null) {
                break;
            }
            FirstHop hop = new FirstHop(contact, selector.getSampleSize());
            hop.recordAttempt(lastRequestMillis);
            temporaryHops.add(hop);
        }
        return temporaryHops;
    }

    /** An earlier acknowledgment of {@code hop} may predate the outage. */
    private boolean isCutOff(FirstHop hop) {
        return survey.hasFoundOutage()
                && hop.isSilentSince(
                        lastRequestMillis - ACKNOWLEDGMENT_DELAY_MILLIS - admission.getTimeoutExtensionMillis());
    }

    /** Late builds are evidence against {@code hop} only if the survey has shown that the later relays are reachable. */
    private boolean hasFailed(FirstHop hop) {
        boolean neverAcknowledged = !hop.hasAcknowledgedSince(FirstHop.NEVER)
                && lastRequestMillis - hop.getLastAttemptMillis()
                        >= BuildScheduler.RETRY_INTERVAL_MILLIS + admission.getTimeoutExtensionMillis();
        return neverAcknowledged
                || !hop.isResponsive()
                || (hop.isDown() && (hop.needsVerification() || survey.hasFoundOutage()));
    }
}
