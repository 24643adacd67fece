package net.redwater.netdb.core.tunnel;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.link.RoundTripEstimator;
import net.redwater.netdb.core.wire.RequestType;

/**
 * Tracks which floodfills this router can reach. It pings one at a fixed interval, and surveys many if the result is not
 * the expected one.
 *
 * <p>Pools only read its state. If a failed tunnel caused a ping, the floodfill could attribute the build or query that
 * follows to the ping's source (R11).
 */
final class FloodfillSurvey {
    private static final int MIN_TIMEOUT_MILLIS = 500;
    private static final int MAX_TIMEOUT_MILLIS = 1_000;

    /**
     * Only in a small table is a small side of a partition likely to hold 6 replicas of a key. Larger sides get tunnels
     * from random paths too, so large tables need no fast detection.
     */
    private static final int MAX_SMALL_TABLE_SIZE = 48;

    private static final long SMALL_TABLE_INTERVAL_MILLIS = 1_000;
    private static final long INTERVAL_MILLIS = 10_000;

    private static final int CONFIRMATION_PING_COUNT = 4;

    /** Overloaded floodfills are silent too, so surveys have a budget. A partition takes two. */
    private static final int MAX_SURVEY_BURST = 6;

    private static final int PINGS_PER_SURVEY = 5;

    private final Environment environment;
    private final RecordKey ownKey;
    private final MembershipView membership;
    private final Channel channel;
    private final Runnable outageListener;

    /** Its time is {@link #pingCount}. */
    private final LeakyBucket recentSurveys = new LeakyBucket(1.0 / PINGS_PER_SURVEY, 0);

    private final RoundTripEstimator roundTrip = new RoundTripEstimator(MAX_TIMEOUT_MILLIS);
    private List<Contact> surveyed = List.of();

    /** Empty unless the last survey found an outage. */
    private Set<Contact> silent = Set.of();

    private long pingCount;
    private boolean pingScheduled;
    private boolean surveying;

    /** {@code outageListener} runs after each survey that {@link #hasFoundOutage finds an outage}. */
    FloodfillSurvey(
            Environment environment,
            RecordKey ownKey,
            MembershipView membership,
            Channel channel,
            Runnable outageListener) {
        this.environment = environment;
        this.ownKey = ownKey;
        this.membership = membership;
        this.channel = channel;
        this.outageListener = outageListener;
    }

    void start() {
        membership.addListener(this::scheduleFirstPing);
        scheduleFirstPing();
    }

    /** Returns whether more than a quarter of the floodfills in the last survey were silent. */
    boolean hasFoundOutage() {
        return !silent.isEmpty();
    }

    boolean isSurveying() {
        return surveying;
    }

    /** Returns the floodfills that answered the last survey. */
    List<Contact> getResponders() {
        return surveyed.stream()
                .filter(floodfill -> !silent.contains(floodfill))
                .toList();
    }

    /**
     * Returns every other floodfill that is not known to be part of an outage. Last relays are drawn from these, because
     * a responder could narrow the origin down to the routers that have pinged it (R11).
     */
    List<Contact> getCandidates() {
        return membership.getTable().getFloodfills().stream()
                .map(Floodfill::contact)
                .filter(floodfill -> isPeer(floodfill) && !silent.contains(floodfill))
                .toList();
    }

    private void scheduleFirstPing() {
        if (!pingScheduled && membership.getTable().size() > 0) {
            pingScheduled = true;
            environment.scheduler().schedule(environment.random().nextLong(getIntervalMillis()), this::handleTimer);
        }
    }

    private void handleTimer() {
        environment.scheduler().schedule(getIntervalMillis(), this::handleTimer);
        if (!membership.isReadable() || environment.scheduler().isOverloaded()) {
            return;
        }
        pingCount++;
        // During an outage only the surveyed floodfills have an expected result.
        List<Contact> targets = hasFoundOutage()
                ? RandomSelection.selectElements(environment.random(), surveyed, 1)
                : selectFloodfills(1);
        long startMillis = environment.clock().getMonotonicMillis();
        sendPings(targets, silentTargets -> {
            if (silentTargets.isEmpty()) {
                roundTrip.addSample(environment.clock().getMonotonicMillis() - startMillis);
            }
            if (hasFoundOutage()) {
                if (targets.stream().anyMatch(target -> silentTargets.contains(target) != silent.contains(target))) {
                    startSurvey();
                }
            } else if (!silentTargets.isEmpty()) {
                confirmSilence();
            }
        });
    }

    /** A few floodfills are always down or slow, so a survey starts only if half of a small sample is silent too. */
    private void confirmSilence() {
        List<Contact> targets = selectFloodfills(CONFIRMATION_PING_COUNT);
        sendPings(targets, silentTargets -> {
            if (2 * silentTargets.size() >= targets.size()) {
                startSurvey();
            }
        });
    }

    private void startSurvey() {
        if (surveying || !recentSurveys.addWithinCapacity(1, MAX_SURVEY_BURST, pingCount)) {
            return;
        }
        surveying = true;
        List<Contact> targets = selectFloodfills(Request.MAX_TARGETS);
        sendPings(targets, silentTargets -> {
            surveying = false;
            surveyed = targets;
            silent = 4 * silentTargets.size() > targets.size() ? silentTargets : Set.of();
            if (hasFoundOutage()) {
                outageListener.run();
            }
        });
    }

    /** Passes those of {@code floodfills} that do not answer to {@code callback}. */
    private void sendPings(List<Contact> floodfills, Consumer<Set<Contact>> callback) {
        if (floodfills.isEmpty()) {
            callback.accept(Set.of());
            return;
        }
        byte[] payload = RequestType.RELAY_PING.createWriter().toByteArray();
        List<Request.Target> targets = floodfills.stream()
                .map(floodfill -> new Request.Target(floodfill, payload, false))
                .toList();
        channel.send(new Request(targets, List.of(), 0, null, false, getTimeoutMillis()), response -> {
            Set<Contact> silentTargets = new HashSet<>(floodfills);
            response.replies().forEach(reply -> silentTargets.remove(reply.floodfill()));
            callback.accept(silentTargets);
        });
    }

    private List<Contact> selectFloodfills(int maxCount) {
        return RandomSelection.selectElements(
                        environment.random(),
                        membership.getTable().getFloodfills(),
                        maxCount,
                        floodfill -> isPeer(floodfill.contact()))
                .stream()
                .map(Floodfill::contact)
                .toList();
    }

    private boolean isPeer(Contact floodfill) {
        return !floodfill.routerKey().equals(ownKey);
    }

    /** The timeouts of a ping and a survey precede a fallback. An apparent outage may be a sudden delay, though. */
    private int getTimeoutMillis() {
        long timeoutMillis = hasFoundOutage() ? MAX_TIMEOUT_MILLIS : 2 * roundTrip.getUpperBoundMillis();
        return (int) Math.max(MIN_TIMEOUT_MILLIS, Math.min(MAX_TIMEOUT_MILLIS, timeoutMillis));
    }

    private long getIntervalMillis() {
        return membership.getTable().size() <= MAX_SMALL_TABLE_SIZE ? SMALL_TABLE_INTERVAL_MILLIS : INTERVAL_MILLIS;
    }
}
