package net.redwater.netdb.core.floodfill;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import net.redwater.netdb.core.catchup.PeerSessions;
import net.redwater.netdb.core.catchup.SessionReport;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the sessions with every peer, one at a time per peer. Periodic ones repair whatever floods missed well within 60 s
 * (promise 3). A catch-up only brings sessions forward, and reads their reports.
 */
final class AntiEntropy implements PeerSessions {
    private static final long PERIOD_MILLIS = 40_000;
    private static final long MIN_RETRY_DELAY_MILLIS = 500;
    private static final long MAX_RETRY_DELAY_MILLIS = 30_000;

    /** The longest retry delay for a peer whose absence has made this floodfill refuse a query. */
    private static final long URGENT_RETRY_DELAY_MILLIS = 1000;

    /** Spreads the first sessions of a catch-up, so that their replies do not arrive in one burst. */
    private static final long SPREAD_MILLIS_PER_PEER = 15;

    private final Environment environment;
    private final Reconciler reconciler;
    private final BooleanSupplier isCoverageNeeded;
    private final Map<Long, Peer> peersByPosition = new LinkedHashMap<>();
    private ReplicaRange range = ReplicaRange.EMPTY;
    private Runnable sessionListener = () -> {};
    private Consumer<List<Contact>> removalListener = peers -> {};
    private long reportRevision;
    private boolean firstReportsUrgent;

    AntiEntropy(Environment environment, Reconciler reconciler, BooleanSupplier isCoverageNeeded) {
        this.environment = environment;
        this.reconciler = reconciler;
        this.isCoverageNeeded = isCoverageNeeded;
    }

    @Override
    public void setSessionListener(Runnable listener) {
        sessionListener = listener;
    }

    /** {@code listener} gets the peers with which this floodfill has started a last session, because it has lost its range. */
    void setRemovalListener(Consumer<List<Contact>> listener) {
        removalListener = listener;
    }

    @Override
    public ReplicaRange getRange() {
        return range;
    }

    @Override
    public void setPeers(ReplicaRange newRange, Map<Long, Contact> contactsByPosition) {
        if (newRange.isEmpty() && !range.isEmpty()) {
            // The peers may have dropped this floodfill because they were restored, which the tokens in a last session
            // prove.
            peersByPosition.values().forEach(peer -> reconciler.reconcileOnce(peer.contact, range));
            removalListener.accept(
                    peersByPosition.values().stream().map(peer -> peer.contact).toList());
        }
        range = newRange;
        peersByPosition.forEach((position, peer) -> {
            if (!contactsByPosition.containsKey(position)) {
                peer.timer.cancel();
            }
        });
        peersByPosition.keySet().retainAll(contactsByPosition.keySet());
        contactsByPosition.forEach((position, contact) ->
                peersByPosition.computeIfAbsent(position, unused -> new Peer(contact)).contact = contact);
    }

    @Override
    public Set<Long> getPeerPositions() {
        return Collections.unmodifiableSet(peersByPosition.keySet());
    }

    @Nullable
    Contact findContact(long position) {
        Peer peer = peersByPosition.get(position);
        return peer == null ? null : peer.contact;
    }

    @Override
    public long getReportRevision() {
        return reportRevision;
    }

    @Override
    public @Nullable SessionReport findReport(long position) {
        Peer peer = peersByPosition.get(position);
        return peer == null ? null : peer.report;
    }

    @Override
    public void requestSession(long position, long minStartMillis) {
        Peer peer = peersByPosition.get(position);
        if (peer == null) {
            return;
        }
        peer.requestedMillis = Math.max(peer.requestedMillis, minStartMillis);
        if (peer.startMillis >= minStartMillis) {
            peer.scheduleSessionBy(peer.retryMillis);
        } else {
            peer.backoff.reset();
            peer.scheduleSessionBy(minStartMillis + peer.spreadMillis);
        }
    }

    @Override
    public void expediteRetry(long position, long minStartMillis) {
        Peer peer = peersByPosition.get(position);
        if (peer != null && peer.startMillis >= minStartMillis) {
            peer.expedited = true;
            peer.scheduleSessionBy(peer.endMillis + URGENT_RETRY_DELAY_MILLIS);
        }
    }

    @Override
    public void expediteFirstReports() {
        if (!firstReportsUrgent) {
            firstReportsUrgent = true;
            peersByPosition.values().stream()
                    .filter(peer -> peer.report == null)
                    .forEach(peer -> peer.scheduleSessionBy(getNowMillis() + peer.spreadMillis));
        }
    }

    private Set<Long> findListerPositions(RoutingKey routingKey) {
        return peersByPosition.values().stream()
                .filter(peer ->
                        peer.report != null && peer.report.skippedPositions().contains(routingKey.position()))
                .map(peer -> peer.contact.getPosition())
                .collect(Collectors.toSet());
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }

    /** Times are monotonic. {@code startMillis} and {@code endMillis} are those of the latest session. */
    private final class Peer {
        final Reconciler.Progress progress = new Reconciler.Progress();
        final Backoff backoff = new Backoff(environment.random(), MIN_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS);
        final long phaseMillis = environment.random().nextLong(PERIOD_MILLIS);
        final long spreadMillis = SPREAD_MILLIS_PER_PEER * peersByPosition.size();
        Contact contact;

        @Nullable
        SessionReport report;

        Cancellable timer = Cancellable.NONE;
        long startMillis = Long.MIN_VALUE;
        long requestedMillis = Long.MIN_VALUE;
        long endMillis;
        long retryMillis;

        /** Whether a retry has been expedited since the latest session began, whose queries may have been lost before. */
        boolean expedited;

        boolean hasFailed;

        /** When the next session starts, or {@link Long#MIN_VALUE} during a session. */
        long dueMillis;

        Peer(Contact contact) {
            this.contact = contact;
            schedulePeriodicSession();
        }

        void scheduleSessionBy(long timeMillis) {
            if (timeMillis < dueMillis) {
                dueMillis = timeMillis;
                timer.cancel();
                timer = environment.scheduler().schedule(Math.max(0, timeMillis - getNowMillis()), this::startSession);
            }
        }

        private void schedulePeriodicSession() {
            dueMillis = Long.MAX_VALUE;
            scheduleSessionBy(
                    getNowMillis() + PERIOD_MILLIS - Math.floorMod(getNowMillis() - phaseMillis, PERIOD_MILLIS));
        }

        private void startSession() {
            dueMillis = Long.MIN_VALUE;
            startMillis = getNowMillis();
            expedited = false;
            reconciler.reconcileRange(
                    contact,
                    progress,
                    range,
                    isCoverageNeeded.getAsBoolean(),
                    AntiEntropy.this::findListerPositions,
                    this::handleReport);
        }

        private void handleReport(@Nullable SessionReport newReport) {
            assert dueMillis == Long.MIN_VALUE : "a session ended twice";
            if (newReport != null) {
                assert report == null || report.startMillis() <= newReport.startMillis();
                boolean isRepetition = report != null
                        && report.startMillis() >= requestedMillis
                        && report.differsOnlyInTime(newReport);
                reportRevision += isRepetition ? 0 : 1;
                report = newReport;
                if (hasFailed) {
                    // A peer that has just restarted claims no range yet.
                    backoff.reset();
                }
            }
            hasFailed = newReport == null;
            endMillis = getNowMillis();
            retryMillis = endMillis + backoff.generateDelayMillis();
            if (equals(peersByPosition.get(contact.getPosition()))) {
                schedulePeriodicSession();
                if (newReport == null && (expedited || (firstReportsUrgent && report == null))) {
                    scheduleSessionBy(startMillis + URGENT_RETRY_DELAY_MILLIS);
                }
                sessionListener.run();
            }
        }
    }
}
