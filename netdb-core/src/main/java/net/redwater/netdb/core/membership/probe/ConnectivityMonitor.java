package net.redwater.netdb.core.membership.probe;

import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.PeerSample;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Cancellable;

/**
 * Decides whether this router is isolated (R15), by a census: a probe of up to 32 random floodfills, more than half of
 * which must be reachable. While isolated, it keeps probing those that were silent, so it notices the end quickly.
 */
public final class ConnectivityMonitor {
    private static final long MAX_SILENCE_MILLIS = 3000;
    private static final long MIN_CENSUS_INTERVAL_MILLIS = 5000;
    private static final long ISOLATED_CENSUS_INTERVAL_MILLIS = 15_000;
    private static final long RECOVERY_PROBE_INTERVAL_MILLIS = 500;
    /**
     * An isolation may be an overloaded host, which more probes would keep overloaded. After this many probes in one
     * isolation, recovery probes one peer at a time instead of two, and censuses keep their minimum interval.
     */
    private static final int EAGER_PROBE_COUNT = 160;

    private final MembershipContext context;
    private final LocalRoster local;
    private final Prober prober;
    private final Runnable changeListener;
    private List<Contact> silentPeers = List.of();
    private boolean isolated;
    private long censusMillis;
    private long recoveryCensusMillis;
    private long contactMillis;
    private boolean heartbeatExpected;
    private int successCount;
    private long recoveryProbeCount;
    private Cancellable recoveryTimer = Cancellable.NONE;

    public ConnectivityMonitor(MembershipContext context, LocalRoster local, Prober prober, Runnable changeListener) {
        this.context = context;
        this.local = local;
        this.prober = prober;
        this.changeListener = changeListener;
        censusMillis = context.getMonotonicMillis() - MIN_CENSUS_INTERVAL_MILLIS;
        recoveryCensusMillis = censusMillis;
    }

    /** On a floodfill this is true from the first instant after a pause, before any timer has run. */
    public boolean isIsolated() {
        return isolated || isContactOverdue();
    }

    /** While a {@link Heartbeat} runs, 3 s without contact count as an isolation whatever a later census finds (R7). */
    public void setHeartbeatExpected(boolean expected) {
        if (expected && !heartbeatExpected) {
            contactMillis = context.getMonotonicMillis();
        }
        heartbeatExpected = expected;
    }

    void recordContact() {
        checkSilence();
        contactMillis = context.getMonotonicMillis();
    }

    /** Takes a census, unless one was taken recently or the router is already known to be isolated. */
    public void checkConnectivity() {
        if (!isolated && hasCensusIntervalPassed(censusMillis)) {
            takeCensus();
        }
    }

    /** Takes a census at once, unless replies to earlier heartbeats are still arriving, as on a slow link. */
    void handleLateReplies() {
        if (!isolated && context.getMonotonicMillis() - contactMillis > Heartbeat.INTERVAL_MILLIS) {
            takeCensus();
        } else {
            checkConnectivity();
        }
    }

    /** Turns overdue contact into an isolation that listeners see, and that only a census can end. */
    void checkSilence() {
        if (!isolated && isContactOverdue()) {
            takeCensus();
            setIsolated(true);
        }
    }

    public void takeCensus() {
        PeerSample sample = PeerSample.draw(context, local.getTable(), Request.MAX_TARGETS);
        if (sample.peers().isEmpty()) {
            return;
        }
        censusMillis = context.getMonotonicMillis();
        if (silentPeers.isEmpty()) {
            silentPeers = sample.peers();
        }
        recoveryProbeCount += sample.peers().size();
        int initialSuccessCount = successCount;
        prober.probePeers(sample.peers(), sample.getMajorityCount(), replies -> {
            if (replies.size() >= sample.getMajorityCount()) {
                recordContact();
                successCount++;
                silentPeers = List.of();
                setIsolated(false);
            } else if (successCount == initialSuccessCount) {
                // Otherwise an overlapping census has succeeded, and this failure is out of date.
                silentPeers = removeResponders(sample.peers(), replies);
                setIsolated(true);
            }
        });
    }

    private boolean hasCensusIntervalPassed(long sinceMillis) {
        return context.getMonotonicMillis() - sinceMillis >= MIN_CENSUS_INTERVAL_MILLIS;
    }

    private boolean isContactOverdue() {
        return heartbeatExpected && context.getMonotonicMillis() - contactMillis > MAX_SILENCE_MILLIS;
    }

    private void setIsolated(boolean nowIsolated) {
        if (isolated == nowIsolated) {
            return;
        }
        isolated = nowIsolated;
        recoveryProbeCount = 0;
        recoveryTimer.cancel();
        if (isolated) {
            context.incrementCounter(
                    "membership_isolations", "Times that this router lost contact with most floodfills.");
            recoveryTimer = context.schedule(RECOVERY_PROBE_INTERVAL_MILLIS, this::probeForRecovery);
        }
        changeListener.run();
    }

    private void probeForRecovery() {
        recoveryTimer = context.schedule(RECOVERY_PROBE_INTERVAL_MILLIS, this::probeForRecovery);
        if (silentPeers.isEmpty() || context.getMonotonicMillis() - censusMillis >= ISOLATED_CENSUS_INTERVAL_MILLIS) {
            takeCensus();
            return;
        }
        boolean eager = recoveryProbeCount < EAGER_PROBE_COUNT;
        List<Contact> peers = context.drawSample(silentPeers, eager ? 2 : 1);
        recoveryProbeCount += peers.size();
        prober.probePeers(peers, 1, replies -> {
            if (isolated && !replies.isEmpty() && (eager || hasCensusIntervalPassed(recoveryCensusMillis))) {
                recoveryCensusMillis = context.getMonotonicMillis();
                silentPeers = removeResponders(silentPeers, replies);
                takeCensus();
            }
        });
    }

    private static List<Contact> removeResponders(List<Contact> peers, Map<Long, ProbeReply> replies) {
        return peers.stream()
                .filter(peer -> !replies.containsKey(peer.getPosition()))
                .toList();
    }
}
