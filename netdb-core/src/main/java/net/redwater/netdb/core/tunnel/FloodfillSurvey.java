package net.redwater.netdb.core.tunnel;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.membership.TableState;
import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.link.RoundTripEstimator;
import net.redwater.netdb.core.wire.RequestType;

/**
 * Tracks which floodfills this router can reach. It pings two at a fixed interval, and surveys many if several results
 * are unexpected.
 *
 * <p>Pools only read its state. If a failed tunnel caused a ping, the floodfill could attribute the build or query that
 * follows to the ping's source (R11).
 */
final class FloodfillSurvey {
    private static final int MIN_TIMEOUT_MILLIS = 500;
    private static final int MAX_TIMEOUT_MILLIS = 1_000;

    /**
     * Only in a small table is a small side of a partition likely to hold 6 replicas of a key. Larger sides get tunnels
     * from random paths too, so large tables can detect them later.
     */
    private static final int MAX_SMALL_TABLE_SIZE = 48;

    private static final long SMALL_TABLE_INTERVAL_MILLIS = 1_000;
    private static final long MIN_INTERVAL_MILLIS = 5_000;
    private static final long MAX_INTERVAL_MILLIS = 15_000;
    private static final long INTERVAL_MILLIS_PER_FLOODFILL = 50;

    private static final int PINGS_PER_ROUND = 2;

    /** A few floodfills are always down or slow, so a survey takes this many unexpected results in two rounds. */
    private static final int MIN_CHANGE_COUNT = 2;

    /** One unexpected result is enough, except for this many rounds after a survey whose silent floodfills changed no verdict. */
    private static final int QUIET_ROUND_COUNT = 60;

    /** Overloaded floodfills are silent too, so surveys have a budget. A partition takes two. */
    private static final int MAX_SURVEY_BURST = 6;

    private static final int ROUNDS_PER_SURVEY = 5;

    private final Environment environment;
    private final RecordKey ownKey;
    private final MembershipView membership;
    private final Channel channel;
    private final Admission admission;

    /** Its time is {@link #roundCount}. */
    private final LeakyBucket recentSurveys = new LeakyBucket(1.0 / ROUNDS_PER_SURVEY, 0);

    private final RoundTripEstimator roundTrip = new RoundTripEstimator(MAX_TIMEOUT_MILLIS);
    private final Set<Contact> responders = new LinkedHashSet<>();
    private final Set<Contact> silent = new LinkedHashSet<>();

    /** Drawn without replacement, so that a table of a few floodfills is covered within seconds. */
    private final Deque<Contact> pingQueue = new ArrayDeque<>();

    /** Until this monotonic time a round is optional work (O2), so a router without slack pings a small table no more often than a large one. */
    private long requiredRoundMillis = Long.MIN_VALUE;

    private long roundCount;
    private long quietUntilRound;
    private boolean outageAtLastSurvey;
    private long previousChangeCount;
    private boolean pingScheduled;
    private boolean surveying;

    FloodfillSurvey(
            Environment environment,
            RecordKey ownKey,
            MembershipView membership,
            Channel channel,
            Admission admission) {
        this.admission = admission;
        this.environment = environment;
        this.ownKey = ownKey;
        this.membership = membership;
        this.channel = channel;
    }

    void start() {
        membership.addListener(this::scheduleFirstPing);
        scheduleFirstPing();
    }

    /** Returns whether more than a quarter of the floodfills seem to be silent. */
    boolean hasFoundOutage() {
        return 4 * silent.size()
                > Math.min(Request.MAX_TARGETS, membership.getTable().size());
    }

    boolean isSurveying() {
        return surveying;
    }

    boolean isSilent(Contact floodfill) {
        return silent.contains(floodfill);
    }

    List<Contact> getResponders() {
        return List.copyOf(responders);
    }

    /**
     * Returns every other floodfill that is not known to be silent. Last relays are drawn from these, because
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
        long startMillis = environment.clock().getMonotonicMillis();
        if (membership.getTableState() == TableState.JOINING
                || !admission.mayStart(Priority.RETRY)
                || (isTableSmall() && startMillis < requiredRoundMillis && !admission.mayStart(Priority.OPTIONAL))) {
            return;
        }
        roundCount++;
        requiredRoundMillis = startMillis + MIN_INTERVAL_MILLIS;
        List<Contact> targets = pollTargets();
        sendPings(targets, silentTargets -> {
            if (silentTargets.isEmpty()) {
                roundTrip.addSample(environment.clock().getMonotonicMillis() - startMillis);
            }
            handleRound(targets, silentTargets);
        });
    }

    private List<Contact> pollTargets() {
        if (pingQueue.isEmpty()) {
            responders.removeIf(this::hasLeft);
            silent.removeIf(this::hasLeft);
            // During an outage only the known floodfills have an expected result.
            List<Contact> known =
                    Stream.concat(responders.stream(), silent.stream()).toList();
            pingQueue.addAll(
                    hasFoundOutage()
                            ? RandomSelection.selectElements(environment.random(), known, known.size())
                            : selectFloodfills());
        }
        return Stream.generate(pingQueue::remove)
                .limit(Math.min(PINGS_PER_ROUND, pingQueue.size()))
                .toList();
    }

    private void handleRound(List<Contact> targets, Set<Contact> silentTargets) {
        long changeCount = targets.stream()
                .filter(target -> silentTargets.contains(target) != silent.contains(target))
                .count();
        boolean wasOutage = hasFoundOutage();
        // In a large table single results would never be renewed, and would add up to an outage.
        if (isTableSmall()) {
            recordResults(targets, silentTargets);
        }
        boolean significant = changeCount + previousChangeCount >= MIN_CHANGE_COUNT || roundCount >= quietUntilRound;
        if ((changeCount > 0 && significant) || (hasFoundOutage() && !wasOutage)) {
            startSurvey();
        }
        previousChangeCount = changeCount;
    }

    private void startSurvey() {
        if (surveying || !recentSurveys.addWithinCapacity(1, MAX_SURVEY_BURST, roundCount)) {
            return;
        }
        surveying = true;
        List<Contact> targets = selectFloodfills();
        sendPings(targets, silentTargets -> {
            surveying = false;
            responders.clear();
            silent.clear();
            pingQueue.clear();
            recordResults(targets, silentTargets);
            boolean repeated = !silent.isEmpty() && hasFoundOutage() == outageAtLastSurvey;
            quietUntilRound = roundCount + (repeated ? QUIET_ROUND_COUNT : 0);
            outageAtLastSurvey = hasFoundOutage();
            if (hasFoundOutage()) {
                membership.checkForChanges();
            }
        });
    }

    private void recordResults(List<Contact> targets, Set<Contact> silentTargets) {
        for (Contact target : targets) {
            boolean isSilent = silentTargets.contains(target);
            (isSilent ? responders : silent).remove(target);
            (isSilent ? silent : responders).add(target);
        }
    }

    /** Passes those of {@code floodfills} that do not answer to {@code callback}. */
    private void sendPings(List<Contact> floodfills, Consumer<Set<Contact>> callback) {
        if (floodfills.isEmpty()) {
            callback.accept(Set.of());
            return;
        }
        byte[] payload = RequestType.RELAY_PING.createWriter().toByteArray();
        List<Request.Target> targets = Request.Target.createAll(floodfills, payload);
        channel.send(new Request(targets, List.of(), 0, null, false, getTimeoutMillis()), response -> {
            Set<Contact> silentTargets = new HashSet<>(floodfills);
            response.replies().forEach(reply -> silentTargets.remove(reply.floodfill()));
            callback.accept(silentTargets);
        });
    }

    private List<Contact> selectFloodfills() {
        return membership.getTable().drawContacts(environment.random(), Request.MAX_TARGETS, this::isPeer);
    }

    private boolean isTableSmall() {
        return membership.getTable().size() <= MAX_SMALL_TABLE_SIZE;
    }

    private boolean hasLeft(Contact floodfill) {
        return !membership.getTable().hasEndpoint(floodfill.endpoint())
                || !membership.getTable().contains(floodfill.routerKey());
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
        long intervalMillis =
                INTERVAL_MILLIS_PER_FLOODFILL * membership.getTable().size();
        return isTableSmall()
                ? SMALL_TABLE_INTERVAL_MILLIS
                : Math.max(MIN_INTERVAL_MILLIS, Math.min(MAX_INTERVAL_MILLIS, intervalMillis));
    }
}
